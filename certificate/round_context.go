package certificate

import (
	"cmp"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// RoundContext is what the decisions of all earlier rounds determine about a round.
type RoundContext struct {
	Config *genesis.Config
	Round  uint64
	// PreviousDigest is the digest of the previous round's DecisionStatement, or the network id in round 1.
	PreviousDigest signing.Hash
	// Seed draws the round's holders, and is the input of its tickets.
	Seed signing.Hash
	Bans Bans
	// Sessions are those of the previous round's Decision.
	Sessions Sessions
	// PeriodState is the NextPeriodState of the previous round's statement, or zero.
	PeriodState PeriodState
	// Activity is that with which the round starts.
	Activity Activity
}

// NewFirstRoundContext returns the context of round 1.
func NewFirstRoundContext(genesisConfig *genesis.Config) RoundContext {
	return RoundContext{Config: genesisConfig, Round: 1, PreviousDigest: genesisConfig.NetworkID, Seed: genesisConfig.NetworkID}
}

// NewDecision is NewDecisionWithPeriod for a round that votes to keep its period.
func (c RoundContext) NewDecision(table Table, amendment string, ticketOutput signing.Hash, registrations ...Registration) Decision {
	return c.NewDecisionWithPeriod(table, amendment, ticketOutput, c.PeriodState.Exponent, registrations)
}

// NewDecisionWithPeriod returns the round's Decision, without signatures. amendment is empty or the text
// of a verified Change. ticketOutput is the Output of the decided Ticket, or zero if there is none. periodExponent and registrations are the decided ones.
func (c RoundContext) NewDecisionWithPeriod(table Table, amendment string, ticketOutput signing.Hash, periodExponent uint8, registrations []Registration) Decision {
	networkID, nextConfig := c.Config.NetworkID, must(amendConfig(c.Config, c.Round, amendment))
	statement := DecisionStatement{
		NetworkID:        networkID,
		Round:            c.Round,
		PreviousDigest:   c.PreviousDigest,
		TableRoot:        table.Root(),
		BansDigest:       c.computeNextBans(table, nextConfig).Digest(networkID),
		ConfigDigest:     c.Config.Digest,
		NextConfigDigest: nextConfig.Digest,
		Activity:         c.Activity.ApplyTable(c.Config, table).applyDepartures(c.Config, registrations),
	}
	if c.Config.Settings.Has(genesis.RuleSeed) {
		statement.NextSeed = signing.NewMessage("seed", networkID).Uint64(c.Round).Hash(c.Seed).Hash(ticketOutput).Digest()
	}
	if c.Config.Settings.Has(genesis.RulePeriodExponent) {
		statement.NextPeriodState = NewOptional(c.computeNextPeriodState(table, statement.Activity, nextConfig, periodExponent))
	}
	var sessions Sessions
	if c.Config.Settings.Has(genesis.RuleSessions) {
		sessions = c.computeNextSessions(registrations, nextConfig)
		statement.SessionsDigest = sessions.Digest(networkID)
	}
	return Decision{Statement: statement, Table: table, Sessions: sessions, Amendment: amendment}
}

// Advance returns the context of the next round. decision is this round's, and verified.
func (c RoundContext) Advance(decision Decision) RoundContext {
	nextConfig := decision.NextConfig(c.Config)
	return RoundContext{
		Config:         nextConfig,
		Round:          c.Round + 1,
		PreviousDigest: decision.Statement.Digest(),
		Seed:           decision.Statement.GetNextSeed(),
		Bans:           c.computeNextBans(decision.Table, nextConfig),
		Sessions:       decision.Sessions,
		PeriodState:    decision.Statement.NextPeriodState.Value,
		Activity:       decision.Statement.Activity.Advance(c.Config, nextConfig),
	}
}

// GetNextSeed returns the seed of the next round. After a statement of version 1 that is its digest.
func (s DecisionStatement) GetNextSeed() signing.Hash { return cmp.Or(s.NextSeed, s.Digest()) }

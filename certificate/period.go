package certificate

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// MaxPeriodExponent limits the period of a round to 8 times round_period.
	MaxPeriodExponent = 3
	// PeriodCooldownRounds is the number of rounds without overload after which the period halves, before genesis.RulePeriodRequests.
	PeriodCooldownRounds = 64
)

// PeriodState is what a round agrees on for the period of the next. The zero value is the state before round 1.
type PeriodState struct {
	// Exponent is the number of times that round_period is doubled.
	Exponent uint8 `json:"exponent"`
	// Cooldown is PeriodCooldownRounds after an overloaded round, or one that doubles the period. Each other round decrements it, modulo that number.
	// It is 0 from genesis.RulePeriodRequests on.
	Cooldown uint8 `json:"cooldown"`
}

// Period returns the time from the previous round's closing to this round's deadline.
func (c RoundContext) Period() time.Duration { return c.PeriodState.Period(c.Config) }

// Period returns the period of a round in which p and config are in force.
func (p PeriodState) Period(config *genesis.Config) time.Duration {
	return config.Settings.Period() << p.Exponent
}

// isOverloaded reports whether t accepts under half of Thresholds.Weight, although half of it had timely headers. A third of the
// weight must be rejected, so that the faulty labs alone cannot make a round overloaded.
func (t Table) isOverloaded(config *genesis.Config, activity Activity) bool {
	_, accepted := activity.CountEntries(config, t, Accept)
	_, rejected := activity.CountEntries(config, t, Rejected)
	total := activity.Thresholds(config).Weight
	return 2*accepted < total && 2*(accepted+rejected) >= total && 3*rejected >= total
}

// Count returns the number of entries of the given kind.
func (t Table) Count(kind Kind) (count int) {
	for _, value := range t {
		if value.Kind == kind {
			count++
		}
	}
	return count
}

// computeNextPeriodState returns the state after the round that table decides. nextConfig governs the round after it.
func (c RoundContext) computeNextPeriodState(table Table, activity Activity, nextConfig *genesis.Config, votedExponent uint8) PeriodState {
	switch {
	case nextConfig.Settings.RoundPeriod != c.Config.Settings.RoundPeriod:
		return PeriodState{}
	case !c.Config.Settings.Has(genesis.RulePeriodRequests):
		// A network that has not paused for its upgrade has accepted no update since, which says nothing about its links.
		if nextConfig.Settings.Has(genesis.RulePeriodRequests) && c.Config.Settings.State == genesis.Running {
			return PeriodState{}
		}
		return c.derivePeriodState(table, activity)
	case c.Config.Settings.State != genesis.Running:
		return PeriodState{Exponent: c.PeriodState.Exponent}
	}
	return PeriodState{Exponent: votedExponent}
}

// derivePeriodState is the rule of protocol version 5.
func (c RoundContext) derivePeriodState(table Table, activity Activity) PeriodState {
	_, acceptedWeight := activity.CountEntries(c.Config, table, Accept)
	state := c.PeriodState
	// After an overloaded round the labs may still be downloading its model, so they are missing and not rejected.
	isBelowHalf := c.Config.Settings.State == genesis.Running && acceptedWeight < activity.Thresholds(c.Config).FullStepWeight()
	switch {
	case isBelowHalf && state.Cooldown == PeriodCooldownRounds:
		return PeriodState{min(state.Exponent+1, MaxPeriodExponent), PeriodCooldownRounds}
	case table.isOverloaded(c.Config, activity):
		return PeriodState{state.Exponent, PeriodCooldownRounds}
	case state.Exponent == 0:
		return PeriodState{}
	case state.Cooldown == 1:
		return PeriodState{state.Exponent - 1, 0}
	default:
		return PeriodState{state.Exponent, (state.Cooldown + PeriodCooldownRounds - 1) % PeriodCooldownRounds}
	}
}

func (p PeriodState) validate() error {
	if p.Exponent > MaxPeriodExponent || p.Cooldown > PeriodCooldownRounds {
		return fmt.Errorf("the period has exponent %d and cooldown %d, expected at most %d and %d", p.Exponent, p.Cooldown, MaxPeriodExponent, PeriodCooldownRounds)
	}
	return nil
}

func (p PeriodState) appendFields(message signing.Message) signing.Message {
	return message.Uint8(p.Exponent).Uint8(p.Cooldown)
}

func readPeriodState(reader *wire.Reader) PeriodState {
	return PeriodState{Exponent: reader.Uint8(), Cooldown: reader.Uint8()}
}

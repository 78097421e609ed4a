package certificate

import (
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Ban is a lab's most recent punishment.
type Ban struct {
	// PunishedRound is the round whose table says Equivocation, or that agreed to lift the ban.
	PunishedRound uint64
	// LastRound is the last round in which the lab's entry is Banned.
	LastRound uint64
}

// Bans is the punishment state that derives from all certified tables so far.
// It is never modified in place. nil is the state before round 1.
type Bans map[genesis.Participant]Ban

// IsBanned reports whether participant's entry in round is Banned.
func (b Bans) IsBanned(participant genesis.Participant, round uint64) bool {
	ban := b[participant]
	return ban.PunishedRound < round && round <= ban.LastRound
}

// CountsEvidence reports whether evidence can punish its participant in round:
// it must be for that round or an earlier one, and for a round after the last punishment.
func (b Bans) CountsEvidence(evidence Evidence, round uint64) bool {
	return b[evidence.Participant].PunishedRound < evidence.Round && evidence.Round <= round
}

const (
	// firstBanCycles is short, because an honest lab can sign twice by accident. A cycle is one round per fragment.
	firstBanCycles  = 4
	banGrowthFactor = 8
)

// Escalate returns the ban that follows b for an equivocation in round. An offence
// more than maxBanRounds after the end of b counts as a first one.
func (b Ban) Escalate(round, maxBanRounds uint64, fragmentCount int) Ban {
	banRounds := firstBanCycles * uint64(fragmentCount)
	if round <= b.LastRound+maxBanRounds {
		banRounds = max(banRounds, banGrowthFactor*(b.LastRound-b.PunishedRound))
	}
	return Ban{PunishedRound: round, LastRound: round + min(banRounds, maxBanRounds)}
}

// computeNextBans returns the bans after the round that table decides. nextConfig governs the round after it.
func (c RoundContext) computeNextBans(table Table, nextConfig *genesis.Config) Bans {
	next, settings := make(Bans, len(c.Bans)), c.Config.Settings
	maps.Copy(next, c.Bans)
	for index, value := range table {
		switch participant := genesis.Participant(index); {
		case value.Kind != Equivocation:
		case !settings.Has(genesis.RuleEscalatingBans):
			next[participant] = Ban{PunishedRound: c.Round, LastRound: c.Round + settings.BanRounds}
		default:
			next[participant] = next[participant].Escalate(c.Round, settings.BanRounds, settings.GetFragmentCount())
		}
	}
	if nextConfig.FirstRound == c.Round+1 {
		for _, participant := range nextConfig.Unbanned {
			if _, isPunished := next[participant]; isPunished {
				next[participant] = Ban{PunishedRound: c.Round, LastRound: c.Round}
			}
		}
	}
	return next
}

// Digest returns the hash that a DecisionStatement commits to.
func (b Bans) Digest(networkID signing.Hash) signing.Hash {
	return signing.Sum(b.Append(signing.NewMessage("bans", networkID)))
}

// Append appends the encoding of b to data.
func (b Bans) Append(data []byte) []byte {
	message := signing.Message(data).Uint32(uint32(len(b)))
	for _, participant := range slices.Sorted(maps.Keys(b)) {
		message = message.Uint32(uint32(participant)).Uint64(b[participant].PunishedRound).Uint64(b[participant].LastRound)
	}
	return message
}

// ReadBans decodes what Bans.Append wrote.
func ReadBans(reader *wire.Reader) Bans {
	bans := Bans{}
	previous := int64(-1)
	for range reader.Count(4 + 8 + 8) {
		participant := reader.Uint32()
		if int64(participant) <= previous {
			reader.Fail("ban of participant %d follows that of participant %d", participant, previous)
		}
		previous = int64(participant)
		bans[genesis.Participant(participant)] = Ban{PunishedRound: reader.Uint64(), LastRound: reader.Uint64()}
	}
	return bans
}

package catchup

import (
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

// punishment is an entry Equivocation in the table of round.
type punishment struct {
	participant genesis.Participant
	round       uint64
}

// punishmentIndex derives from the tables which proofs the archive should hold. By Bans.CountsEvidence, the proof of a
// punishment is of its round, or of an earlier one after the lab's previous punishment or unban.
type punishmentIndex struct {
	labs map[genesis.Participant]*labHistory
	// unproven holds, for each lab that has any, the ascending rounds of its punishments without a proof.
	unproven map[genesis.Participant][]uint64
	// The tables of the rounds 1 to unscannedRound and of unreadableRounds have not been added yet.
	unscannedRound   uint64
	unreadableRounds []uint64
}

// labHistory holds rounds in ascending order. boundaryRounds are those of punishments and unbans.
type labHistory struct{ punishedRounds, boundaryRounds, proofRounds []uint64 }

// newPunishmentIndex returns an index that has yet to scan the tables that led to bans.
func newPunishmentIndex(bans certificate.Bans) punishmentIndex {
	p := punishmentIndex{labs: map[genesis.Participant]*labHistory{}, unproven: map[genesis.Participant][]uint64{}}
	for participant, ban := range bans {
		p.unscannedRound = max(p.unscannedRound, ban.PunishedRound)
		// The entry is either a punishment, which need not wait for the scan, or an unban.
		lab := p.getLab(participant)
		if lab.boundaryRounds = []uint64{ban.PunishedRound}; ban.LastRound > ban.PunishedRound {
			lab.punishedRounds = []uint64{ban.PunishedRound}
			p.updateUnproven(participant)
		}
	}
	return p
}

func (p *punishmentIndex) getLab(participant genesis.Participant) *labHistory {
	if p.labs[participant] == nil {
		p.labs[participant] = new(labHistory)
	}
	return p.labs[participant]
}

// takeUnscannedRound requires that there is one.
func (p *punishmentIndex) takeUnscannedRound() (round uint64) {
	if round = p.unscannedRound; round > 0 {
		p.unscannedRound--
	} else {
		round, p.unreadableRounds = p.unreadableRounds[0], p.unreadableRounds[1:]
	}
	return round
}

// insertRound reports whether rounds lacked round.
func insertRound(rounds *[]uint64, round uint64) bool {
	index, found := slices.BinarySearch(*rounds, round)
	if !found {
		*rounds = slices.Insert(*rounds, index, round)
	}
	return !found
}

// addDecision takes decisions in any order, each with the config of its round. It reports whether a lab that decision
// punishes has a punishment without a proof.
func (p *punishmentIndex) addDecision(decision certificate.Decision, config *genesis.Config) (isProofMissing bool) {
	round := decision.Statement.Round
	for index, value := range decision.Table {
		if participant := genesis.Participant(index); value.Kind == certificate.Equivocation {
			insertRound(&p.getLab(participant).punishedRounds, round)
			insertRound(&p.getLab(participant).boundaryRounds, round)
			isProofMissing = p.updateUnproven(participant) || isProofMissing
		}
	}
	if config.FirstRound == round {
		for _, participant := range config.Unbanned {
			insertRound(&p.getLab(participant).boundaryRounds, round-1)
			p.updateUnproven(participant)
		}
	}
	return isProofMissing
}

// addProof reports whether evidence is the first of its lab and round.
func (p *punishmentIndex) addProof(evidence certificate.Evidence) bool {
	isNew := insertRound(&p.getLab(evidence.Participant).proofRounds, evidence.Round)
	p.updateUnproven(evidence.Participant)
	return isNew
}

// getFirstProofRound returns the lowest round whose evidence proves the punishment of punishedRound.
func (l *labHistory) getFirstProofRound(punishedRound uint64) uint64 {
	// An unban that precedes the first punishment has no effect. While the scan has not reached an earlier punishment,
	// more proofs count than should; the result is exact afterwards.
	if index, _ := slices.BinarySearch(l.boundaryRounds, punishedRound); l.punishedRounds[0] < punishedRound {
		return l.boundaryRounds[index-1] + 1
	}
	return 1
}

func (p *punishmentIndex) updateUnproven(participant genesis.Participant) (isProofMissing bool) {
	lab := p.labs[participant]
	delete(p.unproven, participant)
	for _, round := range lab.punishedRounds {
		index, _ := slices.BinarySearch(lab.proofRounds, lab.getFirstProofRound(round))
		if index == len(lab.proofRounds) || lab.proofRounds[index] > round {
			p.unproven[participant] = append(p.unproven[participant], round)
		}
	}
	return p.unproven[participant] != nil
}

func (p *punishmentIndex) listUnproven() (list []punishment) {
	for _, participant := range slices.Sorted(maps.Keys(p.unproven)) {
		for _, round := range p.unproven[participant] {
			list = append(list, punishment{participant, round})
		}
	}
	return list
}

// findUnproven returns the punishment without a proof that evidence proves.
func (p *punishmentIndex) findUnproven(evidence certificate.Evidence) (punishment, bool) {
	rounds := p.unproven[evidence.Participant]
	index, _ := slices.BinarySearch(rounds, evidence.Round)
	if index == len(rounds) || evidence.Round < p.labs[evidence.Participant].getFirstProofRound(rounds[index]) {
		return punishment{}, false
	}
	return punishment{evidence.Participant, rounds[index]}, true
}

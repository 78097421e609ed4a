package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

const (
	// maxScannedRounds bounds the decisions that one maintenance interval reads.
	maxScannedRounds = 32
	// maxRequestedProofs lets one reply answer all entries of a request.
	maxRequestedProofs = maxEvidencePerReply / maxEvidencePerParticipant
)

type evidenceIndex struct {
	// newest holds each lab's archived evidence of the highest round.
	newest map[genesis.Participant]certificate.Evidence
	// Tables hold values only, so a node that had no DAG of a round fetches the proofs of its punishments.
	punishments punishmentIndex
	query       *query
	// sources is nil until the first request under a configuration.
	sources *fetch.Rotation
	backoff fetch.Backoff
}

func (m *Machine) loadEvidence() {
	b := &m.evidence
	b.newest, b.punishments = map[genesis.Participant]certificate.Evidence{}, newPunishmentIndex(m.head.Bans)
	b.backoff = fetch.Backoff{Min: m.timing.MaintenanceInterval, Max: m.timing.CallTimeout}
	for _, evidence := range m.options.Store.ListEvidence() {
		b.newest[evidence.Participant] = evidence
		b.punishments.addProof(evidence)
	}
	if m.head.Decision != nil {
		m.findMissingEvidence(*m.head.Decision)
	}
}

// findMissingEvidence schedules a request for each equivocation in decision that the archive has no proof of.
func (m *Machine) findMissingEvidence(decision certificate.Decision) {
	if m.evidence.punishments.addDecision(decision, m.options.Store.GetConfig(decision.Statement.Round)) {
		m.evidence.backoff.Reset()
	}
}

// scanPunishments reads the next tables from before the start of the process, newest first.
func (m *Machine) scanPunishments() {
	p := &m.evidence.punishments
	for range min(maxScannedRounds, p.unscannedRound+uint64(len(p.unreadableRounds))) {
		round := p.takeUnscannedRound()
		if decision, err := m.options.Store.GetDecision(round); err == nil {
			m.findMissingEvidence(decision)
		} else {
			p.unreadableRounds = append(p.unreadableRounds, round)
		}
	}
}

// AddEvidence takes the verified evidence that a DAG has found.
func (m *Machine) AddEvidence(now time.Duration, list []certificate.Evidence) {
	for _, evidence := range list {
		m.advance(now)
		m.addEvidence(evidence)
	}
}

// addEvidence archives and submits evidence, unless earlier evidence against the lab still awaits its punishment. A
// banned lab that equivocates in every round therefore adds one entry per ban.
func (m *Machine) addEvidence(evidence certificate.Evidence) {
	newest, found := m.evidence.newest[evidence.Participant]
	if found && (evidence.Round <= newest.Round || m.awaitsPunishment(newest)) {
		return
	}
	m.archiveEvidence(evidence)
	m.submitEvidence(evidence)
}

func (m *Machine) awaitsPunishment(evidence certificate.Evidence) bool {
	if !m.head.Bans.CountsEvidence(evidence, m.head.CertifiedRound+1) {
		return false
	}
	signingConfig := m.options.Store.GetConfig(evidence.Round)
	if !signingConfig.IsActive(evidence.Participant) {
		return false
	}
	return signingConfig.Members[evidence.Participant].PublicKey == m.head.Config.Members[evidence.Participant].PublicKey
}

func (m *Machine) archiveEvidence(evidence certificate.Evidence) {
	if m.evidence.punishments.addProof(evidence) {
		m.ready.Evidence = append(m.ready.Evidence, evidence)
	}
	if newest, found := m.evidence.newest[evidence.Participant]; !found || evidence.Round > newest.Round {
		m.evidence.newest[evidence.Participant] = evidence
	}
}

// submitPendingEvidence gives a new round the evidence that no table has punished yet.
func (m *Machine) submitPendingEvidence() {
	for _, participant := range slices.Sorted(maps.Keys(m.evidence.newest)) {
		m.submitEvidence(m.evidence.newest[participant])
	}
}

func (m *Machine) submitEvidence(evidence certificate.Evidence) {
	if m.role.IsFull && !m.isRoundDecided() && m.head.Bans.CountsEvidence(evidence, m.round.number) {
		m.ready.RoundEvidence = append(m.ready.RoundEvidence, evidence)
	}
}

func (m *Machine) fetchEvidence() {
	b := &m.evidence
	if len(b.punishments.unproven) == 0 || b.query.IsActive() || !b.backoff.IsReady(m.now) {
		return
	}
	if b.sources == nil {
		b.sources = m.shuffleArchiveSources()
	}
	b.query = m.queries.Start(&query{
		Peers: b.sources, Required: 1,
		BuildRequest: func() []byte {
			request := new(nodepb.EvidenceRequest)
			// A random choice keeps proofs that no peer has from displacing the others.
			missing := b.punishments.listUnproven()
			if len(missing) > maxRequestedProofs {
				m.options.Random.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })
			}
			for _, entry := range missing[:min(len(missing), maxRequestedProofs)] {
				request.Participants = append(request.Participants, uint32(entry.participant))
				request.LastRounds = append(request.LastRounds, entry.round)
			}
			return nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Evidence{Evidence: request}})
		},
		Accept: func(_ genesis.Participant, reply *Input) bool {
			if reply != nil {
				m.addFetchedEvidence(reply.evidence)
				b.backoff.Fail(m.now)
			}
			return reply != nil
		},
	})
}

// addFetchedEvidence archives the evidence in list that proves a punishment which had no proof.
func (m *Machine) addFetchedEvidence(list []certificate.Evidence) {
	var relevant []certificate.Evidence
	counts := map[punishment]int{}
	for _, evidence := range list {
		if entry, found := m.evidence.punishments.findUnproven(evidence); found && counts[entry] < maxEvidencePerParticipant {
			counts[entry]++
			relevant = append(relevant, evidence)
		}
	}
	for _, evidence := range relevant {
		m.archiveEvidence(evidence)
	}
}

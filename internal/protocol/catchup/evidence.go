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

type evidenceIndex struct {
	// newest holds each lab's archived evidence of the highest round.
	newest map[genesis.Participant]certificate.Evidence
	// missing holds the labs for whose punishment the archive may lack the proof. Tables hold values only, so a node
	// that had no DAG of the round fetches it.
	missing map[genesis.Participant]bool
	query   *query
	// sources is nil until the first request under a configuration.
	sources *fetch.Rotation
	backoff fetch.Backoff
}

func (m *Machine) loadEvidence() {
	b := &m.evidence
	b.newest, b.missing = map[genesis.Participant]certificate.Evidence{}, map[genesis.Participant]bool{}
	b.backoff = fetch.Backoff{Min: m.timing.MaintenanceInterval, Max: m.timing.CallTimeout}
	for _, evidence := range m.options.Store.ListEvidence() {
		b.newest[evidence.Participant] = evidence
	}
	for participant := range m.head.Bans {
		if _, found := b.newest[participant]; !found {
			b.missing[participant] = true
		}
	}
	if m.head.Decision != nil {
		m.findMissingEvidence(*m.head.Decision)
	}
}

// findMissingEvidence schedules a request for each equivocation in decision, unless the archive has evidence of that
// round or the one before.
func (m *Machine) findMissingEvidence(decision certificate.Decision) {
	b := &m.evidence
	for index, value := range decision.Table {
		if value.Kind != certificate.Equivocation {
			continue
		}
		participant := genesis.Participant(index)
		if newest, found := b.newest[participant]; !found || newest.Round+1 < decision.Statement.Round {
			b.missing[participant] = true
			b.backoff.Reset()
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
	newest, found := m.evidence.newest[evidence.Participant]
	if !found || evidence.Round != newest.Round {
		m.ready.Evidence = append(m.ready.Evidence, evidence)
	}
	if !found || evidence.Round > newest.Round {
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
	if len(b.missing) == 0 || b.query.IsActive() || !b.backoff.IsReady(m.now) {
		return
	}
	if b.sources == nil {
		b.sources = m.getHeadRole().ShufflePeers(m.options.Random)
	}
	b.query = m.queries.Start(&query{
		Peers: b.sources, Required: 1,
		BuildRequest: func() []byte {
			request := new(nodepb.EvidenceRequest)
			for _, participant := range slices.Sorted(maps.Keys(b.missing)) {
				request.Participants = append(request.Participants, uint32(participant))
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

func (m *Machine) addFetchedEvidence(list []certificate.Evidence) {
	counts := map[genesis.Participant]int{}
	for _, evidence := range list {
		if m.evidence.missing[evidence.Participant] && counts[evidence.Participant] < maxEvidencePerParticipant {
			counts[evidence.Participant]++
			m.archiveEvidence(evidence)
		}
	}
	for participant := range counts {
		delete(m.evidence.missing, participant)
	}
}

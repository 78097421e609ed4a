package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/node/nodepb"
)

const (
	// maxEvidencePerReply bounds the evidence that one call returns.
	maxEvidencePerReply = 1024
	// maxEvidenceRetryInterval bounds the backoff between requests for missing evidence.
	maxEvidenceRetryInterval = time.Minute
)

// missingEvidence tracks the punishments for which the archive may lack the proof.
// Tables hold values only, so a node that had no DAG of the round fetches it.
type missingEvidence struct {
	participants map[genesis.Participant]bool
	isFetching   bool
	nextFetch    time.Duration
	interval     time.Duration
}

func (m *missingEvidence) add(participant genesis.Participant) {
	if m.participants == nil {
		m.participants = map[genesis.Participant]bool{}
	}
	m.participants[participant] = true
	m.nextFetch, m.interval = 0, maintenanceInterval
}

// addMissingEvidence schedules a request for each equivocation in decision,
// unless the archive has evidence of that round or the one before.
func (n *Node) addMissingEvidence(decision certificate.Decision) {
	for index, value := range decision.Table {
		if value.Kind != certificate.Equivocation {
			continue
		}
		participant := genesis.Participant(index)
		if newest, found := n.newestEvidence[participant]; !found || newest.Round+1 < decision.Statement.Round {
			n.missingEvidence.add(participant)
			n.nextMaintenance = 0
		}
	}
}

// loadEvidence runs at a start.
func (n *Node) loadEvidence() {
	n.newestEvidence = map[genesis.Participant]certificate.Evidence{}
	for _, evidence := range n.chain.Archive().ListEvidence() {
		n.newestEvidence[evidence.Participant] = evidence
	}
	for participant := range n.head.Bans {
		if _, found := n.newestEvidence[participant]; !found {
			n.missingEvidence.add(participant)
		}
	}
	if n.head.Decision != nil {
		n.addMissingEvidence(*n.head.Decision)
	}
}

// storeEvidence archives verified evidence, unless earlier evidence against the
// lab still awaits its punishment. A banned lab that equivocates in every round
// therefore adds one entry per ban.
func (n *Node) storeEvidence(list ...certificate.Evidence) {
	for _, evidence := range list {
		newest, found := n.newestEvidence[evidence.Participant]
		config := n.head.Config
		isPending := found && n.head.Bans.CountsEvidence(newest, n.head.CertifiedRound+1) &&
			(newest.Round >= config.FirstRound || newest.Verify(config) == nil)
		if !isPending && (!found || evidence.Round > newest.Round) {
			n.archiveEvidence(evidence)
			n.logger.Warn("equivocation", "participant", evidence.Participant, "round", evidence.Round)
		}
	}
}

func (n *Node) archiveEvidence(evidence certificate.Evidence) {
	if err := n.chain.Archive().PutEvidence(evidence); err != nil {
		n.handleDiskFailure(fmt.Errorf("store evidence against participant %d: %w", evidence.Participant, err))
	} else if evidence.Round >= n.newestEvidence[evidence.Participant].Round {
		n.newestEvidence[evidence.Participant] = evidence
	}
}

// addPendingEvidence gives a new round the evidence that no table has punished yet.
func (n *Node) addPendingEvidence(r *round) {
	for _, evidence := range n.newestEvidence {
		n.submitEvidence(r, evidence)
	}
}

func (n *Node) submitEvidence(r *round, evidence certificate.Evidence) {
	if r == nil || r.protocol == nil || r.decision != nil || !n.head.Bans.CountsEvidence(evidence, r.number) {
		return
	}
	if err := r.protocol.Consensus().AddEvidence(n.now(), evidence); err != nil {
		n.logger.Debug("evidence ignored", "round", r.number, "participant", evidence.Participant, "error", err)
	}
}

func (n *Node) fetchMissingEvidence(now time.Duration) {
	m := &n.missingEvidence
	if len(m.participants) == 0 || m.isFetching || now < m.nextFetch {
		return
	}
	m.isFetching = true
	request := new(nodepb.SyncRequest)
	for _, participant := range slices.Sorted(maps.Keys(m.participants)) {
		request.EvidenceParticipants = append(request.EvidenceParticipants, uint32(participant))
	}
	config := n.head.Config
	n.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(n.ctx, syncCallTimeout)
		defer cancel()
		var received []certificate.Evidence
		n.queryFullNodes(ctx, config, 1, request, func(_ genesis.Participant, reply *nodepb.SyncReply) bool {
			received = decodeEvidence(n.chain.Head(), reply.GetEvidence())
			return true
		})
		n.postTask(func() {
			for _, evidence := range received {
				n.archiveEvidence(evidence)
				delete(m.participants, evidence.Participant)
			}
			m.isFetching, m.nextFetch = false, n.now()+m.interval
			m.interval = min(2*m.interval, maxEvidenceRetryInterval)
		})
	})
}

// decodeEvidence returns the evidence in list, up to the first invalid one, that is not for a future round.
func decodeEvidence(head *chain.Head, list [][]byte) []certificate.Evidence {
	var valid []certificate.Evidence
	for _, data := range list[:min(len(list), maxEvidencePerReply)] {
		evidence, err := certificate.Decode(data, certificate.ReadEvidence)
		if err == nil && evidence.Round > head.CertifiedRound+1 {
			continue
		}
		if err != nil || findEvidenceRound(head, evidence) == 0 {
			break
		}
		valid = append(valid, evidence)
	}
	return valid
}

// findEvidenceRound returns a round under whose configuration evidence verifies, or 0.
func findEvidenceRound(head *chain.Head, evidence certificate.Evidence) uint64 {
	for config := head.Config; ; config = head.GetConfig(config.FirstRound - 1) {
		if evidence.Verify(config) == nil {
			return config.FirstRound
		}
		if config.FirstRound <= max(evidence.Round, 1) {
			return 0
		}
	}
}

// listNewestEvidence returns the encoded evidence against participants, newest first.
func (n *Node) listNewestEvidence(participants []uint32) [][]byte {
	if len(participants) == 0 {
		return nil
	}
	isRequested := map[genesis.Participant]bool{}
	for _, participant := range participants {
		isRequested[genesis.Participant(participant)] = true
	}
	var list [][]byte
	for _, evidence := range slices.Backward(n.chain.Archive().ListEvidence()) {
		if isRequested[evidence.Participant] && len(list) < maxEvidencePerReply {
			list = append(list, evidence.Append(nil))
		}
	}
	return list
}

// ListEvidence returns all durable equivocation evidence.
func (n *Node) ListEvidence() ([]certificate.EvidenceDocument, error) {
	head, archive := n.chain.Head(), n.chain.Archive()
	var documents []certificate.EvidenceDocument
	for _, evidence := range archive.ListEvidence() {
		round := uint64(1)
		if head.Config.FirstRound > 1 {
			round = findEvidenceRound(head, evidence)
		}
		documents = append(documents, certificate.NewEvidenceDocument(archive.ListTransitions(round), evidence))
	}
	return documents, nil
}

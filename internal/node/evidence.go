package node

import (
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
)

// storeEvidence archives list, and the evidence that a disk failure has delayed.
func (n *Node) storeEvidence(list []certificate.Evidence) {
	n.unsavedEvidence = append(n.unsavedEvidence, list...)
	for len(n.unsavedEvidence) > 0 && n.diskFailure == nil {
		evidence := n.unsavedEvidence[0]
		if err := n.chain.Archive().PutEvidence(evidence); err != nil {
			n.handleDiskFailure(fmt.Errorf("store evidence against participant %d: %w", evidence.Participant, err))
			return
		}
		n.logger.Warn("equivocation", "participant", evidence.Participant, "round", evidence.Round)
		n.unsavedEvidence = n.unsavedEvidence[1:]
	}
}

// ListEvidence returns all durable equivocation evidence.
func (n *Node) ListEvidence() ([]certificate.EvidenceDocument, error) {
	head, archive := n.chain.Head(), n.chain.Archive()
	var documents []certificate.EvidenceDocument
	for _, evidence := range archive.ListEvidence() {
		round := uint64(1)
		if head.Config.FirstRound > 1 {
			round = n.server.FindEvidenceRound(evidence)
		}
		documents = append(documents, certificate.NewEvidenceDocument(archive.ListTransitions(round), evidence))
	}
	return documents, nil
}

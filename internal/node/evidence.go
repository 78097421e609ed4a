package node

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
)

// ListEvidence returns all durable equivocation evidence.
func (n *Node) ListEvidence() ([]certificate.EvidenceDocument, error) {
	head, archive := n.chain.GetHead(), n.chain.GetArchive()
	var documents []certificate.EvidenceDocument
	for _, evidence := range archive.ListEvidence() {
		round := uint64(1)
		if head.Config.FirstRound > 1 {
			round = catchup.Server{Store: sharedStore{n}}.FindEvidenceRound(evidence)
		}
		documents = append(documents, certificate.NewEvidenceDocument(archive.ListTransitions(round), evidence))
	}
	return documents, nil
}

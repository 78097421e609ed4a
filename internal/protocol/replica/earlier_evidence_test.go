package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// The lab may also have two payloads in round 2. A holder that sends the other one must not count as failed.
func TestEvidenceOfAnEarlierRoundEndsTheFetchOfAnUpdate(t *testing.T) {
	f := newConnectedFixture(t)
	f.certifyRound(1)
	f.aggregationOutput.Finalized = &aggregation.Model{Round: 1}
	f.runUntil(12*time.Second, time.Minute)
	f.round.transfer = loggedTransfer{f.round.transfer, f}
	f.gossipOutput.Evidence = []certificate.Evidence{certificate.NewHeaderEvidence(f.signHeader(4), f.signHeader(4))}
	if f.distributeItems(&f.gossipOutput); f.round.Round != 2 || !slices.Contains(f.log, "transfer.AddRefusal 4") {
		t.Errorf("round %d still fetches the update of lab 4: %q", f.round.Round, f.log)
	}
}

package replica

import (
	"errors"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

var errSlowUplink = errors.New("the uplink is too slow to serve light nodes")

// BlobAdmission says whose calls for blobs a node serves. The first requests of hundreds of light nodes would take a slow
// uplink minutes, and the node's next update would wait behind them. The zero value admits all.
type BlobAdmission struct {
	config *genesis.Config
	// Only the full nodes of config are served before endTime.
	endTime time.Duration
}

// CheckPeer returns an error if the call of peer must be refused.
func (a BlobAdmission) CheckPeer(now time.Duration, peer genesis.Participant) error {
	if now < a.endTime && !a.config.IsFull(peer) {
		return errSlowUplink
	}
	return nil
}

// GetBlobAdmission returns Snapshot.BlobAdmission.
func (r *Replica) GetBlobAdmission() BlobAdmission { return r.blobAdmission }

// updateBlobAdmission runs at the decision. A refusal sends the first requests to other nodes, and ends soon in case no faster one remains.
func (r *Replica) updateBlobAdmission() {
	if r.blobAdmission = (BlobAdmission{}); r.round.transfer != nil && r.round.transfer.HasSlowUplink() {
		r.blobAdmission = BlobAdmission{r.round.Config, r.now + timing.MaxBlobRefusal}
	}
}

package replica

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// maxChangeBytesPerInterval bounds the proposals that one neighbour is sent per maintenance interval. A backlog that
// exceeded the send queue would close the link.
const maxChangeBytesPerInterval = 512 << 10

// relayRecords stores and forwards new proposals and address records. Running it once per maintenance interval bounds
// what a lab that keeps changing them costs.
func (r *Replica) relayRecords() {
	_ = r.SaveRecords(r.now) // It has recorded the disk failure.
	var changes []certificate.Change
	for _, receiver := range r.links.neighbors {
		if len(receiver.unsentChanges) == 0 {
			continue
		}
		if changes == nil {
			changes = r.storage.ListChanges()
		}
		r.sendChanges(receiver, changes)
	}
}

// SaveRecords makes the proposals and address records that the Storage was given durable, and starts to spread them.
func (r *Replica) SaveRecords(now time.Duration) error {
	r.now = now
	changes, addressRecords, err := r.storage.SaveNewRecords()
	if err != nil {
		r.HandleDiskFailure(err)
		return err
	}
	if len(changes)+len(addressRecords) == 0 {
		return nil
	}
	for _, receiver := range r.links.neighbors {
		r.sendRecords(receiver, changes, addressRecords)
	}
	for _, change := range changes {
		r.logger.Info("proposal", "digest", change.Digest(r.head.Config.NetworkID).Short(),
			"approvals", len(change.Approvals.Signatures), "quorum", r.head.Config.Quorum())
		r.nextMaintenance = min(r.nextMaintenance, now+r.timing.BatchDelay)
	}
	r.submitApprovedChange()
	return nil
}

// sendAllRecords sends a neighbour what it would have been sent earlier.
func (r *Replica) sendAllRecords(receiver *neighbor) {
	r.sendRecords(receiver, r.storage.ListChanges(), r.storage.ListAddressRecords())
}

func (r *Replica) sendRecords(receiver *neighbor, changes []certificate.Change, addressRecords [][]byte) {
	for batch := range slices.Chunk(addressRecords, catchup.MaxAddressRecords) {
		r.ready.Send(receiver.id, machine.ChannelNode, nodepb.Encode(&nodepb.Message{AddressRecords: batch}))
	}
	if !r.roster.IsFull || len(changes) == 0 {
		return
	}
	if receiver.unsentChanges == nil {
		receiver.unsentChanges = map[signing.Hash]bool{}
	}
	for _, change := range changes {
		receiver.unsentChanges[change.Digest(r.head.Config.NetworkID)] = true
	}
}

func (r *Replica) sendChanges(receiver *neighbor, changes []certificate.Change) {
	message, byteCount, remaining := new(nodepb.Message), 0, map[signing.Hash]bool{}
	for _, change := range changes {
		switch digest := change.Digest(r.head.Config.NetworkID); {
		case !receiver.unsentChanges[digest]:
		case byteCount >= maxChangeBytesPerInterval:
			remaining[digest] = true
		default:
			data := change.Append(nil)
			message.Changes, byteCount = append(message.Changes, data), byteCount+len(data)
		}
	}
	if receiver.unsentChanges = remaining; byteCount > 0 {
		r.ready.Send(receiver.id, machine.ChannelNode, nodepb.Encode(message))
	}
}

// isBehindConfig reports whether a neighbour claims a round before the chain's configuration.
func (r *Replica) isBehindConfig(peer genesis.Participant) bool {
	round, hasClaim := r.catchUp.GetCertifiedRound(peer)
	return hasClaim && round+1 < r.head.Config.FirstRound
}

func (r *Replica) handleRelayedRecords(input *catchup.Input, wasBehindConfig bool) {
	if input.HasChanges {
		r.nextMaintenance = min(r.nextMaintenance, r.now+r.timing.BatchDelay)
	}
	if !wasBehindConfig || r.isBehindConfig(input.Peer) {
		return
	}
	// The neighbour has discarded what it was sent under its earlier configuration.
	if sender := r.links.findNeighbor(input.Peer); sender != nil && sender.resentConfig != r.head.Config {
		sender.resentConfig = r.head.Config
		r.sendAllRecords(sender)
	}
}

// submitApprovedChange gives the open round the approved proposal with the lowest digest, which the vote also prefers.
func (r *Replica) submitApprovedChange() {
	round := r.round
	if round == nil || round.consensus == nil || round.state >= stateDecided || round.hasSubmittedChange {
		return
	}
	for _, change := range r.storage.ListChanges() {
		if quorum := round.Config.Quorum(); len(change.Approvals.Signatures) >= quorum && change.ConfigDigest == round.Config.Digest {
			round.hasSubmittedChange, change.Approvals.Signatures = true, change.Approvals.Signatures[:quorum]
			r.logIgnoredInput("change", round.consensus.AddChange(r.now, change))
			return
		}
	}
}

package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// The replica's own WAL records start with a tag from minReplicaTag on, and those of gossip with a lower one. Release 0.5.0
// stored delegated keys under minReplicaTag. shareListTag starts the record participant (4) | share list.
const minReplicaTag, shareListTag = 0xc0, 0xc1

// shareLists is what a full node's WAL has of the labs' share lists.
type shareLists struct {
	// isSynced has an entry for each list.
	isSynced map[genesis.Participant]bool
	// nextSyncAt bounds the time for which labs can make the event loop wait for the disk.
	nextSyncAt time.Duration
}

// openKeyShares takes the round's WAL records, and returns those of gossip.
func (r *Replica) openKeyShares(records [][]byte) [][]byte {
	round := r.round
	options := keyshare.RoundOptions{RoundContext: round.RoundContext, Self: r.roster.Self, Layout: round.layout}
	if r.roster.IsFull {
		options.GetLag = func() time.Duration { return round.consensus.GetLag() }
	}
	r.keyShares.OpenRound(r.now, options)
	round.shareLists.isSynced = map[genesis.Participant]bool{}
	return slices.DeleteFunc(slices.Clone(records), func(record []byte) bool {
		if len(record) > 5 && record[0] == shareListTag {
			lab := genesis.Participant(binary.BigEndian.Uint32(record[1:]))
			if isNew, _ := r.keyShares.AddList(lab, record[5:]); isNew {
				round.shareLists.isSynced[lab] = false
			}
		}
		return len(record) > 0 && record[0] >= minReplicaTag
	})
}

// serveShareCall stores lab's share list, or says what the node has of lab's update. In the second case the driver syncs
// the stored pieces before the reply leaves.
func (r *Replica) serveShareCall(lab genesis.Participant, data []byte) ([]byte, error) {
	request, err := keyshare.DecodeRequest(data)
	round, reply := r.round, keyshare.Reply{}
	switch {
	case err != nil:
		return nil, err
	case round == nil || round.gossip == nil || round.Round != request.Round || r.mustDropRounds():
	case request.List != nil:
		isNew, err := r.keyShares.AddList(lab, request.List)
		if err != nil {
			return nil, err
		}
		// The node's next event syncs the record, at the latest at the deadline.
		record := append(signing.Message{shareListTag}.Uint32(uint32(lab)), request.List...)
		if reply.HasList = !isNew || r.checkWrite("write the WAL", round.Round, round.wal.AppendRecords([][]byte{record})); isNew && reply.HasList {
			round.shareLists.isSynced[lab] = false
		}
	default:
		if reply.HasList = r.syncShareList(lab); round.transfer != nil {
			reply.Stripes = round.transfer.GetStoredStripes(update.ID{Participant: lab, PayloadHash: request.PayloadHash})
		}
	}
	return reply.Encode(), nil
}

// syncShareList reports whether the WAL has lab's list durably.
func (r *Replica) syncShareList(lab genesis.Participant) bool {
	round, lists := r.round, &r.round.shareLists
	isSynced, hasList := lists.isSynced[lab]
	if hasList && !isSynced && r.now >= lists.nextSyncAt && r.checkWrite("write the WAL", round.Round, round.wal.Sync()) {
		lists.nextSyncAt = r.now + r.timing.MaintenanceInterval + 4*r.storage.GetFsyncTime()
		for listed := range lists.isSynced {
			lists.isSynced[listed] = true
		}
	}
	return lists.isSynced[lab]
}

// CollectReceipts makes the node find out when its update no longer needs it, which Snapshot.IsUpdateStored then says.
func (r *Replica) CollectReceipts(now time.Duration) { r.now, r.isLeaving = now, true }

// isUpdateStored reports whether the own update of the open round counts without this node.
func (r *Replica) isUpdateStored() bool {
	header := r.signer.GetOwnHeader()
	if !r.isLeaving || header == nil || r.round == nil || r.round.transfer == nil {
		return false
	}
	return r.keyShares.IsStored(r.round.transfer.GetStoredStripes(update.ID{Participant: header.Participant, PayloadHash: header.PayloadHash}))
}

// feedKeyShares takes the output of the open round's gossip.
func (r *Replica) feedKeyShares(ready *gossip.Ready) {
	for _, header := range ready.TimelyHeaders {
		r.keyShares.AddTimely(r.now, header.Participant)
	}
	for _, key := range ready.Keys {
		r.keyShares.AddKey(key.Participant)
	}
	for _, note := range ready.Notes {
		if note.Kind == gossip.NotePads {
			r.keyShares.AddRelease(note.Creator, note.Body)
		}
	}
}

func (r *Replica) advanceKeyShares() {
	round := r.round
	if round != nil && round.Config.AcceptsUpdates() {
		if header := r.signer.GetOwnHeader(); r.isLeaving && header != nil && round.transfer != nil && round.transfer.IsUploaded() {
			r.keyShares.CollectReceipts(r.now, header.PayloadHash)
		}
		if r.isClosed() {
			r.keyShares.MarkClosed(r.now)
		}
	}
	ready := machine.Advance(r.keyShares, r.now)
	if r.addOutput(&ready.Output); ready.Release != nil {
		r.publishNote(gossip.NotePads, ready.Release)
	}
	for _, key := range ready.Keys {
		round.gossip.AddKey(r.now, key.Participant, key.Reveal[:])
	}
	for _, lab := range ready.Arriving {
		r.updateTransfer(func(transfer transfer) { transfer.ExpectKey(lab) })
	}
}

package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// delegatedKeyTag starts the WAL record of a delegatedKey: participant (4) | reveal. Those of gossip have lower tags.
const delegatedKeyTag = 0xc0

// delegatedKey is the seal key of a lab that has stopped. A full node reveals it at the closing.
type delegatedKey struct {
	participant genesis.Participant
	reveal      update.Reveal
	isRevealed  bool
}

// DelegateKey hands the seal key of the own update to Options.RevealDelegates, which can then read the update before the
// closing. The node may stop once Snapshot.HasDelegatedKey is set.
func (r *Replica) DelegateKey(now time.Duration) {
	r.now, r.isLeaving = now, true
	r.advanceDelegation()
}

// HoldsDelegatedKeys reports whether the update of another lab depends on this node.
func (r *Replica) HoldsDelegatedKeys() bool { return r.round != nil && len(r.round.delegatedKeys) > 0 }

func (r *Replica) advanceDelegation() {
	round := r.round
	if round == nil {
		return
	}
	if header := r.signer.GetOwnHeader(); r.isLeaving && header != nil && round.ownReveal != nil && round.transfer != nil {
		r.catchUp.DelegateKey(r.now, catchup.Delegation{Header: *header, Reveal: *round.ownReveal}, r.options.RevealDelegates)
	}
	for index := range round.delegatedKeys {
		if key := &round.delegatedKeys[index]; !key.isRevealed && r.isClosed() {
			key.isRevealed = true
			round.gossip.AddKey(r.now, key.participant, key.reveal[:])
		}
	}
}

// storeDelegatedKey reports whether the node has the key durably, and will reveal it.
func (r *Replica) storeDelegatedKey(delegation catchup.Delegation) bool {
	round, header := r.round, delegation.Header
	if round == nil || round.gossip == nil || round.Round != header.Round || round.permission < signer.PermitNotes || r.diskFailure != nil {
		return false
	}
	if index := slices.IndexFunc(round.delegatedKeys, func(key delegatedKey) bool { return key.participant == header.Participant }); index >= 0 {
		return round.delegatedKeys[index].reveal == delegation.Reveal
	}
	if r.isLeaving {
		return false
	}
	record := append(signing.Message{delegatedKeyTag}.Uint32(uint32(header.Participant)), delegation.Reveal[:]...)
	if !r.checkWrite("write the WAL", round.Round, errors.Join(round.wal.AppendRecords([][]byte{record}), round.wal.Sync())) {
		return false
	}
	round.delegatedKeys = append(round.delegatedKeys, delegatedKey{participant: header.Participant, reveal: delegation.Reveal})
	return true
}

// restoreDelegatedKeys returns the other records.
func (round *round) restoreDelegatedKeys(records [][]byte) (others [][]byte) {
	for _, record := range records {
		if len(record) == 0 || record[0] != delegatedKeyTag {
			others = append(others, record)
			continue
		}
		reader := wire.NewReader(record[1:])
		key := delegatedKey{participant: genesis.Participant(reader.Uint32())}
		reader.Fill(key.reveal[:])
		round.delegatedKeys = append(round.delegatedKeys, key)
	}
	return others
}

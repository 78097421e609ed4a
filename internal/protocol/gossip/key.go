package gossip

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// MaxRevealBytes bounds Key.Reveal.
	MaxRevealBytes = 96
	// maxKeysPerLab allows for the key of a lab's first header, and that of another which the table accepts.
	maxKeysPerLab = 2
	// keyRecordTag starts the WAL record of a Key: participant (4) | payload hash (32) | reveal.
	keyRecordTag = 0x81
	// keyPrefixBytes is the length of the participant number that precedes a reveal in Batch.Keys.
	keyPrefixBytes = 2
)

// Key opens a sealed payload. The payload hash commits to it, so it needs no signature.
type Key struct {
	Participant genesis.Participant
	PayloadHash signing.Hash
	Reveal      []byte
}

// keyTable holds a round's keys.
type keyTable struct {
	keys []Key
	// keyIndexes holds the indexes into keys by participant.
	keyIndexes [][]int32
	// unmatchedKeys holds, by participant, reveals that match no payload hash yet. A key may precede its header.
	unmatchedKeys [][]unmatchedKey
	// hedgedKeys holds the participants whose key has had a gap.
	hedgedKeys lattice.Set[int]
	table      certificate.Table
	// floodsKeys says that the node has released pads. A reconstructed key starts at a node that is not the root of its tree.
	floodsKeys bool
}

type unmatchedKey struct {
	// source is nil for a reveal from the lab itself.
	source *peer
	reveal []byte
}

// AddKey takes a reveal that comes from participant itself. It is reported and spread once it matches a header.
func (r *Round) AddKey(now time.Duration, participant genesis.Participant, reveal []byte) {
	r.advanceClock(now)
	if r.graph.IsEligible(participant) && len(reveal) <= MaxRevealBytes {
		r.considerKey(nil, participant, bytes.Clone(reveal))
	}
}

func (r *Round) receiveKey(p *peer, data []byte) error {
	if len(data) < keyPrefixBytes || len(data) > keyPrefixBytes+MaxRevealBytes {
		return fmt.Errorf("key has %d bytes, expected %d to %d", len(data), keyPrefixBytes, keyPrefixBytes+MaxRevealBytes)
	}
	participant := genesis.Participant(binary.BigEndian.Uint16(data))
	if !r.graph.IsEligible(participant) {
		return fmt.Errorf("key of participant %d, which is banned or not in the roster", participant)
	}
	r.considerKey(p, participant, data[keyPrefixBytes:])
	return nil
}

// considerKey adopts or holds a reveal. A mismatch is no fault: the sender may know another header of an equivocator.
func (r *Round) considerKey(source *peer, participant genesis.Participant, reveal []byte) {
	if index, isMatched := r.matchKey(participant, reveal); isMatched {
		if source != nil {
			source.knownKeys.Add(index)
		}
		return
	}
	heldCount := 0
	for _, held := range r.unmatchedKeys[participant] {
		if held.source == source {
			heldCount++
		}
	}
	if heldCount < maxKeysPerLab {
		r.unmatchedKeys[participant] = append(r.unmatchedKeys[participant], unmatchedKey{source, reveal})
	}
}

// matchKey returns the index in r.keys of a valid reveal, which it adopts if it is new.
func (r *Round) matchKey(participant genesis.Participant, reveal []byte) (index int, isMatched bool) {
	var hashes [maxKeysPerLab]*signing.Hash
	if headers := r.graph.GetHeaders(participant); len(headers) > 0 {
		hashes[0] = &headers[0].PayloadHash
	}
	if r.table != nil && r.table[participant].Kind == certificate.Accept {
		hashes[1] = &r.table[participant].PayloadHash
	}
	indexes := r.keyIndexes[participant]
	for _, index := range indexes {
		if bytes.Equal(r.keys[index].Reveal, reveal) {
			return int(index), true
		}
	}
	for _, hash := range hashes {
		if hash == nil || slices.ContainsFunc(indexes, func(index int32) bool { return r.keys[index].PayloadHash == *hash }) {
			continue
		}
		header := certificate.Header{Participant: participant, Round: r.number, PayloadHash: *hash}
		if len(indexes) < maxKeysPerLab && r.options.VerifyKey(header, reveal) {
			r.records = append(r.records, append(signing.Message{keyRecordTag}.Uint32(uint32(participant)).Hash(*hash), reveal...))
			r.adoptKey(Key{participant, *hash, reveal})
			return len(r.keys) - 1, true
		}
	}
	return 0, false
}

func (r *Round) adoptKey(key Key) {
	r.keyIndexes[key.Participant] = append(r.keyIndexes[key.Participant], int32(len(r.keys)))
	r.keys = append(r.keys, key)
	r.output.Keys = append(r.output.Keys, key)
	r.countItem(keyPrefixBytes + len(key.Reveal))
	r.scheduleFlush()
}

// retryKeys considers participant's unmatched reveals again.
func (r *Round) retryKeys(participant genesis.Participant) {
	held := r.unmatchedKeys[participant]
	r.unmatchedKeys[participant] = nil
	for _, key := range held {
		r.considerKey(key.source, participant, key.reveal)
	}
}

// setTable lets the accepted payload hashes match, whose headers the node may not know.
func (r *Round) setTable(table certificate.Table) {
	r.table = table
	for participant := range table {
		r.retryKeys(genesis.Participant(participant))
	}
}

func (r *Round) restoreKey(record []byte) error {
	reader := wire.NewReader(record[1:])
	key := Key{Participant: genesis.Participant(reader.Uint32())}
	reader.Fill(key.PayloadHash[:])
	key.Reveal = bytes.Clone(reader.Bytes(reader.Remaining()))
	if !r.graph.IsEligible(key.Participant) || len(r.keyIndexes[key.Participant]) == maxKeysPerLab {
		reader.Fail("participant %d is not eligible or has too many keys", key.Participant)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("restore key of round %d: %w", r.number, err)
	}
	r.adoptKey(key)
	return nil
}

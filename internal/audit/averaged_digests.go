package audit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// averagedLogName has one record per round that accepted an update of only averaged values, with big-endian integers:
//
//	version (1) | round (8) | count (4) | count x digest (8)
const averagedLogName = "averaged.log"

// averagedDigests replaces the fingerprints of updates that change only averaged tensors, which a fingerprint does not cover.
type averagedDigests struct {
	mutex sync.Mutex
	digestLog
	// rounds maps the digest of each accepted one to its round.
	rounds map[uint64]uint64
}

// blockCounts counts the averaged blocks of pieces.
type blockCounts struct{ total, nonzero int }

// isDense reports whether minSampleBlockCount blocks are nonzero, or all of fewer.
func (c blockCounts) isDense() bool {
	return c.nonzero > 0 && c.nonzero >= min(c.total, minSampleBlockCount)
}

// hashAveragedValues returns a keyed hash of the nonzero averaged values of a valid piece, or 0 without any. It does not depend on the width.
func hashAveragedValues(secret [32]byte, layout codec.Layout, stripe int, piece []byte) (_ uint64, counts blockCounts) {
	cursor, message := layout.NewBlockCursor(), signing.Message(secret[:])
	for index := range layout.GetBlockCount(stripe) {
		block := layout.GetGlobalBlock(stripe, index)
		span := cursor.GetSpan(block)
		if span.Kind != genesis.Averaged {
			continue
		}
		raw := layout.DecodeRaw(piece, index, piece[layout.LocateExtension(stripe, index):])
		counts.total++
		if slices.ContainsFunc(raw[:span.End-span.Start], func(value float32) bool { return value != 0 }) {
			counts.nonzero++
		}
		for position, value := range raw[:span.End-span.Start] {
			if value != 0 {
				message = message.Uint64(uint64(span.Start + position)).Uint32(math.Float32bits(value))
			}
		}
	}
	if counts.nonzero == 0 {
		return 0, counts
	}
	hash := sha256.Sum256(message)
	return binary.BigEndian.Uint64(hash[:]), counts
}

func loadAveragedDigests(options Options) (*averagedDigests, error) {
	d := &averagedDigests{digestLog: digestLog{options: options, name: averagedLogName}, rounds: map[uint64]uint64{}}
	return d, d.replayRecords(d.addRecord)
}

func (d *averagedDigests) addRecord(record []byte) error {
	reader := wire.NewReader(record)
	reader.Version(historyVersion)
	round := reader.Uint64()
	for range reader.Count(8) {
		d.rounds[reader.Uint64()] = round
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode the digests of averaged updates: %w", err)
	}
	return nil
}

// containsBefore reports whether an update with the given digest was accepted before round.
func (d *averagedDigests) containsBefore(round, digest uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	acceptedRound, isAccepted := d.rounds[digest]
	return isAccepted && acceptedRound < round
}

// addRound adds the digests of the accepted updates of round. saveRecords stores them.
func (d *averagedDigests) addRound(round uint64, digests []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record := signing.Message{historyVersion}.Uint64(round).Uint32(uint32(len(digests)))
	for _, digest := range digests {
		record, d.rounds[digest] = record.Uint64(digest), round
	}
	d.unsaved = append(d.unsaved, record)
}

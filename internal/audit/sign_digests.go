package audit

import (
	"encoding/binary"
	"slices"

	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// signRecordVersion marks the record that each round appends to digestLogName, with big-endian integers:
	//
	//	version (1) | width (1) | count (4) | count x [signs (6) | origin hash (2)]
	signRecordVersion = 2
	originHashBits    = 64 - 8*fingerprint.Size
)

func isSignRecord(record []byte) bool { return len(record) > 0 && record[0] == signRecordVersion }

// signDigests identifies the accepted uploads after a change of update_bits, which changes their fingerprints but not their signs.
// Auditor.mutex guards it.
type signDigests struct {
	digestLog
	// otherWidths is the result of loadOtherWidths for loadedWidth.
	loadedWidth codec.Width
	otherWidths []uint64
}

// loadOtherWidths returns the sorted, distinct digests of the updates that were accepted at any width but the given one.
func (d *signDigests) loadOtherWidths(width codec.Width) []uint64 {
	if width == d.loadedWidth {
		return d.otherWidths
	}
	var digests []uint64
	err := d.replayRecords(func(record []byte) error {
		if !isSignRecord(record) {
			return nil
		}
		reader := wire.NewReader(record[1:])
		recordWidth := codec.Width(reader.Uint8())
		for range reader.Count(8) {
			if digest := reader.Uint64(); recordWidth != width {
				digests = append(digests, digest)
			}
		}
		return reader.Finish()
	})
	slices.Sort(digests)
	if d.loadedWidth, d.otherWidths = width, slices.Compact(digests); err != nil {
		d.loadedWidth = 0 // The next round reads the log again.
		d.options.Logger.Warn("the replay check lacks the sign digests of some rounds", "error", err)
	}
	return d.otherWidths
}

// addRound adds the digests of the accepted updates of one round. saveRecords stores them.
func (d *signDigests) addRound(width codec.Width, digests []uint64) {
	record := signing.Message{signRecordVersion, byte(width)}.Uint32(uint32(len(digests)))
	for _, digest := range digests {
		record = record.Uint64(digest)
	}
	if d.unsaved = append(d.unsaved, record); width != d.loadedWidth {
		d.loadedWidth = 0
	}
}

// computeSignDigest returns the signs of an update, followed by the origin hash: that of its lab and its base model's momentum,
// which every outer step changes.
func (r *Round) computeSignDigest(e *entry) uint64 {
	origin := signing.Message(nil).Uint32(uint32(e.header.Participant))
	for _, word := range r.momentumSketch {
		origin = origin.Uint64(word)
	}
	originHash := signing.Sum(origin)
	return e.signs<<originHashBits | uint64(binary.BigEndian.Uint16(originHash[:]))
}

// repeatsOtherWidth reports whether an update has the signs of exactly one that was accepted at another width. Signs that have
// recurred, as under a dominant penalty, do not identify an upload. The same origin is exempt, or a trainer with a fixed seed would stall.
func (r *Round) repeatsOtherWidth(e *entry) bool {
	start, _ := slices.BinarySearch(r.otherWidthDigests, e.signs<<originHashBits)
	end, _ := slices.BinarySearch(r.otherWidthDigests, (e.signs+1)<<originHashBits)
	return end == start+1 && r.otherWidthDigests[start] != r.computeSignDigest(e)
}

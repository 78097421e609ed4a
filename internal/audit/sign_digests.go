package audit

import (
	"encoding/binary"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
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

// addRound stores the digests of the updates of r that table accepts, after those of failed calls.
func (d *signDigests) addRound(r *Round, table certificate.Table) error {
	var digests signing.Message
	for _, e := range r.measured {
		accept := certificate.Value{Kind: certificate.Accept, PayloadHash: e.header.PayloadHash}
		// Honest updates can have the same signs in a few blocks.
		if e.nonzeroBlockCount >= minSampleBlockCount && int(e.header.Participant) < len(table) && table[e.header.Participant] == accept {
			digests = digests.Uint64(r.computeSignDigest(e))
		}
	}
	// Under protocol version 3 a node may return to release 0.3.0, which cannot read the record.
	if len(digests) > 0 && r.config.Settings.Has(genesis.RuleClaims) {
		d.unsaved = append(d.unsaved, append(signing.Message{signRecordVersion, byte(r.layout.Width)}.Uint32(uint32(len(digests)/8)), digests...))
	}
	return d.saveRecords()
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

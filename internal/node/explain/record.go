// Package explain keeps what a full node's DAG said about each update, and turns it into a report.
package explain

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// RetainedRounds is the number of rounds for which a full node keeps its records.
const RetainedRounds = 1000

// Record is one full node's view of one participant's update. Its size is linear in the roster.
type Record struct {
	HasHeader, IsTimely bool
	// IsDuplicate and IsPartial are those of consensus.Explanation.
	IsDuplicate, IsPartial bool
	// Shortfall holds the stripes without enough endorsements.
	Shortfall availability.StripeSet
	Endorsers []genesis.Participant
	// Refusals has one group per reason, the largest first.
	Refusals []RefusalGroup
}

// RefusalGroup holds the full nodes that refused for one reason.
type RefusalGroup struct {
	// Median is the refusal with the median value. Its Reason is 0 for refusals that could not be decoded.
	Median   audit.Refusal
	Refusers []genesis.Participant
}

// NewRecord condenses the core's explanation.
func NewRecord(explanation consensus.Explanation) Record {
	record := Record{
		HasHeader: len(explanation.Headers) > 0, IsTimely: explanation.IsTimely, IsDuplicate: explanation.IsDuplicate,
		IsPartial: explanation.IsPartial, Shortfall: explanation.Shortfall,
	}
	record.Endorsers = slices.Grow(record.Endorsers, len(explanation.Endorsers))
	for _, endorser := range explanation.Endorsers {
		record.Endorsers = append(record.Endorsers, endorser.Participant)
	}
	refusals, refusers := map[audit.Reason][]audit.Refusal{}, map[audit.Reason][]genesis.Participant{}
	for _, refuser := range explanation.Refusers {
		refusal := decodeRefusal(refuser.Reason)
		refusals[refusal.Reason] = append(refusals[refusal.Reason], refusal)
		refusers[refusal.Reason] = append(refusers[refusal.Reason], refuser.Participant)
	}
	for _, reason := range slices.Sorted(maps.Keys(refusals)) {
		group := refusals[reason]
		slices.SortFunc(group, func(a, b audit.Refusal) int { return cmp.Compare(a.Value, b.Value) })
		slices.Sort(refusers[reason])
		record.Refusals = append(record.Refusals, RefusalGroup{group[len(group)/2], slices.Compact(refusers[reason])})
	}
	slices.SortStableFunc(record.Refusals, func(a, b RefusalGroup) int { return len(b.Refusers) - len(a.Refusers) })
	return record
}

// decodeRefusal returns the zero Refusal for bytes that a faulty node made up.
func decodeRefusal(data []byte) (refusal audit.Refusal) {
	_ = refusal.UnmarshalBinary(data)
	return refusal
}

// CountVerdicts returns the number of endorsements and refusals.
func (r Record) CountVerdicts() int {
	count := len(r.Endorsers)
	for _, group := range r.Refusals {
		count += len(group.Refusers)
	}
	return count
}

// A record is encoded as follows, with big-endian integers. A set is a length (4) and a bitmap of
// that many bytes, in which bit i%8 of byte i/8 is participant i.
//
//	version (1) | flags (1) | shortfall (8) | endorser set | group count (1) | groups of [refusal (23) | refuser set]
//
// A round's file is one length (4) and record per participant.
const (
	recordVersion   = 1
	flagHasHeader   = 1
	flagIsTimely    = 2
	flagIsDuplicate = 4
	flagIsPartial   = 8
	maxGroupCount   = 32
	directory       = "explanations"
)

// Encode returns the encoding of r.
func (r Record) Encode() []byte {
	data := signing.Message{recordVersion, 0}
	if r.HasHeader {
		data[1] |= flagHasHeader
	}
	if r.IsTimely {
		data[1] |= flagIsTimely
	}
	if r.IsDuplicate {
		data[1] |= flagIsDuplicate
	}
	if r.IsPartial {
		data[1] |= flagIsPartial
	}
	data = append(appendSet(data.Uint64(uint64(r.Shortfall)), r.Endorsers), byte(len(r.Refusals)))
	for _, group := range r.Refusals {
		data = appendSet(append(data, group.Median.Encode()...), group.Refusers)
	}
	return data
}

func appendSet(data signing.Message, participants []genesis.Participant) signing.Message {
	if len(participants) == 0 {
		return data.Uint32(0)
	}
	bitmap := make([]byte, slices.Max(participants)/8+1)
	for _, participant := range participants {
		bitmap[participant/8] |= 1 << (participant % 8)
	}
	return append(data.Uint32(uint32(len(bitmap))), bitmap...)
}

// DecodeRecord decodes a stored record or a peer's.
func DecodeRecord(data []byte) (Record, error) {
	reader := wire.NewReader(data)
	reader.Version(recordVersion)
	flags := reader.Uint8()
	record := Record{
		HasHeader: flags&flagHasHeader != 0, IsTimely: flags&flagIsTimely != 0, IsDuplicate: flags&flagIsDuplicate != 0,
		IsPartial: flags&flagIsPartial != 0, Shortfall: availability.StripeSet(reader.Uint64()), Endorsers: readSet(reader),
	}
	groupCount := reader.Uint8()
	if groupCount > maxGroupCount {
		reader.Fail("%d refusal groups, expected at most %d", groupCount, maxGroupCount)
	}
	for range groupCount {
		record.Refusals = append(record.Refusals, RefusalGroup{decodeRefusal(reader.Bytes(audit.RefusalSize)), readSet(reader)})
	}
	if err := reader.Finish(); err != nil {
		return Record{}, fmt.Errorf("decode explanation record: %w", err)
	}
	return record, nil
}

func readSet(reader *wire.Reader) (participants []genesis.Participant) {
	bitmap := reader.Bytes(reader.Count(1))
	if len(bitmap) > genesis.MaxMembers/8+1 {
		reader.Fail("participant set of %d bytes exceeds the roster limit of %d", len(bitmap), genesis.MaxMembers)
		return nil
	}
	for participant := range genesis.Participant(8 * len(bitmap)) {
		if bitmap[participant/8]>>(participant%8)&1 != 0 {
			participants = append(participants, participant)
		}
	}
	return participants
}

func formatFileName(round uint64) string { return fmt.Sprintf("%020d", round) }

// EncodeRound returns the file of a round, from the explanations of all participants in ascending order.
func EncodeRound(explanations iter.Seq2[genesis.Participant, consensus.Explanation]) []byte {
	var data signing.Message
	for _, explanation := range explanations {
		encoded := NewRecord(explanation).Encode()
		data = append(data.Uint32(uint32(len(encoded))), encoded...)
	}
	return data
}

// StoreRound writes the result of EncodeRound, and deletes the rounds that have expired.
func StoreRound(fileSystem store.FS, round uint64, data []byte) error {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	names, err := fileSystem.ReadDir(directory)
	firstName := formatFileName(round + 1 - min(round, RetainedRounds))
	for _, name := range names {
		if name < firstName {
			err = errors.Join(err, fileSystem.RemoveAll(path.Join(directory, name)))
		}
	}
	return errors.Join(err, store.WriteFileAtomic(fileSystem, path.Join(directory, formatFileName(round)), data))
}

// LoadRecord returns a stored record, or nil if there is none.
func LoadRecord(fileSystem store.FS, round uint64, participant genesis.Participant) (*Record, error) {
	data, err := store.ReadFile(fileSystem, path.Join(directory, formatFileName(round)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reader := wire.NewReader(data)
	for index := genesis.Participant(0); reader.Remaining() > 0; index++ {
		if encoded := reader.Bytes(reader.Count(1)); index == participant {
			record, err := DecodeRecord(encoded)
			return &record, err
		}
	}
	return nil, reader.Err()
}

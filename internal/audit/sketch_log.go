package audit

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// A segment sketches-FIRST_ROUND.log has one record per round, and is deleted once all its rounds have
// expired. Integers are big-endian.
//
//	version (1) | round (8) | sampler id (8) | count (4) | count x [participant (4) | sketch (128)]
const (
	historyVersion = 1
	segmentPrefix  = "sketches-"
	segmentRounds  = 32
)

// sketchLog stores the sketches of a history.
type sketchLog struct {
	options     Options
	segment     *store.Log // The one that was last opened, or nil.
	segmentName string
	// unsaved holds the records whose write has failed, oldest first.
	unsaved []roundRecord
}

func formatSegmentName(round uint64) string {
	return fmt.Sprintf("%s%020d.log", segmentPrefix, round-round%segmentRounds)
}

// openSketchLog also returns the stored rounds, oldest first.
func openSketchLog(options Options) (_ *sketchLog, rounds []roundRecord, _ error) {
	l := &sketchLog{options: options}
	replay := func(data []byte) error {
		record, err := decodeRoundRecord(data)
		if err == nil {
			// A write that failed, or a round that was audited again, leaves a second record.
			rounds = append(slices.DeleteFunc(rounds, func(earlier roundRecord) bool { return earlier.round == record.round }), record)
		}
		return err
	}
	names, err := options.FS.ReadDir(options.Directory)
	for _, name := range names {
		// A crash inside store.SalvageLog can leave only the retained file of a segment.
		if stem, _, _ := strings.Cut(name, "."); err == nil && strings.HasPrefix(name, segmentPrefix) && stem+".log" != l.segmentName {
			err = l.openSegment(stem+".log", replay)
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, l.closeSegment())
	}
	// The records of a retained file follow later ones.
	slices.SortFunc(rounds, func(first, second roundRecord) int { return cmp.Compare(first.round, second.round) })
	return l, rounds, nil
}

func (l *sketchLog) openSegment(name string, replay func(record []byte) error) error {
	segment, err := store.SalvageLog(l.options.FS, path.Join(l.options.Directory, name), func(_ int64, record []byte) error { return replay(record) })
	if err != nil {
		return err
	}
	err = l.closeSegment()
	l.segment, l.segmentName = segment, name
	return err
}

func (l *sketchLog) closeSegment() error {
	l.segmentName = ""
	return closeLog(&l.segment)
}

// closeLog closes a log, if it is open, and sets it to nil.
func closeLog(log **store.Log) error {
	if *log == nil {
		return nil
	}
	return machine.Take(log).Close()
}

func decodeRoundRecord(data []byte) (roundRecord, error) {
	reader := wire.NewReader(data)
	reader.Version(historyVersion)
	record := roundRecord{round: reader.Uint64(), samplerID: reader.Uint64()}
	for range reader.Count(4 + 8*sketchWords) {
		update := source{participant: genesis.Participant(reader.Uint32()), round: record.round}
		for word := range update.sketch {
			update.sketch[word] = reader.Uint64()
		}
		record.addSource(update)
	}
	if !slices.IsSortedFunc(record.sources, func(first, second source) int { return compareParticipant(first, second.participant) }) {
		reader.Fail("participants are not in ascending order")
	}
	if err := reader.Finish(); err != nil {
		return roundRecord{}, fmt.Errorf("decode audit sketches: %w", err)
	}
	return record, nil
}

func encodeRoundRecord(record roundRecord) []byte {
	data := signing.Message{historyVersion}.Uint64(record.round).Uint64(record.samplerID).Uint32(uint32(len(record.sources)))
	for _, update := range record.sources {
		data = data.Uint32(uint32(update.participant))
		for _, word := range update.sketch {
			data = data.Uint64(word)
		}
	}
	return data
}

// appendRound stores record durably, after those of failed calls.
func (l *sketchLog) appendRound(record roundRecord, retainedRounds uint64) error {
	for l.unsaved = append(l.unsaved, record); len(l.unsaved) > 0; l.unsaved = slices.Delete(l.unsaved, 0, 1) {
		if err := l.writeRecord(l.unsaved[0], retainedRounds); err != nil {
			return err
		}
	}
	return nil
}

// writeRecord also deletes the segments that end more than retainedRounds before record.
func (l *sketchLog) writeRecord(record roundRecord, retainedRounds uint64) error {
	if name := formatSegmentName(record.round); name != l.segmentName {
		err := l.openSegment(name, func([]byte) error { return nil })
		if err := errors.Join(err, l.removeSegments(record.round-min(record.round, retainedRounds))); err != nil {
			return err
		}
	}
	if _, err := l.segment.Append(encodeRoundRecord(record)); err != nil {
		return err
	}
	return l.segment.Sync()
}

func (l *sketchLog) removeSegments(firstRound uint64) error {
	names, err := l.options.FS.ReadDir(l.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, segmentPrefix) && name < formatSegmentName(firstRound) {
			err = errors.Join(err, l.options.FS.RemoveAll(path.Join(l.options.Directory, name)))
		}
	}
	return err
}

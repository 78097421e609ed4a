package audit

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// The file signs-ROUND holds the signs of the accepted updates of a round that the node has audited. Integers are big-endian.
//
//	round (8) | sample id (8) | base hash (32) | count (4) | count x [participant (4) | nonzero count (4) | signs (128)] | CRC-32 (4)
const (
	filePrefix = "signs-"
	updateSize = 8 + 8*sampleWords
)

// EstimateDiskBytes returns the size of a full node's history.
func EstimateDiskBytes(config *genesis.Config) int64 {
	return int64(config.Settings.Audit.SketchRounds) * int64(len(config.Members)) * updateSize
}

// history holds the signs of the last audit.sketch_rounds rounds, oldest first. Its elements are immutable.
type history struct {
	options Options
	rounds  []*roundSigns
}

func formatFileName(round uint64) string { return fmt.Sprintf("%s%020d", filePrefix, round) }

func (h *history) load() error {
	if err := h.options.FS.MkdirAll(h.options.Directory); err != nil {
		return err
	}
	names, err := h.options.FS.ReadDir(h.options.Directory)
	for _, name := range names {
		if len(name) != len(formatFileName(0)) || !strings.HasPrefix(name, filePrefix) {
			continue
		}
		data, err := store.ReadWholeFile(h.options.FS, path.Join(h.options.Directory, name))
		var record *roundSigns
		if err == nil {
			record, err = decodeRoundSigns(data)
		}
		if err != nil {
			h.options.Logger.Warn("ignoring an audit history file", "name", name, "error", err)
			continue
		}
		h.rounds = append(h.rounds, record)
	}
	return err
}

// listRounds returns the rounds before round whose signs are those of one sample.
func (h *history) listRounds(round, sampleID uint64) []*roundSigns {
	return slices.DeleteFunc(slices.Clone(h.rounds), func(record *roundSigns) bool { return record.round >= round || record.sampleID != sampleID })
}

// addRound stores record, and deletes all but the last retainedRounds rounds. After an error it is still in memory.
func (h *history) addRound(record *roundSigns, retainedRounds uint64) error {
	firstRound := record.round + 1 - min(record.round, retainedRounds)
	h.rounds = append(slices.DeleteFunc(h.rounds, func(other *roundSigns) bool { return other.round < firstRound || other.round == record.round }), record)
	names, err := h.options.FS.ReadDir(h.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, filePrefix) && name < formatFileName(firstRound) {
			err = errors.Join(err, h.options.FS.RemoveAll(path.Join(h.options.Directory, name)))
		}
	}
	if len(record.signs) == 0 {
		return err
	}
	return errors.Join(err, store.WriteFileAtomic(h.options.FS, path.Join(h.options.Directory, formatFileName(record.round)), record.encode()))
}

func (r *roundSigns) encode() []byte {
	data := signing.Message(nil).Uint64(r.round).Uint64(r.sampleID).Hash(r.baseHash).Uint32(uint32(len(r.signs)))
	for index, values := range r.signs {
		data = data.Uint32(uint32(r.participants[index])).Uint32(uint32(values.nonzeroCount))
		for _, word := range values.negative {
			data = data.Uint64(word)
		}
	}
	return data.Uint32(crc32.ChecksumIEEE(data))
}

func decodeRoundSigns(data []byte) (*roundSigns, error) {
	reader := wire.NewReader(data)
	record := &roundSigns{round: reader.Uint64(), sampleID: reader.Uint64()}
	reader.Fill(record.baseHash[:])
	for range reader.Count(updateSize) {
		participant, values := genesis.Participant(reader.Uint32()), signs{nonzeroCount: uint16(reader.Uint32())}
		for index := range values.negative {
			values.negative[index] = reader.Uint64()
		}
		record.addUpdate(participant, values)
	}
	if expected, checksum := crc32.ChecksumIEEE(data[:len(data)-reader.Remaining()]), reader.Uint32(); checksum != expected {
		reader.Fail("checksum is %08x, expected %08x", checksum, expected)
	}
	return record, reader.Finish()
}

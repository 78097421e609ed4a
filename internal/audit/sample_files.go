package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// The file samples-ROUND has the samples and flags of one round's sources, and the file state what the history has beside its rounds.
// Each ends with the CRC-32 of its round's record in the sketch log and of its contents, so it is valid for no other record.
// They are not synced. After a power loss a node has only the sketches of the newest rounds.
const (
	sampleFilePrefix = "samples-"
	stateFileName    = "state"
	sampledBlockSize = 32
)

// sampleFiles stores the parts of a history that the sketch log lacks, so that a restart changes no verdict.
type sampleFiles struct{ options Options }

// EstimateDiskBytes returns the size of a full node's sample files if every member publishes in every round.
func EstimateDiskBytes(config *genesis.Config) int64 {
	return int64(config.Settings.Audit.SketchRounds+1) * int64(len(config.Members)+1) * maxSampleBlocks * sampledBlockSize
}

func formatSampleFileName(round uint64) string {
	return fmt.Sprintf("%s%020d", sampleFilePrefix, round)
}

func computeFileChecksum(record roundRecord, contents []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(encodeRoundRecord(record)), crc32.IEEETable, contents)
}

// saveHistory stores the last round of h, and deletes the files of the rounds that h has dropped. It keeps those from firstUnknownRound
// on, whose sketches a read error may have hidden. The audit works without the files, so it only logs a failure.
func (f sampleFiles) saveHistory(h history, firstUnknownRound uint64) {
	last, isRetained := h.rounds[len(h.rounds)-1], map[string]bool{}
	for _, record := range h.rounds {
		isRetained[formatSampleFileName(record.round)] = true
	}
	for round := firstUnknownRound; round < last.round; round++ {
		isRetained[formatSampleFileName(round)] = true
	}
	names, err := f.options.FS.ReadDir(f.options.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, sampleFilePrefix) && !isRetained[name] {
			err = errors.Join(err, f.options.FS.RemoveAll(path.Join(f.options.Directory, name)))
		}
	}
	err = errors.Join(err, f.writeFile(formatSampleFileName(last.round), last, encodeSamples(last)), f.writeFile(stateFileName, last, encodeState(h)))
	if err != nil {
		f.options.Logger.Warn("the audit's samples are not stored", "round", last.round, "error", err)
	}
}

func (f sampleFiles) writeFile(name string, record roundRecord, contents signing.Message) error {
	file, err := f.options.FS.OpenFile(path.Join(f.options.Directory, name), os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(contents.Uint32(computeFileChecksum(record, contents)), 0)
	return errors.Join(err, file.Close())
}

// restoreHistory adds the valid sample files to a history that has only its sketches.
func (f sampleFiles) restoreHistory(h *history, maxHistorySamples int) {
	for index := h.countExpiredRounds(maxHistorySamples); index < len(h.rounds); index++ {
		record := h.rounds[index]
		f.readFile(formatSampleFileName(record.round), record, func(data []byte) error { return decodeSamples(data, &h.rounds[index]) })
	}
}

// restoreState adds the state file to h, and the exclusions and commonDataLabs of retained ones. It retains a state file that is
// unreadable, or that it cannot verify while lacksSketches is true.
func (f sampleFiles) restoreState(h *history, lacksSketches bool) error {
	fileSystem, name := f.options.FS, path.Join(f.options.Directory, stateFileName)
	data, err := store.ReadWholeFile(fileSystem, name)
	switch {
	case len(h.rounds) > 0 && hasValidChecksum(h.rounds[len(h.rounds)-1], data):
		err = decodeState(data[:len(data)-crc32.Size], h)
	case errors.Is(err, store.ErrUnreadable) || err == nil && lacksSketches:
		err = store.RetainFile(fileSystem, name)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files, err := store.ReadRetainedFiles(fileSystem, name)
	for _, file := range files {
		index := slices.IndexFunc(h.rounds, func(record roundRecord) bool { return hasValidChecksum(record, file.Data) })
		if index >= 0 {
			var retained history
			if err := decodeState(file.Data[:len(file.Data)-crc32.Size], &retained); err != nil {
				return err
			}
			h.mergeEarlierState(retained, h.rounds[index].round)
			if err := f.writeFile(stateFileName, h.rounds[len(h.rounds)-1], encodeState(*h)); err != nil {
				return err
			}
		}
		if index >= 0 || file.IsComplete && !lacksSketches {
			err = errors.Join(err, fileSystem.RemoveAll(file.Name))
		}
	}
	return err
}

// mergeEarlierState adds to h, which no round uses yet, what later rounds cannot regain of the state after round.
func (h *history) mergeEarlierState(earlier history, round uint64) {
	for participant, last := range earlier.exclusions {
		isAcceptedLater := func(update *source) bool { return update.round > round && update.isAccepted }
		last.isActive = last.isActive && !slices.ContainsFunc(h.listNewest(participant, len(h.rounds)), isAcceptedLater)
		earlier.exclusions[participant] = last
	}
	maps.Copy(earlier.exclusions, h.exclusions)
	maps.Copy(earlier.commonDataLabs, h.commonDataLabs)
	if earlier.rounds = h.rounds; round == h.rounds[len(h.rounds)-1].round {
		*h = earlier
	}
	h.exclusions, h.commonDataLabs = earlier.exclusions, earlier.commonDataLabs
}

func hasValidChecksum(record roundRecord, data []byte) bool {
	end := len(data) - crc32.Size
	return end >= 0 && binary.BigEndian.Uint32(data[end:]) == computeFileChecksum(record, data[:end])
}

func (f sampleFiles) readFile(name string, record roundRecord, decode func([]byte) error) {
	data, err := store.ReadFile(f.options.FS, path.Join(f.options.Directory, name))
	if hasValidChecksum(record, data) {
		err = decode(data[:len(data)-crc32.Size])
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.options.Logger.Warn("ignoring an audit history file", "name", name, "error", err)
	}
}

// readExpiredSample returns the sample of the source at index of record, or nil if its file is missing or damaged. The file has
// up to megabytes, so it reads that sample alone, and verifies it against the source's sketch instead of the checksum.
func (f sampleFiles) readExpiredSample(s *sampler, record roundRecord, index int) sample {
	file, err := f.options.FS.OpenFile(path.Join(f.options.Directory, formatSampleFileName(record.round)), os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer file.Close()
	// The file begins with its version, and each source with two flags.
	expectedLength := len(s.newAuditStripeSample())
	data := make([]byte, 4+expectedLength*sampledBlockSize)
	if _, err := file.ReadAt(data, int64(1+index*(2+len(data))+2)); err != nil {
		return nil
	}
	values := readSample(wire.NewReader(data))
	if len(values) != expectedLength || slices.ContainsFunc(values, func(block sampledBlock) bool { return !codec.IsFinite(block.scale) }) {
		return nil
	}
	var actual sketch
	values.setWeights()
	if s.projectSigns(values, actual[:]); actual != record.sources[index].sketch {
		return nil
	}
	return values
}

func appendFlag(data signing.Message, flag bool) signing.Message {
	if flag {
		return data.Uint8(1)
	}
	return data.Uint8(0)
}

func appendSample(data signing.Message, values sample) signing.Message {
	data = slices.Grow(data, 4+len(values)*sampledBlockSize).Uint32(uint32(len(values)))
	for _, block := range values {
		data = data.Uint64(block.planes[0]).Uint64(block.planes[1]).Uint64(block.planes[2])
		data = data.Uint32(math.Float32bits(block.scale)).Uint32(math.Float32bits(block.weight))
	}
	return data
}

func readSample(reader *wire.Reader) sample {
	values := make(sample, reader.Count(sampledBlockSize))
	for index := range values {
		planes := [3]uint64{reader.Uint64(), reader.Uint64(), reader.Uint64()}
		values[index] = sampledBlock{planes, math.Float32frombits(reader.Uint32()), math.Float32frombits(reader.Uint32())}
	}
	return values
}

func encodeSamples(record roundRecord) signing.Message {
	data := signing.Message{historyVersion}
	for _, update := range record.sources {
		data = appendSample(appendFlag(appendFlag(data, update.isAccepted), update.isOpposed), update.sample)
	}
	return data
}

// decodeSamples leaves record unchanged on an error.
func decodeSamples(data []byte, record *roundRecord) error {
	reader, sources := wire.NewReader(data), slices.Clone(record.sources)
	reader.Version(historyVersion)
	for index := range sources {
		sources[index].isAccepted, sources[index].isOpposed, sources[index].sample = reader.Uint8() != 0, reader.Uint8() != 0, readSample(reader)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode audit samples: %w", err)
	}
	record.sources = sources
	return nil
}

func encodeState(h history) signing.Message {
	data := signing.Message{historyVersion}.Uint32(uint32(len(h.momentum)))
	for _, values := range h.momentum {
		data = appendSample(data, values)
	}
	data = data.Uint32(uint32(len(h.innovations)))
	for _, peer := range h.innovations {
		data = appendSample(data.Uint32(uint32(peer.participant)).Uint32(math.Float32bits(peer.weight)), peer.innovation)
	}
	data = data.Uint32(uint32(len(h.pieces)))
	for key, pieces := range h.pieces {
		data = data.Uint32(uint32(key.participant)).Uint8(key.stripe).Uint32(uint32(len(pieces)))
		for _, piece := range pieces {
			data = data.Uint64(piece.round)
			for _, word := range piece.sketch {
				data = data.Uint64(word)
			}
		}
	}
	data = data.Uint32(uint32(len(h.exclusions)))
	for participant, last := range h.exclusions {
		data = appendFlag(data.Uint32(uint32(participant)).Uint64(last.conflictRound).Uint64(last.minRounds), last.isActive)
	}
	data = data.Uint32(uint32(len(h.commonDataLabs)))
	for participant := range h.commonDataLabs {
		data = data.Uint32(uint32(participant))
	}
	return data
}

// decodeState keeps h.rounds, and leaves h unchanged on an error.
func decodeState(data []byte, h *history) error {
	reader, state := wire.NewReader(data), newHistory()
	readParticipant := func() genesis.Participant { return genesis.Participant(reader.Uint32()) }
	reader.Version(historyVersion)
	for range reader.Count(4) {
		state.momentum = append(state.momentum, readSample(reader))
	}
	for range reader.Count(12) {
		participant, weight, innovation := readParticipant(), math.Float32frombits(reader.Uint32()), readSample(reader)
		state.innovations = append(state.innovations, reference{participant, innovation, weight, innovation.computeEnergies()})
	}
	for range reader.Count(9) {
		key := pieceKey{readParticipant(), reader.Uint8()}
		for range reader.Count(8 + 8*pieceSketchWords) {
			piece := earlierPiece{round: reader.Uint64()}
			for word := range piece.sketch {
				piece.sketch[word] = reader.Uint64()
			}
			state.pieces[key] = append(state.pieces[key], piece)
		}
	}
	for range reader.Count(21) {
		participant := readParticipant()
		state.exclusions[participant] = exclusion{reader.Uint64(), reader.Uint64(), reader.Uint8() != 0}
	}
	for range reader.Count(4) {
		state.commonDataLabs[readParticipant()] = true
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode audit state: %w", err)
	}
	state.rounds = h.rounds
	*h = state
	return nil
}

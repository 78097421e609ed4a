// Package wal stores the write-ahead log of each round. The node and the simulator both use it.
package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Directory holds one file per round.
const Directory = "wal"

// A round's write-ahead log is a store.Log. The first byte of a record is its type.
const (
	// recordProtocol is followed by the records of one gossip.Ready, each with a four-byte length.
	// One write for each event would cost 4,000 system calls in a round of 600 full nodes.
	recordProtocol = 1
	// recordOwnHeader is followed by a certificate.Header that this node signed. Releases up to 0.4.0.dev0 wrote it.
	recordOwnHeader = 2
	// recordOwnUpdate is followed by the update.Reveal of the own payload, and then by its header.
	recordOwnUpdate = 3
)

// writer implements replica.WAL.
type writer struct {
	log   *store.Log
	batch signing.Message // Scratch space.
}

// Open opens or creates the WAL of round and deletes those of earlier rounds
// but one. The newest file therefore tells in which round the node last took part.
func Open(fileSystem store.FS, round uint64) (replica.WAL, replica.WALContents, error) {
	return new(Opener).Open(fileSystem, round)
}

// Opener remembers the last WAL that it has opened, so that it can truncate an unreadable tail that was never synced.
type Opener struct {
	lastRound uint64
	lastLog   *store.Log
}

// Open is the function Open. An earlier WAL of round must be closed.
func (o *Opener) Open(fileSystem store.FS, round uint64) (_ replica.WAL, contents replica.WALContents, err error) {
	var log *store.Log
	replay := func(_ int64, record []byte) error { return decodeRecord(&contents, record) }
	if o.lastLog != nil && o.lastRound == round {
		log, err = store.ReopenLog(fileSystem, FormatName(round), o.lastLog.GetSyncedSize(), replay)
	} else {
		log, err = store.OpenLog(fileSystem, FormatName(round), replay)
	}
	if err != nil {
		return nil, contents, err
	}
	o.lastRound, o.lastLog = round, log
	rounds, err := ListRounds(fileSystem)
	for _, earlier := range rounds {
		if earlier+1 < round {
			err = errors.Join(err, fileSystem.RemoveAll(FormatName(earlier)))
		}
	}
	if err != nil {
		return nil, contents, errors.Join(err, log.Close())
	}
	return &writer{log: log}, contents, nil
}

func decodeRecord(contents *replica.WALContents, record []byte) error {
	switch {
	case len(record) > 0 && record[0] == recordProtocol:
		reader := wire.NewReader(record[1:])
		for reader.Remaining() > 0 && reader.Err() == nil {
			contents.Records = append(contents.Records, reader.Bytes(reader.Count(1)))
		}
		if err := reader.Finish(); err != nil {
			return fmt.Errorf("%w: protocol records: %w", store.ErrCorrupt, err)
		}
	case len(record) > 0 && record[0] == recordOwnHeader:
		return decodeOwnHeader(contents, record[1:], nil)
	case len(record) > len(update.Reveal{}) && record[0] == recordOwnUpdate:
		reveal := update.Reveal(record[1:])
		return decodeOwnHeader(contents, record[1+len(reveal):], &reveal)
	default:
		return fmt.Errorf("%w: a WAL record of %d bytes has an unknown type", store.ErrCorrupt, len(record))
	}
	return nil
}

func decodeOwnHeader(contents *replica.WALContents, encoded []byte, reveal *update.Reveal) error {
	header, err := certificate.Decode(encoded, certificate.ReadHeader)
	if err != nil {
		return fmt.Errorf("%w: own header: %w", store.ErrCorrupt, err)
	}
	if contents.OwnHeader == nil {
		contents.OwnHeader, contents.OwnReveal = &header, reveal
	}
	return nil
}

// FormatName returns the name of round's file.
func FormatName(round uint64) string { return fmt.Sprintf("%s/%d", Directory, round) }

// ListRounds returns the rounds that have a WAL, in ascending order.
func ListRounds(fileSystem store.FS) ([]uint64, error) {
	names, err := fileSystem.ReadDir(Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var rounds []uint64
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 64); err == nil {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return rounds, err
}

func (w *writer) AppendRecords(records [][]byte) error {
	w.batch = append(w.batch[:0], recordProtocol)
	for _, record := range records {
		w.batch = w.batch.Bytes(record)
	}
	_, err := w.log.Append(w.batch)
	return err
}

func (w *writer) AppendOwnHeader(header certificate.Header, reveal update.Reveal) error {
	_, err := w.log.Append(header.Append(append([]byte{recordOwnUpdate}, reveal[:]...)))
	return err
}

func (w *writer) Sync() error { return w.log.Sync() }

// Close discards the error, because every record on which a sent message depends is already synced.
func (w *writer) Close() { _ = w.log.Close() }

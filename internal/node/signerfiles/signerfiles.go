// Package signerfiles stores the signer's record. The node and the simulator both use it.
package signerfiles

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// RecordName is the name of the file.
const RecordName = "signer.json"

// WriteRecord durably replaces the record.
func WriteRecord(fileSystem store.FS, record signer.Record) error {
	if err := store.WriteFileAtomic(fileSystem, RecordName, record.Encode()); err != nil {
		return fmt.Errorf("write %s: %w", RecordName, err)
	}
	return nil
}

// ReadState returns what earlier processes have left for the signer. A malformed record counts as a missing one.
func ReadState(fileSystem store.FS, networkID signing.Hash, logger *slog.Logger) (state replica.SignerState, err error) {
	if state.Record, err = readRecord(fileSystem, networkID, logger); err != nil {
		return state, err
	}
	walRounds, err := wal.ListRounds(fileSystem)
	if len(walRounds) > 0 {
		state.LastWALRound = walRounds[len(walRounds)-1]
	}
	return state, err
}

func readRecord(fileSystem store.FS, networkID signing.Hash, logger *slog.Logger) (*signer.Record, error) {
	data, err := store.ReadWholeFile(fileSystem, RecordName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record, err := signer.DecodeRecord(data, networkID)
	if errors.Is(err, signer.ErrMalformedRecord) {
		logger.Warn("the node recovers as from a lost disk", "file", RecordName, "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", RecordName, err)
	}
	return record, nil
}

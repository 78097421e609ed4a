package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"
	"strconv"

	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// migrations[n] takes a directory of format n to format n+1, durably. Only append to it. A migration may be interrupted, and
// runs again if the FORMAT file is lost, so it must leave a directory of any later format as it is.
var migrations = []func(fileSystem store.FS, networkID signing.Hash) error{
	convertSignerRecord,
	removeAuditHistory,
	convertSignerRecord,
}

// convertSignerRecord gives a directory of a release up to 0.4.0 session 0, unless it was abstaining, and deletes the registry of
// sessions. It also refuses the directory of another network, before a later migration changes it.
func convertSignerRecord(fileSystem store.FS, networkID signing.Hash) error {
	const name = "signer.json"
	data, err := store.ReadWholeFile(fileSystem, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored struct {
		signer.Record
		Mode             string        `json:"mode"`
		AbstainThrough   uint64        `json:"abstain_through"`
		UncertainThrough uint64        `json:"uncertain_through"`
		Checksum         *signing.Hash `json:"checksum"`
	}
	_, err = signer.DecodeRecord(data, networkID)
	isDamaged := json.Unmarshal(data, &stored) != nil || errors.Is(err, signer.ErrMalformedRecord) && stored.Checksum != nil
	if isDamaged || stored.Version != 1 && stored.Version != 2 {
		if errors.Is(err, signer.ErrMalformedRecord) {
			return nil // The node recovers as from a lost disk.
		}
		return err
	}
	walNames, err := fileSystem.ReadDir("wal")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	record, first, openRound := stored.Record, signer.NewFirstRecord(networkID), uint64(1)
	for _, walName := range walNames {
		if round, err := strconv.ParseUint(walName, 10, 64); err == nil {
			openRound = max(openRound, round)
		}
	}
	if stored.Mode != "recovering" && stored.AbstainThrough < openRound {
		if record.Sessions, record.Cause = first.Sessions, ""; stored.Mode != "active" && stored.UncertainThrough < openRound {
			record.StoppedSessions = first.StoppedSessions
		}
	}
	if stored.UncertainThrough >= openRound {
		record.LockID = ""
	}
	if _, err := signer.DecodeRecord(record.Encode(), networkID); err != nil {
		return err
	}
	if err := errors.Join(fileSystem.RemoveAll("sessions"), fileSystem.SyncDirectory(".")); err != nil {
		return err
	}
	return store.WriteFileAtomic(fileSystem, name, record.Encode())
}

// removeAuditHistory deletes the samples, sketches and digests that the audit kept up to protocol version 4. The fingerprints
// in the certified tables still identify the replay of an earlier update.
func removeAuditHistory(fileSystem store.FS, _ signing.Hash) error {
	if err := fileSystem.RemoveAll("audit"); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(".")
}

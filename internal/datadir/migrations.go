package datadir

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// migrations[n] takes a directory of format n to format n+1, durably. Only append to it. A migration may be interrupted, and
// runs again if the FORMAT file is lost, so it must leave a directory of any later format as it is.
var migrations = []func(fileSystem store.FS, networkID signing.Hash) error{
	addSignerChecksum,
	removeAuditHistory,
}

// addSignerChecksum rewrites the signer record of a release before 0.4.0. It also refuses the directory of another
// network, before a later migration changes it.
func addSignerChecksum(fileSystem store.FS, networkID signing.Hash) error {
	const name = "signer.json"
	data, err := store.ReadWholeFile(fileSystem, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored struct {
		signer.Record
		Checksum *signing.Hash `json:"checksum"`
	}
	isOutdated := json.Unmarshal(data, &stored) == nil && stored.Checksum == nil && (stored.Version == 1 || stored.Version == 2)
	if isOutdated {
		data = stored.Record.Encode()
	}
	if _, err = signer.DecodeRecord(data, networkID); errors.Is(err, signer.ErrMalformedRecord) {
		return nil // The node recovers as from a lost disk.
	} else if err != nil || !isOutdated {
		return err
	}
	return store.WriteFileAtomic(fileSystem, name, data)
}

// removeAuditHistory deletes the samples, sketches and digests that the audit kept up to protocol version 4. The fingerprints
// in the certified tables still identify the replay of an earlier update.
func removeAuditHistory(fileSystem store.FS, _ signing.Hash) error {
	if err := fileSystem.RemoveAll("audit"); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(".")
}

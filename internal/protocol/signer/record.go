package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

const recordVersion = 3

// ErrMalformedRecord reports a Record that is not JSON of the expected form, or fails its checksum.
var ErrMalformedRecord = errors.New("malformed signer record")

// Record is the durable state of a Signer.
type Record struct {
	Version   int          `json:"version"`
	NetworkID signing.Hash `json:"network_id"`
	// Participant is the lab that has used this directory, or nil.
	Participant *genesis.Participant `json:"participant,omitempty"`
	// Sessions are those of this directory's processes, oldest first, without any of which it is known to lack a
	// signature. Cause says why it has none that a decision names.
	Sessions []certificate.Session `json:"sessions,omitempty"`
	Cause    string                `json:"cause,omitempty"`
	// SuspectSessions are the Sessions that the directory had when it proved to be old or copied. They inherit no model.
	SuspectSessions []certificate.Session `json:"suspect_sessions,omitempty"`
	// StoppedSessions are the Sessions under which nothing was signed after this record. There are none while a process
	// runs, so a copy of its directory looks like a crash.
	StoppedSessions []certificate.Session `json:"stopped_sessions,omitempty"`
	// LockID is the Options.LockID of every process that may have signed under one of the other Sessions, or empty.
	LockID string `json:"lock_id,omitempty"`
	// Generation is that of the last registration.
	Generation uint32 `json:"generation,omitempty"`
	// WALRound is the round that was closed last, and WALRecordCount the number of records that its WAL had synced.
	WALRound       uint64 `json:"wal_round,omitempty"`
	WALRecordCount int    `json:"wal_record_count,omitempty"`
}

// NewFirstRecord returns the Record of a key that has signed nothing.
func NewFirstRecord(networkID signing.Hash) Record {
	return Record{NetworkID: networkID, Sessions: []certificate.Session{0}, StoppedSessions: []certificate.Session{0}}
}

// HasLostHistory reports whether the directory of record, which may be nil, is known to be empty or old. The override denies that.
func HasLostHistory(record *Record, recovery Recovery) bool {
	return recovery == RecoveryRestored || recovery == RecoveryAutomatic && (record == nil || record.Cause != "")
}

// storedRecord is the JSON form of a Record.
type storedRecord struct {
	Record
	// Checksum is the hash of the file with zero as this value.
	Checksum signing.Hash `json:"checksum"`
}

// Encode returns r as JSON text.
func (r Record) Encode() []byte {
	r.Version = recordVersion
	encodeWith := func(checksum signing.Hash) []byte {
		data, err := json.MarshalIndent(storedRecord{r, checksum}, "", "  ")
		if err != nil {
			panic(fmt.Sprintf("signer: encode %+v: %v", r, err))
		}
		return append(data, '\n')
	}
	return encodeWith(signing.Sum(encodeWith(signing.Hash{})))
}

// DecodeRecord decodes the Record of the network with the given id.
func DecodeRecord(data []byte, networkID signing.Hash) (*Record, error) {
	var stored storedRecord
	if err := json.Unmarshal(data, &stored); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedRecord, err)
	}
	if checksum := stored.Checksum; signing.Sum(bytes.Replace(data, []byte(checksum.String()), []byte(signing.Hash{}.String()), 1)) != checksum {
		return nil, fmt.Errorf("%w: the contents do not have checksum %s", ErrMalformedRecord, checksum)
	}
	record := &stored.Record
	if record.Version != recordVersion {
		return nil, fmt.Errorf("this program does not support version %d", record.Version)
	}
	if record.NetworkID != networkID {
		return nil, fmt.Errorf("the data directory belongs to network %s, but the genesis file has network id %s",
			record.NetworkID, networkID)
	}
	return record, nil
}

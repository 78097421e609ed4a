package signer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

const recordVersion = 2

// ErrMalformedRecord reports a Record that is not JSON of the expected form, or fails its checksum.
var ErrMalformedRecord = errors.New("malformed signer record")

// Mode says whether the data directory holds all that the sessions in its Record have signed.
type Mode string

// The modes of a Record.
const (
	// ModeFirstStart: the directory is new, and was made for a key that has signed nothing.
	ModeFirstStart Mode = "first_start"
	// ModeStopped: the last process shut down, so it signed nothing after this record.
	ModeStopped Mode = "stopped"
	// ModeActive: a process runs or has crashed. A copy of a running node's directory looks the same.
	ModeActive Mode = "active"
	// ModeRecovering: signatures may be missing, and it is not yet known through which round.
	ModeRecovering Mode = "recovering"
)

// Record is the durable state of a Signer.
type Record struct {
	Version   int          `json:"version"`
	NetworkID signing.Hash `json:"network_id"`
	Mode      Mode         `json:"mode"`
	// Participant is the lab that has used this directory, or nil.
	Participant *genesis.Participant `json:"participant,omitempty"`
	// AbstainThrough is the last round in which the key signs nothing, and Cause says why it recovers or abstains.
	AbstainThrough uint64 `json:"abstain_through,omitempty"`
	Cause          string `json:"cause,omitempty"`
	// UncertainThrough is the last round in which a process that did not shut down may have signed.
	UncertainThrough uint64 `json:"uncertain_through,omitempty"`
	// Registered is the newest session whose registration has completed. The rounds above account for all earlier ones.
	Registered SessionID `json:"registered,omitzero"`
	// LockID is the Options.LockID of that session and of all later ones, or empty.
	LockID string `json:"lock_id,omitempty"`
	// Attempts are the later sessions that this directory has begun, oldest first.
	Attempts []SessionID `json:"attempts,omitempty"`
	// WALRound is the round that was closed last, and WALRecordCount the number of records that its WAL had synced.
	WALRound       uint64 `json:"wal_round,omitempty"`
	WALRecordCount int    `json:"wal_record_count,omitempty"`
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
	isKnownMode := slices.Contains([]Mode{ModeFirstStart, ModeStopped, ModeActive, ModeRecovering}, record.Mode)
	if record.Version != recordVersion || !isKnownMode {
		return nil, fmt.Errorf("this program does not support version %d with mode %.40q", record.Version, record.Mode)
	}
	if record.NetworkID != networkID {
		return nil, fmt.Errorf("the data directory belongs to network %s, but the genesis file has network id %s",
			record.NetworkID, networkID)
	}
	return record, nil
}

package consensus

import (
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
)

// A WAL record is one of these types followed by its value. A new layout gets a new type.
const (
	recordEvent           = 1 + iota // an envelope with hints, in order of admission
	recordHeader                     // a certificate.Header from outside the DAG
	recordEvidence                   // a certificate.Evidence
	recordChange                     // a certificate.Change
	recordDeadline                   // the own deadline passed
	recordCut                        // the node stopped endorsing
	recordUnknownOwnEvent            // the disk is stale
	recordDecision                   // a certified certificate.Decision
	recordRegistration               // a certificate.Registration from outside the DAG
)

func (r *roundState) appendRecord(record []byte) {
	if !r.isRestoring {
		r.ready.Records = append(r.ready.Records, record)
	}
}

// Restore replays a prefix of the Records of an earlier Round with the same
// Options. It precedes every other input. The next Ready reports the restored
// events, headers, evidence and decision again, without Records for them.
func (r *Round) Restore(records [][]byte) error {
	r.isRestoring = true
	defer func() { r.isRestoring = false }()
	for index, record := range records {
		if err := r.restoreRecord(record); err != nil {
			return fmt.Errorf("WAL record %d of round %d: %w", index, r.options.Round, err)
		}
	}
	// The records may have been read from the page cache of a process that died before its fsync.
	r.ready.MustSync = len(records) > 0
	return nil
}

func (r *Round) restoreRecord(record []byte) error {
	if len(record) == 0 {
		return errors.New("the record is empty")
	}
	switch value := record[1:]; record[0] {
	case recordEvent:
		_, err := r.graph.AddTrusted(value)
		return err
	case recordHeader:
		header, err := certificate.Decode(value, certificate.ReadHeader)
		if err != nil {
			return err
		}
		return r.AddHeader(r.now, header)
	case recordEvidence:
		evidence, err := certificate.Decode(value, certificate.ReadEvidence)
		if err != nil {
			return err
		}
		return r.AddEvidence(r.now, evidence)
	case recordChange:
		change, err := certificate.Decode(value, certificate.ReadChange)
		if err != nil {
			return err
		}
		return r.AddChange(r.now, change)
	case recordRegistration:
		registration, err := certificate.Decode(value, certificate.ReadRegistration)
		if err != nil {
			return err
		}
		return r.AddRegistration(r.now, registration)
	case recordDeadline:
		r.schedule.markDeadline()
	case recordCut:
		r.schedule.markCut()
	case recordUnknownOwnEvent:
		r.ReportUnknownOwnMessage()
	case recordDecision:
		decision, err := certificate.Decode(value, certificate.ReadDecision)
		if err != nil {
			return err
		}
		return r.AdoptDecision(decision)
	default:
		return fmt.Errorf("unknown record type %d", record[0])
	}
	return nil
}

package replica

import (
	"slices"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// failingStorage fails GetDecision and SaveMeasurements while err is set.
type failingStorage struct {
	Storage
	err          error
	measurements []byte
}

func (s *failingStorage) GetDecision(round uint64) (certificate.Decision, error) {
	if s.err != nil {
		return certificate.Decision{}, s.err
	}
	return s.Storage.GetDecision(round)
}

func (s *failingStorage) SaveMeasurements(data []byte) error {
	if s.err == nil {
		s.measurements = data
	}
	return s.err
}

func (f *fixture) runNextMaintenance() {
	f.now += timing.Defaults.MaintenanceInterval
	f.run()
}

func TestDecisionThatCouldNotBeReadIsHandledBeforeTheRoundReopens(t *testing.T) {
	f := newFixture(t)
	storage := &failingStorage{Storage: f.storage, err: syscall.EIO}
	f.storage = storage
	f.storedHead.Decision = new(f.storedHead.GetRoundContext().NewDecision(make(certificate.Table, 5), "", signing.Hash{}))
	f.run()
	if f.runNextMaintenance(); f.round != nil {
		t.Error("the round is open although its decision cannot be read")
	}
	storage.err = nil
	if f.runNextMaintenance(); !slices.Contains(f.log, "event decision 1") || f.round == nil {
		t.Errorf("the log is %q, expected the decision and an open round", f.log)
	}
}

func TestFailedWriteOfMeasurementsIsRepeated(t *testing.T) {
	f := newFixture(t)
	storage := &failingStorage{Storage: f.storage, err: syscall.ENOSPC}
	f.storage, f.dispersalOutput.Measurements = storage, []byte("rates")
	f.run()
	storage.err = nil
	if f.runNextMaintenance(); string(storage.measurements) != "rates" {
		t.Errorf("the stored measurements are %q", storage.measurements)
	}
}

package replica

import (
	"slices"
	"syscall"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// failingStorage fails GetDecision while err is set.
type failingStorage struct {
	Storage
	err error
}

func (s *failingStorage) GetDecision(round uint64) (certificate.Decision, error) {
	if s.err != nil {
		return certificate.Decision{}, s.err
	}
	return s.Storage.GetDecision(round)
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

func TestRegistrationIsAcknowledgedOnlyByTheRoundThatHasStoredIt(t *testing.T) {
	for _, writeError := range []error{nil, syscall.EIO} {
		f := newFixture(t)
		registration := certificate.Registration{Participant: 1, Round: 1, Generation: 1, Session: 7}.Sign(f.Config.NetworkID, f.Keys[1])
		request := nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_Registration{Registration: registration.Append(nil)}})
		if _, err := f.ServeCall(f.now, Input{Peer: 1, Channel: machine.ChannelSigner, data: request}); err != nil {
			t.Fatal(err)
		}
		syncRegistrations := f.PrepareRegistrationSync()
		f.gossipOutput.Records, f.writeError = [][]byte{registration.Append(nil)}, writeError
		f.Ready(f.now)
		f.writeError = nil
		if f.runNextMaintenance(); f.round == nil || f.diskFailure != nil {
			t.Fatalf("write error %v: the round is not open again", writeError)
		}
		if err := syncRegistrations(f.now); (err != nil) != (writeError != nil) {
			t.Errorf("the sync returns %v after the write error %v", err, writeError)
		}
	}
}

func TestRoundReopensAtTheNextMaintenanceAfterAnyNumberOfDiskFailures(t *testing.T) {
	f := newFixture(t)
	for failureCount := 1; failureCount <= 100; failureCount++ {
		f.HandleDiskFailure(syscall.EIO)
		if f.run(); f.round != nil {
			t.Fatalf("the round is open at once after failure %d, expected it to wait for the maintenance", failureCount)
		}
		if f.runNextMaintenance(); f.round == nil {
			t.Fatalf("the round is closed after failure %d and the maintenance, expected it to be open", failureCount)
		}
	}
}

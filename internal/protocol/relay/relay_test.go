package relay

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// memoryStore reports every record that it holds as new once.
type memoryStore struct {
	changes        []certificate.Change
	addressRecords [][]byte
	savedCount     int
	writeError     error
}

func (s *memoryStore) ListChanges() []certificate.Change             { return s.changes }
func (s *memoryStore) EncodeChange(change certificate.Change) []byte { return change.Append(nil) }
func (s *memoryStore) ListAddressRecords() [][]byte                  { return s.addressRecords }

func (s *memoryStore) SaveNewRecords() (changes []certificate.Change, _ [][]byte, _ error) {
	if s.writeError == nil {
		changes, s.savedCount = s.changes[s.savedCount:], len(s.changes)
	}
	return changes, nil, s.writeError
}

func newMachineWithPeer(isFull bool, amendments ...string) (*Machine, *memoryStore) {
	store := new(memoryStore)
	m := New(store, signing.Hash{}, nil)
	m.SetRole(0, isFull)
	m.AddPeer(1)
	for _, amendment := range amendments {
		store.changes = append(store.changes, certificate.Change{Amendment: amendment})
	}
	return m, store
}

// requireSentCounts runs one Tick per expected count of sent proposals.
func requireSentCounts(t *testing.T, m *Machine, expectedCounts ...int) {
	t.Helper()
	var counts []int
	for range expectedCounts {
		now, _ := m.GetNextTick()
		count := 0
		for _, sent := range machine.Advance(m, now).Messages {
			var message nodepb.Message
			if err := nodepb.Decode(sent.Data, &message); err != nil {
				t.Fatal(err)
			}
			count += len(message.Changes)
		}
		counts = append(counts, count)
	}
	if !slices.Equal(counts, expectedCounts) {
		t.Fatalf("proposals sent per tick = %v, expected %v", counts, expectedCounts)
	}
}

func TestBacklogSpreadsOverTicks(t *testing.T) {
	padding := strings.Repeat("#", maxChangeBytesPerInterval/2)
	m, _ := newMachineWithPeer(true, "a"+padding, "b"+padding, "c"+padding)
	requireSentCounts(t, m, 2, 1, 0)
}

func TestLightNodeForwardsNoProposal(t *testing.T) {
	m, _ := newMachineWithPeer(false, "a")
	requireSentCounts(t, m, 0, 0)
}

func TestProposalIsSentOnlyOnceDurable(t *testing.T) {
	m, store := newMachineWithPeer(true, "a")
	store.writeError = errors.New("disk full")
	if ready := machine.Advance(m, 0); ready.DiskFailure == nil || len(ready.Messages)+len(ready.Changes) > 0 {
		t.Fatalf("Ready = %+v, expected only a disk failure", ready)
	}
	store.writeError = nil
	requireSentCounts(t, m, 1, 0)
}

func TestResendActsOncePerConfig(t *testing.T) {
	m, _ := newMachineWithPeer(true, "a")
	requireSentCounts(t, m, 1)
	config := new(genesis.Config)
	for _, expectedCount := range []int{1, 0} {
		m.Resend(1, config)
		requireSentCounts(t, m, expectedCount)
	}
}

func TestAddressRecordsAreBatchedByBytes(t *testing.T) {
	const recordCount, maxMessageBytes = 200, 1 << 20
	m, store := newMachineWithPeer(true)
	store.addressRecords = slices.Repeat([][]byte{make([]byte, genesis.ShortAmendmentBytes)}, recordCount)
	m.AddPeer(2)
	sentCount := 0
	for _, sent := range m.Ready().Messages {
		var message nodepb.Message
		if err := nodepb.Decode(sent.Data, &message); err != nil || len(sent.Data) > maxMessageBytes {
			t.Fatalf("a message has %d bytes and error %v, expected at most %d bytes", len(sent.Data), err, maxMessageBytes)
		}
		sentCount += len(message.AddressRecords)
	}
	if sentCount != recordCount {
		t.Errorf("%d records were sent, expected %d", sentCount, recordCount)
	}
}

func TestReconnectionsResendRecordsOncePerInterval(t *testing.T) {
	m, store := newMachineWithPeer(true)
	store.addressRecords = [][]byte{{1}}
	for range 100 {
		m.RemovePeer(1)
		m.AddPeer(1)
	}
	if count := len(machine.Advance(m, 0).Messages); count != 1 {
		t.Errorf("%d messages were sent, expected 1", count)
	}
}

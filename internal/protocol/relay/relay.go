// Package relay stores and forwards the signed records that belong to no round: proposed changes and addresses.
package relay

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// maxChangeBytesPerInterval bounds the proposals that one neighbour is sent per maintenance interval. A backlog that
// exceeded the send queue would close the link.
const maxChangeBytesPerInterval = 512 << 10

// Store holds the verified records. It receives them without the Machine, through catchup.Store.
type Store interface {
	// ListChanges returns the pending proposals, in the order of their digests.
	ListChanges() []certificate.Change
	ListAddressRecords() [][]byte
	// SaveNewRecords makes durable, and returns, the proposals and address records that have changed since the previous call.
	SaveNewRecords() (changes []certificate.Change, addressRecords [][]byte, err error)
}

// Ready is a Machine's output.
type Ready struct {
	machine.Output
	// Changes are the proposals that are durable with new approvals.
	Changes []certificate.Change
	// DiskFailure is the Store's last error.
	DiskFailure error
}

// Machine lives as long as its process. It is not safe for concurrent use.
type Machine struct {
	store     Store
	networkID signing.Hash
	timing    *timing.Parameters
	// isFull says that the node forwards proposals. A light node forwards only addresses.
	isFull    bool
	neighbors []*neighbor
	nextTick  time.Duration
	ready     Ready
}

type neighbor struct {
	id genesis.Participant
	// unsentChanges holds the digests of the proposals that the neighbour is to be sent.
	unsentChanges map[signing.Hash]bool
	// resentConfig is the argument of the last Resend.
	resentConfig *genesis.Config
}

// New returns a Machine without neighbours. tuning may be nil.
func New(store Store, networkID signing.Hash, tuning *timing.Parameters) *Machine {
	return &Machine{store: store, networkID: networkID, timing: tuning.Resolve()}
}

// SetRole says whether the node is a full node of its new roster.
func (m *Machine) SetRole(now time.Duration, isFull bool) { m.isFull, m.nextTick = isFull, now }

// AddPeer sends a new neighbour all records.
func (m *Machine) AddPeer(peer genesis.Participant) {
	added := &neighbor{id: peer, unsentChanges: map[signing.Hash]bool{}}
	m.neighbors = append(m.neighbors, added)
	m.sendRecords(added, m.store.ListChanges(), m.store.ListAddressRecords())
}

// RemovePeer removes a neighbour.
func (m *Machine) RemovePeer(peer genesis.Participant) {
	m.neighbors = slices.DeleteFunc(m.neighbors, func(other *neighbor) bool { return other.id == peer })
}

// Resend sends all records to a neighbour that has just reached config, and so has discarded those that it was sent
// under an earlier one. It acts once per neighbour and config.
func (m *Machine) Resend(peer genesis.Participant, config *genesis.Config) {
	for _, receiver := range m.neighbors {
		if receiver.id == peer && receiver.resentConfig != config {
			receiver.resentConfig = config
			m.sendRecords(receiver, m.store.ListChanges(), m.store.ListAddressRecords())
		}
	}
}

// ExpectChanges says that the Store was given proposals, which then spread without waiting for a whole interval.
func (m *Machine) ExpectChanges(now time.Duration) {
	m.nextTick = min(m.nextTick, now+m.timing.BatchDelay)
}

// Save makes the Store's new records durable, and starts to spread them. Its error is also Ready.DiskFailure.
func (m *Machine) Save(now time.Duration) error {
	changes, addressRecords, err := m.store.SaveNewRecords()
	if err != nil {
		m.ready.DiskFailure = err
		return err
	}
	for _, receiver := range m.neighbors {
		m.sendRecords(receiver, changes, addressRecords)
	}
	if len(changes) > 0 {
		m.ready.Changes = append(m.ready.Changes, changes...)
		m.ExpectChanges(now)
	}
	return nil
}

// Tick implements machine.Machine. Its interval bounds the cost of a lab that keeps changing its records.
func (m *Machine) Tick(now time.Duration) {
	m.nextTick = now + m.timing.MaintenanceInterval
	_ = m.Save(now) // Ready has the error.
	var changes []certificate.Change
	for _, receiver := range m.neighbors {
		if len(receiver.unsentChanges) == 0 {
			continue
		}
		if changes == nil {
			changes = m.store.ListChanges()
		}
		m.sendChanges(receiver, changes)
	}
}

// GetNextTick implements machine.Machine.
func (m *Machine) GetNextTick() (time.Duration, bool) { return m.nextTick, true }

// HasReady implements machine.Machine.
func (m *Machine) HasReady() bool { return machine.IsPending(&m.ready) }

// Ready implements machine.Machine.
func (m *Machine) Ready() Ready { return machine.Take(&m.ready) }

// sendRecords sends addressRecords at once, and changes at the next Tick.
func (m *Machine) sendRecords(receiver *neighbor, changes []certificate.Change, addressRecords [][]byte) {
	for len(addressRecords) > 0 {
		batch := catchup.LimitAddressRecords(addressRecords)
		m.ready.Send(receiver.id, machine.ChannelNode, nodepb.Encode(&nodepb.Message{AddressRecords: batch}))
		addressRecords = addressRecords[len(batch):]
	}
	if m.isFull {
		for _, change := range changes {
			receiver.unsentChanges[change.Digest(m.networkID)] = true
		}
	}
}

func (m *Machine) sendChanges(receiver *neighbor, changes []certificate.Change) {
	message, byteCount, remaining := new(nodepb.Message), 0, map[signing.Hash]bool{}
	for _, change := range changes {
		switch digest := change.Digest(m.networkID); {
		case !receiver.unsentChanges[digest]:
		case byteCount >= maxChangeBytesPerInterval:
			remaining[digest] = true
		default:
			data := change.Append(nil)
			message.Changes, byteCount = append(message.Changes, data), byteCount+len(data)
		}
	}
	if receiver.unsentChanges = remaining; byteCount > 0 {
		m.ready.Send(receiver.id, machine.ChannelNode, nodepb.Encode(message))
	}
}

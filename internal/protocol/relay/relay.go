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

// maxSavedBytesPerSecond paces the saves, each of which writes all proposals. f faulty nodes can sponsor over 25 MB of them.
const maxSavedBytesPerSecond = 4 << 20

// Store holds the verified records. It receives them without the Machine, through catchup.Store.
type Store interface {
	// ListChanges returns the pending proposals, in the order of their digests.
	ListChanges() []certificate.Change
	// EncodeChange returns an element of ListChanges as catchup.Store.AddChanges takes it.
	EncodeChange(change certificate.Change) []byte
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
	// addedPeers holds the arguments of AddPeer since the last Tick.
	addedPeers map[genesis.Participant]bool
	nextTick   time.Duration
	// nextSave is the earliest time at which Tick saves.
	nextSave time.Duration
	ready    Ready
}

type neighbor struct {
	id genesis.Participant
	// unsentChanges holds the digests of the proposals that the neighbour is to be sent.
	unsentChanges map[signing.Hash]bool
	// needsAllChanges and needsAllAddresses say that the next Tick sends it all records of that kind.
	needsAllChanges, needsAllAddresses bool
	// resentConfig is the argument of the last Resend.
	resentConfig *genesis.Config
}

// New returns a Machine without neighbours. tuning may be nil.
func New(store Store, networkID signing.Hash, tuning *timing.Parameters) *Machine {
	return &Machine{store: store, networkID: networkID, timing: tuning.Resolve(), addedPeers: map[genesis.Participant]bool{}}
}

// SetRole says whether the node is a full node of its new roster.
func (m *Machine) SetRole(now time.Duration, isFull bool) { m.isFull, m.nextTick = isFull, now }

// AddPeer sends a new neighbour all records. One that reconnects within an interval waits for the next Tick.
func (m *Machine) AddPeer(peer genesis.Participant) {
	added := &neighbor{id: peer, unsentChanges: map[signing.Hash]bool{}, needsAllChanges: m.isFull, needsAllAddresses: m.addedPeers[peer]}
	m.neighbors, m.addedPeers[peer] = append(m.neighbors, added), true
	if !added.needsAllAddresses {
		m.sendRecords(added, nil, m.store.ListAddressRecords())
	}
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
			receiver.resentConfig, receiver.needsAllChanges, receiver.needsAllAddresses = config, m.isFull, true
		}
	}
}

// ExpectChanges says that the Store was given proposals, which then spread without waiting for a whole interval.
func (m *Machine) ExpectChanges(now time.Duration) {
	m.nextTick = min(m.nextTick, max(now+m.timing.BatchDelay, m.nextSave))
}

// Save makes the Store's new records durable, and starts to spread them. Its error is also Ready.DiskFailure.
func (m *Machine) Save(now time.Duration) error {
	changes, addressRecords, err := m.store.SaveNewRecords()
	if err != nil {
		m.ready.DiskFailure = err
		return err
	}
	digests := m.computeDigests(changes)
	for _, receiver := range m.neighbors {
		m.sendRecords(receiver, digests, addressRecords)
	}
	if len(changes) > 0 {
		m.ready.Changes = append(m.ready.Changes, changes...)
		m.ExpectChanges(now)
		m.nextSave = now + time.Duration(m.countChangeBytes())*time.Second/maxSavedBytesPerSecond
	}
	return nil
}

func (m *Machine) countChangeBytes() (byteCount int) {
	for _, change := range m.store.ListChanges() {
		byteCount += len(change.Amendment) + len(change.Approvals.Signatures)*len(signing.Signature{})
	}
	return byteCount
}

// Tick implements machine.Machine. Its interval bounds the cost of a lab that keeps changing its records.
func (m *Machine) Tick(now time.Duration) {
	m.nextTick = now + m.timing.MaintenanceInterval
	isDurable := now >= m.nextSave && m.Save(now) == nil // Ready has the error.
	clear(m.addedPeers)
	var changes []certificate.Change
	var digests []signing.Hash
	for _, receiver := range m.neighbors {
		if machine.Take(&receiver.needsAllAddresses) {
			m.sendRecords(receiver, nil, m.store.ListAddressRecords())
		}
		if len(receiver.unsentChanges) == 0 && !receiver.needsAllChanges {
			continue
		}
		if changes == nil {
			changes = m.store.ListChanges()
			digests = m.computeDigests(changes)
		}
		if isDurable && machine.Take(&receiver.needsAllChanges) {
			m.sendRecords(receiver, digests, nil)
		}
		m.sendChanges(receiver, changes, digests)
	}
}

// computeDigests runs once for all neighbours, because faulty full nodes can fill the Store with megabytes of proposals.
func (m *Machine) computeDigests(changes []certificate.Change) (digests []signing.Hash) {
	for _, change := range changes {
		digests = append(digests, change.Digest(m.networkID))
	}
	return digests
}

// GetNextTick implements machine.Machine.
func (m *Machine) GetNextTick() (time.Duration, bool) { return m.nextTick, true }

// HasReady implements machine.Machine.
func (m *Machine) HasReady() bool { return machine.IsPending(&m.ready) }

// Ready implements machine.Machine.
func (m *Machine) Ready() Ready { return machine.Take(&m.ready) }

// sendRecords sends addressRecords at once, and the proposals with changeDigests at the next Tick.
func (m *Machine) sendRecords(receiver *neighbor, changeDigests []signing.Hash, addressRecords [][]byte) {
	for len(addressRecords) > 0 {
		batch := catchup.LimitAddressRecords(addressRecords)
		m.ready.Send(receiver.id, machine.ChannelNode, nodepb.Encode(&nodepb.Message{AddressRecords: batch}))
		addressRecords = addressRecords[len(batch):]
	}
	if m.isFull {
		for _, digest := range changeDigests {
			receiver.unsentChanges[digest] = true
		}
	}
}

func (m *Machine) sendChanges(receiver *neighbor, changes []certificate.Change, digests []signing.Hash) {
	message, byteCount, remaining := new(nodepb.Message), 0, map[signing.Hash]bool{}
	for index, change := range changes {
		switch digest := digests[index]; {
		case !receiver.unsentChanges[digest]:
		case byteCount >= maxChangeBytesPerInterval:
			remaining[digest] = true
		default:
			data := m.store.EncodeChange(change)
			message.Changes, byteCount = append(message.Changes, data), byteCount+len(data)
		}
	}
	if receiver.unsentChanges = remaining; byteCount > 0 {
		m.ready.Send(receiver.id, machine.ChannelNode, nodepb.Encode(message))
	}
}

package keyshare

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

const (
	// ReleaseEntryBytes is the size of an entry of a release: participant (2) | pad (16). A node releases each lab's pad once.
	ReleaseEntryBytes = 2 + len(pad{})
	// MaxReleaseCount bounds a node's releases in one round. Only headers that become timely after the first need another.
	MaxReleaseCount = 8
)

// recovery is a full node's side of a round.
type recovery struct {
	labs []labState // by participant
	// closedAt is when the node learned that the round is closed.
	closedAt, nextRelease machine.Deadline
	releaseCount          int
}

type labState struct {
	isTimely, hasKey, isReleased bool
	// releasers holds the indexes of the recipients that have released a pad, which only a holder of the list can verify.
	releasers lattice.Bits
	// list is nil unless the lab has deposited it here. shares holds those that pads have opened.
	list   []byte
	shares []share
}

// AddList keeps the first list of lab, which must come from lab itself.
func (m *Machine) AddList(lab genesis.Participant, list []byte) (isNew bool, err error) {
	r := m.round
	if len(list) != r.getListSize() || int(lab) >= len(r.labs) || r.Config.Weight(lab) == 0 {
		return false, fmt.Errorf("the share list of participant %d has %d bytes, expected %d from a member with weight", lab, len(list), r.getListSize())
	}
	if isNew = r.labs[lab].list == nil; isNew {
		r.labs[lab].list = slices.Clone(list)
	}
	return isNew, nil
}

// MarkClosed says that the node has a closing proof, or that its DAG has closed. No pad leaves before that.
func (m *Machine) MarkClosed(now time.Duration) {
	if r := m.round; !r.closedAt.IsSet() && r.GetLag != nil {
		r.closedAt = machine.At(now)
		r.scheduleRelease(now)
	}
}

// AddTimely says that lab's header is timely. The key of a late update stays secret.
func (m *Machine) AddTimely(now time.Duration, lab genesis.Participant) {
	m.round.labs[lab].isTimely = true
	m.round.scheduleRelease(now)
}

// AddKey says that the node has a verified key of lab.
func (m *Machine) AddKey(lab genesis.Participant) { m.round.labs[lab].hasKey = true }

func (r *round) scheduleRelease(now time.Duration) {
	if r.closedAt.IsSet() && r.releaseCount < MaxReleaseCount {
		r.nextRelease.Arm(now + r.timing.KeyTimeout())
	}
}

// releasePads releases the node's pads of the timely updates whose keys are overdue.
func (m *Machine) releasePads(now time.Duration) {
	r := m.round
	if _, isRecipient := r.findRecipient(r.Self); !r.nextRelease.Expire(now) || !isRecipient {
		return
	}
	// On a saturated CPU every key is late, and the releases would add to the load.
	closedAt, _ := r.closedAt.Get()
	if dueAt := closedAt + r.timing.KeyTimeout() + r.timing.SaturationDelay(r.GetLag())/2; now < dueAt {
		r.nextRelease.Arm(dueAt)
		return
	}
	for index := range r.labs {
		if lab := &r.labs[index]; lab.isTimely && !lab.hasKey && !lab.isReleased {
			value := m.derivePad(genesis.Participant(index), r.Self)
			lab.isReleased, m.ready.Release = true, append(binary.BigEndian.AppendUint16(m.ready.Release, uint16(index)), value[:]...)
		}
	}
	if m.ready.Release != nil {
		r.releaseCount++
	}
}

// AddRelease takes the body of a full node's note, this node's included. It ignores invalid entries.
func (m *Machine) AddRelease(creator genesis.Participant, body []byte) {
	r := m.round
	index, isRecipient := r.findRecipient(creator)
	for ; isRecipient && len(body) >= ReleaseEntryBytes; body = body[ReleaseEntryBytes:] {
		if lab := genesis.Participant(binary.BigEndian.Uint16(body)); int(lab) < len(r.labs) && !r.labs[lab].hasKey {
			m.addPad(lab, index, pad(body[2:]))
		}
	}
}

func (m *Machine) addPad(participant genesis.Participant, index int, value pad) {
	r := m.round
	lab := &r.labs[participant]
	if lab.releasers == nil {
		lab.releasers = lattice.NewBits(len(r.recipients))
	}
	if lab.releasers.Has(lattice.Slot(index)) {
		return
	}
	lab.releasers.Add(lattice.Slot(index))
	// The first count suffices without false pads, and the second with them. Reporting each pad would let faulty nodes hold the round.
	if count := lab.releasers.Count(); count == r.threshold || count == 2*r.threshold-1 {
		m.ready.Arriving = append(m.ready.Arriving, participant)
	}
	if lab.list == nil || len(lab.shares) == r.threshold {
		return
	}
	if opened, isValid := r.openShare(participant, lab.list, index, value); isValid {
		if lab.shares = append(lab.shares, opened); len(lab.shares) == r.threshold {
			m.ready.Keys = append(m.ready.Keys, Key{participant, r.reconstructReveal(participant, lab.list, lab.shares)})
		}
	}
}

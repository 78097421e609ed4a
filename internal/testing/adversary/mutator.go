package adversary

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const (
	// maxSampleBytes keeps a mutated copy within the limit of a call's request.
	maxSampleBytes = 16 << 10
	// samplesPerType is how many messages of a type and round are used for certain. The k-th later one has a chance of about 1/k.
	samplesPerType = 4
	// mutatedTypeShare is the inverse of the share of types that a node mutates in one round. An invalid message costs the link,
	// so a node that mutated every type would seldom be connected.
	mutatedTypeShare = 4
	// firstMutatedCallID is above those of every machine and of repeat_messages, which therefore ignore the results.
	firstMutatedCallID = 1 << 63
)

// mutator is the adversary mutate_messages. It knows no message definition: it samples all that its node sends and
// receives, and sends the samples again, at once or up to two periods later, as they are or with one field changed.
type mutator struct {
	factory *Factory
	random  *rand.Rand
	now     time.Duration
	round   uint64
	peers   []genesis.Participant
	types   map[messageType]*typeState
	// queue is ordered by time.
	queue     []queuedSample
	callCount machine.CallID
}

// messageType separates messages by their shape, so that rare ones get as much attention as frequent ones.
type messageType struct {
	channel   machine.Channel
	isCall    bool
	field     protowire.Number
	sizeClass int
}

type typeState struct {
	count     int
	isMutated bool
}

// sample is a message or request. peer is its sender or its receiver.
type sample struct {
	machine.Message
	isCall bool
}

type queuedSample struct {
	at time.Duration
	sample
}

// getMutator returns nil unless the node ever runs mutate_messages.
func (f *Factory) getMutator() *mutator {
	if f.mutator == nil && f.HasKind(scenario.AdversaryMutateMessages) {
		f.mutator = &mutator{factory: f, random: rand.New(rand.NewPCG(f.Scenario.Seed, 1<<62|uint64(f.Node)))}
	}
	return f.mutator
}

func (m *mutator) isActive() bool {
	if round := m.factory.getCurrentRound(); round != m.round {
		m.round, m.types = round, map[messageType]*typeState{}
	}
	return m.factory.StartAttack(m.round, scenario.AdversaryMutateMessages) != nil
}

// drawChance returns true with probability 1/inverse while the adversary acts.
func (m *mutator) drawChance(inverse int) bool { return m.random.IntN(inverse) == 0 && m.isActive() }

// observe samples a message as a whole and each of its fields alone.
func (m *mutator) observe(observed sample) {
	if len(observed.Data) > maxSampleBytes || !m.isActive() {
		return
	}
	prefix, fields := splitMessage(observed.Data)
	wholeType := messageType{channel: observed.Channel, isCall: observed.isCall, sizeClass: bits.Len(uint(len(observed.Data)))}
	if state := m.countSample(wholeType); state != nil {
		m.resend(observed, state.isMutated)
	}
	for _, single := range fields {
		fieldType := messageType{observed.Channel, observed.isCall, single.number, bits.Len(uint(len(single.value)))}
		if state := m.countSample(fieldType); state != nil {
			observed.Data = appendFields(prefix, single)
			m.resend(observed, state.isMutated)
		}
	}
}

// countSample returns nil if the sample is to be left out.
func (m *mutator) countSample(key messageType) *typeState {
	state := m.types[key]
	if state == nil {
		state = &typeState{isMutated: m.random.IntN(mutatedTypeShare) == 0}
		m.types[key] = state
	}
	if state.count++; m.random.IntN(state.count) >= samplesPerType {
		return nil
	}
	return state
}

// resend reflects a sample to its peer, or sends it to any one neighbour or to all.
func (m *mutator) resend(s sample, isMutated bool) {
	if isMutated {
		s.Data = mutateMessage(m.random, s.Data)
	}
	receivers, delay := []genesis.Participant{s.Peer}, m.drawDelay()
	switch choice := m.random.IntN(4); {
	case choice == 0:
		receivers = m.peers
	case choice == 1 && len(m.peers) > 0:
		receivers[0] = m.peers[m.random.IntN(len(m.peers))]
	}
	for _, s.Peer = range receivers {
		m.enqueue(s, delay)
	}
}

func (m *mutator) drawDelay() time.Duration {
	limits := [...]time.Duration{0, 0, time.Second, 2 * m.factory.Scenario.Genesis.Period()}
	return time.Duration(m.random.Int64N(int64(limits[m.random.IntN(len(limits))]) + 1))
}

func (m *mutator) enqueue(s sample, delay time.Duration) {
	at := m.now + delay
	index, _ := slices.BinarySearchFunc(m.queue, at+1, func(queued queuedSample, at time.Duration) int { return cmp.Compare(queued.at, at) })
	m.queue = slices.Insert(m.queue, index, queuedSample{at, s})
}

func (m *mutator) observeInput(now time.Duration, peer genesis.Participant, channel machine.Channel, data []byte) {
	m.now = now
	m.observe(sample{Message: machine.Message{Peer: peer, Channel: channel, Data: data}})
}

// holdBack samples an outgoing message, and reports whether it will send it later instead, out of order.
func (m *mutator) holdBack(message machine.Message) bool {
	const inverseShare = 32
	if m.observe(sample{Message: message}); !m.drawChance(inverseShare) {
		return false
	}
	m.enqueue(sample{Message: message}, m.drawDelay())
	return true
}

func (m *mutator) alterOutput(output *machine.Output) {
	output.Messages = slices.DeleteFunc(output.Messages, m.holdBack)
	for _, call := range output.Calls {
		m.observe(sample{machine.Message{Peer: call.Peer, Channel: call.Channel, Data: call.Request}, true})
	}
}

// alterSigned returns data, or a mutation of it, for a reply or for what the node is about to sign.
func (m *mutator) alterSigned(data []byte) []byte {
	if m.drawChance(3) {
		return mutateMessage(m.random, data)
	}
	return data
}

// alterDraft changes the body of an event before the node signs it.
func (m *mutator) alterDraft(draft *dag.Draft) {
	if m.drawChance(2) {
		// The node's own graph trusts its ticket, and panics on an invalid proof.
		ticket := machine.Take(&draft.Ticket)
		mutateValue(m.random, reflect.ValueOf(&draft.Body).Elem())
		draft.Ticket = ticket
	}
}

// appendDueSamples adds the samples whose time has come to output.
func (m *mutator) appendDueSamples(output *machine.Output) {
	for ; len(m.queue) > 0 && m.queue[0].at <= m.now; m.queue = m.queue[1:] {
		if due := m.queue[0]; due.isCall {
			m.callCount++
			output.Calls = append(output.Calls, machine.Call{
				ID: firstMutatedCallID + m.callCount, Peer: due.Peer, Channel: due.Channel, Request: due.Data, Timeout: time.Second,
			})
		} else {
			output.Messages = append(output.Messages, due.Message)
		}
	}
}

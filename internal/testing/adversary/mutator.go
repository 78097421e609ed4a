package adversary

import (
	"cmp"
	"hash/crc32"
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
	// replayCount and mutationCount are how many distinct messages of a type and round are used for certain. The k-th
	// later one has a chance of about 1/k.
	replayCount, mutationCount = 2, 16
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
	// types holds each channel's message types in the order of their first appearance, and samples the checksums of this round's.
	types   [machine.ChannelCount][]messageType
	samples map[messageType]map[uint32]bool
	// mutatedTypes holds the index of the one type that the node mutates on each link and channel in this round. An
	// invalid message ends the link, so more would leave the types of the end of a round untried.
	mutatedTypes map[linkChannel]int
	// mutatesSigned is set in the rounds in which the node also mutates its replies, events and notes.
	mutatesSigned bool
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

// getSizeClass has four classes for each power of two.
func getSizeClass(data []byte) int {
	return bits.Len64(uint64(len(data)*len(data)) * uint64(len(data)*len(data)))
}

type linkChannel struct {
	peer    genesis.Participant
	channel machine.Channel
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
		m.round, m.mutatesSigned = round, m.random.IntN(4) == 0
		m.samples, m.mutatedTypes = map[messageType]map[uint32]bool{}, map[linkChannel]int{}
	}
	return m.factory.StartAttack(m.round, scenario.AdversaryMutateMessages) != nil
}

// drawChance returns true with probability 1/inverse while the adversary acts.
func (m *mutator) drawChance(inverse int) bool { return m.random.IntN(inverse) == 0 && m.isActive() }

// observe samples a message as a whole and each of its fields alone.
func (m *mutator) observe(observed sample) {
	if len(observed.Data) > maxSampleBytes {
		return
	}
	isActive, whole := m.isActive(), observed.Data
	prefix, fields := splitMessage(whole)
	wholeType := messageType{channel: observed.Channel, isCall: observed.isCall}
	if fields == nil {
		wholeType.sizeClass = getSizeClass(whole)
	}
	if count := m.countSample(wholeType, whole); isActive && count > 0 {
		m.sendMutations(observed, wholeType, count)
	}
	for _, single := range fields {
		fieldType := messageType{observed.Channel, observed.isCall, single.number, getSizeClass(single.value)}
		if count := m.countSample(fieldType, single.value); isActive && count > 0 {
			m.sendMutations(sample{machine.Message{Channel: observed.Channel, Data: appendFields(prefix, single)}, observed.isCall}, fieldType, count)
			m.replay(observed, count)
		}
	}
	if isActive && fields == nil {
		m.replay(observed, len(m.samples[wholeType]))
	}
}

// countSample returns the number of distinct samples of a type in this round, or 0 if data is not new.
func (m *mutator) countSample(key messageType, data []byte) int {
	if m.samples[key] == nil {
		if m.samples[key] = map[uint32]bool{}; !slices.Contains(m.types[key.channel], key) {
			m.types[key.channel] = append(m.types[key.channel], key)
		}
	}
	checksum := crc32.ChecksumIEEE(data)
	if m.samples[key][checksum] {
		return 0
	}
	m.samples[key][checksum] = true
	return len(m.samples[key])
}

// sendMutations gives a mutation of the count-th sample of a type to each neighbour on whose link that type is mutated.
func (m *mutator) sendMutations(s sample, key messageType, count int) {
	if m.random.IntN(count) >= mutationCount {
		return
	}
	types, original := m.types[key.channel], s.Data
	for _, s.Peer = range m.peers {
		link := linkChannel{s.Peer, key.channel}
		if _, isDrawn := m.mutatedTypes[link]; !isDrawn {
			// The margin leaves a chance for a type that has not appeared yet.
			m.mutatedTypes[link] = m.random.IntN(len(types) + 2)
		}
		if index := m.mutatedTypes[link]; index < len(types) && types[index] == key {
			s.Data = mutateMessage(m.random, original)
			m.enqueue(s, m.drawDelay())
		}
	}
}

// replay reflects the count-th sample of a type to its peer, or sends it to any one neighbour.
func (m *mutator) replay(s sample, count int) {
	if m.random.IntN(count) >= replayCount {
		return
	}
	if m.random.IntN(2) == 0 && len(m.peers) > 0 {
		s.Peer = m.peers[m.random.IntN(len(m.peers))]
	}
	m.enqueue(s, m.drawDelay())
}

func (m *mutator) drawDelay() time.Duration {
	limits := [...]time.Duration{0, 0, 0, time.Second, 2 * m.factory.Scenario.Genesis.Period()}
	return time.Duration(m.random.Int64N(int64(limits[m.random.IntN(len(limits))]) + 1))
}

func (m *mutator) enqueue(s sample, delay time.Duration) {
	at := m.now + delay
	index, _ := slices.BinarySearchFunc(m.queue, at+1, func(queued queuedSample, at time.Duration) int { return cmp.Compare(queued.at, at) })
	m.queue = slices.Insert(m.queue, index, queuedSample{at, s})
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
	if m.drawChance(3) && m.mutatesSigned {
		return mutateMessage(m.random, data)
	}
	return data
}

// alterDraft changes the body of an event before the node signs it.
func (m *mutator) alterDraft(draft *dag.Draft) {
	if m.drawChance(2) && m.mutatesSigned {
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

package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/transport"
)

const (
	// sweepRound is the round whose traffic is recorded. Its number is replaced by that of the open round.
	sweepRound = 3
	// maxInputAllocation bounds the work for one input, in bytes that all nodes and the sender allocate.
	maxInputAllocation = 32 << 20
	maxRetainedBytes   = 64 << 20
)

// inputType is a message or call of one channel. schema is nil unless it is a Protocol Buffers message.
type inputType struct {
	channel machine.Channel
	isCall  bool
	schema  proto.Message
}

var inputTypes = []inputType{
	{machine.ChannelGossip, false, new(gossip.Batch)},
	{machine.ChannelNode, false, new(nodepb.Message)},
	{machine.ChannelSync, true, new(nodepb.Request)},
	{machine.ChannelSigner, false, new(nodepb.SignerMessage)},
	{machine.ChannelSigner, true, new(nodepb.SignerRequest)},
	{machine.ChannelPayloadControl, false, nil},
	{machine.ChannelPayload, false, nil},
	{machine.ChannelResult, false, nil},
	{machine.ChannelBlob, true, nil},
	{machine.ChannelExplain, true, nil},
	{machine.ChannelShares, true, nil},
}

func (i inputType) getMaxBytes() int {
	if i.isCall {
		return transport.MaxRequestBytes
	}
	return transport.MaxMessageBytes
}

// listBoundaryMessages sets each field of message, at any depth, to extreme values, lengths and counts.
func listBoundaryMessages(message protoreflect.MessageDescriptor, maxBytes int) (inputs [][]byte) {
	maxBytes -= 16 // The tag and the length.
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		var values [][]byte
		wireType := protowire.BytesType
		switch field.Kind() {
		case protoreflect.MessageKind:
			values = append([][]byte{nil}, listBoundaryMessages(field.Message(), maxBytes)...)
		case protoreflect.BytesKind:
			values = [][]byte{nil, bytes.Repeat([]byte{0xff}, 32), make([]byte, maxBytes)}
		case protoreflect.Fixed32Kind:
			wireType, values = protowire.Fixed32Type, [][]byte{protowire.AppendFixed32(nil, 1), protowire.AppendFixed32(nil, math.MaxUint32)}
		case protoreflect.Fixed64Kind:
			wireType, values = protowire.Fixed64Type, [][]byte{protowire.AppendFixed64(nil, 1), protowire.AppendFixed64(nil, math.MaxUint64)}
		default:
			wireType, values = protowire.VarintType, [][]byte{{1}, protowire.AppendVarint(nil, math.MaxUint64)}
		}
		encodeField := func(wireType protowire.Type, value []byte) []byte {
			tag := protowire.AppendTag(nil, field.Number(), wireType)
			if wireType == protowire.BytesType {
				return protowire.AppendBytes(tag, value)
			}
			return append(tag, value...)
		}
		for _, value := range values {
			inputs = append(inputs, encodeField(wireType, value))
		}
		if element := encodeField(wireType, values[0]); field.IsList() {
			inputs = append(inputs, bytes.Repeat(element, 1024), bytes.Repeat(element, maxBytes/len(element)))
			if field.IsPacked() {
				inputs = append(inputs, encodeField(protowire.BytesType, make([]byte, maxBytes)))
			}
		}
	}
	return inputs
}

// listBoundaryVariants overwrites each of the leading bytes of a recorded input, where its counts and indexes are, and changes its length.
func listBoundaryVariants(sample []byte, maxBytes int) (inputs [][]byte) {
	for offset := range min(len(sample), 56) {
		for _, value := range [][]byte{{sample[offset] + 1}, {0xff, 0xff, 0xff, 0xff}} {
			variant := slices.Clone(sample)
			copy(variant[offset:], value)
			inputs = append(inputs, variant)
		}
	}
	return append(inputs, nil, sample, sample[:len(sample)-1], bytes.Repeat(sample, maxBytes/len(sample)))
}

// listConflictingRecords returns validly signed headers, addresses and proposals, of which each contradicts the others.
func listConflictingRecords(config *genesis.Config, faulty *nodetest.Lab, round uint64) (inputs [][]byte) {
	id := genesis.Participant(faulty.Index)
	for variant := range uint64(40) {
		header := certificate.Header{Participant: id, Round: round - 1 + variant%4}
		header.PayloadHash[0] = byte(variant)
		address := addressbook.Record{Participant: id, Sequence: math.MaxUint64, RosterAddress: config.Members[id].Address, Address: fmt.Sprint("faulty:", 1+variant)}
		change := certificate.Change{ConfigDigest: config.Digest, Amendment: fmt.Sprintf("remove = [4] # %d\n", variant)}
		change.Approvals.Signatures = []certificate.Signature{{Signer: id, Signature: faulty.Key.Sign(change.Message(config.NetworkID))}}
		inputs = append(inputs,
			nodepb.Encode(&nodepb.Message{Header: header.Sign(config.NetworkID, faulty.Key).Append(nil)}),
			nodepb.Encode(&nodepb.Message{AddressRecords: [][]byte{address.Sign(config.NetworkID, faulty.Key).Append(nil)}}),
			nodepb.Encode(&nodepb.Message{Changes: [][]byte{change.Append(nil)}}))
	}
	return inputs
}

// listLongChunkLists fills a message with each list of the payload control channel.
func listLongChunkLists() (inputs [][]byte) {
	list := make(dispersal.ChunkList, (transport.MaxMessageBytes-64)/15*15)
	for _, message := range []dispersal.Message{
		{Announcements: list, FirstCopies: math.MaxUint64}, {Requests: dispersal.SegmentList(list), ReceivedCount: math.MaxUint64}, {Rejections: list}, {ClosingProof: list}, {Reveal: list},
	} {
		message.Round = sweepRound
		inputs = append(inputs, message.Encode())
	}
	return inputs
}

func countAllocatedBytes() int {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// requireNoLeak compares the process with the given earlier measurements, once idle connections have closed.
func requireNoLeak(t *testing.T, liveBytes, goroutineCount int) {
	t.Helper()
	time.Sleep(5 * time.Second)
	liveBytes, goroutineCount = measureLiveBytes()-liveBytes, runtime.NumGoroutine()-goroutineCount
	if liveBytes > maxRetainedBytes || goroutineCount > 30 {
		t.Errorf("the sweep leaves %d bytes and %d goroutines", liveBytes, goroutineCount)
	}
}

func encodeRound(round uint64) []byte { return binary.BigEndian.AppendUint64(nil, round) }

// inputSweep sends inputs to lab 0 from a bare transport with the key of faulty.
type inputSweep struct {
	*nodetest.Network
	faulty *nodetest.Lab
	host   *transport.Host
	round  uint64
	// closedLinkCount counts the links of all hosts that have closed.
	closedLinkCount atomic.Int64
	// samples holds one recorded input of each channel and order of magnitude.
	samples [machine.ChannelCount]map[int][]byte
}

func startInputSweep(w *nodetest.Network, faulty *nodetest.Lab) *inputSweep {
	s := &inputSweep{Network: w, faulty: faulty, round: sweepRound + 1}
	var mutex sync.Mutex
	var frames []transport.Frame
	for _, lab := range w.Labs {
		lab.Start(func(options *node.Options) {
			if lab == faulty {
				options.Trace = func(frame transport.Frame) {
					mutex.Lock()
					defer mutex.Unlock()
					frame.Data = slices.Clone(frame.Data)
					frames = append(frames, frame)
				}
			}
		})
	}
	runRounds(w, 1, sweepRound)
	nodetest.Must(w.Labs[len(w.Labs)-1].Explain(w.Context, sweepRound, 0))
	faulty.Stop()
	for channel := range s.samples {
		s.samples[channel] = map[int][]byte{}
	}
	for _, frame := range frames {
		if len(frame.Data) > 0 && len(frame.Data) < transport.MaxRequestBytes {
			s.samples[frame.Channel][bits.Len(uint(len(frame.Data)))] = frame.Data
		}
	}
	w.Labs, w.IsEvidenceExpected = slices.Delete(w.Labs, faulty.Index, faulty.Index+1), true
	return s
}

// reconnect replaces the link, unless the node has left it open.
func (s *inputSweep) reconnect() {
	s.Labs[0].ResetBudgets()
	if s.host == nil || len(s.host.GetNeighbors(machine.PurposePayload)) == 0 {
		s.replaceHost()
	}
}

// startHost closes the previous host.
func (s *inputSweep) startHost() {
	if s.host != nil {
		s.Require(s.host.Close())
	}
	options, purpose := s.faulty.BuildOptions(), machine.PurposeLight
	if s.Config.IsFull(genesis.Participant(s.faulty.Index)) {
		purpose = machine.PurposeGossip
	}
	s.host = nodetest.Must(transport.NewHost(transport.Options{Config: s.Config, Key: options.Key, Dial: options.Dial}))
	s.host.HandleNeighbors(machine.PurposePayload, func(_ genesis.Participant, isUp bool) {
		if !isUp {
			s.closedLinkCount.Add(1)
		}
	})
	s.host.Start()
	s.host.SetNeighbors(purpose, []genesis.Participant{0})
	s.host.SetNeighbors(machine.PurposePayload, []genesis.Participant{0})
}

func (s *inputSweep) replaceHost() {
	s.startHost()
	s.WaitUntil("the faulty peer is linked", func() bool {
		// A suspension would hide the limits under test.
		s.Labs[0].ReleasePeers()
		// The last input of the old link can cause one during the dial. A host that is refused does not dial for 30 s.
		if failures := s.host.ListDialFailures(); len(failures) > 0 && strings.Contains(failures[0].Error, "has suspended this node") {
			s.startHost()
		}
		return len(s.host.GetNeighbors(machine.PurposePayload)) > 0
	})
}

func (s *inputSweep) runRound() {
	s.RunRound(s.round)
	if accepted := nodetest.Must(s.Labs[0].GetRound(s.round)).Decision.Table.Accepted(); len(accepted) != len(s.Labs) {
		s.T.Fatalf("round %d accepts %v, expected all %d honest labs", s.round, accepted, len(s.Labs))
	}
	s.round++
}

func (s *inputSweep) listInputs(kind inputType) (inputs [][]byte) {
	if kind.schema != nil {
		inputs = listBoundaryMessages(kind.schema.ProtoReflect().Descriptor(), kind.getMaxBytes())
	} else {
		for _, size := range slices.Sorted(maps.Keys(s.samples[kind.channel])) {
			inputs = append(inputs, listBoundaryVariants(s.samples[kind.channel][size], kind.getMaxBytes())...)
		}
	}
	if len(inputs) == 0 {
		s.T.Fatalf("channel %v has no input", kind.channel)
	}
	switch kind.channel {
	case machine.ChannelNode:
		return append(inputs, listConflictingRecords(s.Config, s.faulty, s.round)...)
	case machine.ChannelPayloadControl:
		return append(inputs, listLongChunkLists()...)
	}
	return inputs
}

// sendInput sends a message after its channel's hello. It cancels a call and then repeats it.
func (s *inputSweep) sendInput(kind inputType, data []byte) {
	if kind.isCall {
		for _, timeout := range []time.Duration{time.Millisecond / 2, time.Second} {
			ctx, cancel := context.WithTimeout(s.Context, timeout)
			_, _ = s.host.Call(ctx, 0, kind.channel, data) // Most requests are invalid.
			cancel()
		}
		return
	}
	if kind.schema == nil {
		data = bytes.Replace(data, encodeRound(sweepRound), encodeRound(s.round), 1)
	}
	switch kind.channel {
	case machine.ChannelGossip:
		s.host.Send(0, kind.channel, append(encodeRound(s.round), nodetest.Must(proto.Marshal(&gossip.Batch{Handshake: gossip.Batch_HANDSHAKE_HELLO}))...))
		data = append(encodeRound(s.round), data...)
	case machine.ChannelPayloadControl:
		s.host.Send(0, kind.channel, (&dispersal.Message{Round: s.round, IsHello: true}).Encode())
	}
	s.host.Send(0, kind.channel, data)
}

func (s *inputSweep) sweepType(kind inputType) {
	inputs, maxAllocation := s.listInputs(kind), 0
	for _, data := range inputs {
		s.reconnect()
		before := countAllocatedBytes()
		s.sendInput(kind, data)
		time.Sleep(10*time.Millisecond + time.Duration(len(data))*time.Second/transport.MaxControlBytesPerSecond)
		if maxAllocation = max(maxAllocation, countAllocatedBytes()-before); maxAllocation > maxInputAllocation {
			s.T.Fatalf("channel %v: the input %.24x of %d bytes allocates %d bytes", kind.channel, data, len(data), maxAllocation)
		}
		// Gossip refuses the sender of an invalid message for the rest of the round.
		if kind.channel == machine.ChannelGossip && s.Config.IsFull(genesis.Participant(s.faulty.Index)) {
			s.runRound()
		}
	}
	s.T.Logf("channel %v: %d inputs, each of at most %d allocated bytes, through round %d", kind.channel, len(inputs), maxAllocation, s.round)
	s.runRound()
}

// Virtual time hides CPU time, so allocations stand for work. The test is serial, because it measures the whole process.
func TestNoInputOfAMemberCostsUnboundedWorkOrMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for channel := range machine.ChannelCount {
		if !slices.ContainsFunc(inputTypes, func(kind inputType) bool { return kind.channel == channel }) {
			t.Fatalf("inputTypes lacks channel %v", channel)
		}
	}
	for name, faultyIndex := range map[string]int{"full node": 3, "light node": 5} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Labs: 6, FullNodes: 4, Period: 30 * time.Second, Timeout: 2 * time.Hour}
			nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
				s := startInputSweep(w, w.Labs[faultyIndex])
				s.reconnect()
				defer func() { s.host.Close() }()
				liveBytes, goroutineCount := measureLiveBytes(), runtime.NumGoroutine()
				for _, kind := range inputTypes {
					s.sweepType(kind)
				}
				requireNoLeak(t, liveBytes, goroutineCount)
			})
		})
	}
}

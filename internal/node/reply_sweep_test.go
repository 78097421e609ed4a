package node_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/explain"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// callKind distinguishes the calls of a channel by their first byte, which is a field's tag or the kind of a blob.
type callKind struct {
	channel machine.Channel
	tag     byte
}

// replySweep answers calls from a bare transport, each with the next mutation of the correct reply.
type replySweep struct {
	*nodetest.Network
	host *transport.Host
	// extensions holds the boundary fields of each channel. Appending one to a Protocol Buffers message merges the two.
	extensions [machine.ChannelCount][][]byte

	mutex          sync.Mutex
	correctReplies map[string][]byte
	callCounts     map[callKind]int
	totalCallCount int
	isComplete     map[callKind]bool
}

func startReplySweep(w *nodetest.Network, faulty *nodetest.Lab) *replySweep {
	faulty.Stop()
	s := &replySweep{Network: w, correctReplies: map[string][]byte{}, callCounts: map[callKind]int{}, isComplete: map[callKind]bool{}}
	s.extensions[machine.ChannelSync] = listBoundaryMessages(new(nodepb.Reply).ProtoReflect().Descriptor(), catchup.MaxMessageBytes/4)
	s.extensions[machine.ChannelSigner] = listBoundaryMessages(new(nodepb.SignerReply).ProtoReflect().Descriptor(), signer.MaxMessageBytes/2)
	s.host = nodetest.Must(transport.NewHost(transport.Options{Config: w.Config, Key: faulty.Key, Dial: faulty.BuildOptions().Dial, Listener: faulty.Listen()}))
	for _, kind := range inputTypes {
		if kind.isCall {
			s.host.HandleCall(kind.channel, func(ctx context.Context, _ genesis.Participant, request []byte) ([]byte, error) {
				return s.serveCall(ctx, kind.channel, request)
			})
		}
	}
	s.host.Start()
	return s
}

// fetchCorrectReply forwards request to lab 0, once. A signer's request is valid only from its own key.
func (s *replySweep) fetchCorrectReply(ctx context.Context, channel machine.Channel, request []byte) ([]byte, error) {
	if channel == machine.ChannelSigner {
		return nodepb.Encode(&nodepb.SignerReply{KeyCheck: new(nodepb.KeyCheckReply), Registration: &nodepb.RegistrationReply{IsVoting: true}}), nil
	}
	s.mutex.Lock()
	reply, isCached := s.correctReplies[string(request)]
	s.mutex.Unlock()
	if isCached {
		return reply, nil
	}
	return s.host.Call(context.WithoutCancel(ctx), 0, channel, request)
}

func (s *replySweep) listVariants(channel machine.Channel, reply []byte) (variants [][]byte) {
	if channel == machine.ChannelExplain {
		return listBoundaryVariants(reply, transport.MaxRequestBytes)
	}
	for _, offset := range []int{len(reply) / 2, len(reply) - 1, 0} {
		variants = append(variants, slices.Concat(reply[:offset], []byte{reply[offset] + 1}, reply[offset+1:]))
	}
	return append(variants, nil, reply[:len(reply)-1], slices.Concat(reply, reply))
}

func (s *replySweep) serveCall(ctx context.Context, channel machine.Channel, request []byte) ([]byte, error) {
	reply, err := s.fetchCorrectReply(ctx, channel, request)
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kind, variants, extensions := callKind{channel, request[0]}, s.listVariants(channel, reply), s.extensions[channel]
	index := s.callCounts[kind] % (len(variants) + len(extensions))
	s.correctReplies[string(request)] = slices.Clone(reply)
	s.callCounts[kind]++
	s.totalCallCount++
	s.isComplete[kind] = s.callCounts[kind] >= len(variants)+len(extensions)
	if index < len(variants) {
		return variants[index], nil
	}
	return slices.Concat(reply, extensions[index-len(variants)]), nil
}

// repeatUntilSwept calls provokeCalls until the calls of each kind have had every mutation, and bounds the work of each repetition.
func (s *replySweep) repeatUntilSwept(provokeCalls func(), kinds ...callKind) {
	const maxCallCount, maxDuration = 30, 10 * time.Second
	for isSwept := false; !isSwept; {
		start, before := time.Now(), countAllocatedBytes()
		provokeCalls()
		s.mutex.Lock()
		callCount := machine.Take(&s.totalCallCount)
		isSwept = !slices.ContainsFunc(kinds, func(kind callKind) bool { return !s.isComplete[kind] })
		s.mutex.Unlock()
		if allocation := countAllocatedBytes() - before; allocation > maxInputAllocation || callCount > maxCallCount || time.Since(start) > maxDuration {
			s.T.Fatalf("one repetition takes %d allocated bytes, %d calls and %v", allocation, callCount, time.Since(start))
		}
		// A node serves one chunk to a peer only 3 times per 10 s.
		time.Sleep(2 * time.Second)
	}
}

// A full and a light node take turns to recover from a lost disk. The test is serial, because it measures the whole process.
func TestNoReplyMisleadsItsCallerOrCostsUnboundedWork(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 20 * time.Minute}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, sweepRound)
		caller, nextCaller := w.Labs[2], w.Labs[4]
		expectedModel := nodetest.Must(caller.ReadModel(sweepRound))
		s := startReplySweep(w, w.Labs[3])
		defer s.host.Close()
		liveBytes, goroutineCount := measureLiveBytes(), runtime.NumGoroutine()
		// Without lab 2, the faulty node's record is one of the three that a light node waits for.
		caller.Stop()
		s.repeatUntilSwept(func() {
			report := nodetest.Must(nextCaller.Explain(w.Context, 1, 0))
			if count := len(report.Endorsers); !report.Timely || count < w.Config.Quorum() || count > len(w.Config.FullNodes) {
				t.Fatalf("the report is %+v, expected a timely update with a quorum of endorsers", report)
			}
		}, callKind{machine.ChannelExplain, encodeExplainRequest(1)[0]})
		caller.Start()

		abstention := fmt.Sprintf("abstaining through round %d:", sweepRound+1)
		certificateRequest := nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Certificates{}})
		s.repeatUntilSwept(func() {
			caller, nextCaller = nextCaller, caller
			caller.Stop()
			caller.Disk = memoryfs.New()
			w.Require(node.InitDataDirectory(caller.Disk, w.Config, nil, nil))
			caller.Start()
			w.WaitUntil("the caller has recovered", func() bool {
				_, err := caller.GetRecipe()
				status := caller.GetStatus()
				return err == nil && status.IsCurrent && status.FinalizedRound == sweepRound && strings.Contains(status.NotSigningReason, abstention)
			})
			recipe, model := nodetest.Must(caller.GetRecipe()), nodetest.Must(caller.ReadModel(sweepRound))
			if conflict := caller.GetStatus().Conflict; string(recipe) != nodetest.Recipe || !bytes.Equal(model, expectedModel) || conflict != "" {
				t.Fatalf("lab %d has the recipe %q, the conflict %q, or another model", caller.Index, recipe, conflict)
			}
		},
			callKind{machine.ChannelSync, certificateRequest[0]}, callKind{machine.ChannelBlob, byte(aggregation.BlobCheckpoint)},
			callKind{machine.ChannelSigner, encodeKeyCheckRequest(nil)[0]}, callKind{machine.ChannelSigner, encodeSessionRequest(nil)[0]})
		requireNoLeak(t, liveBytes, goroutineCount)
	})
}

func TestEachReplyFieldIsAcceptedAtItsLimitAndRefusedBeyond(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		s := &inputSweep{Network: w, faulty: w.Labs[3]}
		certified := &nodepb.RoundCertificates{Model: nodetest.Must(w.Labs[0].GetRound(1)).Model.Append(nil)}
		checkSync := func(reply *nodepb.Reply) error { return w.Labs[0].CheckSyncReply(3, nodepb.Encode(reply)) }
		checkRecord := func(record explain.Record) error {
			_, err := explain.DecodeRecord(record.Encode())
			return err
		}
		for name, field := range map[string]struct {
			limit      int
			checkReply func(value int) error
		}{
			// The tag and the length take 4 bytes.
			"reply bytes":          {catchup.MaxMessageBytes, func(count int) error { return checkSync(&nodepb.Reply{Evidence: [][]byte{make([]byte, count-4)}}) }},
			"field count":          {nodepb.MaxFieldCount, func(count int) error { return checkSync(&nodepb.Reply{Evidence: make([][]byte, count)}) }},
			"address record count": {catchup.MaxAddressRecords, func(count int) error { return checkSync(&nodepb.Reply{AddressRecords: s.listAddressRecords(count)}) }},
			"round count": {512, func(count int) error {
				return checkSync(&nodepb.Reply{Certificates: slices.Repeat([]*nodepb.RoundCertificates{certified}, count)})
			}},
			"refusal group count": {32, func(count int) error {
				return checkRecord(explain.Record{Refusals: make([]explain.RefusalGroup, count)})
			}},
			"bytes of a set": {genesis.MaxMembers/8 + 1, func(count int) error {
				return checkRecord(explain.Record{Endorsers: []genesis.Participant{genesis.Participant(8*count - 1)}})
			}},
		} {
			if atLimit, beyond := field.checkReply(field.limit), field.checkReply(field.limit+1); atLimit != nil || beyond == nil {
				t.Errorf("%s: the error is %v at the limit %d, and %v beyond it", name, atLimit, field.limit, beyond)
			}
		}
	})
}

package node_test

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

const (
	// A flood uses floodLinkCount links, one after another, each for floodLinkTime.
	floodLinkCount = 6
	floodLinkTime  = 250 * time.Millisecond
)

// floodWithReconnects sends inputsPerLink inputs on each link, and returns the number of frames that the node sends on the
// channel, or for calls the number of results. Closing a link cancels the calls that wait. It renews no budget.
func (s *inputSweep) floodWithReconnects(kind inputType, inputsPerLink int, buildInput func() []byte) (responseCount int) {
	for range floodLinkCount {
		s.replaceHost()
		ctx, cancel := context.WithTimeout(s.Context, floodLinkTime)
		var callers sync.WaitGroup
		var resultCount atomic.Int64
		for range inputsPerLink {
			if data := buildInput(); kind.isCall {
				callers.Go(func() {
					if _, err := s.host.Call(ctx, 0, kind.channel, data); err == nil {
						resultCount.Add(1)
					}
				})
			} else {
				s.host.Send(0, kind.channel, data)
			}
			time.Sleep(floodLinkTime / time.Duration(2*inputsPerLink))
		}
		<-ctx.Done()
		cancel()
		if callers.Wait(); kind.isCall {
			responseCount += int(resultCount.Load())
		} else {
			responseCount += int(s.host.GetTraffic().Channels[kind.channel].MessagesReceived)
		}
	}
	return responseCount
}

func encodeGossipHello(round uint64) []byte {
	return gossip.EncodeBatch(round, &gossip.Batch{Handshake: gossip.Batch_HANDSHAKE_HELLO})
}

// getMaxHelloCount returns the number of hellos that gossip answers in a flood. The first of each link and those within HelloLimit
// are free, and the account of redundant input covers 16. The peer's budget admits 8 at once, 8 per second, and one whose cost becomes a debt.
func getMaxHelloCount(duration time.Duration) int {
	freeCount := int(gossip.HelloLimit.Burst + gossip.HelloLimit.Rate*duration.Seconds())
	return floodLinkCount + freeCount + 16 + int(8*(1+duration.Seconds())) + 1
}

// Each hello follows the reply to the previous one. So no two share a reply, and the count does not depend on the
// order of goroutines.
func TestReconnectsRenewNoHelloOfGossip(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 20 * time.Second, Timeout: time.Hour}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		s := startInputSweep(w, w.Labs[3])
		defer func() { s.host.Close() }()
		var replyCount atomic.Int64
		var start time.Time
		for range floodLinkCount {
			s.replaceHost()
			host, hello := s.host, encodeGossipHello(s.round)
			host.Handle(machine.ChannelGossip, func(_ context.Context, _ genesis.Participant, data []byte) {
				if _, batch, err := gossip.DecodeBatch(data); err == nil && batch.Handshake == gossip.Batch_HANDSHAKE_REPLY {
					replyCount.Add(1)
					host.Send(0, machine.ChannelGossip, hello)
				}
			})
			time.Sleep(10 * time.Millisecond) // The node drops a hello that precedes its own.
			start = cmp.Or(start, time.Now())
			host.Send(0, machine.ChannelGossip, hello)
			time.Sleep(floodLinkTime)
		}
		if count, maxCount := int(replyCount.Load()), getMaxHelloCount(time.Since(start)); count > maxCount || count < maxCount-floodLinkCount {
			t.Errorf("%d replies, expected %d to %d", count, maxCount-floodLinkCount, maxCount)
		}
	})
}

// Together, the links ask for more than the budget admits. The test is serial, because it measures the whole process.
func TestReconnectsRenewNoBudgetOfAnyChannel(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 20 * time.Second, Timeout: time.Hour}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		s := startInputSweep(w, w.Labs[3])
		s.reconnect()
		defer func() { s.host.Close() }()
		liveBytes, goroutineCount, nonce := measureLiveBytes(), runtime.NumGoroutine(), make([]byte, 32)
		for _, kind := range inputTypes {
			// The budget admits burst inputs at once, and at most as many per second.
			data, burst, minCount := []byte(nil), 32, 3
			switch kind.channel {
			case machine.ChannelGossip:
				data, burst = encodeGossipHello(s.round), 40
			case machine.ChannelNode:
				data = nodepb.Encode(&nodepb.Message{RequestCertificates: true, AddressRecords: s.listAddressRecords(32)})
			case machine.ChannelSync:
				data = s.encodeHeaderSubmission(32)
			case machine.ChannelSigner:
				if data = nodepb.Encode(&nodepb.SignerMessage{ChallengeNonce: nonce}); kind.isCall {
					data = encodeKeyCheckRequest(nonce)
				}
			case machine.ChannelPayloadControl:
				data = (&dispersal.Message{Round: s.round, IsHello: true}).Encode()
			case machine.ChannelPayload, machine.ChannelResult:
				// These have no response. TestUselessInputIsThrottled bounds the bytes that the node reads.
				data, minCount = bytes.Replace(s.findLargestSample(kind.channel), encodeRound(sweepRound), encodeRound(s.round), 1), 0
			case machine.ChannelBlob:
				data, burst = blob.EncodeRequest(s.getInitialCheckpoint(), 0), 3
			case machine.ChannelExplain:
				data, burst = encodeExplainRequest(s.round), 1024
			case machine.ChannelShares:
				data = keyshare.Request{Round: s.round}.Encode()
			}
			start, before := time.Now(), countAllocatedBytes()
			responseCount := s.floodWithReconnects(kind, min(max(burst, 8), 600), func() []byte { return data })
			maxCount := int(float64(burst)*(1+time.Since(start).Seconds())) + 2*floodLinkCount
			if kind.channel == machine.ChannelGossip {
				// Each link has the node's own hello. The last batch of queued hellos gets its second reply before it is charged.
				maxCount = getMaxHelloCount(time.Since(start)) + floodLinkCount + 1
			}
			if allocation := countAllocatedBytes() - before; responseCount < minCount || responseCount > maxCount || allocation > maxInputAllocation+maxCount*8<<10 {
				t.Errorf("channel %v: %d responses, expected %d to %d, and %d allocated bytes", kind.channel, responseCount, minCount, maxCount, allocation)
			}
			s.runRound()
		}
		requireNoLeak(t, liveBytes, goroutineCount)
	})
}

// The test is serial, because it measures the whole process.
func TestConflictingSessionsCostBoundedWorkAndStopNoOtherKey(t *testing.T) {
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, Timeout: time.Hour}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		s, receiver := startInputSweep(w, w.Labs[3]), w.Labs[0]
		var saveCount atomic.Int64
		receiver.Stop()
		receiver.Start(func(options *node.Options) {
			options.FS = disk.Inject(options.FS, func(operation, name string) error {
				if operation == "sync" && strings.HasPrefix(name, "wal/") {
					saveCount.Add(1)
				}
				return nil
			})
		})
		s.runRound()
		s.reconnect()
		defer func() { s.host.Close() }()
		readWAL := func() []byte { return nodetest.Must(store.ReadWholeFile(receiver.Disk, wal.FormatName(s.round))) }
		liveBytes, goroutineCount, index := measureLiveBytes(), runtime.NumGoroutine(), uint64(0)
		sign := func(generation uint32, session uint64) []byte {
			return signRegistration(w.Config, s.faulty, s.round, generation, session)
		}
		encode := func(registration []byte) []byte {
			return nodepb.Encode(&nodepb.SignerMessage{Registration: registration})
		}
		for _, test := range []struct {
			name       string
			isCall     bool
			buildInput func() []byte
		}{
			{"rising generations", false, func() []byte { return encode(sign(uint32(index), 0)) }},
			{"rising generations", true, func() []byte { return encodeSessionRequest(sign(uint32(index), 0)) }},
			{"versions of the last generation", false, func() []byte { return encode(sign(math.MaxUint32, index)) }},
			{"versions of the last generation", true, func() []byte { return encodeSessionRequest(sign(math.MaxUint32, index)) }},
			{"own registrations shown as the receiver's", false, func() []byte {
				return encode(certificate.Registration{Round: s.round, Session: certificate.Session(index)}.Sign(w.Config.NetworkID, s.faulty.Key).Append(nil))
			}},
			{"replayed registrations of the receiver", false, func() []byte { return encode(signRegistration(w.Config, receiver, 1, 1, index)) }},
			{"key checks", true, func() []byte { return encodeKeyCheckRequest(bytes.Repeat(encodeRound(index), 4)) }},
		} {
			saveCount.Store(0)
			initialBytes, before := len(readWAL()), countAllocatedBytes()
			s.floodWithReconnects(inputType{channel: machine.ChannelSigner, isCall: test.isCall}, 16, func() []byte {
				index++
				return test.buildInput()
			})
			allocation, addedBytes := countAllocatedBytes()-before, len(readWAL())-initialBytes
			// A lab can cause 8 records in a round. The rest is for the events of that time.
			const maxAddedBytes, maxSaveCount = 4 << 10, 8 + 4
			if allocation > maxInputAllocation || addedBytes > maxAddedBytes || saveCount.Load() > maxSaveCount {
				t.Errorf("%s, isCall %v: %d allocated bytes, %d more in the WAL, and %d saves", test.name, test.isCall, allocation, addedBytes, saveCount.Load())
			}
			if reason := receiver.GetStatus().NotSigningReason; reason != "" {
				t.Fatalf("%s: the receiver does not sign: %s", test.name, reason)
			}
			s.runRound()
		}
		requireNoLeak(t, liveBytes, goroutineCount)
	})
}

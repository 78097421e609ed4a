package node_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// faultyPeerOptions has four full nodes, the honest light lab 4, and the faulty light lab 5 of weight 0.
var faultyPeerOptions = nodetest.Options{
	Labs: 6, FullNodes: 4, Period: 10 * time.Second, Timeout: 10 * time.Minute,
	EditGenesis: func(file *genesis.File) { file.Members[5].Weight = new(0) },
}

// startHonestLabs starts labs 0 to 4, and returns lab 5.
func startHonestLabs(w *nodetest.Network) *nodetest.Lab {
	faulty := w.Labs[5]
	w.Labs = w.Labs[:5]
	w.StartAll()
	return faulty
}

// linkFaultyPeer returns a bare transport with the key of faulty, which is linked to fullNodes.
func linkFaultyPeer(w *nodetest.Network, faulty *nodetest.Lab, fullNodes ...genesis.Participant) *transport.Host {
	options := faulty.BuildOptions()
	host := nodetest.Must(transport.NewHost(transport.Options{Config: w.Config, Key: options.Key, Dial: options.Dial}))
	host.Start()
	host.SetNeighbors(machine.PurposeLight, fullNodes)
	w.WaitUntil("the faulty peer is linked", func() bool { return len(host.GetNeighbors(machine.PurposeLight)) == len(fullNodes) })
	return host
}

func TestCancelledCallsCostAnotherLightLabNothing(t *testing.T) {
	nodetest.Run(t, faultyPeerOptions, func(t *testing.T, w *nodetest.Network) {
		host := linkFaultyPeer(w, startHonestLabs(w), 0, 1, 2, 3)
		defer host.Close()
		var callers sync.WaitGroup
		for index := range 4 * transport.MaxConcurrentCalls {
			callers.Go(func() {
				for range 200 {
					ctx, cancel := context.WithTimeout(w.Context, 5*time.Millisecond)
					_, _ = host.Call(ctx, genesis.Participant(index%4), machine.ChannelSigner, nil) // It times out.
					cancel()
				}
			})
		}
		callers.Wait()
		for round := uint64(1); round <= 20; round++ {
			start := time.Now()
			w.RunRound(round)
			if accepted := nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table.Accepted(); len(accepted) != 5 || time.Since(start) > 2*time.Second {
				t.Fatalf("round %d accepts %v after %v, expected all 5 labs within 2 s", round, accepted, time.Since(start))
			}
		}
	})
}

// Every channel is flooded, on either connection. The node closes the link after an invalid message, and the peer redials.
func TestUselessInputIsThrottled(t *testing.T) {
	const duration, burstBytes = 4 * time.Second, 96 << 20
	for name, send := range map[string]func(context.Context, *transport.Host, machine.Channel, []byte){
		"control": func(_ context.Context, host *transport.Host, channel machine.Channel, data []byte) {
			host.Send(0, channel, data)
		},
		"bulk": func(ctx context.Context, host *transport.Host, channel machine.Channel, data []byte) {
			_ = host.SendBulk(ctx, 0, channel, data) // The node may close the link.
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, faultyPeerOptions, func(t *testing.T, w *nodetest.Network) {
				host, data := linkFaultyPeer(w, startHonestLabs(w), 0), make([]byte, transport.MaxMessageBytes)
				defer host.Close()
				ctx, cancel := context.WithTimeout(w.Context, duration)
				defer cancel()
				for index := 0; ctx.Err() == nil; index++ {
					// The payload channel has the first half, so that no invalid message slows it down.
					channel := machine.ChannelPayload
					if end, _ := ctx.Deadline(); time.Until(end) < duration/2 {
						channel = machine.Channel(index) % machine.ChannelCount
					}
					send(ctx, host, channel, data)
					time.Sleep(5 * time.Millisecond)
				}
				traffic := w.Labs[0].GetTraffic()
				if read, limit := traffic.PayloadReceived+traffic.ControlReceived, uint64(burstBytes+duration.Seconds()*transport.MaxControlBytesPerSecond); read > limit {
					t.Errorf("the node has read %d bytes in %v, expected at most %d", read, duration, limit)
				}
				w.RunRound(1)
			})
		})
	}
}

// The test is serial, because it counts the goroutines of the process. Each reader that waits holds its message.
func TestClosedConnectionsFreeTheirMessages(t *testing.T) {
	nodetest.RunSerially(t, faultyPeerOptions, func(t *testing.T, w *nodetest.Network) {
		faulty, data := startHonestLabs(w), make([]byte, transport.MaxBulkMessageBytes)
		w.RunRound(1)
		time.Sleep(5 * time.Second)
		initialCount := runtime.NumGoroutine()
		for range 40 {
			host := linkFaultyPeer(w, faulty, 0)
			_ = host.SendBulk(w.Context, 0, machine.ChannelGossip, data) // The node may close the link.
			host.Send(0, machine.ChannelGossip, data[:transport.MaxMessageBytes])
			time.Sleep(300 * time.Millisecond)
			w.Require(host.Close())
		}
		time.Sleep(5 * time.Second)
		if count := runtime.NumGoroutine() - initialCount; count > 15 {
			t.Errorf("40 closed links leave %d goroutines", count)
		}
	})
}

package node_test

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/signerfiles"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

const pauseAmendment = "[settings]\nstate = 'paused'\n"

// fillDisk returns once lab has met the failure. The proposal gives it something to write.
func fillDisk(w *nodetest.Network, lab *nodetest.Lab) {
	w.T.Helper()
	lab.Disk.SetWriteError(syscall.ENOSPC)
	_, err := lab.Propose(w.Context, pauseAmendment)
	w.RequireErrorIs(err, syscall.ENOSPC)
	w.WaitForNotSigningReason(lab, "a disk operation failed")
}

func TestProposalRepeatedAfterAFailedWriteIsStoredAndSent(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[0]
		fillDisk(w, lab)
		lab.Disk.SetWriteError(nil)
		nodetest.Must(lab.Propose(w.Context, pauseAmendment))
		if !store.HasFile(lab.Disk.CrashClone(nil), "proposals") {
			t.Error("the confirmed proposal is not durable")
		}
		w.WaitUntil("a peer has the proposal", func() bool { return len(w.Labs[1].GetProposals()) == 1 })
	})
}

func TestNodeThatLostSyncedWALRecordsAbstains(t *testing.T) {
	for name, loseWAL := range map[string]func(w *nodetest.Network, lab *nodetest.Lab){
		"deleted during a disk failure": func(w *nodetest.Network, lab *nodetest.Lab) {
			fillDisk(w, lab)
			lab.Disk.SetWriteError(nil)
			w.Require(lab.Disk.RemoveAll(wal.FormatName(2)))
		},
		"deleted before a clean stop": func(w *nodetest.Network, lab *nodetest.Lab) {
			w.Require(lab.Disk.RemoveAll(wal.FormatName(2)))
			w.Require(lab.Disk.SyncDirectory(wal.Directory))
			lab.Stop()
			lab.Start()
		},
		"truncated after a clean stop": func(w *nodetest.Network, lab *nodetest.Lab) {
			lab.Stop()
			data := nodetest.Must(store.ReadFile(lab.Disk, wal.FormatName(2)))
			w.Require(store.WriteFileAtomic(lab.Disk, wal.FormatName(2), data[:len(data)/4]))
			lab.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 20 * time.Second, Timeout: time.Hour}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.RunRound(1)
				lab := w.Labs[3]
				lab.MustPublish(2)
				time.Sleep(time.Second)
				// No peer can return the lost messages.
				heal := w.Partition(lab)
				loseWAL(w, lab)
				time.Sleep(2 * time.Second)
				if reason := lab.GetStatus().NotSigningReason; !strings.Contains(reason, "the WAL of round 2 has") {
					t.Errorf("the reason for not signing is %q", reason)
				}
				if _, err := lab.PublishVariant(2, 1); err == nil {
					t.Fatal("the node signed a second header")
				}
				heal()
				w.WaitForRound(3)
				w.WaitUntilAllSign()
			})
		})
	}
}

func TestNodeStopsIfItsDataDirectoryIsEmptied(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[3]
		w.WaitForAccept(lab)
		for _, name := range nodetest.Must(lab.Disk.ReadDir(".")) {
			w.Require(lab.Disk.RemoveAll(name))
		}
		select {
		case <-lab.Done():
		case <-time.After(10 * time.Second):
		}
		if err := lab.Kill(); !strings.Contains(fmt.Sprint(err), "emptied or replaced") {
			t.Fatalf("the node ended with error %v", err)
		}
		lab.Start()
		w.WaitForNotSigningReason(lab, "abstaining")
		w.WaitForAccept(lab)
	})
}

func TestEveryBitFlipInTheSignerRecordCountsAsALostRecord(t *testing.T) {
	original := signer.Record{Sessions: []certificate.Session{0, 7}, StoppedSessions: []certificate.Session{7}, Participant: new(genesis.Participant(2))}
	encoded := original.Encode()
	for bit := range 8 * len(encoded) {
		damaged, fileSystem := []byte(string(encoded)), memoryfs.New()
		damaged[bit/8] ^= 1 << (bit % 8)
		nodetest.Must(0, store.WriteFileAtomic(fileSystem, signerfiles.RecordName, damaged))
		state, err := signerfiles.ReadState(fileSystem, original.NetworkID, slog.New(slog.DiscardHandler))
		if err != nil || state.Record != nil && string(state.Record.Encode()) != string(encoded) {
			t.Fatalf("%s gives record %+v and error %v", damaged, state.Record, err)
		}
	}
}

// startWithFullModelDirectory starts lab on a disk that has space for everything but the files with prefix, while isFull is set.
func startWithFullModelDirectory(lab *nodetest.Lab, prefix string, isFull *atomic.Bool) {
	lab.Start(func(options *node.Options) {
		options.FS = disk.Inject(options.FS, func(operation, name string) error {
			if isFull.Load() && (operation == "write" || operation == "link") && strings.HasPrefix(name, prefix) {
				return syscall.ENOSPC
			}
			return nil
		})
	})
}

func TestDiskThatIsTooFullForACheckpointStaysReported(t *testing.T) {
	for _, prefix := range []string{"models/checkpoint", "models/download"} {
		t.Run(prefix, func(t *testing.T) {
			nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
				for _, lab := range w.Labs[:3] {
					lab.Start()
				}
				w.WaitUntilAllSign()
				lab, isFull := w.Labs[3], new(atomic.Bool)
				isFull.Store(true)
				startWithFullModelDirectory(lab, prefix, isFull)
				time.Sleep(5 * time.Second)
				receivedBytes := lab.GetTraffic().PayloadReceived
				for range 200 {
					if time.Sleep(110 * time.Millisecond); !strings.Contains(lab.GetStatus().StallReason, syscall.ENOSPC.Error()) {
						t.Fatalf("the stall reason is %q", lab.GetStatus().StallReason)
					}
				}
				if byteCount := lab.GetTraffic().PayloadReceived - receivedBytes; byteCount > 0 {
					t.Errorf("the node downloaded %d bytes that it could not store", byteCount)
				}
				isFull.Store(false)
				w.RunRound(1)
			})
		})
	}
}

// Two of four full nodes lose their disks at every step of round 2, which a round trip of 40 ms spreads over about a second.
func TestOverrideResumesFromEveryPhaseOfARound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, stripeCount := range []int{1, 3} {
		for _, kind := range []node.EventKind{node.EventDeadline, node.EventCut, node.EventDecision} {
			for _, delay := range []time.Duration{0, 30 * time.Millisecond, 60 * time.Millisecond} {
				t.Run(fmt.Sprintf("%d stripes, %v after %v", stripeCount, delay, kind), func(t *testing.T) {
					options := nodetest.Options{
						Labs: 4, FullNodes: 4, Period: 20 * time.Second, Timeout: 10 * time.Minute, Link: link.Profile{RoundTrip: 40 * time.Millisecond},
						EditGenesis: func(file *genesis.File) { file.Settings.Stripes = stripeCount },
					}
					nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) { checkOverrideAfterEvent(w, kind, delay) })
				})
			}
		}
	}
}

func checkOverrideAfterEvent(w *nodetest.Network, kind node.EventKind, delay time.Duration) {
	reached := make(chan struct{})
	markReached := sync.OnceFunc(func() { close(reached) })
	for _, lab := range w.Labs {
		lab.Start(func(options *node.Options) {
			// The survivors' model signatures are then too few.
			options.FS = disk.Inject(options.FS, func(operation, name string) error {
				if lab.Index >= 2 && operation == "open" && name == "models/aggregate-2.tmp" && delay == 0 {
					time.Sleep(time.Second)
				}
				return nil
			})
			observe := options.Observer
			options.Observer = func(event node.Event) {
				if observe(event); lab.Index == 0 && event.Round == 2 && event.Kind == kind {
					markReached()
				}
			}
		})
	}
	w.WaitUntilAllSign()
	w.RunRound(1)
	for _, lab := range w.Labs[:2] {
		lab.MustPublish(2)
	}
	<-reached
	time.Sleep(delay)
	lost := w.Labs[2:]
	for _, lab := range lost {
		lab.BeginClose()
	}
	for _, lab := range lost {
		lab.Kill()
		lab.Disk = memoryfs.New()
	}
	time.Sleep(time.Second)
	lost[0].Start(func(options *node.Options) { options.Recovery = signer.RecoveryForceSigning })
	lost[1].Start()
	w.WaitForRound(4)
}

func TestRecipeDamagedWhileRunningIsServedAndRewritten(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[0]
		flipBits(t, lab.Disk, "recipe", len(nodetest.Recipe))
		if recipe, err := lab.GetRecipe(); string(recipe) != nodetest.Recipe {
			t.Errorf("the recipe is %q, with error %v", recipe, err)
		}
		runRounds(w, 1, 1)
		if stored := nodetest.Must(store.ReadFile(lab.Disk, "recipe")); string(stored) != nodetest.Recipe {
			t.Errorf("the file holds %q", stored)
		}
	})
}

package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/node/proposals"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestReadOutageOnAllNodesLosesNoRound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for _, prefix := range []string{"", "archive", "wal"} {
		for _, failsWrites := range []bool{false, true} {
			t.Run(fmt.Sprintf("prefix=%s,failsWrites=%t", prefix, failsWrites), func(t *testing.T) {
				nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
					var isFailing atomic.Bool
					for _, lab := range w.Labs {
						lab.Start(func(options *node.Options) {
							options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
								return isFailing.Load() && strings.HasPrefix(name, prefix)
							})
						})
					}
					w.WaitUntilAllSign()
					for round := uint64(1); round <= 3; round++ {
						w.RunRound(round)
					}
					isFailing.Store(true)
					for _, lab := range w.Labs {
						lab.GetRound(1)
						if failsWrites {
							lab.DiskFault.FailOperation(0, syscall.EIO)
						}
					}
					time.Sleep(time.Minute)
					isFailing.Store(false)
					for _, lab := range w.Labs {
						w.WaitUntil("round 1 is readable", func() bool {
							_, err := lab.GetRound(1)
							return err == nil
						})
					}
					w.WaitForRound(w.Labs[0].GetStatus().Round + 1)
				})
			})
		}
	}
}

// restartDuringReadOutage restarts all labs while reads of the files with prefix fail for duration.
func restartDuringReadOutage(w *nodetest.Network, prefix string, duration time.Duration) {
	for _, lab := range w.Labs {
		lab.Stop()
	}
	outageEnd := time.Now().Add(duration)
	for _, lab := range w.Labs {
		lab.Start(func(options *node.Options) {
			options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
				return time.Now().Before(outageEnd) && strings.HasPrefix(name, prefix)
			})
		})
	}
}

// See journal/bugs/bug-read-error-at-start-halts.md.
func TestNodesResumeAfterAReadOutageDuringTheirStart(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for round := uint64(1); round <= 4; round++ {
			w.RunRound(round)
		}
		restartDuringReadOutage(w, "archive/decisions", 2*time.Second)
		time.Sleep(time.Minute)
		if _, err := w.Labs[0].GetRound(1); err != nil {
			t.Fatalf("the node lacks round 1 after the outage: %v", err)
		}
		w.WaitForRound(6)
	})
}

func TestUnreadableArchiveIsNotCurrentAndLosesNoProposal(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for _, lab := range w.Labs {
			nodetest.Must(lab.Propose(w.Context, "[settings]\nban_rounds = 5\n"))
		}
		runRounds(w, 1, 4)
		nodetest.Must(w.Labs[0].Propose(w.Context, "[settings]\nban_rounds = 6\n"))
		restartDuringReadOutage(w, "archive", 30*time.Second)
		time.Sleep(20 * time.Second)
		if status := w.Labs[0].GetStatus(); status.IsCurrent || !strings.Contains(status.StallReason, "archive") {
			t.Errorf("IsCurrent is %t and StallReason %q, expected false and a reason that names the archive", status.IsCurrent, status.StallReason)
		}
		w.WaitForRound(6)
		if count := len(w.Labs[0].GetProposals()); count != 1 {
			t.Errorf("the node has %d proposals, expected 1", count)
		}
	})
}

func TestUnreadableProposalsAndAddressesDoNotLoadAsEmpty(t *testing.T) {
	fileSystem, config := memoryfs.New(), testnetwork.New(4, 4).Config
	for _, name := range []string{"proposals", "addresses"} {
		if err := store.WriteFileAtomic(fileSystem, name, make([]byte, 100)); err != nil {
			t.Fatal(err)
		}
	}
	failing := disk.FailReads(fileSystem, func(string, int64, int64) bool { return true })
	_, poolError := proposals.Load(failing, config)
	_, bookError := addressbook.Load(failing, config)
	if !errors.Is(poolError, store.ErrUnreadable) || !errors.Is(bookError, store.ErrUnreadable) {
		t.Errorf("the errors are %v and %v, expected ErrUnreadable", poolError, bookError)
	}
}

// See journal/bugs/bug-read-error-stops-serving-pin.md.
func TestPinIsServedAfterAReadOutage(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		var isFailing atomic.Bool
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool { return isFailing.Load() && name == "models/pinned-1" })
			})
		}
		w.WaitUntilAllSign()
		w.RunRound(1)
		w.Require(w.Labs[0].PinModel(w.Context, 1))
		target := genesis.Rollback{Round: 1, ModelHash: w.Labs[0].GetStatus().ModelHash}
		runRounds(w, 2, 12)
		amendment := string(nodetest.Must(genesis.Amendment{Rollback: &target}.Encode()))
		for _, hasOutage := range []bool{true, false} {
			isFailing.Store(hasOutage)
			if _, err := w.Labs[1].Propose(w.Context, amendment); (err != nil) != hasOutage {
				t.Errorf("hasOutage is %t, and the proposal of the rollback returns %v", hasOutage, err)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestNodesStartWithUnreadableProposalsAndRestoreThem(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		nodetest.Must(w.Labs[0].Propose(w.Context, "[settings]\nban_rounds = 5\n"))
		w.RunRound(1)
		restartDuringReadOutage(w, "proposals", 20*time.Second)
		nodetest.Must(w.Labs[0].Propose(w.Context, "[settings]\nban_rounds = 6\n"))
		w.WaitUntil("a peer has both proposals", func() bool { return len(w.Labs[1].GetProposals()) == 2 })
		w.Require(store.WriteFileAtomic(w.Labs[0].Disk, "addresses", make([]byte, 4)))
		restartDuringReadOutage(w, "addresses", 24*time.Hour)
		w.WaitUntilAllSign()
	})
}

func TestNodeSignsAgainAfterAPermanentReadErrorInItsWAL(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lab := w.Labs[3]
		lab.MustPublish(2)
		lab.Kill()
		lab.Start(func(options *node.Options) {
			options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool { return name == wal.FormatName(2) })
		})
		w.WaitForRound(2)
		w.WaitUntilAllSign()
		if round := lab.GetStatus().Round; round > 4 {
			t.Errorf("the node signs again in round %d, expected at most 4", round)
		}
	})
}

func TestUploadDuringADiskFailureIsNotLate(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		time.Sleep(time.Second)
		lab := w.Labs[3]
		pieces := nodetest.Must(lab.EncodeUpdate(2, lab.BuildUpdate(2, 0)))
		storePayload := lab.BeginStorePayload(2, nodetest.Must(lab.SealUpdate(2, pieces)))
		lab.Disk.SetWriteError(syscall.ENOSPC)
		w.Labs[0].MustPublish(2)
		w.WaitUntil("the node reports the disk failure", func() bool { return strings.Contains(lab.GetStatus().StallReason, "disk") })
		if err := storePayload(); !errors.Is(err, node.ErrNotSigning) {
			t.Errorf("the error is %v, expected ErrNotSigning", err)
		}
		lab.Disk.SetWriteError(nil)
		w.WaitUntilAllSign()
		lab.MustPublish(2)
	})
}

// startDuringReadOutage starts lab while reads of the files with prefix fail for duration.
func startDuringReadOutage(lab *nodetest.Lab, prefix string, duration time.Duration) {
	outageEnd := time.Now().Add(duration)
	lab.Start(func(options *node.Options) {
		options.FS = disk.FailReads(options.FS, func(name string, _, _ int64) bool {
			return time.Now().Before(outageEnd) && strings.HasPrefix(name, prefix)
		})
	})
}

func applyAmendmentByVote(w *nodetest.Network, amendment string) {
	for _, voter := range w.Labs[:3] {
		nodetest.Must(voter.Propose(w.Context, amendment))
	}
	time.Sleep(35 * time.Second)
}

func TestLabThatWasAddedAgainStartsWithAnUnreadableArchive(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 10 * time.Second, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		lab := w.Labs[4]
		for _, amendment := range []genesis.Amendment{{Remove: []genesis.Participant{4}}, {Add: []genesis.Member{{Name: "added again", PublicKey: lab.Key.Public()}}}} {
			applyAmendmentByVote(w, string(nodetest.Must(amendment.Encode())))
		}
		lab.Stop()
		lab.Start()
		w.WaitUntilAllSign()
		lab.Stop()
		startDuringReadOutage(lab, "archive/decisions", 3*time.Second)
		w.WaitUntil("the lab signs as participant 5", func() bool {
			status := lab.GetStatus()
			return status.IsCurrent && status.Participant == 5 && status.NotSigningReason == ""
		})
	})
}

func TestIdenticalRetryIsNoConflictWhileTheArchiveIsUnreadable(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		applyAmendmentByVote(w, "[settings]\nstripes = 3\n")
		lab := w.Labs[3]
		round := lab.GetStatus().Round + 1
		w.WaitForRound(round - 1)
		lab.MustPublish(round)
		lab.Kill()
		defer w.Partition(lab)()
		startDuringReadOutage(lab, "archive/decisions", 3*time.Second)
		if _, err := lab.PublishVariant(round, 0); !errors.Is(err, node.ErrNotSigning) {
			t.Errorf("the error is %v, expected ErrNotSigning", err)
		}
	})
}

package chain

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

const archivedRoundCount = 260

func buildArchive(t *testing.T, network testnetwork.Network) (*Chain, *memoryfs.FS) {
	disk := memoryfs.New()
	c := mustOpen(t, disk, network)
	for round := 1; round <= archivedRoundCount; round++ {
		table, amendment := make(certificate.Table, 4), ""
		if round%100 == 0 {
			table[1].Kind, amendment = certificate.Equivocation, fmt.Sprintf("[settings]\nban_rounds = %d\n", round)
		}
		decision, model := certifyRound(network, c.GetHead(), table, amendment)
		if err := errors.Join(c.AddTrustedDecision(decision), c.AddTrustedModel(model)); err != nil {
			t.Fatal(err)
		}
	}
	synctest.Wait()
	return c, disk
}

// requireRepair supplies the rounds that c's head asks for, as catch-up does, and compares c with source.
func requireRepair(t *testing.T, name string, c, source *Chain) {
	for range archivedRoundCount {
		synctest.Wait()
		head := c.GetHead()
		if expected := source.GetHead().GetConfig(head.CertifiedRound + 1); head.Config.Digest != expected.Digest {
			t.Fatalf("%s: round %d has the config of round %d", name, head.CertifiedRound+1, head.Config.FirstRound)
		}
		round := cmp.Or(head.FirstDamagedRound, min(head.CertifiedRound+1, archivedRoundCount))
		decision, _ := source.GetArchive().GetDecision(round)
		model, _ := source.GetArchive().GetModel(round)
		if err := errors.Join(c.AddDecision(decision), c.AddModel(model)); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
	}
	for round := uint64(1); round <= archivedRoundCount; round++ {
		_, decisionError := c.GetArchive().GetDecision(round)
		if _, err := c.GetArchive().GetModel(round); err != nil || decisionError != nil {
			t.Fatalf("%s: %v", name, errors.Join(decisionError, err))
		}
	}
	if head := c.GetHead(); !maps.Equal(head.Bans, source.GetHead().Bans) || len(c.GetArchive().ListTransitions(archivedRoundCount)) != 2 {
		t.Errorf("%s: bans or transitions are missing at head %+v", name, head)
	}
}

func TestDamagedArchiveIsDetectedAndRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, random := testnetwork.New(4, 4), rand.New(rand.NewPCG(1, 1))
		source, sourceDisk := buildArchive(t, network)
		for _, name := range []string{
			"transitions.log", "bans", "decisions/000000000001.log", "decisions/000000000002.log",
			"models/000000000000.log", "models/000000000002.log",
		} {
			for _, damage := range []string{"delete", "truncate", "flip a bit", "flip a header bit"} {
				disk, path := sourceDisk.CrashClone(nil), "archive/"+name
				data, _ := store.ReadFile(disk, path)
				switch offset := random.IntN(len(data)); damage {
				case "truncate":
					data = data[:offset]
				case "flip a bit":
					data[offset] ^= 1
				case "flip a header bit":
					data[offset%20] ^= 1
				}
				if store.WriteFileAtomic(disk, path, data); damage == "delete" {
					disk.RemoveAll(path)
				}
				requireRepair(t, name+": "+damage, mustOpen(t, disk, network), source)
			}
		}
	})
}

func TestDamageIsDetectedWhileRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := testnetwork.New(4, 4)
		source, sourceDisk := buildArchive(t, network)
		disk := sourceDisk.CrashClone(nil)
		c := mustOpen(t, disk, network)
		synctest.Wait()
		disk.RemoveAll("archive/decisions/000000000001.log")
		if _, err := c.GetArchive().GetDecision(200); !errors.Is(err, store.ErrLost) {
			t.Errorf("error is %v, expected ErrLost", err)
		}
		synctest.Wait()
		forged, _ := certifyRound(network, &Head{Config: c.GetHead().GetConfig(128), CertifiedRound: 127}, make(certificate.Table, 4), "")
		if err := c.AddDecision(forged); !errors.Is(err, ErrInvalid) {
			t.Errorf("a decision of another branch gives error %v, expected ErrInvalid", err)
		}
		requireRepair(t, "found by a reader", c, source)

		disk.RemoveAll("archive/models/000000000000.log")
		time.Sleep(scrubInterval)
		requireRepair(t, "found by the scrubber", c, source)
	})
}

func TestReopenRestoresWhatTheFilesHaveLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := testnetwork.New(4, 4)
		source, sourceDisk := buildArchive(t, network)
		for _, name := range []string{"archive/transitions.log", "archive"} {
			disk := sourceDisk.CrashClone(nil)
			c := mustOpen(t, disk, network)
			evidence := certificate.NewHeaderEvidence(certificate.Header{Round: 7}, certificate.Header{Round: 7, PayloadHash: [32]byte{1}})
			if err := errors.Join(c.GetArchive().PutEvidence(evidence), disk.RemoveAll(name), c.Reopen()); err != nil {
				t.Fatal(err)
			}
			archive := c.GetArchive()
			if len(archive.ListTransitions(archivedRoundCount)) != 2 || len(archive.ListEvidence()) != 1 {
				t.Errorf("without %s, Reopen loses transitions or evidence", name)
			}
			if _, err := archive.GetDecision(5); err != nil && !errors.Is(err, store.ErrLost) {
				t.Errorf("without %s, the error is %v, expected ErrLost", name, err)
			}
			requireRepair(t, name, c, source)
		}
	})
}

func TestRoundThatNoPeerHasDoesNotBlockTheRepairOfLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const unrecoverableRound = 128
		network := testnetwork.New(4, 4)
		source, sourceDisk := buildArchive(t, network)
		disk := sourceDisk.CrashClone(nil)
		disk.RemoveAll("archive/decisions/000000000001.log")
		c := mustOpen(t, disk, network)
		for range 2 * archivedRoundCount {
			time.Sleep(time.Second)
			if round := c.GetHead().FirstDamagedRound; round != unrecoverableRound {
				decision, _ := source.GetArchive().GetDecision(round)
				model, _ := source.GetArchive().GetModel(round)
				if err := errors.Join(c.AddDecision(decision), c.AddModel(model)); err != nil {
					t.Fatal(err)
				}
			}
		}
		for round := uint64(1); round <= archivedRoundCount; round++ {
			if c.GetArchive().LacksRound(round) != (round == unrecoverableRound) {
				t.Fatalf("LacksRound(%d) is %t", round, round != unrecoverableRound)
			}
		}
		requireRepair(t, "after a peer has returned", c, source)
	})
}

func TestRetainedFileIsRereadAfterEachReadOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round, blockBytes = 100, 4096
		network := testnetwork.New(4, 4)
		_, sourceDisk := buildArchive(t, network)
		var isFailing atomic.Bool
		c := mustOpen(t, disk.FailReads(sourceDisk.CrashClone(nil), func(name string, _, end int64) bool {
			return isFailing.Load() && end > blockBytes && (name == "archive/decisions/000000000000.log" || store.IsRetainedFile(name))
		}), network)
		synctest.Wait()
		for outage := 1; outage <= 2; outage++ {
			isFailing.Store(true)
			c.GetArchive().DropIndexes()
			if _, err := c.GetArchive().GetDecision(round); !errors.Is(err, store.ErrLost) {
				t.Fatalf("during outage %d the error is %v, expected ErrLost", outage, err)
			}
			synctest.Wait()
			isFailing.Store(false)
			// Reopen restores the records before repairTimeout, so the scrubber's next pass finds no missing round.
			if outage == 1 {
				if err := c.Reopen(); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(2 * repairTimeout)
			if _, err := c.GetArchive().GetDecision(round); err != nil || c.GetHead().FirstDamagedRound != 0 {
				t.Errorf("after outage %d the error is %v and FirstDamagedRound is %d, expected nil and 0", outage, err, c.GetHead().FirstDamagedRound)
			}
		}
	})
}

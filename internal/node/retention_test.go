package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
)

func runRounds(w *nodetest.Network, firstRound, lastRound uint64) {
	for round := firstRound; round <= lastRound; round++ {
		w.RunRound(round)
	}
	time.Sleep(time.Second) // Pruning follows the model.
}

func requireModels(w *nodetest.Network, lab *nodetest.Lab, rounds ...uint64) {
	w.T.Helper()
	stored := nodetest.Must(lab.ListModels())
	if slices.ContainsFunc(rounds, func(round uint64) bool { return !slices.Contains(stored, round) }) {
		w.T.Fatalf("lab %d keeps the models of rounds %v, expected %v among them", lab.Index, stored, rounds)
	}
}

func TestRoundsThatEndEarlyKeepTheirCheckpoints(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 24 * time.Hour}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 32)
		requireModels(w, w.Labs[0], 0, 8, 16, 20, 24)
	})
}

func TestReplacedKeyKeepsItsCheckpoints(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 23)
		amendment := fmt.Sprintf("[[replace_key]]\nparticipant = 3\npublic_key = %q\n", testnetwork.NewKey(9).Public())
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, amendment))
		}
		time.Sleep(time.Second)
		runRounds(w, 24, 24)
		if firstRound := w.Labs[3].GetConfig().FirstRound; firstRound != 25 {
			t.Fatalf("the config applies from round %d, expected 25", firstRound)
		}
		requireModels(w, w.Labs[3], 0, 8, 12, 16)
	})
}

func TestModelsSurviveTheReplacementOfEveryDisk(t *testing.T) {
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute, Timeout: time.Hour}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 28)
		expectedWeights := nodetest.Must(w.Labs[0].ReadModel(16))
		for index, lab := range w.Labs {
			lab.Stop()
			lab.Disk = memoryfs.New()
			lab.Start()
			peer := w.Labs[(index+1)%len(w.Labs)]
			w.WaitForNotSigningReason(lab, "abstaining")
			time.Sleep(time.Second)
			if actual, expected := nodetest.Must(lab.ListModels()), nodetest.Must(peer.ListModels()); !slices.Equal(actual, expected) {
				t.Fatalf("lab %d has the models of rounds %v, expected %v", index, actual, expected)
			}
			w.WaitUntilAllSign()
		}
		if !bytes.Equal(nodetest.Must(w.Labs[0].ReadModel(16)), expectedWeights) {
			t.Error("the model of round 16 has changed")
		}
	})
}

// callbackWriter calls onFirstWrite before it takes the first byte.
type callbackWriter struct {
	buffer       bytes.Buffer
	onFirstWrite func()
}

func (c *callbackWriter) Write(data []byte) (int, error) {
	if c.buffer.Len() == 0 {
		c.onFirstWrite()
	}
	return c.buffer.Write(data)
}

func TestPausedExportOutlivesRetention(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 2)
		var expected bytes.Buffer
		w.Require(w.Labs[0].WriteCheckpoint(w.Context, 2, &expected))
		actual := &callbackWriter{onFirstWrite: func() { runRounds(w, 3, 16) }}
		w.Require(w.Labs[0].WriteCheckpoint(w.Context, 2, actual))
		if !bytes.Equal(actual.buffer.Bytes(), expected.Bytes()) {
			t.Error("the paused export differs")
		}
	})
}

func TestDamagedAggregateThatNobodyReadsIsRepaired(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 2)
		lab, name := w.Labs[0], modelstore.FormatName(modelstore.Aggregate, 1)
		original := nodetest.Must(store.ReadFile(lab.Disk, name))
		flipBits(t, lab.Disk, name, len(original))
		runRounds(w, 3, 4)
		w.WaitUntil("the aggregate is repaired", func() bool { return bytes.Equal(nodetest.Must(store.ReadFile(lab.Disk, name)), original) })
	})
}

func TestEvidenceAndDocumentsSurviveTheReplacementOfEveryDisk(t *testing.T) {
	const punishmentCount = 6
	options := nodetest.Options{
		Labs: 5, FullNodes: 4, Period: 5 * time.Second, Timeout: time.Hour,
		EditGenesis: func(file *genesis.File) { file.Settings.BanRounds = 1 },
	}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		w.IsEvidenceExpected = true
		w.StartAll()
		cheater := w.Labs[4]
		for round := uint64(1); round < 2*punishmentCount; round += 2 {
			sendSecondHeader(w, cheater, cheater.MustPublish(round))
			w.WaitForRound(round + 1)
		}
		describeArchive := func(lab *nodetest.Lab) (lines []string) {
			for _, evidence := range nodetest.Must(lab.ListEvidence()) {
				lines = append(lines, fmt.Sprint("evidence ", evidence.Participant, evidence.Round))
			}
			for round := uint64(1); round <= 2*punishmentCount; round++ {
				record := nodetest.Must(lab.GetRound(round))
				lines = append(lines, fmt.Sprint(record.Decision.Statement.Digest(), record.Model.Statement.ModelHash))
			}
			return lines
		}
		expected := describeArchive(w.Labs[0])
		if len(expected) != 3*punishmentCount {
			t.Fatalf("the archive is %q, expected %d proofs", expected, punishmentCount)
		}
		for _, lab := range w.Labs {
			lab.Stop()
			lab.Disk = memoryfs.New()
			lab.Start()
			w.WaitUntilAllSign()
			if actual := describeArchive(lab); !slices.Equal(actual, expected) {
				t.Fatalf("the archive of lab %d is %q, expected %q", lab.Index, actual, expected)
			}
		}
	})
}

// blobServerFactory exposes the blob handler of its node.
type blobServerFactory struct {
	node.DefaultFactory
	models **modelstore.Store
}

func (f blobServerFactory) NewBlobServer(models *modelstore.Store) transport.CallHandler {
	*f.models = models
	return f.DefaultFactory.NewBlobServer(models)
}

func TestRetentionWaitsForAPeerThatFetchesACheckpoint(t *testing.T) {
	const checkpointRound = 4
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		lab, models := w.Labs[0], startWithBlobServer(w)
		runRounds(w, 1, checkpointRound)
		request := blob.EncodeRequest(aggregation.Blob{Kind: aggregation.BlobCheckpoint, Round: checkpointRound, Root: lab.GetStatus().ModelHash}, 0)
		for round := uint64(2 * checkpointRound); round <= checkpointRound+aggregation.MaxCatchUpCycles+checkpointRound; round += checkpointRound {
			runRounds(w, round-checkpointRound+1, round)
			time.Sleep(10 * time.Second)
			_, err := models.ServeChunk(w.Context, 1, request)
			hasAggregate := store.HasFile(lab.Disk, modelstore.FormatName(modelstore.Aggregate, checkpointRound+1))
			if isExpected := round <= checkpointRound+aggregation.MaxCatchUpCycles; (err == nil) != isExpected || hasAggregate != isExpected {
				t.Fatalf("in round %d the checkpoint gives error %v, and hasAggregate is %t", round, err, hasAggregate)
			}
		}
	})
}

// startWithBlobServer starts all labs, and returns the model store of lab 0.
func startWithBlobServer(w *nodetest.Network) (models *modelstore.Store) {
	w.Labs[0].Start(func(options *node.Options) { options.Factory = blobServerFactory{models: &models} })
	for _, other := range w.Labs[1:] {
		other.Start()
	}
	return models
}

func requestCheckpointChunk(w *nodetest.Network, models *modelstore.Store, round uint64) error {
	root := nodetest.Must(w.Labs[0].GetRound(round)).Model.Statement.ModelHash
	_, err := models.ServeChunk(w.Context, 1, blob.EncodeRequest(aggregation.Blob{Kind: aggregation.BlobCheckpoint, Round: round, Root: root}, 0))
	return err
}

func TestRetentionKeepsEveryLeasedCheckpoint(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		models := startWithBlobServer(w)
		runRounds(w, 1, 12)
		for round := uint64(16); round <= 32; round += aggregation.CheckpointCycles {
			runRounds(w, round-aggregation.CheckpointCycles+1, round)
			time.Sleep(10 * time.Second)
			for _, checkpointRound := range []uint64{8, 12} {
				if err := requestCheckpointChunk(w, models, checkpointRound); err != nil {
					t.Fatalf("in round %d checkpoint %d gives error %v", round, checkpointRound, err)
				}
			}
		}
	})
}

func TestListedModelsAreReadableAfterARestart(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[0]
		w.StartAll()
		runRounds(w, 1, 6)
		// A lease of an aggregate, or a crash during pruning, leaves an aggregate without its base model.
		name := modelstore.FormatName(modelstore.Aggregate, 6)
		aggregate := nodetest.Must(store.ReadFile(lab.Disk, name))
		runRounds(w, 7, 24)
		lab.Stop()
		w.Require(store.CopyFileAtomic(lab.Disk, name, bytes.NewReader(aggregate)))
		lab.Start()
		w.WaitForRound(24)
		requireModels(w, lab, 0, 8, 16, 17, 23, 24)
		for _, round := range nodetest.Must(lab.ListModels()) {
			if _, err := lab.ReadModel(round); err != nil {
				t.Errorf("the listed model of round %d gives error %v", round, err)
			}
		}
	})
}

func TestDemotedNodeKeepsItsCheckpointsUntilTheyExpire(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 22)
		for _, lab := range w.Labs[:4] {
			nodetest.Must(lab.Propose(w.Context, "demote = [4]\n"))
		}
		time.Sleep(time.Second)
		runRounds(w, 23, 24)
		requireModels(w, w.Labs[4], 0, 8, 12, 16)
		runRounds(w, 25, 48)
		if rounds := nodetest.Must(w.Labs[4].ListModels()); !slices.Equal(rounds[:3], []uint64{0, 16, 40}) {
			t.Errorf("the demoted node has the models of rounds %v, expected 0, 16 and those from 40", rounds)
		}
	})
}

func TestDemotedNodeKeepsItsCheckpointsAcrossAKeyReplacement(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 5, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		lab, newKey := w.Labs[4], testnetwork.NewKey(100)
		runRoundWithAmendment := func(round uint64, amendment string) {
			for _, voter := range w.Labs[:4] {
				nodetest.Must(voter.Propose(w.Context, amendment))
			}
			time.Sleep(time.Second)
			runRounds(w, round, round)
		}
		w.StartAll()
		runRounds(w, 1, 22)
		runRoundWithAmendment(23, "demote = [4]\n")
		runRoundWithAmendment(24, fmt.Sprintf("[[replace_key]]\nparticipant = 4\npublic_key = %q\n", newKey.Public()))
		lab.Stop()
		lab.Key = newKey
		lab.Start()
		time.Sleep(5 * time.Second)
		runRounds(w, 25, 48)
		if rounds := nodetest.Must(lab.ListModels()); !slices.Contains(rounds, 16) {
			t.Errorf("the demoted node has the models of rounds %v, expected that of 16 among them", rounds)
		}
	})
}

func TestJoiningLightNodeFetchesNoOlderCheckpoint(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 15)
		amendment := fmt.Sprintf("[[add]]\nname = 'joiner'\npublic_key = %q\n", testnetwork.NewKey(4).Public())
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, amendment))
		}
		time.Sleep(time.Second)
		runRounds(w, 16, 16)
		joiner := w.AddLab()
		joiner.Start()
		w.WaitForRound(16)
		time.Sleep(5 * time.Second)
		if rounds := nodetest.Must(joiner.ListModels()); !slices.Equal(rounds, []uint64{16}) {
			t.Errorf("the light node has the models of rounds %v, expected only 16", rounds)
		}
	})
}

func TestLongerModelRoundsSurviveTheReplacementOfEveryDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: time.Hour}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		setRetention := func(options *node.Options) { options.Retention.ModelRounds = 20 }
		for _, lab := range w.Labs {
			lab.Start(setRetention)
		}
		runRounds(w, 1, 28)
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, "[settings]\nstate = 'ended'\n"))
		}
		time.Sleep(time.Second)
		runRounds(w, 29, 29)
		expected := nodetest.Must(w.Labs[0].ListModels())
		for _, lab := range w.Labs {
			lab.Stop()
			lab.Disk = memoryfs.New()
			lab.Start(setRetention)
			time.Sleep(time.Minute)
			requireModels(w, lab, expected...)
		}
		nodetest.Must(w.Labs[0].ReadModel(10))
	})
}

// runRoundWithAmendment has labs 0 to 2 approve amendment, on which round then agrees.
func runRoundWithAmendment(w *nodetest.Network, round uint64, amendment string) {
	for _, lab := range w.Labs[:3] {
		nodetest.Must(lab.Propose(w.Context, amendment))
	}
	time.Sleep(time.Second)
	runRounds(w, round, round)
}

func TestPauseKeepsTheRollbackCandidates(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 20 * time.Second, Timeout: time.Hour}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runRounds(w, 1, 21)
		runRoundWithAmendment(w, 22, "[settings]\nstate = 'paused'\n")
		lab := w.Labs[0]
		candidates, expected := nodetest.Must(lab.ListModels()), nodetest.Must(lab.ReadModel(14))
		for round := uint64(23); round <= 90; round++ {
			w.WaitForRound(round)
		}
		time.Sleep(time.Second)
		requireModels(w, lab, candidates...)
		if !bytes.Equal(nodetest.Must(lab.ReadModel(14)), expected) {
			t.Error("the model of round 14 has changed")
		}
		if rounds := nodetest.Must(lab.ListModels()); len(rounds) > len(candidates)+20 {
			t.Errorf("the node keeps the models of rounds %v, expected those of paused rounds to expire", rounds)
		}
	})
}

func TestPinSurvivesALostDisk(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute, Timeout: time.Hour}, func(t *testing.T, w *nodetest.Network) {
		const sharedRound, exportedRound = 1, 2
		w.StartAll()
		runRounds(w, 1, 2)
		lab := w.Labs[0]
		w.Require(w.Labs[1].PinModel(w.Context, sharedRound))
		expected := [][]byte{sharedRound: nodetest.Must(lab.ReadModel(sharedRound)), exportedRound: nodetest.Must(lab.ReadModel(exportedRound))}
		var backup bytes.Buffer
		w.Require(lab.WriteCheckpoint(w.Context, exportedRound, &backup))
		runRounds(w, 3, 16)
		lab.Stop()
		lab.Disk = memoryfs.New()
		lab.Start()
		w.WaitUntilAllSign()

		w.Require(lab.PinModel(w.Context, sharedRound))
		w.RequireErrorIs(lab.PinModel(w.Context, exportedRound), node.ErrPruned)
		file := backup.Bytes()
		damaged := slices.Clone(file)
		damaged[len(damaged)/2] ^= 1
		for _, invalid := range [][]byte{nil, file[:20], file[:len(file)-1], append(slices.Clone(file), 0), damaged} {
			w.RequireErrorIs(lab.RestorePin(exportedRound, bytes.NewReader(invalid)), node.ErrInvalidCheckpoint)
		}
		w.RequireErrorIs(lab.RestorePin(sharedRound, bytes.NewReader(file)), node.ErrInvalidCheckpoint)
		if pins := nodetest.Must(lab.ListPinnedModels()); !slices.Equal(pins, []uint64{sharedRound}) {
			t.Errorf("the pins are %v after invalid files, expected only round %d", pins, sharedRound)
		}
		w.Require(lab.UnpinModel(exportedRound))
		w.Require(lab.RestorePin(exportedRound, bytes.NewReader(file)))
		w.Require(w.Labs[2].PinModel(w.Context, exportedRound))
		for _, round := range []uint64{sharedRound, exportedRound} {
			if !bytes.Equal(nodetest.Must(lab.ReadModel(round)), expected[round]) {
				t.Errorf("the pinned model of round %d has changed", round)
			}
		}
	})
}

func TestFullDiskEndsTheLeases(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		var models *modelstore.Store
		var isNearlyFull atomic.Bool
		lab, leasedName := w.Labs[0], modelstore.FormatName(modelstore.Checkpoint, 4)
		lab.Start(func(options *node.Options) {
			options.Factory = blobServerFactory{models: &models}
			options.FS = disk.Inject(lab.Disk, func(operation, _ string) error {
				if operation == "write" && isNearlyFull.Load() && store.HasFile(lab.Disk, leasedName) {
					return syscall.ENOSPC
				}
				return nil
			})
		})
		for _, other := range w.Labs[1:] {
			other.Start()
		}
		runRounds(w, 1, 4)
		for round := uint64(8); round <= 20; round += aggregation.CheckpointCycles {
			runRounds(w, round-aggregation.CheckpointCycles+1, round)
			time.Sleep(10 * time.Second)
			w.Require(requestCheckpointChunk(w, models, 4))
		}
		isNearlyFull.Store(true)
		runRounds(w, 21, 22)
	})
}

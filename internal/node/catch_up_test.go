package node_test

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/wal"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestLabJoinsBeforeTheFirstCheckpoint(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs[:4] {
			lab.Start()
		}
		w.WaitForRound(2)
		w.Labs[4].Start()
		w.WaitForAccept(w.Labs[4])
	})
}

func TestLabJoinsFromACheckpointAlthoughANeighborLies(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		var isLying atomic.Bool
		corrupt := func(data []byte) []byte {
			if isLying.Load() && len(data) > 0 {
				data = slices.Clone(data)
				data[len(data)-1] ^= 1
			}
			return data
		}
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				if lab.Index != 1 {
					return
				}
				options.Factory = testFactory{corruptsBlobs: isLying.Load, alterCertificates: func(_ genesis.Participant, batch []*nodepb.RoundCertificates) {
					for _, entry := range batch {
						entry.Decision, entry.Model = corrupt(entry.Decision), corrupt(entry.Model)
					}
				}}
			})
		}
		w.WaitUntilAllSign()
		w.WaitForRound(21)
		lab := w.Labs[4]
		lab.Kill()
		isLying.Store(true)
		lab.Disk = memoryfs.New()
		lab.Start()
		// The first accepted update may be one that the lab published before the crash.
		w.WaitForAccept(lab)
		w.WaitForAccept(lab)
		_, err := lab.GetRound(1)
		w.Require(err)
		_, err = lab.ReadModel(3)
		w.RequireErrorIs(err, node.ErrPruned)
		if initial, err := lab.ReadModel(0); err != nil || !bytes.Equal(initial, nodetest.Must(w.Labs[0].ReadModel(0))) {
			t.Errorf("the joiner does not serve the initial model (error: %v)", err)
		}
	})
}

func TestCorruptModelFilesAreFetchedAgain(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for round := range uint64(6) {
			w.RunRound(round + 1)
		}
		lab := w.Labs[2]
		expected := nodetest.Must(lab.ReadModel(6))
		lab.Stop()
		for _, name := range nodetest.Must(lab.Disk.ReadDir("models")) {
			data := nodetest.Must(store.ReadFile(lab.Disk, "models/"+name))
			if len(data) > 0 {
				data[len(data)/2] ^= 1
			}
			w.Require(store.WriteFileAtomic(lab.Disk, "models/"+name, data))
		}
		lab.Start()
		w.WaitForRound(6)
		if !bytes.Equal(nodetest.Must(lab.ReadModel(6)), expected) {
			t.Error("the node serves other weights after its files were corrupted")
		}
		w.RunRound(7)
	})
}

func TestCheckpointLostInACrashOnAllNodesIsRebuiltForJoiners(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for round := range uint64(aggregation.CheckpointCycles + 1) {
			w.RunRound(round + 1)
		}
		for _, lab := range w.Labs {
			lab.Kill()
			w.Require(lab.Disk.RemoveAll(modelstore.FormatName(modelstore.Checkpoint, aggregation.CheckpointCycles)))
		}
		w.Labs[4].Disk = memoryfs.New()
		for _, lab := range w.Labs {
			lab.Start()
		}
		w.WaitForRound(aggregation.CheckpointCycles + 1)
	})
}

func TestRetentionKeepsRecentAndPinnedModels(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		lab := w.Labs[1]
		weights := map[uint64][]byte{}
		const lastRound = 21
		for round := uint64(1); round <= lastRound; round++ {
			w.RunRound(round)
			weights[round] = nodetest.Must(lab.ReadModel(round))
			if round == 5 {
				w.Require(lab.PinModel(w.Context, 3))
			}
		}
		for round := uint64(1); round <= lastRound; round++ {
			actual, err := lab.ReadModel(round)
			if round != 3 && round != 8 && round < 12 {
				w.RequireErrorIs(err, node.ErrPruned)
			} else if err != nil || !bytes.Equal(actual, weights[round]) {
				t.Errorf("the model of round %d differs from what the node served then (error: %v)", round, err)
			}
		}
		if checkpoints := nodetest.Must(nodetest.Must(modelstore.OpenFiles(lab.Disk)).List(modelstore.Checkpoint)); !slices.Equal(checkpoints, []uint64{0, 8, 12, 16, 20}) {
			t.Errorf("the checkpoints are those of rounds %v", checkpoints)
		}
		if walCount, payloadCount := len(nodetest.Must(lab.Disk.ReadDir(wal.Directory))), len(nodetest.Must(lab.Disk.ReadDir(node.PayloadDirectory))); walCount > 2 || payloadCount > 1 {
			t.Errorf("the node keeps %d WALs and %d payload logs", walCount, payloadCount)
		}

		var file bytes.Buffer
		w.Require(lab.WriteCheckpoint(w.Context, 3, &file))
		imported, err := model.ImportInitialModel(&file, model.ImportOptions{ProtocolVersion: genesis.ProtocolVersion})
		w.Require(err)
		if certified := nodetest.Must(lab.GetRound(3)).Model.Statement.ModelHash; imported.Hashes.ModelHash() != certified {
			t.Errorf("the exported checkpoint has hash %s, expected %s", imported.Hashes.ModelHash(), certified)
		}
		w.Require(lab.UnpinModel(3))
		_, err = lab.ReadModel(3)
		w.RequireErrorIs(err, node.ErrPruned)
	})
}

// storeSkippedRounds certifies roundCount rounds that leave model 0 unchanged on the disks of labs, and returns the size of their certificates.
func storeSkippedRounds(w *nodetest.Network, labs []*nodetest.Lab, roundCount uint64) (byteCount int) {
	network := testnetwork.Network{Config: w.Config}
	for _, lab := range w.Labs {
		network.Keys = append(network.Keys, lab.Key)
	}
	var chains []*chain.Chain
	for _, lab := range labs {
		chains = append(chains, nodetest.Must(chain.Open(lab.Disk, w.Config)))
		defer chains[len(chains)-1].Close()
		initial := nodetest.Must(store.ReadFile(w.Labs[0].Disk, modelstore.FormatName(modelstore.Checkpoint, 0)))
		for age := range uint64(2 * aggregation.ServedCycles) {
			w.Require(nodetest.Must(modelstore.OpenFiles(lab.Disk)).Write(modelstore.Checkpoint, roundCount-age, initial))
		}
	}
	for round := uint64(1); round <= roundCount; round++ {
		decision := chains[0].GetHead().GetRoundContext().NewDecision(make(certificate.Table, len(w.Labs)), "", signing.Hash{})
		decision.Certificate = network.Certify(decision.Statement.Message())
		statement := certificate.ModelStatement{NetworkID: w.Config.NetworkID, Round: round, DecisionDigest: decision.Statement.Digest(), ModelHash: w.Config.Model.InitialHash}
		certified := certificate.Model{Statement: statement, Certificate: network.Certify(statement.Message())}
		for _, history := range chains {
			w.Require(errors.Join(history.AddTrustedDecision(decision), history.AddTrustedModel(certified)))
		}
		byteCount += len(decision.Append(nil)) + len(certified.Append(nil))
	}
	return byteCount
}

// See journal/linear-catch-up.md.
func TestCatchUpDownloadsEachCertificateAboutOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it certifies 2,000 rounds")
	}
	const roundCount = 2000
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, Timeout: 10 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		certificateBytes := storeSkippedRounds(w, w.Labs[:3], roundCount)
		for _, lab := range w.Labs[:3] {
			lab.Start()
		}
		for _, lab := range w.Labs[3:] {
			lab.Start()
			w.WaitUntil("the lab has caught up", func() bool { return lab.GetStatus().FinalizedRound == roundCount })
			if byteCount := lab.GetTraffic().ControlReceived; byteCount > 2*uint64(certificateBytes) {
				t.Errorf("lab %d has received %d bytes for certificates of %d bytes", lab.Index, byteCount, certificateBytes)
			}
		}
	})
}

package node_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

const fragmentCount = 4

// fragmentedNetwork has one light node.
var fragmentedNetwork = nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod, FragmentCount: fragmentCount, Timeout: time.Hour}

func readWeights(file io.Reader, tensors []genesis.Tensor) []float32 {
	_, weights, err := safetensors.Read(file, tensors)
	return nodetest.Must(weights, err)
}

// requireCertifiedModel checks the checkpoint file that lab exports against the certificate of round.
func requireCertifiedModel(w *nodetest.Network, lab *nodetest.Lab, round uint64) {
	w.T.Helper()
	var file bytes.Buffer
	w.Require(lab.WriteCheckpoint(w.Context, round, &file))
	imported := nodetest.Must(model.ImportCheckpointFile(&file, model.ImportOptions{ProtocolVersion: genesis.ProtocolVersion}))
	if expected := nodetest.Must(lab.GetRound(round)).Model.Statement.GetFragmentHashes(); imported.Hashes != expected {
		w.T.Fatalf("lab %d exports round %d with hashes %v, expected %v", lab.Index, round, imported.Hashes.List(), expected.List())
	}
}

func TestEachRoundMovesOneFragment(t *testing.T) {
	nodetest.Run(t, fragmentedNetwork, func(t *testing.T, w *nodetest.Network) {
		const lastRound = 9*fragmentCount + 1
		w.StartAll()
		models := [][]float32{nodetest.BuildVector(0, 0, 1)}
		for round := uint64(1); round <= lastRound; round++ {
			w.RunRound(round)
			lab := w.Labs[round%5]
			weights := readWeights(bytes.NewReader(nodetest.Must(lab.ReadModel(round))), nodetest.Tensors)
			for index, fragment := range w.Config.Fragments() {
				file, start := nodetest.Must(lab.OpenFragment(w.Context, round, index)), fragment.Slices[0].Start
				actual := readWeights(file, fragment.Tensors)
				file.Close()
				hasMoved := !slices.Equal(actual, models[round-1][start:][:len(actual)])
				if !slices.Equal(actual, weights[start:][:len(actual)]) || hasMoved != (index == w.Config.FragmentIndex(round)) {
					t.Fatalf("fragment %d of round %d differs from the whole model, or hasMoved is %t", index, round, hasMoved)
				}
			}
			models = append(models, weights)
		}
		for _, lab := range []*nodetest.Lab{w.Labs[1], w.Labs[4]} {
			for round := uint64(1); round <= lastRound; round++ {
				requireCertifiedModel(w, lab, round)
			}
		}
		_, err := w.Labs[0].OpenFragment(w.Context, 1, fragmentCount)
		w.RequireErrorIs(err, node.ErrNotFound)
	})
}

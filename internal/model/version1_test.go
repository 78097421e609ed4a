package model

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// version1Run was recorded with release 0.2.0. Its rounds cover saturation, clamped
// reference norms, widening, changes of the stripe count and empty rounds.
type version1Run struct {
	Tensors        []genesis.Tensor
	InitialWeights []float32
	InitialHash    signing.Hash
	Rounds         []struct {
		Step struct {
			Step
			MemberCount int
		}
		Results [][]byte
		Hash    signing.Hash
	}
	// The fields below describe the state after the last round.
	Checkpoint, CheckpointFile []byte
	Weights, Momentum          []float32
}

func loadVersion1Run(t *testing.T) (run version1Run) {
	reader := must(gzip.NewReader(bytes.NewReader(must(os.ReadFile("testdata/version1.json.gz")))))
	if err := json.NewDecoder(reader).Decode(&run); err != nil || len(run.Rounds) == 0 {
		t.Fatalf("recorded run has %d rounds (error %v)", len(run.Rounds), err)
	}
	return run
}

func TestVersion1AggregatesGiveTheRecordedHashes(t *testing.T) {
	run := loadVersion1Run(t)
	state := must(NewState(1, run.Tensors, run.InitialWeights))
	if state.GetHash() != run.InitialHash {
		t.Fatalf("model 0 has hash %s, expected %s", state.GetHash(), run.InitialHash)
	}
	for index, round := range run.Rounds {
		round.Step.ProtocolVersion, round.Step.Roster = 1, newEqualRoster(round.Step.MemberCount)
		if err := state.Apply(round.Results, round.Step.Step); err != nil || state.GetHash() != round.Hash {
			t.Fatalf("model %d has hash %s (error %v), expected %s", index+1, state.GetHash(), err, round.Hash)
		}
		rules := Rules{Layout: codec.NewLayout(run.Tensors, len(round.Results)), ProtocolVersion: 1, Roster: round.Step.Roster}
		if getUpdateCount(round.Results[0]) == 0 && !slices.EqualFunc(aggregateUpdates(rules, nil), round.Results, bytes.Equal) {
			t.Errorf("the empty aggregate of round %d differs from the recorded one", index+1)
		}
	}
}

func TestMigrationKeepsWeightsAndMomentum(t *testing.T) {
	run := loadVersion1Run(t)
	state, layout := must(LoadCheckpoint(run.Checkpoint, run.Tensors)), codec.NewLayout(run.Tensors, 1)
	if err := state.Apply(aggregateUpdates(newEqualRules(layout, 4), nil), defaultStep); err != nil {
		t.Fatal(err)
	}
	momentum := make([]float32, len(run.Momentum))
	state.decodeRange(momentumSection, 0, momentum)
	if state.version != 2 || !slices.Equal(state.GetWeights(), run.Weights) || !slices.Equal(momentum, run.Momentum) {
		t.Errorf("state has version %d, expected 2 with the recorded weights and momentum", state.version)
	}
	if state.Apply(aggregateUpdates(Rules{Layout: layout, ProtocolVersion: 1, Roster: newEqualRoster(4)}, nil), Step{ProtocolVersion: 1}) == nil {
		t.Error("a step of version 1 applies to a migrated state, expected an error")
	}
	for version, expected := range map[int]signing.Hash{1: run.Rounds[len(run.Rounds)-1].Hash, 2: state.GetHash(), 3: state.GetHash(), 4: run.Rounds[len(run.Rounds)-1].Hash} {
		initial, err := ImportInitialModel(bytes.NewReader(run.CheckpointFile), ImportOptions{ProtocolVersion: version})
		if err != nil || initial.Hashes.ModelHash() != expected {
			t.Errorf("the checkpoint file does not give model hash %s under version %d (error %v)", expected, version, err)
		}
	}
}

func TestThreeUpdatesMoveAModelOfVersion1(t *testing.T) {
	config := testnetwork.New(10, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = 1 }).Config
	table := make(certificate.Table, 10)
	for count := range 5 {
		if movesModel := MovesModel(config, "", table); movesModel != (count >= 3) {
			t.Errorf("MovesModel is %t with %d accepted updates", movesModel, count)
		}
		table[count].Kind = certificate.Accept
	}
	if count, weight := GetMinUpdateCount(config, ""), GetMinWeight(config, ""); count != 3 || weight != 3 {
		t.Errorf("the least update count is %d and the least weight %d, expected 3", count, weight)
	}
}

package model

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

func TestCheckpointOfVersion1FoundsARunWithItsCertifiedHash(t *testing.T) {
	knownbug.ExpectFailure(t, `initial_hash is \w+, expected the certified hash`, func(t *testing.T) {
		run := loadVersion1Run(t)
		tensors, state, err := ReadInitialState(bytes.NewReader(run.CheckpointFile), genesis.ProtocolVersion, nil)
		if err != nil {
			t.Fatal(err)
		}
		actual, expected := must(DescribeInitialState(tensors, state, nil)).InitialHash, run.Rounds[len(run.Rounds)-1].Hash
		if actual != expected {
			t.Errorf("initial_hash is %s, expected the certified hash %s", actual, expected)
		}
	})
}

package audit

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/signing"
)

// checkVersion1Replay requires the refusal of values that were accepted under version 1, whose blocks span tensors.
func checkVersion1Replay(t *testing.T, firstTensorSize int) {
	f := newFixture(t, 7)
	parameterCount, updates := f.layout.GetParameterCount(), f.generateUpdates()
	version1Layout := f.layout
	version1Layout.HasStepCount, version1Layout.HasValueProof = false, false
	pieces, err := version1Layout.Encode(updates[0])
	f.requireNoError(err)
	digest := sha256.Sum256(slices.Concat(f.auditor.secret[:], pieces[1][:len(pieces[1])-version1Layout.GetTrailerBytes()]))
	log, err := store.OpenLog(f.fileSystem, "audit/"+digestLogName, nil)
	f.requireNoError(err)
	_, err = log.Append(append(append(signing.Message{1}.Uint64(9), 1).Uint32(1), digest[:8]...))
	f.requireNoError(err)
	f.requireNoError(log.Sync())

	f.config.Model.Tensors = []genesis.Tensor{{Name: "bias", Shape: []int{firstTensorSize}}, {Name: "weight", Shape: []int{parameterCount - firstTensorSize}}}
	f.layout = availability.GetCodecLayout(f.config)
	f.state, err = model.NewState(genesis.ProtocolVersion, f.config.Model.Tensors, f.state.GetWeights())
	f.requireNoError(err)
	f.restartAuditor()
	if f.auditRound(updates).refusals[0].Reason != ReasonExactReplay {
		t.Errorf("the update of version 1 is not refused as a replay with a first tensor of %d parameters", firstTensorSize)
	}
}

func TestReplayOfVersion1IsRefusedWithAlignedTensors(t *testing.T) {
	checkVersion1Replay(t, codec.BlockSize)
}

func TestReplayOfVersion1IsRefusedWithUnalignedTensors(t *testing.T) {
	knownbug.ExpectFailure(t, "is not refused as a replay", func(t *testing.T) { checkVersion1Replay(t, codec.BlockSize+1) })
}

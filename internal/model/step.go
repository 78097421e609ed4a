package model

import (
	"fmt"
	"math"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model/legacy"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	stepTileBlocks = 1024
	// stepBatchBlocks is what ApplyArriving waits for at a time. It has 64 MB of state, which takes about 10 ms on 8 cores.
	stepBatchBlocks = 128 * stepTileBlocks
	// A momentum below minMomentum in magnitude becomes zero, so that it does not decay into slow subnormal numbers.
	minMomentum = 0x1p-60
)

// Step is what the outer step takes from a round's settings and table.
type Step struct {
	// ProtocolVersion, Rate and Momentum are genesis.Settings.ProtocolVersion, OuterRate and OuterMomentum.
	ProtocolVersion int
	Rate, Momentum  float64
	Roster          Roster
	// ResultBits is genesis.Settings.ResultBits.
	ResultBits int
	// RejectedCount is the number of the table's Rejected entries. Only version 1 uses it.
	RejectedCount int
}

// NewStep returns the Step of the round that config governs and table decides.
func NewStep(config *genesis.Config, table certificate.Table) Step {
	return Step{
		ProtocolVersion: config.Settings.ProtocolVersion, Rate: config.Settings.OuterRate, Momentum: config.Settings.OuterMomentum,
		Roster: NewRoster(config), ResultBits: config.Settings.ResultBits, RejectedCount: countEntries(table, certificate.Rejected),
	}
}

// Apply advances s by one round, in place and on all cores. results holds the
// result of every stripe. A round with a gain of 0 leaves the weights and the
// momentum unchanged. A step of version 2 first migrates a state of version 1.
// After an error s is unchanged.
func (s *State) Apply(results [][]byte, step Step) error {
	rules := s.newRules(results, step)
	if err := s.validateStep(rules, results, step); err != nil {
		return err
	}
	s.invalidateTree()
	if !genesis.RuleClippedMean.AppliesTo(step.ProtocolVersion) {
		s.getLegacyState().Apply(results, legacy.Step{Rate: step.Rate, Momentum: step.Momentum, LabCount: step.Roster.countLabs(), RejectedCount: step.RejectedCount})
		return nil
	}
	s.migrate()
	if getGain(results[0]) == 0 {
		return nil
	}
	s.stepTiles(&rules, results, 0, s.layout.GetTotalBlockCount(), step)
	return nil
}

// ApplyArriving is Apply and GetHash for results that may still be arriving, so that little work follows their last bytes.
// waitForPrefix returns once the first byteCount bytes of a result are valid, and says whether all are. After an error of that, s is invalid.
func (s *State) ApplyArriving(results [][]byte, step Step, waitForPrefix func(stripe, byteCount int) (isComplete bool, _ error)) error {
	incompleteCount := 0
	waitForAll := func(countBytes func(stripe int) int) error {
		incompleteCount = 0
		for stripe, result := range results {
			if isComplete, err := waitForPrefix(stripe, min(countBytes(stripe), len(result))); err != nil {
				return err
			} else if !isComplete {
				incompleteCount++
			}
		}
		return nil
	}
	if s.version == 1 {
		if err := waitForAll(func(int) int { return math.MaxInt }); err != nil {
			return err
		}
		return s.Apply(results, step)
	}
	if err := waitForAll(func(int) int { return resultHeaderSize }); err != nil {
		return err
	}
	rules := s.newRules(results, step)
	if err := s.validateStep(rules, results, step); err != nil || getGain(results[0]) == 0 {
		return err
	}
	leaves := make([]signing.Hash, s.GetBlob().GetChunkCount())
	for start, blockCount := 0, s.layout.GetTotalBlockCount(); start < blockCount; {
		end := min(start+stepBatchBlocks, blockCount)
		if err := waitForAll(func(stripe int) int { return rules.locateResultBlock(stripe, (end-stripe+len(results)-1)/len(results)) }); err != nil {
			return err
		}
		if incompleteCount == 0 { // Each batch makes the cores wait for the slowest.
			end = blockCount
		}
		s.stepTiles(&rules, results, start, end, step)
		finalBytes, momentumOffset := 4*s.layout.NewBlockCursor().GetSpan(end-1).End, checkpointHeaderSize+4*s.GetParameterCount()
		s.hashChunks(leaves, 0, checkpointHeaderSize+finalBytes)
		s.hashChunks(leaves, momentumOffset, momentumOffset+finalBytes)
		start = end
	}
	s.hashChunks(leaves, 0, len(leaves)*CheckpointChunkSize)
	s.setLeaves(leaves)
	return nil
}

// hashChunks sets the leaves that are zero, of the chunks within the bytes [start, end).
func (s *State) hashChunks(leaves []signing.Hash, start, end int) {
	blob, first := s.GetBlob(), (start+CheckpointChunkSize-1)/CheckpointChunkSize
	parallel.ForEach(end/CheckpointChunkSize-first, func(offset int) {
		if index := first + offset; leaves[index].IsZero() {
			from, to := blob.GetChunkRange(index)
			leaves[index] = blob.HashChunk(index, s.data[from:to])
		}
	})
}

func (s *State) newRules(results [][]byte, step Step) Rules {
	rules := Rules{Layout: s.layout, ProtocolVersion: step.ProtocolVersion, Roster: step.Roster, ResultBits: step.ResultBits}
	rules.Layout.StripeCount = len(results)
	return rules
}

// stepTiles is stepBlocks on all cores.
func (s *State) stepTiles(rules *Rules, results [][]byte, start, end int, step Step) {
	parallel.ForEach((end-start+stepTileBlocks-1)/stepTileBlocks, func(tile int) {
		first := start + tile*stepTileBlocks
		s.stepBlocks(rules, results, first, min(first+stepTileBlocks, end), float32(step.Rate), float32(step.Momentum))
	})
}

func (s *State) validateStep(rules Rules, results [][]byte, step Step) error {
	if step.ProtocolVersion < s.version || step.ProtocolVersion > genesis.ProtocolVersion {
		return fmt.Errorf("protocol_version is %d, expected %d to %d", step.ProtocolVersion, s.version, genesis.ProtocolVersion)
	}
	if len(results) < 1 || len(results) > genesis.MaxStripes {
		return fmt.Errorf("aggregate has %d stripes, expected 1 to %d", len(results), genesis.MaxStripes)
	}
	for stripe, result := range results {
		if err := rules.ValidateResult(stripe, result); err != nil {
			return err
		}
		if count, expected := getUpdateCount(result), getUpdateCount(results[0]); count != expected {
			return fmt.Errorf("result of stripe %d has %d updates, that of stripe 0 has %d", stripe, count, expected)
		}
	}
	if !(step.Rate >= 0 && step.Rate <= 2 && step.Momentum >= 0 && step.Momentum <= 0.99) {
		return fmt.Errorf("outer rate is %v and momentum is %v, expected 0 to 2 and 0 to 0.99", step.Rate, step.Momentum)
	}
	return nil
}

// stepBlocks applies the outer step to the blocks [start, end).
func (s *State) stepBlocks(rules *Rules, results [][]byte, start, end int, rate, decay float32) {
	allWeights, allMomenta, cursor := s.getSection(weightsSection), s.getSection(momentumSection), s.layout.NewBlockCursor()
	var offsets [genesis.MaxStripes]int
	for block := start; block < start+len(results); block++ {
		offsets[block%len(results)] = rules.locateResultBlock(block%len(results), block/len(results))
	}
	for block := start; block < end; block++ {
		stripe, span := block%len(results), cursor.GetSpan(block)
		mean := results[stripe][offsets[stripe]:][:rules.getResultBlockSize(span.Kind)]
		offsets[stripe] += len(mean)
		weights, momenta := allWeights[4*span.Start:4*span.End], allMomenta[4*span.Start:4*span.End]
		applyMean(span.Kind, weights, momenta, mean, getGain(results[stripe]), rate, decay)
	}
}

// applyMean applies the outer step to the values of one block.
func applyMean(kind genesis.TensorKind, weights, momenta, mean []byte, gain, rate, decay float32) {
	if kind == genesis.Averaged {
		subtractMeans(weights, mean[1:])
		return
	}
	levels, unit := new([levelBytes]byte), float32(int64(codec.DecodeScale(mean[0])))*codec.Unit*gain
	if len(mean) == narrowBlockSize {
		widenCodes(levels, (*[codeBytes]byte)(mean[1:]))
	} else {
		levels = (*[levelBytes]byte)(mean[1:])
	}
	if len(weights) == blockBytes {
		stepBlock((*[blockBytes]byte)(weights), (*[blockBytes]byte)(momenta), levels, unit, rate, decay)
	} else {
		var paddedWeights, paddedMomenta [blockBytes]byte
		copy(paddedWeights[:], weights)
		copy(paddedMomenta[:], momenta)
		stepBlock(&paddedWeights, &paddedMomenta, levels, unit, rate, decay)
		copy(weights, paddedWeights[:])
		copy(momenta, paddedMomenta[:])
	}
}

// subtractMeans steps a block of an averaged tensor.
func subtractMeans(weights, means []byte) {
	for index := range len(weights) / 4 {
		if weight := getFloat32(weights, index) - getFloat32(means, index); codec.IsFinite(weight) {
			putFloat32(weights, index, weight)
		}
	}
}

// stepBlockPortable applies the Nesterov step to one block. Go may fuse a product
// with a sum unless a conversion rounds it, so every product has one.
func stepBlockPortable(weights, momenta *[blockBytes]byte, levels *[levelBytes]byte, unit, rate, decay float32) {
	for index := range codec.BlockSize {
		gradient := float32(float32(getResultLevel(levels, index)) * unit)
		momentum := float32(decay*getFloat32(momenta[:], index)) + gradient
		if max(momentum, -momentum) < minMomentum {
			momentum = 0
		}
		direction := float32(decay*momentum) + gradient
		putFloat32(momenta[:], index, momentum)
		putFloat32(weights[:], index, getFloat32(weights[:], index)-float32(rate*direction))
	}
}

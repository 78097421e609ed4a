package audit

import "testing"

// The replay halves every third trained block, so it differs from its source by a part of that gradient.
func TestReplayWithRescaledTrainedBlocksIsRefused(t *testing.T) {
	const stride = 37
	f := newSizedFixture(t, 5, 1<<17, testStripeCount)
	absentRows, gradients := f.generateNoise(), f.generateGaussianUpdates()
	generateUpdates := func() [][]float32 { return f.generateVocabularyUpdates(absentRows, gradients, stride) }
	previous := f.runRounds(5, generateUpdates)[4][0]
	for range 8 {
		updates := generateUpdates()
		updates[0] = replaceTrainedBlocks(previous, combineVectors(0.5, previous, 0, nil), 3*stride)
		f.requireRefusals(f.auditRound(updates), map[int]Reason{0: ReasonReplay})
	}
}

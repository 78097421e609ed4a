package model

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/jinhollow/jinhollow/genesis"
)

// From protocol version 3 on, the result of stripe s ends with one record for each of the members s, s+S, s+2S, ...
// Pieces are statistically alike, so one stripe stands for the update. The record of a lab without a share in the step is zero.
//
//	| step count u32 | 1 + scale code reduction u8 |
const contributionSize = 5

// Contribution describes one lab's share in a step.
type Contribution struct {
	Participant genesis.Participant `json:"participant"`
	Weight      int                 `json:"weight"`
	// StepCount is the number of optimizer steps that the lab reported, or 0. Nobody verifies it.
	StepCount uint32 `json:"steps"`
	// ClipFactor is the share of the update's norm that the clipping of its piece has kept.
	ClipFactor float64 `json:"clip_factor"`
}

// countContributionBytes returns the size of the records that end a stripe's result.
func (r Rules) countContributionBytes(stripe int) int {
	if !genesis.RuleWeights.AppliesTo(r.ProtocolVersion) {
		return 0
	}
	return (len(r.Roster) + r.Layout.StripeCount - 1 - stripe) / r.Layout.StripeCount * contributionSize
}

func (j *stripeJob) putContributions() {
	records := j.result[len(j.result)-j.countContributionBytes(j.stripe):]
	for index, piece := range j.pieces {
		if participant := int(piece.Participant); len(records) > 0 && participant%j.Layout.StripeCount == j.stripe {
			record := records[participant/j.Layout.StripeCount*contributionSize:]
			binary.LittleEndian.PutUint32(record, j.trailers[index].StepCount)
			record[4] = 1 + min(j.codeReductions[index], math.MaxUint8-1)
		}
	}
}

// ReadContributions returns the contributions to an aggregate, which is the concatenated results, in order of
// participant. A round that did not move the model has none, nor has one before protocol version 3.
func (r Rules) ReadContributions(aggregate io.ReaderAt) ([]Contribution, error) {
	contributions, records := []Contribution{}, make([][]byte, r.Layout.StripeCount)
	if !genesis.RuleWeights.AppliesTo(r.ProtocolVersion) {
		return contributions, nil
	}
	var resultEnd int64
	for stripe := range records {
		resultEnd += int64(r.GetResultSize(stripe))
		records[stripe] = make([]byte, r.countContributionBytes(stripe))
		if count, err := aggregate.ReadAt(records[stripe], resultEnd-int64(len(records[stripe]))); count < len(records[stripe]) {
			return nil, fmt.Errorf("read the contributions of stripe %d: %w", stripe, err)
		}
	}
	for participant, weight := range r.Roster {
		if record := records[participant%len(records)][participant/len(records)*contributionSize:]; record[4] != 0 {
			clipFactor := math.Exp2(-float64(record[4]-1) / scaleCodesPerDoubling)
			contributions = append(contributions, Contribution{genesis.Participant(participant), weight, binary.LittleEndian.Uint32(record), clipFactor})
		}
	}
	return contributions, nil
}

package model

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// From protocol version 3 on, the blocks of the result of stripe s are followed by one record for each of the members s, s+S, s+2S, ...
// Pieces are statistically alike, so one stripe stands for the update. The first two fields are zero for a lab without a share
// in the step, and all are in a round without a step. Before version 5 a record has only those two.
//
//	| step count u32 | 1 + scale code reduction u8 | reputation u8 | harm u8 | effect u8 | agreement u8 | response u8 | anomaly u8 |
const (
	reductionOffset = 4
	standingOffset  = 5
	scoresOffset    = 7
)

// Contribution describes one lab's share in a step.
type Contribution struct {
	Participant genesis.Participant `json:"participant"`
	Weight      int                 `json:"weight"`
	// StepCount is the number of optimizer steps that the lab reported, or 0. Nobody verifies it.
	StepCount uint32 `json:"steps"`
	// ClipFactor is the share of the update's norm that the clipping of its piece has kept.
	ClipFactor float64 `json:"clip_factor"`
	// Reputation is the share of Weight with which the update counted.
	Reputation float64 `json:"reputation"`
	// Effect, Agreement and Response are the other labs' scores of this lab's update of the previous round, or nil. 1 is the typical magnitude.
	Effect    *float64 `json:"effect"`
	Agreement *float64 `json:"agreement"`
	Response  *float64 `json:"response"`
	// Anomaly is their evidence that it is no result of training, or nil. A sum of 2 over the rounds stops the credit.
	Anomaly *float64 `json:"anomaly"`
}

func (r Rules) getRecordSize() int {
	switch {
	case genesis.RuleStandings.AppliesTo(r.ProtocolVersion):
		return scoresOffset + codec.ScoreKindCount
	case genesis.RuleWeights.AppliesTo(r.ProtocolVersion):
		return standingOffset
	}
	return 0
}

// countContributionBytes returns the size of the records of a stripe's result.
func (r Rules) countContributionBytes(stripe int) int {
	return (len(r.Roster) + r.Layout.StripeCount - 1 - stripe) / r.Layout.StripeCount * r.getRecordSize()
}

func (j *stripeJob) putContributions(records []byte) {
	getRecord := func(participant int) []byte { return records[participant/j.Layout.StripeCount*j.getRecordSize():] }
	for participant := j.stripe; participant < len(j.Roster); participant += j.Layout.StripeCount {
		record := getRecord(participant)
		record[standingOffset], record[standingOffset+1] = j.standings[participant].Reputation, j.standings[participant].Harm
		for kind, scores := range j.scores {
			record[scoresOffset+kind] = byte(scores[participant])
		}
	}
	for index, piece := range j.pieces {
		if participant := int(piece.Participant); participant%j.Layout.StripeCount == j.stripe {
			binary.LittleEndian.PutUint32(getRecord(participant), j.trailers[index].StepCount)
			getRecord(participant)[reductionOffset] = 1 + min(j.codeReductions[index], math.MaxUint8-1)
		}
	}
}

// readRecords returns each member's record in an aggregate, which is the concatenated results.
func (r Rules) readRecords(aggregate io.ReaderAt) ([][]byte, error) {
	records, size := make([][]byte, len(r.Roster)), r.getRecordSize()
	var resultEnd int64
	for stripe := range r.Layout.StripeCount {
		resultEnd += int64(r.GetResultSize(stripe))
		section := make([]byte, r.countContributionBytes(stripe))
		if err := readFullAt(aggregate, section, resultEnd-int64(r.countSketchBytes(stripe)+len(section))); err != nil {
			return nil, fmt.Errorf("read the contributions of stripe %d: %w", stripe, err)
		}
		for participant := stripe; participant < len(records); participant += r.Layout.StripeCount {
			records[participant], section = section[:size], section[size:]
		}
	}
	return records, nil
}

// ReadContributions returns the contributions to an aggregate, in order of participant. A round that did not move the
// model has none, nor has one before protocol version 3.
func (r Rules) ReadContributions(aggregate io.ReaderAt) ([]Contribution, error) {
	records, err := r.readRecords(aggregate)
	contributions := []Contribution{}
	for participant, record := range records {
		if len(record) == 0 || record[reductionOffset] == 0 {
			continue
		}
		contribution := Contribution{
			Participant: genesis.Participant(participant), Weight: r.Roster[participant], StepCount: binary.LittleEndian.Uint32(record),
			ClipFactor: math.Exp2(-float64(record[reductionOffset]-1) / scaleCodesPerDoubling), Reputation: 1,
		}
		if len(record) > standingOffset {
			scores := record[scoresOffset:]
			contribution.Reputation = float64(record[standingOffset]) / certificate.FullReputation
			contribution.Effect, contribution.Agreement = Score(scores[codec.Effect]).toRatio(), Score(scores[codec.Agreement]).toRatio()
			contribution.Response, contribution.Anomaly = Score(scores[codec.Response]).toRatio(), Score(scores[codec.Anomaly]).toRatio()
		}
		contributions = append(contributions, contribution)
	}
	return contributions, err
}

func (s Score) toRatio() *float64 {
	if s == 0 {
		return nil
	}
	return new(float64(s.decode()) / unitScore)
}

// ReadStandings returns the standings after the round of an aggregate. A round without a step has none.
func (r Rules) ReadStandings(aggregate io.ReaderAt) (none certificate.Optional[certificate.Standings], _ error) {
	records, err := r.readRecords(aggregate)
	if err != nil || len(records[0]) <= standingOffset || records[0][standingOffset] == 0 {
		return none, err
	}
	standings := make([]certificate.Standing, len(records))
	for participant, record := range records {
		standings[participant] = certificate.Standing{Participant: genesis.Participant(participant), Reputation: record[standingOffset], Harm: record[standingOffset+1]}
	}
	return certificate.NewOptional(certificate.NewStandings(standings)), nil
}

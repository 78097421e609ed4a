package main

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestAdvisedWeightsFollowTheMedianSteps(t *testing.T) {
	members := make([]genesis.Member, 9)
	members[6].Weight, members[7].Weight, members[8].Removed = new(3), new(0), true
	var contributions []api.LabContribution
	for participant, steps := range [][]uint32{{128, 2, 130}, {16, 900, 16}, {16}, {0, 0, 8}, {1 << 31}, {1}, {0}, {16}, {16}} {
		for _, stepCount := range steps {
			contributions = append(contributions, api.LabContribution{
				Contribution: model.Contribution{Participant: genesis.Participant(participant), StepCount: stepCount, ClipFactor: 1},
			})
		}
	}
	rows, err := adviseWeights(members, contributions)
	var actual []int
	for _, row := range rows {
		actual = append(actual, row.ProposedWeight)
	}
	if expected := []int{80, 10, 10, 5, genesis.MaxWeight, 1, 30}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("weights are %v (error %v), expected %v", actual, err, expected)
	}
	if _, err := adviseWeights(members, nil); err == nil {
		t.Error("expected an error without step counts")
	}
}

func TestAdvisedWeightsOfALargeRosterFitOneProposal(t *testing.T) {
	for labCount, minFastWeight := range map[int]int{300: 40, 600: 40, genesis.MaxMembers: 40} {
		config := testnetwork.New(labCount, 4).Config
		var contributions []api.LabContribution
		for participant := range genesis.Participant(labCount) {
			contribution := model.Contribution{Participant: participant, StepCount: []uint32{400, 100, 100, 100, 70, 160}[participant%6]}
			contributions = append(contributions, api.LabContribution{Contribution: contribution})
		}
		rows, rowsError := adviseWeights(config.Members, contributions)
		amendment, amendmentError := (&rosterProposeCommand{Weight: listWeightChanges(rows), Set: map[string]string{"outer_rate": "0.7"}}).buildAmendment()
		text, textError := encodeAmendment(amendment)
		next, err := config.Preview(string(text))
		if err = errors.Join(rowsError, amendmentError, textError, err); err != nil {
			t.Fatalf("%d labs: %v", labCount, err)
		}
		for _, row := range rows {
			isFast := row.Participant%6 == 0
			if weight := next.Weight(row.Participant); weight != row.ProposedWeight || isFast && (weight < minFastWeight || weight != 4*next.Weight(1)) {
				t.Fatalf("%d labs: %+v gets weight %d, and the median lab %d", labCount, row, weight, next.Weight(1))
			}
		}
	}
}

func TestAdvisedOuterRateReplacesOnlyTheDefault(t *testing.T) {
	toMajority := []weightAdvice{{Weight: 1, ProposedWeight: 80}, {Weight: 1, ProposedWeight: 10}, {Weight: 1, ProposedWeight: 10}}
	toEqual := []weightAdvice{{Weight: 80, ProposedWeight: 10}, {Weight: 10, ProposedWeight: 10}, {Weight: 10, ProposedWeight: 10}}
	for _, test := range []struct {
		rows                         []weightAdvice
		rate, momentum, expectedRate float64
	}{
		{toMajority, 1, 0.5, 0.7},
		{toMajority, 0.9, 0.5, 0.9},
		{toMajority, 1, 0.7, 1},
		{toEqual, 0.7, 0.5, 1},
		{toEqual, 0.7, 0.9, 0.7},
	} {
		settings := genesis.DefaultSettings()
		settings.OuterRate, settings.OuterMomentum = test.rate, test.momentum
		err := settings.Override(parseSettingValues(adviseSettings(test.rows, settings)))
		if err != nil || settings.OuterRate != test.expectedRate {
			t.Errorf("%+v: outer_rate is %v (error %v)", test, settings.OuterRate, err)
		}
	}
}

func TestAdvisedOuterRateReplacesTheDefaultOfANetworkWithFragments(t *testing.T) {
	rows := []weightAdvice{{Weight: 1, ProposedWeight: 80}, {Weight: 1, ProposedWeight: 10}, {Weight: 1, ProposedWeight: 10}}
	if advice := adviseSettings(rows, newFoundingSettings(make([]genesis.Member, len(rows)), 2)); advice["outer_rate"] != "0.7" {
		t.Errorf("the advice is %v, expected outer_rate 0.7", advice)
	}
}

func TestOneProposalAdds600FullNodes(t *testing.T) {
	var amendment genesis.Amendment
	for index := range 600 {
		amendment.Add = append(amendment.Add, genesis.Member{
			Name: fmt.Sprint("university-lab-", index), PublicKey: testnetwork.NewKey(4 + index).Public(), Full: true,
			Address: fmt.Sprintf("node-%d.example.org:7000", index), Resources: genesis.Resources{Weight: new(100), CapacityMbit: 1000},
		})
	}
	text, textError := encodeAmendment(amendment)
	if next, err := testnetwork.New(4, 4).Config.Preview(string(text)); errors.Join(textError, err) != nil || len(next.FullNodes) != 604 {
		t.Fatalf("the amendment of %d bytes fails: %v", len(text), errors.Join(textError, err))
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
)

// medianLabWeight leaves room for slower labs.
const medianLabWeight = 10

type rosterWeightsCommand struct {
	Rounds  uint64 `default:"10" help:"Number of recent rounds whose step counts are read."`
	Propose bool   `help:"Propose the weights, with this full node's approval."`
	clientFlags
	outputFlags
}

// weightAdvice is one lab's row. Steps and ClipFactor are medians over the rounds, and 0 without a report.
type weightAdvice struct {
	Participant    genesis.Participant `json:"participant"`
	Name           string              `json:"name"`
	Steps          float64             `json:"steps"`
	ClipFactor     float64             `json:"clip_factor"`
	Weight         int                 `json:"weight"`
	ProposedWeight int                 `json:"proposed_weight"`
}

func (c *rosterWeightsCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	status, err := client.GetConfirmedStatus(ctx)
	if err != nil {
		return err
	}
	network, err := client.GetNetwork(ctx)
	if err != nil {
		return err
	}
	var contributions []api.LabContribution
	for age := range min(c.Rounds, status.FinalizedRound) {
		round, err := client.GetContributions(ctx, status.FinalizedRound-age)
		if api.GetErrorCode(err) == api.CodePruned {
			break
		} else if err != nil {
			return err
		}
		contributions = append(contributions, round.Labs...)
	}
	rows, err := adviseWeights(network.Members, contributions)
	if err != nil {
		return fmt.Errorf("the last %d rounds: %w", c.Rounds, err)
	}
	settings := adviseSettings(rows, network.Settings)
	fmt.Fprintln(os.Stderr, "warning: the steps are self-reported, and nobody verifies them; a lab that overstates them gains weight and credit")
	if !c.Propose {
		return c.printResult(rows, formatWeightAdvice(rows, settings))
	}
	proposal := rosterProposeCommand{Weight: listWeightChanges(rows), Set: settings, clientFlags: c.clientFlags, outputFlags: c.outputFlags}
	return proposal.Run(ctx)
}

func listWeightChanges(rows []weightAdvice) map[genesis.Participant]int {
	weights := map[genesis.Participant]int{}
	for _, row := range rows {
		if row.ProposedWeight != row.Weight {
			weights[row.Participant] = row.ProposedWeight
		}
	}
	return weights
}

// findMedian returns the lower median of values, or 0 if there are none.
func findMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

// adviseWeights returns weights in proportion to the steps of the labs that train. A lab without a report keeps its
// weight relative to the median of those that have one.
func adviseWeights(members []genesis.Member, contributions []api.LabContribution) (rows []weightAdvice, _ error) {
	steps, clipFactors := map[genesis.Participant][]float64{}, map[genesis.Participant][]float64{}
	for _, lab := range contributions {
		clipFactors[lab.Participant] = append(clipFactors[lab.Participant], lab.ClipFactor)
		if lab.StepCount > 0 {
			steps[lab.Participant] = append(steps[lab.Participant], float64(lab.StepCount))
		}
	}
	var reportedSteps, reportedWeights []float64
	for index, member := range members {
		participant := genesis.Participant(index)
		if member.Removed || member.GetWeight() == 0 {
			continue
		}
		row := weightAdvice{participant, member.Name, findMedian(steps[participant]), findMedian(clipFactors[participant]), member.GetWeight(), 0}
		if rows = append(rows, row); row.Steps > 0 {
			reportedSteps, reportedWeights = append(reportedSteps, row.Steps), append(reportedWeights, float64(row.Weight))
		}
	}
	if len(reportedSteps) == 0 {
		return nil, errors.New("no update that moved the model has a step count")
	}
	medianSteps, medianWeight := findMedian(reportedSteps), findMedian(reportedWeights)
	for index, row := range rows {
		ratio := row.Steps / medianSteps
		if row.Steps == 0 {
			ratio = float64(row.Weight) / medianWeight
		}
		rows[index].ProposedWeight = int(min(max(math.Round(medianLabWeight*ratio), 1), genesis.MaxWeight))
	}
	return rows, nil
}

// adviseSettings returns the --set values that go with the proposed weights. An outer step other than the default of
// the present weights is the labs' own choice, and stays.
func adviseSettings(rows []weightAdvice, settings genesis.Settings) map[string]string {
	var weights, proposedWeights []int
	for _, row := range rows {
		weights, proposedWeights = append(weights, row.Weight), append(proposedWeights, row.ProposedWeight)
	}
	// Release 0.5.0 founded networks of several fragments with a momentum of 0.7.
	hasDefaultMomentum := settings.OuterMomentum == genesis.DefaultSettings().OuterMomentum || settings.GetFragmentCount() > 1 && settings.OuterMomentum == 0.7
	isDefault := settings.OuterRate == chooseOuterRate(weights) && hasDefaultMomentum
	if rate := chooseOuterRate(proposedWeights); isDefault && rate != settings.OuterRate {
		return map[string]string{"outer_rate": fmt.Sprint(rate)}
	}
	return nil
}

func formatWeightAdvice(rows []weightAdvice, settings map[string]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "participant\tname\tsteps\tkept by clipping\tweight\tproposed weight")
	for _, row := range rows {
		steps, kept := "-", "-"
		if row.Steps > 0 {
			steps = fmt.Sprintf("%.0f", row.Steps)
		}
		if row.ClipFactor > 0 {
			kept = fmt.Sprintf("%.0f%%", 100*row.ClipFactor)
		}
		fmt.Fprintf(table, "%d\t%q\t%s\t%s\t%d\t%d\n", row.Participant, row.Name, steps, kept, row.Weight, row.ProposedWeight)
	}
	table.Flush()
	for key, value := range settings {
		fmt.Fprintf(&text, "\nThe proposal also sets %s = %s, the default for these weights.\n", key, value)
	}
	return text.String() + "\nEach lab reports its own steps, and nobody verifies them. They stand for compute only at equal batch sizes.\n" +
		"Add --propose to put these weights to a vote, or choose others with roster propose --weight.\n"
}

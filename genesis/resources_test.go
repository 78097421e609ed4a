package genesis_test

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestResourcesHaveDefaultsAndChangeByAmendment(t *testing.T) {
	founded := testnetwork.New(5, 4, func(file *genesis.File) {
		file.Members[1].Resources = genesis.Resources{Weight: new(8), CapacityMbit: 250}
		file.Members[2].Weight = new(0)
	}).Config
	amended := mustAmend(t, founded, 5, "remove = [4]\n[[set_member]]\nparticipant = 1\nweight = 0\n[[set_member]]\nparticipant = 0\ncapacity_mbit = 50")
	for config, expected := range map[*genesis.Config]struct {
		weights      []int
		total        int
		capacities   []float64
		warningCount int
	}{
		founded: {[]int{1, 8, 0, 1, 1}, 11, []float64{1000, 250}, 1},
		amended: {[]int{1, 0, 0, 1, 0}, 2, []float64{50, 250}, 2},
	} {
		var weights []int
		for participant := range genesis.Participant(5) {
			weights = append(weights, config.Weight(participant))
		}
		capacities, warnings := []float64{config.CapacityMbit(0), config.CapacityMbit(1)}, config.ListWarnings()
		if !slices.Equal(weights, expected.weights) || config.TotalWeight() != expected.total ||
			!slices.Equal(capacities, expected.capacities) || len(warnings) != expected.warningCount {
			t.Errorf("round %d has %v, expected %v", config.FirstRound, []any{weights, config.TotalWeight(), capacities, warnings}, expected)
		}
	}
	expectAmendmentErrors(t, amended, map[string]string{
		"[[set_member]]\nparticipant = 0\nweight = 1":                                 "changes nothing",
		"[[set_member]]\nparticipant = 0\nweight = -1":                                "weight is -1",
		"[[set_member]]\nparticipant = 0\nWeight = 2":                                 "case-sensitive",
		"[[set_member]]\nparticipant = 0\ncapacity_mbit = nan":                        "capacity_mbit is NaN",
		"[[set_member]]\nparticipant = 4\nweight = 2":                                 "not in the roster",
		"set_member = [{participant = 0, weight = 0}, {participant = 3, weight = 0}]": "every member has weight 0",
	})
}

func TestResourcesNeedVersion3(t *testing.T) {
	config := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = 2 }).Config
	expectAmendmentErrors(t, config, map[string]string{
		"[[set_member]]\nparticipant = 0\nweight = 2":                                   "need protocol_version = 3",
		"[[set_member]]\nparticipant = 0\nweight = 2\n[settings]\nprotocol_version = 3": "<nil>",
	})
}

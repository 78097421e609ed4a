package main

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestFoundingSettingsFollowTheModelAndTheLinks(t *testing.T) {
	for _, test := range []struct {
		trainedCount, frozenCount, labCount, fullNodeCount int
		lightMbit                                          float64
		overrides                                          map[string]any
		expected                                           string
	}{
		{40e6, 0, 600, 600, 0, nil, "1 fragments, 3 and 4 bits, 2m0s"},
		{40e6, 0, 600, 45, 0, nil, "1 fragments, 3 and 4 bits, 2m0s"},
		{40e6, 0, 8, 4, 0, map[string]any{"link_mbit": 5}, "1 fragments, 3 and 4 bits, 8m0s"},
		{40e6, 0, 8, 4, 0, map[string]any{"fragment_count": 4, "result_bits": 2}, "4 fragments, 1 and 2 bits, 2m0s"},
		{400e6, 0, 8, 4, 0, nil, "1 fragments, 3 and 4 bits, 2m0s"},
		{400e6, 0, 8, 4, 20, nil, "2 fragments, 1 and 4 bits, 3m0s"},
		{1e9, 0, 600, 600, 0, nil, "8 fragments, 1 and 4 bits, 3m0s"},
		{1e9, 0, 600, 600, 0, map[string]any{"round_period": "30s"}, "8 fragments, 1 and 4 bits, 30s"},
		{8e9, 0, 80, 16, 110, map[string]any{"link_mbit": 10000}, "8 fragments, 1 and 4 bits, 4m0s"},
		{8e9, 0, 8, 4, 0, map[string]any{"fragment_count": 1}, "1 fragments, 3 and 4 bits, 19m0s"},
		{20e6, 1e9, 8, 4, 0, nil, "1 fragments, 3 and 4 bits, 2m0s"},
		{14e9, 0, 20, 7, 0, nil, "16 fragments, 1 and 4 bits, 2m0s"},
		{72.7e9, 0, 20, 7, 0, nil, "64 fragments, 1 and 4 bits, 3m0s"},
	} {
		members := testnetwork.New(test.labCount, test.fullNodeCount).Config.Members
		members[len(members)-1].CapacityMbit = test.lightMbit
		tensors := []genesis.Tensor{{Name: "trained", Shape: []int{test.trainedCount}}, {Name: "frozen", Shape: []int{1 + test.frozenCount}, Kind: genesis.Frozen}}
		settings, err := chooseSettings(members, tensors, test.overrides)
		count := settings.GetFragmentCount()
		if actual := fmt.Sprintf("%d fragments, %d and %d bits, %s", count, settings.UpdateBits, settings.GetResultBits(), settings.RoundPeriod); err != nil || actual != test.expected {
			t.Errorf("%+v: got %q, with the error %v", test, actual, err)
		}
		if settings.OuterMomentum != 0.5 || settings.BanRounds != 720*uint64(count) || settings.HolderWarmupRounds != 48*uint64(count) || 1<<(settings.HolderSecurityBits-50) != count {
			t.Errorf("%+v: the settings %+v do not count cycles, or lack the default momentum", test, settings)
		}
	}
}

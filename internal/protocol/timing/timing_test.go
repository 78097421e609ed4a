package timing_test

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestRoundsThatAwaitTheUpgradeHaveTheConfiguredPeriod(t *testing.T) {
	for version, factor := range map[int]int{genesis.ProtocolVersion - 1: 1, genesis.ProtocolVersion: 8} {
		config := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.ProtocolVersion = version }).Config
		period := timing.Defaults.GetSchedule(config, certificate.PeriodState{Exponent: 3}).Period
		if actual := int(period / config.Settings.Period()); actual != factor {
			t.Errorf("under version %d the period is %d times round_period, expected %d", version, actual, factor)
		}
	}
}

func TestGraceAndRecoveryWindowFollowTheLinks(t *testing.T) {
	for _, test := range []struct {
		labCount, fullNodeCount int
		linkMbit                float64
		period, grace, window   time.Duration
	}{
		{600, 600, 10_000, time.Minute, 22500 * time.Millisecond, 22500 * time.Millisecond},
		// The substitutes need 19 s at the declared rate.
		{600, 600, 1000, time.Minute, 32 * time.Second, 32 * time.Second},
		{600, 600, 100, 40 * time.Second, 30 * time.Second, 30 * time.Second},
		{600, 600, 100, 2 * time.Minute, 45 * time.Second, 45 * time.Second},
		// Three uplinks send 29 aggregates of 160 Mbit in 21 s at the reliable rate, or in 206 s.
		{30, 4, 100, 4 * time.Minute, 45 * time.Second, 27 * time.Second},
		{30, 4, 10, 4 * time.Minute, 45 * time.Second, 0},
	} {
		schedule := timing.New(testnetwork.New(test.labCount, test.fullNodeCount, func(file *genesis.File) {
			file.Settings.LinkMbit, file.Settings.RoundPeriod, file.Model.Tensors[0].Shape = test.linkMbit, genesis.Duration(test.period), []int{40_000_000}
		}).Config)
		if (schedule.Grace()-test.grace).Abs() > time.Second || (schedule.RecoveryWindow()-test.window).Abs() > time.Second {
			t.Errorf("%+v: Grace is %v and RecoveryWindow is %v", test, schedule.Grace(), schedule.RecoveryWindow())
		}
	}
}

// Four uplinks send 26 aggregates of 160 Mbit in 10.4 s, or in 104 s.
func TestLightNodesHaveHalfAPeriodAfterTheirDownload(t *testing.T) {
	for linkMbit, expected := range map[float64]time.Duration{100: 70 * time.Second, 10: 2 * time.Minute} {
		schedule := timing.New(testnetwork.New(30, 4, func(file *genesis.File) {
			file.Settings.LinkMbit, file.Settings.RoundPeriod, file.Model.Tensors[0].Shape = linkMbit, genesis.Duration(2*time.Minute), []int{40_000_000}
		}).Config)
		if actual := schedule.MinTrainingTime(); actual != expected {
			t.Errorf("at %v Mbit/s MinTrainingTime is %v, expected %v", linkMbit, actual, expected)
		}
	}
}

package timing_test

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

func TestRoundsThatAwaitTheUpgradeHaveTheConfiguredPeriod(t *testing.T) {
	for version, factor := range map[int]int{genesis.ProtocolVersion - 1: 1, genesis.ProtocolVersion: 8} {
		config := &genesis.Config{Settings: genesis.DefaultSettings()}
		config.Settings.ProtocolVersion = version
		period := timing.Defaults.GetSchedule(config, certificate.PeriodState{Exponent: 3}).Period
		if actual := int(period / config.Settings.Period()); actual != factor {
			t.Errorf("under version %d the period is %d times round_period, expected %d", version, actual, factor)
		}
	}
}

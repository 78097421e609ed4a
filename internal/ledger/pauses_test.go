package ledger

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestListPausesOmitsThoseOfEarlierProtocolVersions(t *testing.T) {
	configs := []*genesis.Config{
		{FirstRound: 1, Settings: genesis.Settings{ProtocolVersion: 5, State: genesis.Running}},
		{FirstRound: 6, Settings: genesis.Settings{ProtocolVersion: 5, State: genesis.Paused}},
		{FirstRound: 12, Settings: genesis.Settings{ProtocolVersion: 5, State: genesis.Running}},
		{FirstRound: 21, Settings: genesis.Settings{ProtocolVersion: 5, State: genesis.Paused}},
		{FirstRound: 25, Settings: genesis.Settings{ProtocolVersion: 6, State: genesis.Running}},
		{FirstRound: 30, Settings: genesis.Settings{ProtocolVersion: 6, State: genesis.Paused}},
		{FirstRound: 33, Settings: genesis.Settings{ProtocolVersion: 6, State: genesis.Running}},
	}
	history := History{GetConfig: func(round uint64) *genesis.Config {
		return configs[slices.IndexFunc(configs, func(config *genesis.Config) bool { return config.FirstRound > round })-1]
	}}
	if actual, expected := history.ListPauses(40, configs[len(configs)-1]), []Pause{{30, 32}}; !slices.Equal(actual, expected) {
		t.Errorf("ListPauses = %v, expected %v", actual, expected)
	}
}

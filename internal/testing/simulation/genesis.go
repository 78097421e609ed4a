package simulation

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// BuildGenesis returns the config with which RunScenario founds the network of s.
func BuildGenesis(s *scenario.Scenario) (*genesis.Config, error) {
	file := s.BuildGenesisFile(buildModel(s.Model.Parameters), listAddresses(s.Labs))
	return file.Build()
}

func listAddresses(labCount int) (addresses []string) {
	for index := range labCount {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", 1+index))
	}
	return addresses
}

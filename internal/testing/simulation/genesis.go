package simulation

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// BuildGenesis returns the config with which RunScenario founds the network of s.
func BuildGenesis(s *scenario.Scenario) (*genesis.Config, error) {
	file := s.BuildGenesisFile(buildModel(s.Model.Parameters, s.Genesis.GetFragmentCount()), listAddresses(s.Labs))
	return file.Build()
}

func buildModel(parameterCount, fragmentCount int) genesis.Model {
	model, hashes := genesis.Model{Tensors: []genesis.Tensor{{Name: "weight", Shape: []int{parameterCount}}}}, make([]signing.Hash, fragmentCount)
	for index := range hashes {
		hashes[index] = signing.Hash{1, byte(index)}
	}
	model.SetInitialHashes(genesis.NewFragmentHashes(hashes...))
	return model
}

func listAddresses(labCount int) (addresses []string) {
	for index := range labCount {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", 1+index))
	}
	return addresses
}

// Package testnetwork builds rosters with predictable keys for tests and simulations.
package testnetwork

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Network is a Config with the private key of every participant.
type Network struct {
	Config *genesis.Config
	Keys   []*signing.PrivateKey
}

// NewKey returns the predictable key of the participant with the given index.
func NewKey(index int) *signing.PrivateKey {
	return signing.NewKeyFromSeed(signing.Sum(fmt.Appendf(nil, "test key %d", index)))
}

// New returns labCount labs, of which the first fullNodeCount are full nodes,
// with a model of 4,096 parameters. Each edit changes the genesis file before it is parsed.
func New(labCount, fullNodeCount int, edits ...func(*genesis.File)) Network {
	file := genesis.File{
		Name:     "test",
		Settings: genesis.DefaultSettings(),
		Model:    genesis.Model{Tensors: []genesis.Tensor{{Name: "weight", Shape: []int{64, 64}}}},
	}
	var network Network
	for index := range labCount {
		key := NewKey(index)
		network.Keys = append(network.Keys, key)
		member := genesis.Member{Name: fmt.Sprintf("lab-%d", index), PublicKey: key.Public()}
		if index < fullNodeCount {
			member.Full, member.Address = true, fmt.Sprintf("127.0.0.1:%d", 1+index)
		}
		file.Members = append(file.Members, member)
	}
	for _, edit := range edits {
		edit(&file)
	}
	if count := file.Settings.GetFragmentCount(); count > 1 && len(file.Model.InitialFragmentHashes) == 0 {
		file.Model.SetInitialHashes(genesis.NewFragmentHashes(make([]signing.Hash, count)...))
	}
	var err error
	if network.Config, err = file.Build(); err != nil {
		panic(fmt.Sprintf("build test network with %d labs and %d full nodes: %v", labCount, fullNodeCount, err))
	}
	return network
}

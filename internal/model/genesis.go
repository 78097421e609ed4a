package model

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// BuildGenesisModel returns a new genesis file's commitment to an initial parameter vector and a recipe, which may be empty.
func BuildGenesisModel(tensors []genesis.Tensor, weights []float32, recipe []byte) (genesis.Model, error) {
	state, err := NewState(genesis.ProtocolVersion, tensors, weights)
	if err != nil {
		return genesis.Model{}, err
	}
	return DescribeInitialState(tensors, state, recipe)
}

// DescribeInitialState is BuildGenesisModel for a State, which may have momentum.
func DescribeInitialState(tensors []genesis.Tensor, state *State, recipe []byte) (genesis.Model, error) {
	commitment := genesis.Model{InitialHash: state.Hash(), RecipeHash: signing.Sum(recipe), RecipeBytes: len(recipe), Tensors: tensors}
	return commitment, commitment.Validate()
}

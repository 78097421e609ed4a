package model

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// DescribeInitialState returns a new genesis file's commitment to an initial State and a recipe, which may be empty.
func DescribeInitialState(protocolVersion int, tensors []genesis.Tensor, state *State, recipe []byte) (genesis.Model, error) {
	commitment := genesis.Model{InitialHash: state.GetHash(), RecipeHash: signing.Sum(recipe), RecipeBytes: len(recipe), Tensors: tensors}
	if state.version != genesis.GetFormatVersion(protocolVersion) {
		commitment.InitialFormat = state.version
	}
	return commitment, commitment.Validate()
}

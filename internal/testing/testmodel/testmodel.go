// Package testmodel builds the initial model of a test network. The tests of package model import testnetwork, which
// therefore cannot hold this code.
package testmodel

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// Build returns a genesis file's commitment to weights and to recipe, which may be empty. It panics if they are invalid.
func Build(tensors []genesis.Tensor, weights []float32, recipe []byte) genesis.Model {
	state, err := model.NewState(genesis.ProtocolVersion, tensors, weights)
	if err != nil {
		panic(err)
	}
	commitment, err := model.DescribeInitialState(genesis.ProtocolVersion, tensors, state, recipe)
	if err != nil {
		panic(err)
	}
	return commitment
}

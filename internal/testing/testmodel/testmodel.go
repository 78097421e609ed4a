// Package testmodel builds the initial model of a test network. The tests of package model import testnetwork, which
// therefore cannot hold this code.
package testmodel

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
)

// Build is BuildWithSettings for the default settings.
func Build(tensors []genesis.Tensor, weights []float32, recipe []byte) genesis.Model {
	return BuildWithSettings(genesis.DefaultSettings(), tensors, weights, recipe)
}

// BuildWithSettings returns a genesis file's commitment to weights and to recipe, which may be empty. It panics if they are invalid.
func BuildWithSettings(settings genesis.Settings, tensors []genesis.Tensor, weights []float32, recipe []byte) genesis.Model {
	commitment, err := model.DescribeWeights(settings, tensors, weights, recipe)
	if err != nil {
		panic(err)
	}
	return commitment
}

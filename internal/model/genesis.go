package model

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// Describe returns a new genesis file's commitment to m and to a recipe, which may be empty.
func (m ImportedModel) Describe(protocolVersion int, recipe []byte) (genesis.Model, error) {
	commitment := genesis.Model{RecipeHash: signing.Sum(recipe), RecipeBytes: len(recipe), Tensors: m.Tensors}
	commitment.SetInitialHashes(m.Hashes)
	if m.Format != genesis.GetFormatVersion(protocolVersion) {
		commitment.InitialFormat = m.Format
	}
	return commitment, commitment.Validate()
}

// NewImportOptions returns the options for a run with the given settings.
func NewImportOptions(settings genesis.Settings) ImportOptions {
	return ImportOptions{
		ProtocolVersion: settings.ProtocolVersion,
		CountFragments:  func([]genesis.Tensor, int) (int, error) { return settings.GetFragmentCount(), nil },
	}
}

// DescribeWeights is Describe for a parameter vector in memory.
func DescribeWeights(settings genesis.Settings, tensors []genesis.Tensor, weights []float32, recipe []byte) (genesis.Model, error) {
	imported, err := ImportWeights(tensors, weights, NewImportOptions(settings))
	if err != nil {
		return genesis.Model{}, err
	}
	return imported.Describe(settings.ProtocolVersion, recipe)
}

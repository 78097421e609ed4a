package reference

import (
	"crypto/sha256"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// FragmentedModel is the state after a round, for any number of fragments.
type FragmentedModel struct {
	// Model is the fragment of the last round, which has the labs' standings.
	*Model
	fragments []*Model
}

// NewFragmented returns the model of round 0.
func NewFragmented(fragments []genesis.Fragment, weights []float32) *FragmentedModel {
	m := new(FragmentedModel)
	for _, fragment := range fragments {
		var values []float32
		for index, slice := range fragment.Slices {
			values = append(values, weights[slice.Start:slice.Start+fragment.Tensors[index].ElementCount()]...)
		}
		m.fragments = append(m.fragments, New(fragment.Tensors, values))
	}
	m.Model = m.fragments[0]
	return m
}

// Apply steps the fragment of round number.
func (m *FragmentedModel) Apply(number uint64, round Round) {
	fragment := m.fragments[number%uint64(len(m.fragments))]
	fragment.standings, m.Model, round.Number = m.standings, fragment, number
	fragment.Apply(round)
}

// ListHashes returns the hash of each fragment.
func (m *FragmentedModel) ListHashes() (hashes []signing.Hash) {
	for _, fragment := range m.fragments {
		hashes = append(hashes, fragment.GetHash())
	}
	return hashes
}

// GetHash returns the model hash.
func (m *FragmentedModel) GetHash() [32]byte {
	if len(m.fragments) == 1 {
		return m.Model.GetHash()
	}
	input := []byte("jinhollow/fragments/v1")
	for _, hash := range m.ListHashes() {
		input = append(input, hash[:]...)
	}
	return sha256.Sum256(input)
}

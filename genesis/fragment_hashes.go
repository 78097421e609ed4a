package genesis

import (
	"encoding/json"
	"fmt"

	"github.com/jinhollow/jinhollow/signing"
)

const (
	hashSize = len(signing.Hash{})
	// MaxFragmentHashesBytes bounds the length of a valid FragmentHashes.
	MaxFragmentHashesBytes = MaxFragmentCount * hashSize
)

// FragmentHashes is the concatenation of the hashes of a model's fragments. It is a string, so that it is immutable and comparable.
type FragmentHashes string

// NewFragmentHashes concatenates hashes.
func NewFragmentHashes(hashes ...signing.Hash) FragmentHashes {
	encoded := make([]byte, 0, len(hashes)*hashSize)
	for _, hash := range hashes {
		encoded = append(encoded, hash[:]...)
	}
	return FragmentHashes(encoded)
}

// Len returns the number of hashes.
func (h FragmentHashes) Len() int { return len(h) / hashSize }

// Get returns the hash of the fragment with the given index.
func (h FragmentHashes) Get(index int) (hash signing.Hash) {
	copy(hash[:], h[index*hashSize:][:hashSize])
	return hash
}

// With returns h with another hash at index.
func (h FragmentHashes) With(index int, hash signing.Hash) FragmentHashes {
	return h[:index*hashSize] + FragmentHashes(hash[:]) + h[(index+1)*hashSize:]
}

// List returns all hashes.
func (h FragmentHashes) List() []signing.Hash {
	hashes := make([]signing.Hash, h.Len())
	for index := range hashes {
		hashes[index] = h.Get(index)
	}
	return hashes
}

// ModelHash returns the hash of the model. That of a model of one fragment is the fragment's hash.
func (h FragmentHashes) ModelHash() signing.Hash {
	if h.Len() == 1 {
		return h.Get(0)
	}
	return signing.Sum([]byte("jinhollow/fragments/v1" + h))
}

// Listed returns what a genesis file or a model statement has beside the model hash: h, or nothing for a single fragment.
func (h FragmentHashes) Listed() FragmentHashes {
	if h.Len() == 1 {
		return ""
	}
	return h
}

// CheckListed returns an error unless h is the result of Listed for a model with the given hash and number of fragments.
func (h FragmentHashes) CheckListed(modelHash signing.Hash, fragmentCount int) error {
	switch {
	case fragmentCount == 1 && h != "":
		return fmt.Errorf("%d bytes of fragment hashes are listed, expected none with fragment_count = 1", len(h))
	case fragmentCount == 1:
		return nil
	case len(h) != fragmentCount*hashSize:
		return fmt.Errorf("%d bytes of fragment hashes are listed, expected %d with fragment_count = %d", len(h), fragmentCount*hashSize, fragmentCount)
	case h.ModelHash() != modelHash:
		return fmt.Errorf("the fragment hashes give the model hash %s, expected %s", h.ModelHash(), modelHash)
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (h FragmentHashes) MarshalJSON() ([]byte, error) { return json.Marshal(h.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (h *FragmentHashes) UnmarshalJSON(data []byte) error {
	var hashes []signing.Hash
	err := json.Unmarshal(data, &hashes)
	*h = NewFragmentHashes(hashes...)
	return err
}

// SetInitialHashes commits m to the fragments of round 0.
func (m *Model) SetInitialHashes(hashes FragmentHashes) {
	m.InitialHash, m.InitialFragmentHashes = hashes.ModelHash(), append([]signing.Hash(nil), hashes.Listed().List()...)
}

// InitialFragmentHashes returns the hashes of the fragments of round 0.
func (c *Config) InitialFragmentHashes() FragmentHashes {
	if len(c.Model.InitialFragmentHashes) == 0 {
		return NewFragmentHashes(c.Model.InitialHash)
	}
	return NewFragmentHashes(c.Model.InitialFragmentHashes...)
}

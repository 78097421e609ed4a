// Package model holds the shared model and the arithmetic that advances it:
// the clipped mean of the accepted updates and the outer Nesterov step. Sums over
// updates are exact or in a fixed order, and every other operation is rounded once as
// in IEEE 754, so every node computes the same hash.
// docs/internals/protocol.md specifies it, and package reference is a naive implementation.
package model

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model/legacy"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/signing"
)

// A State is its checkpoint. Numbers are little-endian. Package legacy has the previous layout.
//
//	0  | "JHMS" | version u32 | parameter count P u64 | 48 zero bytes |
//	64 | P x weight float32 |
//	   | P x momentum float32 |
const (
	checkpointMagic      = "JHMS"
	checkpointHeaderSize = 64
	blockBytes           = 4 * codec.BlockSize

	// CheckpointChunkSize is the size of the checkpoint's Merkle leaves.
	CheckpointChunkSize = 256 << 10
)

// section identifies one of a checkpoint's two vectors.
type section int

const (
	weightsSection section = iota
	momentumSection
)

// GetCheckpointBlob returns the chunking of a fragment's checkpoint after a round that config
// governs. Its Merkle root is the fragment's hash. Round 0 has the first config.
func GetCheckpointBlob(config *genesis.Config, round uint64, fragment genesis.Fragment) merkle.Blob {
	return newCheckpointBlob(config.CheckpointFormat(round), fragment.ParameterCount())
}

// GetCheckpointSize returns the bytes of the checkpoints of all fragments.
func GetCheckpointSize(config *genesis.Config, round uint64) int64 {
	otherHeaderBytes := checkpointHeaderSize * int64(config.Settings.GetFragmentCount()-1)
	return newCheckpointBlob(config.CheckpointFormat(round), config.Model.ParameterCount()).Size + otherHeaderBytes
}

func newCheckpointBlob(version, parameterCount int) merkle.Blob {
	size := checkpointHeaderSize + 8*int64(parameterCount)
	if version == 1 {
		size = legacy.GetCheckpointSize(parameterCount)
	}
	return merkle.Blob{Context: fmt.Appendf(nil, "jinhollow/checkpoint/v%d", version), Size: size, ChunkSize: CheckpointChunkSize}
}

// State is the weights and the outer momentum of one fragment: 8 bytes per parameter. Apply modifies
// it in place and must not overlap any other use. All other methods are safe for concurrent use.
type State struct {
	data    []byte
	version int
	layout  codec.Layout
	getTree func() *merkle.Tree
}

func wrapCheckpoint(data []byte, version int, layout codec.Layout) *State {
	state := &State{data: data, version: version, layout: layout}
	state.invalidateTree()
	return state
}

func (s *State) invalidateTree() {
	s.getTree = sync.OnceValue(func() *merkle.Tree { return s.GetBlob().BuildTree(s.data) })
}

// setLeaves takes the hashes of all chunks.
func (s *State) setLeaves(leaves []signing.Hash) {
	s.getTree = sync.OnceValue(func() *merkle.Tree { return merkle.NewTree(leaves) })
}

func allocateState(version int, layout codec.Layout) *State {
	data := make([]byte, newCheckpointBlob(version, layout.GetParameterCount()).Size)
	copy(data, makeCheckpointPrefix(version, layout.GetParameterCount()))
	return wrapCheckpoint(data, version, layout)
}

func makeCheckpointPrefix(version, parameterCount int) []byte {
	prefix := binary.LittleEndian.AppendUint32([]byte(checkpointMagic), uint32(version))
	return binary.LittleEndian.AppendUint64(prefix, uint64(parameterCount))
}

func makeCheckpointHeader(version, parameterCount int) []byte {
	header := make([]byte, checkpointHeaderSize)
	copy(header, makeCheckpointPrefix(version, parameterCount))
	return header
}

// NewState returns the State of round 0 for a genesis file's protocol version and tensors. Every weight must be finite.
func NewState(version int, tensors []genesis.Tensor, weights []float32) (*State, error) {
	layout := codec.NewLayout(tensors, 1)
	if len(weights) != layout.GetParameterCount() {
		return nil, fmt.Errorf("parameter vector has %d values, the tensors have %d", len(weights), layout.GetParameterCount())
	}
	if index := codec.FindNonFinite(weights); index >= 0 {
		return nil, fmt.Errorf("%s is %v, expected a finite value", safetensors.DescribeElement(tensors, index), weights[index])
	}
	if version < 1 || version > genesis.ProtocolVersion {
		return nil, fmt.Errorf("protocol_version is %d, expected 1 to %d", version, genesis.ProtocolVersion)
	}
	state := allocateState(genesis.GetFormatVersion(version), layout)
	if version == 1 {
		return state, state.getLegacyState().SetWeights(weights)
	}
	state.setWeights(0, weights)
	return state, nil
}

// setWeights sets the weights from parameter start on. It requires version 2.
func (s *State) setWeights(start int, weights []float32) {
	encoded := s.getSection(weightsSection)[4*start:]
	for index, weight := range weights {
		putFloat32(encoded, index, weight)
	}
}

// LoadCheckpoint returns the State that a checkpoint of either version encodes, and takes
// ownership of the slice. The caller compares Hash with a certified model hash.
func LoadCheckpoint(checkpoint []byte, tensors []genesis.Tensor) (*State, error) {
	layout, version := codec.NewLayout(tensors, 1), genesis.GetFormatVersion(genesis.ProtocolVersion)
	count := layout.GetParameterCount()
	if bytes.HasPrefix(checkpoint, makeCheckpointPrefix(1, count)) {
		version = 1
	}
	state := wrapCheckpoint(checkpoint, version, layout)
	if size := state.GetBlob().Size; int64(len(checkpoint)) != size {
		return nil, fmt.Errorf("checkpoint has %d bytes, expected %d for %d parameters", len(checkpoint), size, count)
	}
	if prefix := makeCheckpointPrefix(version, count); !bytes.HasPrefix(checkpoint, prefix) {
		return nil, fmt.Errorf("checkpoint starts with %x, expected %x (format version %d, %d parameters)",
			checkpoint[:len(prefix)], prefix, version, count)
	}
	if version == 1 {
		if err := state.getLegacyState().Validate(); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// ReadState is LoadCheckpoint for the checkpoint in contents, which it reads into the capacity of buffer. It reads and hashes on all cores.
func ReadState(contents io.ReaderAt, blob merkle.Blob, tensors []genesis.Tensor, buffer []byte) (*State, error) {
	data := buffer[:blob.Size]
	leaves, err := blob.ReadLeaves(context.Background(), contents, data)
	if err != nil {
		return nil, err
	}
	state, err := LoadCheckpoint(data, tensors)
	if err == nil {
		state.setLeaves(leaves)
	}
	return state, err
}

// NewReader returns a reader of GetCheckpoint.
func (s *State) NewReader() *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(s.data), 0, int64(len(s.data)))
}

// GetCheckpoint returns the encoding of s without a copy. The caller must not
// modify it, and Apply overwrites it.
func (s *State) GetCheckpoint() []byte { return s.data }

// GetBlob returns the chunking of Checkpoint.
func (s *State) GetBlob() merkle.Blob { return newCheckpointBlob(s.version, s.GetParameterCount()) }

// Clone returns an independent copy.
func (s *State) Clone() *State { return wrapCheckpoint(slices.Clone(s.data), s.version, s.layout) }

// GetParameterCount returns the length of the parameter vector.
func (s *State) GetParameterCount() int { return s.layout.GetParameterCount() }

// GetTree returns the Merkle tree of the checkpoint. It is cached until the next Apply.
func (s *State) GetTree() *merkle.Tree { return s.getTree() }

// GetHash returns the fragment's hash.
func (s *State) GetHash() signing.Hash { return s.GetTree().GetRoot() }

// getSection returns the bytes of a vector. It requires version 2.
func (s *State) getSection(vector section) []byte {
	size := 4 * s.GetParameterCount()
	return s.data[checkpointHeaderSize+int(vector)*size:][:size]
}

// decodeRange fills values from a vector, from parameter start on.
func (s *State) decodeRange(vector section, start int, values []float32) {
	if s.version == 1 {
		s.getLegacyState().DecodeRange(legacy.Vector(vector), start, values)
		return
	}
	encoded := s.getSection(vector)[4*start:]
	for index := range values {
		values[index] = getFloat32(encoded, index)
	}
}

// GetWeights returns a copy of the parameter vector.
func (s *State) GetWeights() []float32 {
	weights := make([]float32, s.GetParameterCount())
	s.decodeRange(weightsSection, 0, weights)
	return weights
}

// getLegacyState requires version 1.
func (s *State) getLegacyState() legacy.State {
	return legacy.State{Data: s.data, ParameterCount: s.GetParameterCount()}
}

// migrate converts a state of version 1 to version 2. The weights are exactly those that version 1 exports.
func (s *State) migrate() {
	if s.version != 1 {
		return
	}
	migrated, count := allocateState(genesis.GetFormatVersion(genesis.ProtocolVersion), s.layout), s.GetParameterCount()
	buffer := make([]float32, CheckpointChunkSize/4)
	for _, vector := range []section{weightsSection, momentumSection} {
		encoded := migrated.getSection(vector)
		for start := 0; start < count; start += len(buffer) {
			values := buffer[:min(len(buffer), count-start)]
			s.decodeRange(vector, start, values)
			for index, value := range values {
				putFloat32(encoded, start+index, value)
			}
		}
	}
	s.data, s.version = migrated.data, migrated.version
	s.invalidateTree()
}

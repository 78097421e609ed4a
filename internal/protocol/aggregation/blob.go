package aggregation

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// ChunkBytes is the unit in which every blob is hashed and transferred.
	ChunkBytes = 256 << 10
	// CheckpointInterval is the distance between the recent rounds whose checkpoint every full node serves.
	CheckpointInterval = 4
	// ServedRounds is the number of recent rounds whose aggregate every full node serves.
	ServedRounds = 8
	// MaxCatchUpRounds is the age up to which a full node keeps the blobs that a peer is still fetching. A checkpoint has
	// the size of 16 aggregates, so a link that can follow the rounds at all falls less far behind.
	MaxCatchUpRounds = 32
)

// BlobKind is the type of a blob's contents. The values are part of the wire format.
type BlobKind uint8

const (
	// BlobPart is one of the GetPartCount parts of an aggregate.
	BlobPart BlobKind = iota + 1
	// BlobManifest is the roots of the parts of an aggregate that has several. Its root is the aggregate root.
	BlobManifest
	// BlobCheckpoint is the model after a round. Its root is the model hash.
	BlobCheckpoint
)

// Blob identifies a byte string that nodes transfer in chunks, each with a Merkle proof against Root.
type Blob struct {
	Kind BlobKind
	// Index is that of a BlobPart, and otherwise zero.
	Index uint8
	Round uint64
	Root  signing.Hash
}

// GetPartCount returns the number of parts of an aggregate under config. Each stripe's result is one part, except in
// protocol version 1, where their concatenation is the only one.
func GetPartCount(config *genesis.Config) int {
	if !config.Settings.Has(genesis.RuleStripeResults) {
		return 1
	}
	return availability.GetStripeCount(config)
}

// GetManifestLayout returns the layout of the BlobManifest of a round in which config is in force.
func GetManifestLayout(config *genesis.Config, round uint64) merkle.Blob {
	context := signing.NewMessage("aggregate-manifest", config.NetworkID).Uint64(round)
	return merkle.Blob{Context: context, Size: int64(GetPartCount(config) * len(signing.Hash{})), ChunkSize: ChunkBytes}
}

// EncodeManifest returns the contents of the BlobManifest of parts.
func EncodeManifest(parts []Blob) []byte {
	var manifest []byte
	for _, part := range parts {
		manifest = append(manifest, part.Root[:]...)
	}
	return manifest
}

// ComputeAggregateRoot returns the root of the aggregate that consists of parts.
func ComputeAggregateRoot(config *genesis.Config, parts []Blob) signing.Hash {
	if len(parts) == 1 {
		return parts[0].Root
	}
	return GetManifestLayout(config, parts[0].Round).HashChunk(0, EncodeManifest(parts))
}

// ListParts returns the parts of an aggregate of round that have the given roots.
func ListParts(round uint64, roots []signing.Hash) []Blob {
	var parts []Blob
	for index, root := range roots {
		parts = append(parts, newPart(round, index, root))
	}
	return parts
}

func newPart(round uint64, index int, root signing.Hash) Blob {
	return Blob{Kind: BlobPart, Index: uint8(index), Round: round, Root: root}
}

// RoundDownToCheckpoint returns the last multiple of CheckpointInterval up to round.
func RoundDownToCheckpoint(round uint64) uint64 { return round - round%CheckpointInterval }

// GetOldestServedCheckpoint returns the round from which full nodes at certifiedRound can rebuild every model.
func GetOldestServedCheckpoint(certifiedRound uint64) uint64 {
	return RoundDownToCheckpoint(certifiedRound - min(certifiedRound, ServedRounds))
}

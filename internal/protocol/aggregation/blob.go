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
	// DownloadSyncChunks is the interval at which the executor syncs the download of a fragment, and so what a power loss costs.
	DownloadSyncChunks = 256

	// A cycle is one round per fragment. CheckpointCycles is the distance between the recent checkpoints that every full node serves.
	CheckpointCycles = 4
	// ServedCycles is the age up to which every full node serves the aggregates.
	ServedCycles = 8
	// MaxCatchUpCycles is the age up to which a full node keeps the blobs that a peer is still fetching. A checkpoint has the
	// size of the aggregates of 16 cycles, or of 31 with result_bits = 2, so a link that can follow the rounds at all falls less far behind.
	MaxCatchUpCycles = 32
)

// BlobKind is the type of a blob's contents. The values are part of the wire format.
type BlobKind uint8

const (
	// BlobPart is one of the GetPartCount parts of an aggregate.
	BlobPart BlobKind = iota + 1
	// BlobManifest is the roots of the parts of an aggregate that has several. Its root is the aggregate root.
	BlobManifest
	// BlobCheckpoint is one fragment of the model after a round. Its root is that fragment's hash.
	BlobCheckpoint
)

// Blob identifies a byte string that nodes transfer in chunks, each with a Merkle proof against Root.
type Blob struct {
	Kind BlobKind
	// Index is that of the part or the fragment, and zero for a manifest.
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

// GetCheckpointInterval returns CheckpointCycles in rounds.
func GetCheckpointInterval(config *genesis.Config) uint64 {
	return CheckpointCycles * uint64(config.Settings.GetFragmentCount())
}

// GetServedRounds returns ServedCycles in rounds.
func GetServedRounds(config *genesis.Config) uint64 {
	return ServedCycles * uint64(config.Settings.GetFragmentCount())
}

// GetMaxCatchUpRounds returns MaxCatchUpCycles in rounds.
func GetMaxCatchUpRounds(config *genesis.Config) uint64 {
	return MaxCatchUpCycles * uint64(config.Settings.GetFragmentCount())
}

// RoundDownToCheckpoint returns the last multiple of the checkpoint interval up to round.
func RoundDownToCheckpoint(config *genesis.Config, round uint64) uint64 {
	return round - round%GetCheckpointInterval(config)
}

// GetOldestServedCheckpoint returns the round from which full nodes at certifiedRound can rebuild every model.
func GetOldestServedCheckpoint(config *genesis.Config, certifiedRound uint64) uint64 {
	return RoundDownToCheckpoint(config, certifiedRound-min(certifiedRound, GetServedRounds(config)))
}

package simulation

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// A scenario with minShardedLabs, none of which has a latency below minWindow, runs in shardCount shards. The count is fixed, so
	// that the result does not depend on the machine.
	minShardedLabs = 100
	shardCount     = 16
	// maxWindow bounds the time by which a fault that a node's step triggers is late.
	minWindow, maxWindow = 5 * time.Millisecond, 50 * time.Millisecond
)

// shard holds what all nodes of one simnet shard would compute alike. A node's inputs may touch it. They reach the state of
// the world only through RunSerially.
type shard struct {
	shardIndex, payloadCount int
	cache                    replica.Cache
	// contexts maps the digest of a decision to the next round.
	contexts          map[signing.Hash]certificate.RoundContext
	validCertificates map[signing.Hash]bool
	blobSizes         map[aggregation.Blob]int64
	walRecords        recordTable
}

func newShard(index int) *shard {
	return &shard{
		shardIndex: index, cache: replica.Cache{Signatures: dag.NewSignatureCache()},
		contexts: map[signing.Hash]certificate.RoundContext{}, validCertificates: map[signing.Hash]bool{},
		blobSizes: map[aggregation.Blob]int64{}, walRecords: recordTable{indexes: map[string]uint32{}},
	}
}

// divideIntoShards does nothing for a small scenario, or one with short paths or a shared uplink.
func (w *world) divideIntoShards(s *scenario.Scenario) {
	window := maxWindow
	for index := range s.Labs {
		window = min(window, s.GetNodeSettings(index).RoundTrip/2)
	}
	if s.Labs < minShardedLabs || window < minWindow || slices.ContainsFunc(s.Links, func(link scenario.Link) bool { return link.SharedUplink }) {
		return
	}
	w.EnableShards(shardCount, window)
	for len(w.shards) < shardCount {
		w.shards = append(w.shards, newShard(len(w.shards)))
	}
	requestHugePages(s.Labs*heapBytesPerLab + s.Labs*s.FullNodes*heapBytesPerPair)
}

// Now returns the simulated time at the node.
func (n *node) Now() time.Duration { return n.host.Now() }

func (n *node) fail(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	n.host.RunSerially(func() { n.world.fail("%s", message) })
}

func (n *node) newLogger() *slog.Logger { return n.newClockLogger(n.Now) }

func (s *shard) advanceContext(round certificate.RoundContext, decision certificate.Decision) certificate.RoundContext {
	digest := decision.Statement.Digest()
	if s.contexts[digest].Config == nil {
		s.contexts[digest] = round.Advance(decision)
	}
	return s.contexts[digest]
}

func (s *shard) verifyOnce(encoding []byte, verify func() error) error {
	digest := signing.Sum(encoding)
	if s.validCertificates[digest] {
		return nil
	}
	err := verify()
	s.validCertificates[digest] = err == nil
	return err
}

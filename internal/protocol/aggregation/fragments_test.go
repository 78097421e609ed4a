package aggregation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

const testFragmentCount = 5

// listFetchedFragments returns the indexes of the fragments that n has requested, in ascending order.
func (n *testNode) listFetchedFragments() (indexes []int) {
	for _, job := range n.fetches {
		if job.Blob.Kind == BlobCheckpoint {
			indexes = append(indexes, int(job.Blob.Index))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(indexes)))
}

func TestRoundChangesOnlyItsFragment(t *testing.T) {
	c := newFragmentedCluster(t, 6, 4, 4, testFragmentCount)
	for round := uint64(1); round <= 2*testFragmentCount; round++ {
		c.runRound()
		c.requireFinalized(round)
		for index := range testFragmentCount {
			hasChanged := c.getModel(round).Fragments.Get(index) != c.getModel(round-1).Fragments.Get(index)
			if hasChanged != (index == int(round%testFragmentCount)) {
				t.Errorf("round %d: hasChanged is %t for fragment %d", round, hasChanged, index)
			}
		}
	}
}

// Node 0 has no model, and the first note that it gets has a valid signature beside a false hash of the fragment.
func TestCertificateHasTheFragmentHashesOfItsModelHash(t *testing.T) {
	c := newFragmentedCluster(t, 4, 4, 4, testFragmentCount)
	c.runRound()
	expected := c.certified[1]
	c.certified = c.certified[:1]
	n := c.nodes[0]
	n.start(nil)
	c.cutRound(c.newTable(4), 0)
	for _, other := range c.nodes[1:] {
		other.isDown = true
	}
	c.decideRound(0, c.newTable(4), "")
	forged := expected
	forged.FragmentHashes = expected.FragmentHashes.With(1, signing.Hash{9})
	notes := []gossip.Note{
		{Kind: gossip.NoteModel, Creator: 1, Body: gossip.EncodeModelNote(forged)},
		{Kind: gossip.NoteModel, Creator: 2, Body: gossip.EncodeModelNote(expected)},
		{Kind: gossip.NoteModel, Creator: 3, Body: gossip.EncodeModelNote(forged)},
		{Kind: gossip.NoteModel, Creator: 3, Body: gossip.EncodeModelNote(expected)[:100]},
	}
	n.input(time.Second, func() { n.AddNotes(c.Now(), 1, notes) })
	if c.RunFor(2 * time.Second); len(c.certified) != 2 || c.certified[1] != expected {
		t.Errorf("the certified statements are %v, expected %v in round 1", c.certified, expected)
	}
}

func TestRollbackDownloadsOnlyTheFragmentsThatHaveChanged(t *testing.T) {
	for _, hasCopy := range []bool{true, false} {
		c := newFragmentedCluster(t, 6, 4, 4, testFragmentCount)
		for range 9 {
			c.runRound()
		}
		expected := c.getModel(7)
		if hasCopy {
			c.nodes[3].storeCheckpoint(expected)
		}
		c.cutRound(c.newTable(6), 0)
		c.decideRound(0, c.newTable(6), fmt.Sprintf("[rollback]\nround = 7\nmodel_hash = %q\n", expected.Hash))
		if c.RunFor(time.Minute); !hasCopy {
			c.requireStall(10)
			for _, n := range c.nodes[:3] {
				n.input(0, func() { requireError(t, n.Skip(c.Now(), 10), "") })
			}
			c.RunFor(time.Minute)
			expected = c.getModel(9)
		}
		if c.requireFinalized(10); c.getModel(10).Fragments != expected.Fragments {
			t.Errorf("hasCopy is %t: the model is %v, expected %v", hasCopy, c.getModel(10), expected)
		}
		for _, n := range []*testNode{c.nodes[0], c.nodes[5]} {
			if indexes := n.listFetchedFragments(); hasCopy && !slices.Equal(indexes, []int{3, 4}) {
				t.Errorf("node %d has requested the fragments %v, expected those of rounds 8 and 9", n.id, indexes)
			}
		}
		c.runRound()
		c.requireFinalized(11)
	}
}

// The joiner restarts after the network has reached a newer checkpoint than the one of which it stores some fragments.
func TestJoinerResumesItsCheckpointAfterARestart(t *testing.T) {
	const checkpointRound = CheckpointCycles * testFragmentCount
	c := newFragmentedCluster(t, 5, 4, 4, testFragmentCount)
	joiner := c.nodes[4]
	start := func() {
		joiner.start(nil)
		joiner.chunkTime = 20 * time.Millisecond
		for _, fullNode := range c.listFullNodes() {
			joiner.connect(fullNode)
		}
	}
	for range 2*checkpointRound - 1 {
		c.runRound()
	}
	start()
	var progress CheckpointProgress
	for len(joiner.stored) < 2 {
		c.RunFor(jobDelay)
		next := joiner.GetCheckpointProgress()
		if next.ReceivedBytes < progress.ReceivedBytes {
			t.Fatalf("the progress falls from %+v to %+v", progress, next)
		}
		progress = next
	}
	const fragmentBytes = checkpointChunks * ChunkBytes
	if progress.Round != checkpointRound || progress.ReceivedBytes < 2*fragmentBytes || progress.TotalBytes != testFragmentCount*fragmentBytes {
		t.Errorf("the progress is %+v, expected two of %d fragments of round %d", progress, testFragmentCount, checkpointRound)
	}
	stored := joiner.stored
	joiner.isDown = true
	c.runRound()
	start()
	joiner.stored, joiner.options.PartialCheckpointRound = stored, checkpointRound
	c.RunFor(time.Minute)
	c.requireFinalized(2 * checkpointRound)
	if indexes := joiner.listFetchedFragments(); !slices.Equal(indexes, []int{2, 3, 4}) || joiner.GetCheckpointProgress() != (CheckpointProgress{}) {
		t.Errorf("the joiner has requested the fragments %v, expected 2 to 4, and ends with %+v", indexes, joiner.GetCheckpointProgress())
	}
}

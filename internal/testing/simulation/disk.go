package simulation

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/update"
)

// disk is what survives a restart.
type disk struct {
	// files holds the archive, the WALs, the signer's files and the proposals, which the node's own code reads and writes.
	files *memoryfs.FS
	// decidedRound is that of the archive's last decision, for checks of a node that is down.
	decidedRound uint64
	// lockID identifies this copy of the directory until the host restarts.
	lockID string

	// The other fields are models of files. Only chunks have unsynced writes.
	headers             map[uint64][]certificate.Header
	measurements, timer []byte
	// storedChunks and syncedChunks are those of chunkRound.
	chunkRound                 uint64
	storedChunks, syncedChunks map[update.ID]update.ChunkSet
	// checkpoints holds the whole models, and partialFragments the stored fragments of an incomplete one.
	checkpoints      map[uint64]genesis.FragmentHashes
	partialFragments []aggregation.Blob
	aggregates       map[uint64][]aggregation.Blob
	// downloads holds the synced chunks of unfinished fragments.
	downloads map[aggregation.Blob]lattice.Set[int]
}

func newDisk() *disk {
	return &disk{
		files: memoryfs.New(), headers: map[uint64][]certificate.Header{},
		checkpoints: map[uint64]genesis.FragmentHashes{}, aggregates: map[uint64][]aggregation.Blob{},
		downloads: map[aggregation.Blob]lattice.Set[int]{},
	}
}

func (d *disk) clone() *disk {
	c := *d
	c.files, c.lockID = d.files.Clone(), ""
	c.headers, c.checkpoints, c.aggregates = maps.Clone(d.headers), maps.Clone(d.checkpoints), maps.Clone(d.aggregates)
	c.storedChunks, c.syncedChunks = maps.Clone(d.storedChunks), maps.Clone(d.syncedChunks)
	c.partialFragments, c.downloads = slices.Clone(d.partialFragments), maps.Clone(d.downloads)
	return &c
}

// dropUnsyncedWrites keeps none, a random half, or all of the files' unsynced sectors.
func (d *disk) dropUnsyncedWrites(seed uint64) {
	switch seed % 3 {
	case 0:
		d.files = d.files.CrashClone(nil)
	case 1:
		d.files = d.files.CrashClone(rand.New(rand.NewPCG(seed, 0)))
	default:
		d.files = d.files.Clone()
	}
	d.storedChunks = maps.Clone(d.syncedChunks)
}

// recordTable holds one copy of each record that any node has written to a WAL. The WALs store indexes into it,
// because under a fork bomb the nodes' own copies would be half of the heap.
type recordTable struct {
	records [][]byte
	indexes map[string]uint32
}

func (t *recordTable) listReferences(records [][]byte) (references [][]byte) {
	for _, record := range records {
		index, isKnown := t.indexes[string(record)]
		if !isKnown {
			index = uint32(len(t.records))
			t.records, t.indexes[string(record)] = append(t.records, record), index
		}
		references = append(references, binary.BigEndian.AppendUint32(nil, index))
	}
	return references
}

// resolveReferences replaces each result of listReferences by its record.
func (t *recordTable) resolveReferences(references [][]byte) {
	for index, reference := range references {
		references[index] = t.records[binary.BigEndian.Uint32(reference)]
	}
}

// timedWAL adds the disk's faults and delays to a WAL.
type timedWAL struct {
	replica.WAL
	node *node
	// unsyncedBytes have been appended since the last Sync.
	unsyncedBytes int
}

func (w *timedWAL) AppendRecords(records [][]byte) error {
	for _, record := range records {
		w.unsyncedBytes += len(record)
	}
	if !w.node.keepsWAL {
		return w.node.writeError
	}
	return w.node.write(func() error { return w.WAL.AppendRecords(w.node.walRecords.listReferences(records)) })
}

func (w *timedWAL) AppendOwnHeader(header certificate.Header, reveal update.Reveal) error {
	return w.node.write(func() error { return w.WAL.AppendOwnHeader(header, reveal) })
}

func (w *timedWAL) Sync() error {
	return w.node.writeDurably(machine.Take(&w.unsyncedBytes), w.WAL.Sync)
}

// write runs operation on files that fail with n.writeError. They fail at no other time, so a process can always start.
func (n *node) write(operation func() error) error {
	n.disk.files.SetWriteError(n.writeError)
	defer n.disk.files.SetWriteError(nil)
	return operation()
}

// writeDurably is write, after which the event loop waits for one fsync of byteCount bytes.
func (n *node) writeDurably(byteCount int, operation func() error) error {
	err := n.write(operation)
	if err == nil {
		n.host.BlockLoop(n.host.WriteDisk(byteCount))
	}
	return err
}

// mustRead returns value. A simulated disk never fails a read, and no crash may damage what it has synced.
func mustRead[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("simulation: read a node's disk: %v", err))
	}
	return value
}

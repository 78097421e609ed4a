package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// disk is what survives a restart. Only WALs and chunks have unsynced writes.
type disk struct {
	decisions    []certificate.Decision
	models       []certificate.Model
	evidence     []certificate.Evidence
	headers      map[uint64][]certificate.Header
	signerState  replica.SignerState
	measurements []byte
	wals         map[uint64]*walFile
	// lockID identifies this copy of the directory until the host restarts.
	lockID string
	// proposalFS holds the file of package proposals.
	proposalFS *memoryfs.FS

	// storedChunks and syncedChunks are those of chunkRound.
	chunkRound                 uint64
	storedChunks, syncedChunks map[update.ID]update.ChunkSet
	checkpoints                map[uint64]signing.Hash
	aggregates                 map[uint64][]aggregation.Blob
}

// walFile holds appends, of which the first syncedCount are durable.
type walFile struct {
	appends     []replica.WALContents
	syncedCount int
}

func newDisk() *disk {
	return &disk{
		headers: map[uint64][]certificate.Header{}, wals: map[uint64]*walFile{}, proposalFS: memoryfs.New(),
		checkpoints: map[uint64]signing.Hash{}, aggregates: map[uint64][]aggregation.Blob{},
	}
}

func (d *disk) clone() *disk {
	c := *d
	c.lockID = ""
	c.decisions, c.models, c.evidence = slices.Clone(d.decisions), slices.Clone(d.models), slices.Clone(d.evidence)
	c.headers, c.checkpoints, c.aggregates = maps.Clone(d.headers), maps.Clone(d.checkpoints), maps.Clone(d.aggregates)
	c.storedChunks, c.syncedChunks = maps.Clone(d.storedChunks), maps.Clone(d.syncedChunks)
	c.wals, c.proposalFS = map[uint64]*walFile{}, d.proposalFS.CrashClone(nil)
	for round, file := range d.wals {
		c.wals[round] = &walFile{slices.Clone(file.appends), file.syncedCount}
	}
	return &c
}

// dropUnsyncedWrites keeps, in half of the cases, a random prefix of each WAL's unsynced appends.
func (d *disk) dropUnsyncedWrites(random *rand.Rand) {
	for _, round := range slices.Sorted(maps.Keys(d.wals)) {
		file := d.wals[round]
		file.syncedCount += random.IntN(len(file.appends)-file.syncedCount+1) * random.IntN(2)
		file.appends = file.appends[:file.syncedCount]
	}
	d.storedChunks = maps.Clone(d.syncedChunks)
}

// wal implements replica.WAL.
type wal struct {
	node *node
	file *walFile
	// unsyncedBytes have been appended since the last Sync.
	unsyncedBytes int
}

func (w *wal) AppendRecords(records [][]byte) error {
	for _, record := range records {
		w.unsyncedBytes += len(record)
	}
	if !w.node.keepsWAL {
		return w.node.writeError
	}
	for index, record := range records {
		if shared := w.node.walRecords[string(record)]; shared != nil {
			records[index] = shared
		} else {
			w.node.walRecords[string(record)] = record
		}
	}
	return w.appendContents(replica.WALContents{Records: records})
}

func (w *wal) AppendOwnHeader(header certificate.Header) error {
	return w.appendContents(replica.WALContents{OwnHeader: &header})
}

func (w *wal) appendContents(contents replica.WALContents) error {
	if w.node.writeError == nil {
		w.file.appends = append(w.file.appends, contents)
	}
	return w.node.writeError
}

func (w *wal) Sync() error {
	return w.node.writeDurably(machine.Take(&w.unsyncedBytes), func() { w.file.syncedCount = len(w.file.appends) })
}

func (w *wal) Close() {}

// writeDurably calls write unless the disk fails, and makes the event loop wait for an fsync of byteCount bytes.
func (n *node) writeDurably(byteCount int, write func()) error {
	if n.writeError == nil {
		write()
		n.host.BlockLoop(n.host.WriteDisk(byteCount))
	}
	return n.writeError
}

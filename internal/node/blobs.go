package node

import (
	"sync"

	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// blobCache holds the open files and Merkle trees of the checkpoints and
// aggregates that peers download. It has at most one entry per stored file, and
// is safe for concurrent use.
type blobCache struct {
	mutex   sync.Mutex
	entries map[blobKey]*blobEntry
}

type blobKey struct {
	kind  modelstore.Kind
	round uint64
}

type blobEntry struct {
	file store.File // nil until a peer asks; requires blobCache.mutex
	// tree is set by the writer of the file, or else computed on the first request.
	treeOnce sync.Once
	tree     *merkle.Tree
}

// addTree records the tree of a file that is about to be written.
func (c *blobCache) addTree(kind modelstore.Kind, round uint64, tree *merkle.Tree) {
	entry := new(blobEntry)
	entry.treeOnce.Do(func() { entry.tree = tree })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replaceEntry(blobKey{kind, round}, entry)
}

// replaceEntry requires c.mutex. A nil entry deletes the key.
func (c *blobCache) replaceEntry(key blobKey, entry *blobEntry) {
	if previous := c.entries[key]; previous != nil && previous.file != nil {
		previous.file.Close()
	}
	if c.entries == nil {
		c.entries = map[blobKey]*blobEntry{}
	}
	if c.entries[key] = entry; entry == nil {
		delete(c.entries, key)
	}
}

func (c *blobCache) evict(isEvicted func(blobKey) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key := range c.entries {
		if isEvicted(key) {
			c.replaceEntry(key, nil)
		}
	}
}

func (c *blobCache) evictFile(kind modelstore.Kind, round uint64) {
	c.evict(func(key blobKey) bool { return key == blobKey{kind, round} })
}

func (c *blobCache) evictMissing(files *modelstore.Files) {
	c.evict(func(key blobKey) bool { return !files.Exists(key.kind, key.round) })
}

func (c *blobCache) close() { c.evict(func(blobKey) bool { return true }) }

// openFile returns nil if the file is not stored.
func (c *blobCache) openFile(files *modelstore.Files, key blobKey) (*blobEntry, store.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if entry == nil || entry.file == nil {
		file, err := files.Open(key.kind, key.round)
		if err != nil {
			return nil, nil
		}
		if entry == nil {
			entry = new(blobEntry)
			c.replaceEntry(key, entry)
		}
		entry.file = file
	}
	return entry, entry.file
}

// openBlob is payload.Options.OpenBlob.
func (n *Node) openBlob(id payload.BlobID) *payload.Blob {
	key := blobKey{modelstore.Checkpoint, id.Round}
	if id.Kind == payload.BlobAggregate {
		key.kind = modelstore.Aggregate
	}
	entry, file := n.blobs.openFile(n.modelFiles, key)
	if entry == nil {
		return nil
	}
	config := n.chain.Head().GetConfig(id.Round)
	layout := model.CheckpointBlob(config)
	if key.kind == modelstore.Aggregate {
		layout = payload.GetAggregateLayout(config, id.Round)
	}
	entry.treeOnce.Do(func() { entry.tree = hashFile(layout, file) })
	if entry.tree == nil {
		return nil
	}
	return &payload.Blob{Layout: layout, Tree: entry.tree, Data: file}
}

// hashFile returns the tree of a file, or nil if it cannot be read in full.
func hashFile(layout merkle.Blob, file store.File) *merkle.Tree {
	leaves := make([]signing.Hash, layout.ChunkCount())
	buffer := make([]byte, layout.ChunkSize)
	for index := range leaves {
		start, end := layout.ChunkRange(index)
		chunk := buffer[:end-start]
		if count, _ := file.ReadAt(chunk, start); count < len(chunk) {
			return nil
		}
		leaves[index] = layout.HashChunk(index, chunk)
	}
	return merkle.NewTree(leaves)
}

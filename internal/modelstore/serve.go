package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

var errBlobNotFound = errors.New("blob not found")

// indexRetryDelay bounds the work that requests cause for a file that cannot be read in full.
const indexRetryDelay = 5 * time.Second

// servedFile is a file that a peer has asked for. If it is readable it is hashed once, whatever peers request.
type servedFile struct {
	file     store.File
	getIndex func() fileIndex
	// reportOnce keeps requests for a damaged chunk from causing more than one check of the file.
	reportOnce sync.Once
	// retryTime is when an empty index expires, or nil.
	retryTime atomic.Pointer[time.Time]
}

// fileIndex holds the Merkle trees of a file. It is empty if the file cannot be read in full.
type fileIndex struct {
	// root is the hash of a fragment, or the root of an aggregate.
	root     signing.Hash
	sections []section
	// manifest is nil unless the file is an aggregate of several parts.
	manifest *blob.Buffer
}

// section is one blob in a file.
type section struct {
	offset int64
	layout merkle.Blob
	tree   *merkle.Tree
}

// ServeChunk answers a call on the blob channel. It reads and hashes at most one chunk, besides indexing a file once.
func (s *Store) ServeChunk(_ context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
	id, chunkIndex, err := blob.DecodeRequest(request)
	if err != nil {
		return nil, err
	}
	head, chunk := s.history.Chain.GetHead(), chunkID{id, chunkIndex}
	if !s.budgets.admit(time.Now(), head.CertifiedRound, peer, chunk, head.Config.IsFull(peer) && s.options.IsPastDeadline()) {
		return nil, errOverBudget
	}
	response, err := s.readResponse(id, chunkIndex)
	if err == nil {
		s.leases.renewLease(s.genesis, id.Round, head.CertifiedRound)
		s.budgets.charge(peer, chunk, len(response), s.budgets.getCachedUnit(head.Config, head.CertifiedRound+1))
	}
	return response, err
}

func (s *Store) readResponse(id aggregation.Blob, chunkIndex int) ([]byte, error) {
	if held := s.getBuffer(id); held != nil {
		if response, err := serveFromBuffer(held.Buffer, chunkIndex); err == nil {
			return response, nil
		}
	}
	files := []fileID{newAggregateID(id.Round)}
	if id.Kind == aggregation.BlobCheckpoint {
		files = s.listFragmentFiles(id.Round, id.Index)
	}
	for _, file := range files {
		if response, err := s.serveFromFile(file, id, chunkIndex); err == nil {
			return response, nil
		}
	}
	return nil, errBlobNotFound
}

func serveFromBuffer(buffer *blob.Buffer, chunkIndex int) ([]byte, error) {
	data, tree := buffer.GetContents()
	if data == nil || chunkIndex >= buffer.Layout.GetChunkCount() {
		return nil, errBlobNotFound
	}
	response, chunk := blob.NewResponse(buffer.Layout, tree, chunkIndex)
	copy(chunk, data[chunkIndex*buffer.Layout.ChunkSize:])
	return response, nil
}

func (s *Store) serveFromFile(fileID fileID, id aggregation.Blob, chunkIndex int) ([]byte, error) {
	if int(fileID.fragment) >= len(s.fragments) {
		return nil, errBlobNotFound
	}
	served, err := s.openServedFile(fileID)
	if err != nil {
		return nil, err
	}
	index := served.getIndex()
	if id.Kind == aggregation.BlobManifest && index.manifest != nil && index.root == id.Root {
		return serveFromBuffer(index.manifest, chunkIndex)
	}
	sectionIndex := int(id.Index - fileID.fragment)
	if sectionIndex >= len(index.sections) {
		return nil, errBlobNotFound
	}
	section := index.sections[sectionIndex]
	if section.tree.GetRoot() != id.Root || chunkIndex >= section.layout.GetChunkCount() {
		return nil, errBlobNotFound
	}
	response, chunk := blob.NewResponse(section.layout, section.tree, chunkIndex)
	if leaf, err := section.readChunk(served.file, chunkIndex, chunk); err != nil || leaf != section.tree.Leaves()[chunkIndex] {
		served.reportOnce.Do(func() { s.suspectFile(fileID) })
		return nil, errBlobNotFound
	}
	return response, nil
}

func (s *Store) openServedFile(id fileID) (*servedFile, error) {
	s.servedMutex.Lock()
	defer s.servedMutex.Unlock()
	if served := s.servedFiles[id]; served != nil {
		if retryTime := served.retryTime.Load(); retryTime == nil || time.Now().Before(*retryTime) {
			return served, nil
		}
		served.file.Close()
		delete(s.servedFiles, id)
	}
	file, err := s.files.open(id)
	if err != nil {
		return nil, err
	}
	served, tree := &servedFile{file: file}, s.checkpointTrees[id]
	served.getIndex = sync.OnceValue(func() fileIndex {
		if tree != nil {
			layout := s.history.getLayout(aggregation.Blob{Kind: aggregation.BlobCheckpoint, Index: id.fragment, Round: id.round})
			return fileIndex{root: tree.GetRoot(), sections: []section{{layout: layout, tree: tree}}}
		}
		index := s.indexFile(id, file)
		if len(index.sections) == 0 {
			served.retryTime.Store(new(time.Now().Add(indexRetryDelay)))
		}
		if certified, err := s.getCertifiedBlob(id); err == nil && certified.Root != index.root {
			s.suspectFile(id)
		}
		return index
	})
	s.servedFiles[id] = served
	return served, nil
}

// keepCheckpointTrees keeps the known trees of a new checkpoint while joiners may choose it. Otherwise each peer of a joiner
// would read and hash the whole model, to serve a part of it.
func (s *Store) keepCheckpointTrees(checkpoint aggregation.Model) {
	s.servedMutex.Lock()
	defer s.servedMutex.Unlock()
	oldestRound := aggregation.GetOldestServedCheckpoint(s.genesis, checkpoint.Round)
	maps.DeleteFunc(s.checkpointTrees, func(id fileID, _ *merkle.Tree) bool { return id.round < oldestRound })
	for index, id := range s.listFragments(Checkpoint, checkpoint.Round) {
		s.checkpointTrees[id] = s.findTree(checkpoint.GetCheckpoint(index))
	}
}

func (s *Store) closeServedFile(id fileID) {
	s.servedMutex.Lock()
	defer s.servedMutex.Unlock()
	if served := s.servedFiles[id]; served != nil {
		served.file.Close()
		delete(s.servedFiles, id)
	}
}

// indexFile hashes the contents of id, one chunk per core at a time.
func (s *Store) indexFile(id fileID, contents io.ReaderAt) fileIndex {
	config := s.history.GetConfig(id.round)
	blobs := []aggregation.Blob{{Kind: aggregation.BlobCheckpoint, Index: id.fragment, Round: id.round}}
	if id.kind == Aggregate {
		blobs = aggregation.ListParts(id.round, make([]signing.Hash, aggregation.GetPartCount(config)))
	}
	var index fileIndex
	var offset int64
	for blobIndex := range blobs {
		next := section{offset: offset, layout: GetLayout(config, blobs[blobIndex])}
		var err error
		if next.tree, err = next.buildTree(s.ctx, contents); err != nil {
			return fileIndex{}
		}
		blobs[blobIndex].Root = next.tree.GetRoot()
		index.sections = append(index.sections, next)
		offset += next.layout.Size
	}
	if count, _ := contents.ReadAt(make([]byte, 1), offset); count > 0 {
		return fileIndex{}
	}
	index.root = aggregation.ComputeAggregateRoot(config, blobs)
	if len(blobs) > 1 {
		index.manifest = blob.Wrap(aggregation.GetManifestLayout(config, id.round), aggregation.EncodeManifest(blobs))
	}
	return index
}

// readChunk reads a chunk into the start of buffer, and returns its leaf hash.
func (s section) readChunk(contents io.ReaderAt, chunkIndex int, buffer []byte) (signing.Hash, error) {
	start, end := s.layout.GetChunkRange(chunkIndex)
	chunk := buffer[:end-start]
	if count, err := contents.ReadAt(chunk, s.offset+start); count < len(chunk) {
		return signing.Hash{}, fmt.Errorf("read chunk %d: %w", chunkIndex, err)
	}
	return s.layout.HashChunk(chunkIndex, chunk), nil
}

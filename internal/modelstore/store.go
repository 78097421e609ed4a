// Package modelstore keeps a node's models: one fragment in memory, and on disk the fragments and aggregates from
// which the recent models can be rebuilt. It executes the jobs of package aggregation, and serves blobs to peers.
//
// The files have no checksum, because certificates commit to their contents. Every use compares a file with its
// certificate, and a damaged one is rebuilt or fetched again.
package modelstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// maxQueuedChecks bounds the files per fragment that wait for repairFiles.
const maxQueuedChecks = 64

// Pieces reads the plaintext of the open round's updates. A read fails if the stored bytes are damaged.
type Pieces interface {
	OpenPiece(round uint64, participant genesis.Participant, payloadHash signing.Hash, stripe int) (io.ReaderAt, error)
}

// Options configures a Store. The functions are called concurrently, and never by a method of the Store's caller.
type Options struct {
	FS        store.FS
	Chain     *chain.Chain
	Key       signing.PublicKey
	Retention Retention
	Pieces    Pieces
	Logger    *slog.Logger
	// Call sends a request on the blob channel and waits for the response.
	Call func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error)
	// Post runs input on the goroutine that drives the machine and calls Execute. It drops input if the node stops.
	Post func(input func(now time.Duration, machine aggregation.JobHandler))
	// IsPastDeadline reports whether the open round has passed its deadline. Only ServeChunk calls it.
	IsPastDeadline func() bool
	// ListRequiredPins, which may be nil, returns the rounds that the node's approvals of pending rollbacks oblige it to pin.
	ListRequiredPins func() []uint64
	// ReportDiskFailure is told of each failed write of the current model's files, which the Store then repeats.
	ReportDiskFailure func(error)
}

// Store is safe for concurrent use, except for Execute.
type Store struct {
	options Options
	history History
	files   *Files
	// genesis is the config of round 0, which fixes the fragments.
	genesis   *genesis.Config
	fragments []genesis.Fragment
	current   currentFragment
	// trees has, by fragment, the tree of a recent version or nil.
	trees               []atomic.Pointer[merkle.Tree]
	partialRoundAtStart uint64

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	// These fields belong to the goroutine that calls Execute. finalized is the base of the next Step.
	finalized         aggregation.Model
	cancelComputation context.CancelFunc
	// lastTask is closed when the last task that runInOrder started has ended.
	lastTask chan struct{}

	mutex      sync.Mutex
	buffers    map[aggregation.Blob]*heldBlob
	retrievals map[aggregation.Blob]*retrieval
	// writeError is the failure that repeatUntilDurable is retrying, or nil.
	writeError error

	servedMutex sync.Mutex
	servedFiles map[fileID]*servedFile
	// checkpointTrees holds certified trees of recent checkpoints, or nil. servedMutex guards it too.
	checkpointTrees map[fileID]*merkle.Tree

	budgets budgets
	leases  leases

	suspectFiles chan fileID
	queuedFiles  sync.Map // Its keys are the elements of suspectFiles, and the files that wait in requeueFile.
	// These fields belong to the tasks of runInOrder. fragmentBuffer is the memory of each current fragment in turn.
	fragmentBuffer []byte
	load           unfinishedLoad
	// interruptedDownloads is the result of listInterruptedDownloads, until resumeDownloads takes it.
	interruptedDownloads map[string]fileID
	scrubbedRound        uint64

	// finalizedRounds holds the newest round that backfillFiles has not taken yet.
	finalizedRounds chan uint64
}

// Open returns the Store of a data directory, and the newest certified model that its files give, or nil.
func Open(options Options) (*Store, *aggregation.Model, error) {
	files, err := OpenFiles(options.FS)
	if err != nil {
		return nil, nil, err
	}
	s := &Store{
		options: options, history: History{options.Chain}, files: files,
		cancelComputation: func() {},
		lastTask:          make(chan struct{}),
		buffers:           map[aggregation.Blob]*heldBlob{},
		servedFiles:       map[fileID]*servedFile{},
		checkpointTrees:   map[fileID]*merkle.Tree{},
		retrievals:        map[aggregation.Blob]*retrieval{},
		finalizedRounds:   make(chan uint64, 1),
	}
	s.genesis = s.history.GetConfig(0)
	s.fragments = s.genesis.Fragments()
	s.trees = make([]atomic.Pointer[merkle.Tree], len(s.fragments))
	s.suspectFiles = make(chan fileID, maxQueuedChecks*len(s.fragments))
	s.budgets.fragmentCount = len(s.fragments)
	close(s.lastTask)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	held, err := s.restoreModel()
	if err != nil {
		return nil, nil, err
	}
	if held != nil {
		s.finalized = *held
		s.requestBackfill(held.Round)
	}
	s.interruptedDownloads = files.listInterruptedDownloads()
	s.partialRoundAtStart = s.findPartialCheckpoint(held)
	s.load.job.Round = s.partialRoundAtStart
	s.goroutines.Go(s.repairFiles)
	s.goroutines.Go(s.backfillFiles)
	return s, held, nil
}

// Close waits for the running jobs. Options.Post must no longer block, and ServeChunk no longer be called.
func (s *Store) Close() {
	s.cancel()
	s.goroutines.Wait()
	for id := range s.servedFiles {
		s.closeServedFile(id)
	}
	for _, held := range s.buffers {
		held.close()
	}
}

func (s *Store) getFragmentIndex(round uint64) uint8 { return uint8(s.genesis.FragmentIndex(round)) }

// isLightNode reports whether the key is that of a light node both in round and in the newest config. A key that a
// change replaces or removes therefore deletes no checkpoint that a full node keeps.
func (s *Store) isLightNode(round uint64) bool {
	head := s.options.Chain.GetHead()
	for _, config := range []*genesis.Config{head.GetConfig(round), head.Config} {
		if self, isMember := config.FindParticipant(s.options.Key); !isMember || config.IsFull(self) {
			return false
		}
	}
	return true
}

// Reopen succeeds if the files can be stored again after a disk failure. A write that the Store repeats may need more
// space than a probe of the disk.
func (s *Store) Reopen() error {
	if err := s.options.FS.MkdirAll(directory); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.writeError
	for _, held := range s.buffers {
		err = cmp.Or(err, held.getWriteError())
	}
	return err
}

func (s *Store) writeFile(id fileID, contents io.Reader) error {
	defer s.closeServedFile(id)
	return s.files.copy(id, contents)
}

// removeFiles deletes those of ids that exist.
func (s *Store) removeFiles(ids ...fileID) (err error) {
	for _, id := range ids {
		err = errors.Join(err, s.options.FS.RemoveAll(id.String()))
		s.closeServedFile(id)
	}
	return err
}

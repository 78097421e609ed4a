// Package chunkstore holds the sealed segments of the open round on disk, and executes the jobs of package dispersal on them.
//
// No stored byte is sent, audited or aggregated without a check against the checksum that was taken when its segment was
// verified. A segment that fails the check is forgotten and its chunk reported, so that the node fetches it again.
package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

var (
	// ErrClosed reports that the round is not open.
	ErrClosed = errors.New("chunkstore: round is closed")
	// ErrDamaged reports that a chunk is absent, or differs from what was stored.
	ErrDamaged = errors.New("chunkstore: stored chunk is damaged")
)

// Auditor judges the plaintext of one round's updates. *audit.Round implements it.
type Auditor interface {
	AddHeader(certificate.Header) []audit.Verdict
	AddPiece(header certificate.Header, stripe int, piece []byte) []audit.Verdict
}

// Options configures a Store.
type Options struct {
	FS store.FS
	// Directory holds one chunk file per round and the watermark file, and nothing else.
	Directory string
	// SendSegments sends a message of the payload channel, and blocks while the peer's connection is full.
	SendSegments func(ctx context.Context, peer genesis.Participant, message []byte) error
	// Notify tells the caller to call Round.TakeResults. It must not block.
	Notify func()
}

// Store has at most one open round. It and its rounds are safe for concurrent use.
type Store struct {
	Options
	round atomic.Pointer[Round]
}

// New returns a Store without a round.
func New(options Options) *Store { return &Store{Options: options} }

// Arrival holds the arguments of dispersal.Round.HandleSegment.
type Arrival struct {
	Peer     genesis.Participant
	Segment  update.SegmentID
	IsStored bool
}

// Results is what a round has produced since the previous TakeResults.
type Results struct {
	Arrivals []Arrival
	Damaged  []update.ChunkID
	// Audits are the completed jobs, without the stripes that were damaged. The pieces of Verdicts are durable.
	Audits   []dispersal.Audit
	Verdicts []audit.Verdict
	// Err is the first disk failure. No verdict follows it.
	Err error
}

// payload is what the round has of one payload. Its fields require Round.mutex.
type payload struct {
	isExpected bool
	root       signing.Hash
	segments   []*storedSegment // by index
	cipher     *update.Cipher
}

// Round is the chunks of one round.
type Round struct {
	update.Format
	store   *Store
	auditor Auditor
	file    *chunkFile

	ctx    context.Context
	cancel context.CancelFunc
	// users counts the goroutines that use file or auditor.
	users sync.WaitGroup

	mutex    sync.Mutex
	payloads map[update.ID]*payload
	// uploads holds the unsent segments of each peer that has a sending goroutine.
	uploads    map[genesis.Participant][]update.SegmentID
	audits     []auditJob
	isAuditing bool
	results    Results
}

// OpenRound opens a round, with the chunks that an earlier process stored for it, and deletes the files of earlier rounds.
// auditor is nil if the node gives no verdicts.
func (s *Store) OpenRound(format update.Format, auditor Auditor) (*Round, error) {
	r := &Round{
		Format: format, store: s, auditor: auditor,
		payloads: map[update.ID]*payload{}, uploads: map[genesis.Participant][]update.SegmentID{},
	}
	if err := r.openFile(); err != nil {
		return nil, fmt.Errorf("open the payloads of round %d: %w", format.Round, err)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.syncFileName()
	if open := s.round.Swap(r); open != nil {
		panic(fmt.Sprintf("chunkstore: round %d opens while round %d is open", r.Round, open.Round))
	}
	if len(r.file.unreadableOffsets) > 0 {
		r.users.Go(r.retryUnreadableSlots)
	}
	return r, nil
}

// Close waits for the round's goroutines. With isObsolete it discards the chunks, which is safe once the round's model is certified.
func (r *Round) Close(isObsolete bool) error {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.users.Wait()
	r.store.round.Store(nil)
	if err := r.closeFile(isObsolete); err != nil {
		return fmt.Errorf("close the payloads of round %d: %w", r.Round, err)
	}
	return nil
}

// runIfOpen runs task, for which Close waits, or returns ErrClosed.
func (r *Round) runIfOpen(task func() error) error {
	r.mutex.Lock()
	if r.ctx.Err() != nil {
		r.mutex.Unlock()
		return ErrClosed
	}
	r.users.Add(1)
	r.mutex.Unlock()
	defer r.users.Done()
	return task()
}

// Execute starts jobs, and does not block.
func (r *Round) Execute(jobs *dispersal.Jobs) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range jobs.Expected {
		r.getPayload(id).isExpected = true
	}
	for _, key := range jobs.Keys {
		r.getPayload(key.ID).cipher = update.NewCipher(r.GetOrigin(key.Participant), key.Reveal.GetKey())
	}
	for _, send := range jobs.Sends {
		r.queueUpload(send)
	}
	r.queueAudits(jobs)
}

// TakeResults returns and clears the results. Err stays set.
func (r *Round) TakeResults() Results {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	results := r.results
	r.results = Results{Err: results.Err}
	return results
}

func (r *Round) addResults(add func(*Results)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.results.Err == nil {
		add(&r.results)
		r.store.Notify()
	}
}

// reportFailure records err, if it is not nil, as a disk failure and returns it.
func (r *Round) reportFailure(err error) error {
	if err != nil {
		err = fmt.Errorf("payloads of round %d: %w", r.Round, err)
		r.addResults(func(results *Results) { results.Err = err })
	}
	return err
}

// getPayload requires r.mutex.
func (r *Round) getPayload(id update.ID) *payload {
	if r.payloads[id] == nil {
		r.payloads[id] = &payload{segments: make([]*storedSegment, r.SegmentCount)}
	}
	return r.payloads[id]
}

// ListStored returns dispersal.RoundOptions.Stored.
func (r *Round) ListStored() map[update.ID]update.ChunkSet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored := map[update.ID]update.ChunkSet{}
	for id, p := range r.payloads {
		for index := range r.ChunkCount {
			if start, end := r.GetSegmentRange(index); !slices.Contains(p.segments[start:end], nil) {
				stored[id] |= 1 << index
			}
		}
	}
	return stored
}

// StorePayload makes an own payload durable. It writes only the segments that are absent or damaged.
func (r *Round) StorePayload(sealed *update.Payload) error {
	return r.runIfOpen(func() error {
		missingFrames := slices.DeleteFunc(slices.Clone(sealed.Frames), r.isIntact)
		for frames := range slices.Chunk(missingFrames, r.file.getBatchSize()) {
			if err := r.storeFrames(frames, slices.Repeat([]signing.Hash{sealed.Reveal.GetRoot()}, len(frames))); err != nil {
				return err
			}
		}
		return r.reportFailure(r.syncWrites(r.file.writeCount.Load()))
	})
}

// Sync makes the stored segments of the open round durable.
func (s *Store) Sync() error {
	r := s.round.Load()
	if r == nil {
		return ErrClosed
	}
	return r.runIfOpen(func() error { return r.reportFailure(r.syncWrites(r.file.writeCount.Load())) })
}

// isIntact reports whether frame is stored and passes its checksums.
func (r *Round) isIntact(frame update.Frame) bool {
	id := frame.GetID()
	r.mutex.Lock()
	segment := r.getPayload(id.ID).segments[id.Index]
	r.mutex.Unlock()
	if segment == nil {
		return false
	}
	buffer := getScratch(len(frame))
	defer scratchPool.Put(buffer)
	return r.readBlocks(*buffer, id, segment, 0) == nil
}

// FindKey returns the reveal of an own payload, if any of its segments is stored.
func (r *Round) FindKey(id update.ID, key update.SealKey) (dispersal.Key, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	root := r.getPayload(id).root
	return dispersal.Key{ID: id, Reveal: update.NewReveal(root, key)}, !root.IsZero()
}

// OpenPiece returns a reader of the plaintext of a piece. Its reads fail with ErrDamaged or ErrClosed, or with a disk failure.
func (s *Store) OpenPiece(round uint64, participant genesis.Participant, payloadHash signing.Hash, stripe int) (io.ReaderAt, error) {
	r := s.round.Load()
	if r == nil || r.Round != round {
		return nil, ErrClosed
	}
	return r.openPiece(update.ID{Participant: participant, PayloadHash: payloadHash}, stripe)
}

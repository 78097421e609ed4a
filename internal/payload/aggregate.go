package payload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// Aggregate is the mean of a round's accepted updates. The caller must not modify it.
type Aggregate struct {
	// Data is the concatenation of the stripe results, the contents of a BlobAggregate.
	Data []byte
	// Results holds each stripe's part of Data, as model.State.Apply takes it.
	Results [][]byte
	// Tree is the Merkle tree of Data under GetAggregateLayout. Its root is the aggregate root.
	Tree *merkle.Tree
}

func getRules(config *genesis.Config) model.Rules {
	return model.NewRules(config, availability.GetStripeCount(config))
}

// GetAggregateLayout returns the size and chunking of a round's BlobAggregate.
func GetAggregateLayout(config *genesis.Config, round uint64) merkle.Blob {
	layout, size := GetCodecLayout(config), 0
	for stripeIndex := range layout.StripeCount {
		size += getRules(config).ResultSize(stripeIndex)
	}
	return merkle.Blob{Context: signing.NewMessage("aggregate", config.NetworkID).Uint64(round), Size: int64(size), ChunkSize: targetChunkBytes}
}

// SplitAggregate returns each stripe's part of data, which must have the size of GetAggregateLayout.
func SplitAggregate(config *genesis.Config, data []byte) [][]byte {
	layout := GetCodecLayout(config)
	results := make([][]byte, layout.StripeCount)
	for stripeIndex := range results {
		size := getRules(config).ResultSize(stripeIndex)
		results[stripeIndex], data = data[:size:size], data[size:]
	}
	return results
}

// FetchAggregate downloads the aggregate of a round whose root is certified. See FetchBlob.
func (s *Service) FetchAggregate(ctx context.Context, config *genesis.Config, round uint64, root signing.Hash) (*Aggregate, error) {
	layout := GetAggregateLayout(config, round)
	data := make([]byte, layout.Size)
	tree, err := s.FetchBlob(ctx, BlobID{BlobAggregate, round, root}, layout, Buffer(data))
	if err != nil {
		return nil, err
	}
	return &Aggregate{Data: data, Results: SplitAggregate(config, data), Tree: tree}, nil
}

// Buffer is an in-memory destination of FetchBlob. Its length must be the blob's size.
type Buffer []byte

// WriteAt implements io.WriterAt.
func (b Buffer) WriteAt(data []byte, offset int64) (int, error) { return copy(b[offset:], data), nil }

// aggregation is the state of a round after its decision. Its fields require Round.mutex.
type aggregation struct {
	isStarted bool
	accepted  []*update
	aggregate Aggregate
	// results is indexed by stripe. An entry is set once its part of aggregate.Data is final.
	results []*Blob
	// fetched holds the stripes whose attested result is being downloaded, or has been.
	fetched availability.StripeSet
	// assigned holds the stripes whose accepted pieces are being fetched, and computed those computed here.
	assigned, computed availability.StripeSet
	// isDone is closed when aggregate is complete or err is set.
	isDone chan struct{}
	err    error
	wakeup chan struct{}

	attestations
	// shortfallFor is the idle time since half of the full nodes attested.
	shortfallFor time.Duration
	// step is the last takeover step. The next one is due when shortfallFor reaches nextStepAt.
	step       int
	nextStepAt time.Duration
}

func newAggregation(layout *availability.Layout) aggregation {
	return aggregation{
		results:      make([]*Blob, layout.Count()),
		isDone:       make(chan struct{}),
		wakeup:       make(chan struct{}, 1),
		attestations: newAttestations(layout),
	}
}

func (a *aggregation) wake() {
	select {
	case a.wakeup <- struct{}{}:
	default:
	}
}

// finish unblocks Aggregate.
func (a *aggregation) finish(err error) {
	select {
	case <-a.isDone:
	default:
		a.err = err
		close(a.isDone)
	}
}

// Aggregate returns the mean of the updates that the round's decided table accepts. It computes the
// stripes that this full node holds, after fetching any accepted piece that it lacks, and downloads
// the other stripes' results once enough holders attest them. It never skips an update: it waits until
// ctx ends, the round is closed or the disk fails. Every call must pass the same table.
//
// After the first call the node fetches only accepted updates, and it keeps serving, attesting and
// taking over until the round is closed.
func (r *Round) Aggregate(ctx context.Context, table certificate.Table) (*Aggregate, error) {
	if !r.isFull() {
		return nil, errors.New("payload: a light node cannot aggregate")
	}
	r.startAggregation(table)
	select {
	case <-r.aggregation.isDone:
		if r.aggregation.err != nil {
			return nil, r.aggregation.err
		}
		return &r.aggregation.aggregate, nil
	case <-r.ctx.Done():
		return nil, ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *Round) startAggregation(table certificate.Table) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	a := &r.aggregation
	if a.isStarted {
		return
	}
	a.isStarted, a.nextStepAt = true, r.timeouts.attestationStep
	a.aggregate.Data = make([]byte, GetAggregateLayout(r.config, r.number).Size)
	a.aggregate.Results = SplitAggregate(r.config, a.aggregate.Data)
	for _, u := range r.updates {
		u.needed = 0
	}
	for _, participant := range table.Accepted() {
		u := r.getUpdate(updateKey{participant, table[participant].PayloadHash})
		u.isAccepted = true
		a.accepted = append(a.accepted, u)
		if participant == r.self {
			r.announceChunks(participant, u.stored)
		}
	}
	// A node that took over most of a stripe is among the holders that are needed to attest it.
	stripes := r.startStripes
	for stripeIndex := range (r.layout.Stripes() &^ stripes).All() {
		heldCount := 0
		for _, u := range a.accepted {
			if u.heldStripes.Contains(stripeIndex) {
				heldCount++
			}
		}
		if 2*heldCount > len(a.accepted) {
			stripes = stripes.With(stripeIndex)
		}
	}
	r.assignStripes(stripes)
	r.fetchAttestedResults(r.layout.Stripes())
	r.startGoroutine(r.computeResults)
}

// assignStripes fetches every accepted piece of stripes, in order to compute their results.
func (r *Round) assignStripes(stripes availability.StripeSet) {
	r.aggregation.assigned |= stripes
	chunks := r.geometry.getChunks(stripes)
	for _, u := range r.aggregation.accepted {
		r.addNeededChunks(u, chunks)
	}
	r.requestFromAllPeers()
	r.aggregation.wake()
}

// getComputableStripes returns the stripes of which all accepted pieces are stored.
func (r *Round) getComputableStripes() availability.StripeSet {
	stored := r.geometry.getAllChunks()
	for _, u := range r.aggregation.accepted {
		stored &= u.stored
	}
	var stripes availability.StripeSet
	for stripeIndex := range r.layout.Count() {
		if r.geometry.getPieceChunks(stripeIndex)&^stored == 0 {
			stripes = stripes.With(stripeIndex)
		}
	}
	return stripes
}

// computeResults computes each stripe as soon as its pieces are stored.
func (r *Round) computeResults() {
	a := &r.aggregation
	for {
		r.mutex.Lock()
		stripes := r.getComputableStripes() &^ a.computed
		if r.output.Err != nil {
			a.finish(r.output.Err)
			r.mutex.Unlock()
			return
		}
		if stripes == 0 && a.assigned&^a.computed == 0 {
			r.publishAttestation()
		}
		r.mutex.Unlock()
		for stripeIndex := range stripes.All() {
			if !r.isClosed() {
				r.computeResult(stripeIndex)
			}
		}
		if stripes != 0 {
			a.wake()
		}
		select {
		case <-a.wakeup:
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *Round) computeResult(stripeIndex int) {
	a := &r.aggregation
	pieces := make([]io.ReaderAt, len(a.accepted))
	for index, u := range a.accepted {
		pieces[index] = pieceReader{r, u, stripeIndex}
	}
	result, err := getRules(r.options.Config).AggregateStripe(stripeIndex, pieces)
	if err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.reportFailure(fmt.Errorf("aggregate stripe %d: %w", stripeIndex, err))
		return
	}
	if alter := r.service.options.Hooks.AlterStripeResult; alter != nil {
		result = alter(r.number, stripeIndex, result)
	}
	var tree *merkle.Tree
	if r.layout.Count() > 1 {
		tree = r.getResultLayout(stripeIndex).BuildTree(result)
	}

	r.mutex.Lock()
	a.computed = a.computed.With(stripeIndex)
	if tree != nil {
		a.addOwn(stripeIndex, tree.Root())
	}
	r.mutex.Unlock()
	r.storeResult(stripeIndex, result, tree)
}

func (r *Round) getResultLayout(stripeIndex int) merkle.Blob {
	return merkle.Blob{
		Context:   signing.NewMessage("stripe-result", r.config.NetworkID).Uint64(r.number).Uint32(uint32(stripeIndex)),
		Size:      int64(getRules(r.options.Config).ResultSize(stripeIndex)),
		ChunkSize: targetChunkBytes,
	}
}

// storeResult keeps the first result of a stripe, and completes the aggregate with the last stripe.
func (r *Round) storeResult(stripeIndex int, result []byte, tree *merkle.Tree) {
	a := &r.aggregation
	r.mutex.Lock()
	isComplete := false
	if a.results[stripeIndex] == nil {
		stored := a.aggregate.Results[stripeIndex]
		copy(stored, result)
		a.results[stripeIndex] = &Blob{Layout: r.getResultLayout(stripeIndex), Tree: tree, Data: bytes.NewReader(stored)}
		isComplete = !slices.Contains(a.results, nil)
	}
	r.mutex.Unlock()
	if isComplete {
		tree := GetAggregateLayout(r.config, r.number).BuildTree(a.aggregate.Data)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		a.aggregate.Tree = tree
		a.finish(nil)
	}
}

// fetchAttestedResults starts to download those of stripes that have enough matching attestations and
// that this node cannot compute.
func (r *Round) fetchAttestedResults(stripes availability.StripeSet) {
	a := &r.aggregation
	for stripeIndex := range (stripes &^ a.fetched).All() {
		root, _, ok := r.findAttestedRoot(stripeIndex)
		if !ok || r.getComputableStripes().Contains(stripeIndex) {
			continue
		}
		a.fetched = a.fetched.With(stripeIndex)
		if abandoned := a.assigned &^ r.startStripes; abandoned.Contains(stripeIndex) {
			// The takeover has become unnecessary, and would compete with the download of the results.
			a.assigned &^= availability.StripeSet(0).With(stripeIndex)
			for _, u := range a.accepted {
				u.needed &^= r.geometry.getPieceChunks(stripeIndex) &^ u.relayed
			}
		}
		roots := slices.Clone(a.roots[stripeIndex])
		r.startGoroutine(func() {
			layout := r.getResultLayout(stripeIndex)
			result := make(Buffer, layout.Size)
			hasAttested := func(creator int) bool { return roots[creator] == root }
			// It fails only when the round is closed.
			if tree, err := r.service.fetchBlobFrom(r.ctx, BlobID{BlobStripeResult, r.number, root}, layout, result, r.topology, hasAttested); err == nil {
				r.storeResult(stripeIndex, result, tree)
			}
		})
	}
}

// advanceAggregation takes over the stripes whose attestations fall short.
func (r *Round) advanceAggregation(idleTime time.Duration) {
	a := &r.aggregation
	if !a.isStarted || r.layout.Count() == 1 {
		return
	}
	// Some assigned stripe lacks pieces: the others must not wait for it.
	if a.unpublishedFor += r.timeouts.tick; a.unpublishedFor >= r.timeouts.attestationStep/2 && r.getComputableStripes()&^a.computed == 0 {
		r.publishAttestation()
	}
	if 2*a.attesterCount >= r.layout.NodeCount() {
		a.shortfallFor += idleTime
	} else {
		a.shortfallFor += idleTime / slowTakeoverFactor
	}
	if a.shortfallFor < a.nextStepAt {
		return
	}
	a.step++
	weights := r.rateAttesters()
	var stripes availability.StripeSet
	shortCount := 0
	for stripeIndex := range r.layout.Count() {
		if _, _, isAttested := r.findAttestedRoot(stripeIndex); isAttested {
			continue
		}
		shortCount++
		agrees := a.matchRoot(stripeIndex, a.findLeadingRoot(stripeIndex, weights))
		if !a.assigned.Contains(stripeIndex) && r.shouldTakeOver(stripeIndex, a.step, agrees, func(creator int) bool { return weights[creator] > 1 }) {
			stripes = stripes.With(stripeIndex)
		}
	}
	// A holder takes over at most about as many stripes as it holds.
	pieceCount := len(a.accepted) * min(shortCount, r.baseDepth*r.layout.Count()/r.layout.NodeCount()+1)
	a.nextStepAt = a.shortfallFor + r.timeouts.attestationStep + min(r.estimateDownloadTime(pieceCount), r.config.Settings.Period()/4)
	if stripes != 0 {
		r.assignStripes(stripes)
	}
}

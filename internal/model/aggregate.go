package model

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

const (
	// MaxUpdateCount is the largest number of updates whose weighted sums fit an int32.
	MaxUpdateCount = 1 << 14

	// A tile is the same range of groups from every piece. tileBytes bounds its
	// memory and maxTileGroups keeps several tiles in a stripe of few updates;
	// it is odd so that the pieces do not map to the same cache sets.
	tileBytes     = 8 << 20
	maxTileGroups = 127

	// Any block may have 4 times the typical norm: Adam moves a rarely used embedding row or expert much
	// further than a dense block (journal/aggregate.md).
	typicalNormMargin = 2 << codec.KeyMantissaBits
)

// tileSlots bounds the tiles in memory over all concurrent AggregateStripe calls.
var tileSlots = make(chan struct{}, min(runtime.GOMAXPROCS(0), 32))

var tilePool = sync.Pool{New: func() any { return new(tile) }}

// tile is the working memory of one goroutine.
type tile struct {
	data   []byte
	kernel groupKernel
}

// stripeJob is one AggregateStripe call.
type stripeJob struct {
	Rules
	stripe int
	pieces []io.ReaderAt
	// No block is clipped below minBound.
	minBound codec.NormKey
	pieceClip
	result []byte
}

// AggregateStripe returns a stripe's result: the mean of the accepted updates'
// pieces, after clipping each piece and each block to norms that faulty labs cannot raise. It
// reads each piece's trailer, then the rest once, in tiles and on all cores. The
// result depends on neither the order of pieces nor the number of cores. If
// there are too few pieces to move the model, it reads none.
func (r Rules) AggregateStripe(stripe int, pieces []io.ReaderAt) ([]byte, error) {
	if len(pieces) > MaxUpdateCount {
		return nil, fmt.Errorf("aggregate of %d updates exceeds the limit of %d", len(pieces), MaxUpdateCount)
	}
	if r.ProtocolVersion == 1 && len(pieces) > 0 {
		return nil, fmt.Errorf("aggregate has %d updates, expected none under protocol_version 1", len(pieces))
	}
	job := stripeJob{Rules: r, stripe: stripe, pieces: pieces, result: make([]byte, r.ResultSize(stripe))}
	var gain uint32
	if len(pieces) >= getMinUpdateCount(r.MemberCount) {
		masses, err := job.aggregateBlocks()
		if err != nil {
			return nil, fmt.Errorf("aggregate stripe %d: %w", stripe, err)
		}
		gain = job.limitGain(r.computeGain(masses))
	}
	putResultHeader(job.result, r.ProtocolVersion, len(pieces), gain)
	return job.result, nil
}

// computeGain returns the factor that keeps nearly empty pieces from diluting the mean. A piece with less than half
// of the reference mass counts as a fraction of an update, but no more labs are discounted than could be absent or faulty.
func (r Rules) computeGain(masses []uint64) uint32 {
	slices.Sort(masses)
	reference := masses[r.getReferenceRank(len(masses))]
	var effectiveCount uint64
	for _, mass := range masses {
		if 2*mass >= reference {
			effectiveCount += unitGain
		} else {
			effectiveCount += 2 * unitGain * mass / reference
		}
	}
	minCount := max(len(masses)-r.getMaxFaultyCount(), getMinUpdateCount(r.MemberCount))
	return uint32(uint64(len(masses)) * unitGain * unitGain / max(effectiveCount, uint64(minCount)*unitGain))
}

// aggregateBlocks fills the blocks of j.result, and returns each piece's mass: the sum of its blocks' weights.
func (j *stripeJob) aggregateBlocks() ([]uint64, error) {
	if err := j.readTrailers(); err != nil {
		return nil, err
	}
	blockCount := j.Layout.BlockCount(j.stripe)
	tileBlocks := codec.GroupBlocks * min(tileBytes/codec.GroupBytes/len(j.pieces), maxTileGroups)
	var (
		mutex      sync.Mutex
		firstError error
		masses     = make([]uint64, len(j.pieces))
	)
	parallel.ForEach((blockCount+tileBlocks-1)/tileBlocks, func(tileIndex int) {
		tileSlots <- struct{}{}
		defer func() { <-tileSlots }()
		tile := tilePool.Get().(*tile)
		defer tilePool.Put(tile)
		err := j.aggregateTile(tile, tileIndex*tileBlocks, min((tileIndex+1)*tileBlocks, blockCount))

		mutex.Lock()
		defer mutex.Unlock()
		firstError = cmp.Or(firstError, err)
		for index := range masses {
			for _, mass := range &tile.kernel.masses[index] {
				masses[index] += uint64(mass)
			}
		}
	})
	return masses, firstError
}

func (j *stripeJob) readTrailers() error {
	typicalNorms, pieceNorms := make([]codec.NormKey, len(j.pieces)), make([]codec.NormKey, len(j.pieces))
	encoded := make([]byte, codec.TrailerBytes)
	for index := range j.pieces {
		if err := j.readPiece(index, encoded, j.Layout.PieceSize(j.stripe)-len(encoded)); err != nil {
			return err
		}
		trailer := codec.ReadTrailer(encoded)
		typicalNorms[index], pieceNorms[index] = trailer.TypicalNorm, trailer.PieceNorm
	}
	rank := j.getReferenceRank(len(j.pieces))
	if typicalNorm := slices.Sorted(slices.Values(typicalNorms))[rank]; typicalNorm != 0 {
		j.minBound = typicalNorm + typicalNormMargin
	}
	j.pieceClip = newPieceClip(pieceNorms, rank)
	return nil
}

func (j *stripeJob) readPiece(index int, buffer []byte, offset int) error {
	if count, err := j.pieces[index].ReadAt(buffer, int64(offset)); count < len(buffer) {
		return fmt.Errorf("read %d bytes of piece %d at offset %d: %w", len(buffer), index, offset, err)
	}
	return nil
}

// aggregateTile computes the result's blocks [start, end), where start is the
// first block of a group, and leaves their masses in t.kernel.
func (j *stripeJob) aggregateTile(t *tile, start, end int) error {
	updateCount := len(j.pieces)
	t.kernel.reset(updateCount, j.getReferenceRank(updateCount), j.minBound)
	stride := (end - start + codec.GroupBlocks - 1) / codec.GroupBlocks * codec.GroupBytes
	t.data = resizeSlice(t.data, stride*updateCount)
	for index := range updateCount {
		groups := t.data[index*stride:][:stride]
		if err := j.readPiece(index, groups, start/codec.GroupBlocks*codec.GroupBytes); err != nil {
			return err
		}
		reduceScales(groups, j.codeReductions[index])
	}
	cursor := j.Layout.NewBlockCursor()
	for first := start; first < end; first += codec.GroupBlocks {
		groups := t.data[(first-start)/codec.GroupBlocks*codec.GroupBytes:]
		t.kernel.sumGroup(groups, stride)
		for lane := range min(codec.GroupBlocks, end-first) {
			block := getResultBlock(j.result, first+lane)
			if cursor.GetSpan(j.Layout.GlobalBlock(j.stripe, first+lane)).Kind == genesis.Averaged {
				encodeRawResultBlock(block, averageRawBlocks(groups, stride, lane, updateCount, j.getMaxFaultyCount()))
			} else {
				encodeResultBlock(block, &t.kernel.sums[lane], t.kernel.getExponent(lane), updateCount)
			}
		}
	}
	return nil
}

// averageRawBlocks returns the winsorized means of one block of an averaged tensor. Each lies between zero
// and some honest lab's change, so the new value lies between the old one and that lab's: a variance stays non-negative.
func averageRawBlocks(groups []byte, stride, lane, updateCount, faultyCount int) (means [codec.RawBlockSize]float32) {
	columns := make([]float32, codec.RawBlockSize*updateCount)
	for update := range updateCount {
		for position, value := range codec.GetBlock(groups[update*stride:], lane).DecodeRaw() {
			columns[position*updateCount+update] = value
		}
	}
	for position := range means {
		// Sorting also fixes the order of the additions.
		values := columns[position*updateCount:][:updateCount]
		slices.Sort(values)
		low, high := min(values[faultyCount], 0), max(values[updateCount-1-faultyCount], 0)
		var sum float64
		for _, value := range values {
			sum += float64(min(max(value, low), high))
		}
		means[position] = float32(sum / float64(updateCount))
	}
	return means
}

// resizeSlice returns a slice of the given length with unspecified contents.
func resizeSlice[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }

package model

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/weighted"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// MaxUpdateCount is the largest number of updates. Their sums of coefficient * level fit an int32.
	MaxUpdateCount = genesis.MaxMembers

	// A tile is the same range of groups from every piece, and tileBytes bounds its memory. Each read has a fixed cost, so
	// a tile grows from minTileGroups to maxTileGroups as long as its stripe keeps minTileCount tiles for the cores.
	tileBytes     = 8 << 20
	minTileGroups = 127
	maxTileGroups = 511
	minTileCount  = 32

	// Any block may have 4 times the typical norm: Adam moves a rarely used embedding row or expert much
	// further than a dense block (journal/aggregate.md).
	typicalNormMargin = 2 << codec.KeyMantissaBits
)

// tileSlots bounds the tiles in memory over all concurrent AggregateStripe calls. It leaves one of three or more processors to the
// vote: while all are busy, the runtime polls the network only every 10 ms.
var tileSlots = make(chan struct{}, min(max(runtime.GOMAXPROCS(0)-1, 2), runtime.GOMAXPROCS(0), 32))

var tilePool = sync.Pool{New: func() any { return new(tile) }}

// tile is the working memory of one goroutine.
type tile struct {
	data   []byte
	kernel groupKernel
	// signHashes holds the result of hashSigns for each piece.
	signHashes []uint32
	masks      blockMasks
}

// Piece is one stripe of an accepted update.
type Piece struct {
	Participant genesis.Participant
	io.ReaderAt
}

// stripeJob is one AggregateStripe call. Its slices are indexed as pieces is.
type stripeJob struct {
	Rules
	stripe                       int
	pieces                       []Piece
	weights                      []int
	acceptedWeight, faultyWeight int
	trailers                     []codec.Trailer
	// scores and standings are indexed by participant. meanWeights holds each piece's weight times its reputation.
	scores      [codec.ScoreKindCount]scoreTable
	standings   []certificate.Standing
	meanWeights []int
	seed        signing.Hash
	sample      sample
	// signatureSize and signaturePositions are the results of countSignatureBytes and listSignaturePositions.
	signatureSize      int
	signaturePositions []int
	// sampledBlocks holds the sample of each piece in turn.
	sampledBlocks []sampledBlock
	kernelInput
	pieceClip
	result []byte
}

// AggregateStripe returns a stripe's result: the mean of the accepted updates' pieces by weight and reputation,
// after clipping each piece and each block to norms that faulty labs cannot raise. standings are those of the previous round. It
// reads each piece's trailer, then the rest once, in tiles and on all cores. The
// result depends on neither the order of pieces nor the number of cores. If
// the pieces do not move the model, it reads none. It ignores those of joining labs.
func (r Rules) AggregateStripe(stripe int, pieces []Piece, standings certificate.Standings) ([]byte, error) {
	if len(pieces) > MaxUpdateCount {
		return nil, fmt.Errorf("aggregate of %d updates exceeds the limit of %d", len(pieces), MaxUpdateCount)
	}
	if !genesis.RuleSignHashes.AppliesTo(r.ProtocolVersion) && len(pieces) > 0 {
		return nil, fmt.Errorf("aggregate has %d updates, expected none under protocol_version %d", len(pieces), r.ProtocolVersion)
	}
	pieces = slices.DeleteFunc(slices.Clone(pieces), func(piece Piece) bool { return r.Roster[piece.Participant] == 0 })
	job := stripeJob{Rules: r, stripe: stripe, pieces: pieces, faultyWeight: r.getThresholds().MaxFaultyWeight(), result: make([]byte, r.GetResultSize(stripe))}
	for _, piece := range pieces {
		job.weights = append(job.weights, r.Roster[piece.Participant])
	}
	var gain uint32
	if job.acceptedWeight = weighted.Sum(job.weights); r.movesModel(len(pieces), job.acceptedWeight) {
		masses, err := job.aggregateBlocks(standings)
		if err != nil {
			return nil, fmt.Errorf("aggregate stripe %d: %w", stripe, err)
		}
		gain = job.computeGain(masses)
		sketchStart := len(job.result) - r.countSketchBytes(stripe)
		job.putContributions(job.result[sketchStart-r.countContributionBytes(stripe):])
		job.putSketches(job.result[sketchStart:])
	}
	putResultHeader(job.result, r.ProtocolVersion, len(pieces), gain)
	return job.result, nil
}

// getReferenceRank returns the highest rank at which some honest lab's value is at least as large, whoever is absent.
func (j *stripeJob) getReferenceRank() int { return j.acceptedWeight - 1 - j.faultyWeight }

// computeGain returns the positive factor of the result's trained blocks.
func (j *stripeJob) computeGain(masses []uint64) uint32 {
	gain := j.limitGain(j.computeDilutionGain(masses))
	gain = gain * uint64(j.divisor) << shareBits / j.shareSum
	if thresholds := j.getThresholds(); !thresholds.IsFullStep(len(j.pieces), j.acceptedWeight) {
		gain = gain * uint64(j.acceptedWeight) / uint64(thresholds.Weight)
	}
	return uint32(gain)
}

// computeDilutionGain returns the factor that keeps nearly empty pieces from diluting the mean. A piece with less than half
// of its expected mass counts with a fraction of its weight, but no more weight is discounted than could be absent or faulty.
func (j *stripeJob) computeDilutionGain(masses []uint64) uint64 {
	reference := weighted.Sort(masses, j.weights).Select(j.getReferenceRank())
	referenceWeight := weighted.Sort(j.weights, j.weights).Select(j.getReferenceRank())
	var effectiveWeight, totalWeight uint64
	for index, mass := range masses {
		// A lab with less compute is expected to change the model less.
		expected := reference * uint64(min(j.weights[index], referenceWeight)) / uint64(referenceWeight)
		totalWeight += uint64(j.meanWeights[index])
		if 2*mass >= expected {
			effectiveWeight += uint64(j.meanWeights[index]) * unitGain
		} else {
			effectiveWeight += uint64(j.meanWeights[index]) * (2 * unitGain * mass / expected)
		}
	}
	minWeight := min(max(j.acceptedWeight-j.faultyWeight, j.getThresholds().FullStepWeight(), certificate.MinFullStepUpdates), j.acceptedWeight)
	return min(totalWeight*unitGain*unitGain/max(effectiveWeight, 1), uint64(j.acceptedWeight)*unitGain/uint64(minWeight))
}

// aggregateBlocks fills the blocks of j.result, and returns each piece's mass: the sum of its blocks' coefficients.
func (j *stripeJob) aggregateBlocks(standings certificate.Standings) ([]uint64, error) {
	if err := j.readTrailers(); err != nil {
		return nil, err
	}
	j.updateStandings(standings)
	j.prepareClipping()
	j.prepareSample()
	j.signatureSize, j.signaturePositions = j.countSignatureBytes(j.stripe), j.listSignaturePositions(j.stripe)
	blockCount := j.Layout.GetBlockCount(j.stripe)
	// tileGroups is odd so that the pieces do not map to the same cache sets.
	tileGroups := min(max(j.Layout.GetGroupCount(j.stripe)/minTileCount, minTileGroups), maxTileGroups) | 1
	tileBlocks := codec.GroupBlocks * min(tileBytes/j.Layout.GroupBytes()/len(j.pieces), tileGroups)
	var (
		mutex      sync.Mutex
		firstError error
		masses     = make([]uint64, len(j.pieces))
		signHashes = make([]uint32, len(j.pieces))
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
			signHashes[index] += tile.signHashes[index]
			for _, mass := range &tile.kernel.masses[index] {
				masses[index] += uint64(mass)
			}
		}
	})
	j.finishSignatures(signHashes)
	return masses, firstError
}

func (j *stripeJob) readTrailers() error {
	size := j.Layout.GetTrailerBytes()
	encoded := make([]byte, size*len(j.pieces))
	for index := range j.pieces {
		if err := j.readPiece(index, encoded[index*size:][:size], j.Layout.GetPieceSize(j.stripe)-size); err != nil {
			return err
		}
		j.trailers = append(j.trailers, j.Layout.ReadTrailer(encoded[:(index+1)*size]))
	}
	return nil
}

// prepareClipping takes every bound from the roster's weights, and the shares in the mean from the standings too.
func (j *stripeJob) prepareClipping() {
	var typicalNorms, pieceNorms []codec.NormKey
	for index, trailer := range j.trailers {
		typicalNorms, pieceNorms = append(typicalNorms, trailer.TypicalNorm), append(pieceNorms, trailer.PieceNorm)
		j.meanWeights = append(j.meanWeights, j.weights[index]*int(j.standings[j.pieces[index].Participant].Reputation))
	}
	var minBound codec.NormKey
	if typicalNorm := weighted.Sort(typicalNorms, j.weights).Select(j.getReferenceRank()); typicalNorm != 0 {
		minBound = typicalNorm + typicalNormMargin
	}
	j.kernelInput = newKernelInput(j.Layout.Width, j.weights, j.meanWeights, j.getReferenceRank(), minBound)
	j.pieceClip = newPieceClip(pieceNorms, j.weights, j.meanWeights, j.getReferenceRank())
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
	t.kernel.reset(&j.kernelInput)
	// A row of the tile holds a piece's groups, and then the extensions of their averaged blocks.
	groupBytes, extensionStart := j.Layout.GroupBytes(), j.Layout.LocateExtension(j.stripe, start)
	extensionOffset := (end - start + codec.GroupBlocks - 1) / codec.GroupBlocks * groupBytes
	stride := extensionOffset + j.Layout.LocateExtension(j.stripe, end) - extensionStart
	t.data, t.signHashes = resizeSlice(t.data, stride*len(j.pieces)), resizeSlice(t.signHashes, len(j.pieces))
	t.masks = j.listBlockMasks(t.masks, start, end)
	for index := range j.pieces {
		row := t.data[index*stride:][:stride]
		err := j.readPiece(index, row[:extensionOffset], start/codec.GroupBlocks*groupBytes)
		if err == nil && stride > extensionOffset {
			err = j.readPiece(index, row[extensionOffset:], extensionStart)
		}
		if err != nil {
			return err
		}
		j.putSampledSigns(j.pieces[index].Participant, row, start, t.masks)
		t.signHashes[index] = hashSigns(j.Layout.Width, row, start, t.masks)
		reduceScales(row[:extensionOffset], groupBytes, j.codeReductions[index])
	}
	cursor, blocks := j.Layout.NewBlockCursor(), j.result[j.locateResultBlock(j.stripe, start):]
	for first := start; first < end; first += codec.GroupBlocks {
		groups := t.data[(first-start)/codec.GroupBlocks*groupBytes:]
		if position, isSampled := j.sample.findGroup(first / codec.GroupBlocks); isSampled {
			j.sumSampledGroup(&t.kernel, groups, stride, position)
		} else {
			t.kernel.sumGroup(groups, stride)
		}
		for lane := range min(codec.GroupBlocks, end-first) {
			kind := cursor.GetSpan(j.Layout.GetGlobalBlock(j.stripe, first+lane)).Kind
			switch {
			case kind == genesis.Averaged:
				rawBlocks := make([][codec.RawBlockSize]float32, len(j.pieces))
				for index := range rawBlocks {
					rawBlocks[index] = j.Layout.DecodeRaw(groups[index*stride:], lane, t.data[index*stride+extensionOffset:])
				}
				encodeRawResultBlock(blocks, j.averageRawBlocks(rawBlocks))
				extensionOffset += j.Layout.GetExtensionBytes()
			case j.ResultBits == narrowResultBits:
				encodeNarrowBlock((*[narrowBlockSize]byte)(blocks), &t.kernel.sums[lane], t.kernel.getExponent(lane), j.divisor)
			default:
				encodeResultBlock((*[resultBlockSize]byte)(blocks), &t.kernel.sums[lane], t.kernel.getExponent(lane), j.divisor)
			}
			blocks = blocks[j.getResultBlockSize(kind):]
		}
	}
	return nil
}

// resizeSlice returns a slice of the given length with unspecified contents.
func resizeSlice[T any](slice []T, length int) []T { return slices.Grow(slice[:0], length)[:length] }

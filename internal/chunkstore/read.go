package chunkstore

import (
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/update"
)

// checksumBlockBytes is the part of a frame that one checksum covers. The aggregation reads about 14 kB at a time.
const checksumBlockBytes = 2048

var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// getScratch returns size bytes with unspecified contents, to be put back into scratchPool.
func getScratch(size int) *[]byte {
	buffer := scratchPool.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	return buffer
}

// storedSegment is the immutable index entry of a frame in the chunk file.
type storedSegment struct {
	offset    int64
	term      fingerprint.Fingerprint
	checksums []uint32
}

func newStoredSegment(frame update.Frame, offset int64) *storedSegment {
	segment := &storedSegment{offset, frame.GetTerm(), make([]uint32, 0, len(frame)/checksumBlockBytes+1)}
	for block := range slices.Chunk(frame, checksumBlockBytes) {
		segment.checksums = append(segment.checksums, crc32.ChecksumIEEE(block))
	}
	return segment
}

// findSegment returns ErrDamaged if the segment is not stored.
func (r *Round) findSegment(id update.SegmentID) (*storedSegment, error) {
	r.mutex.Lock()
	segment := r.getPayload(id.ID).segments[id.Index]
	r.mutex.Unlock()
	if segment == nil {
		return nil, r.dropSegment(id, nil)
	}
	return segment, nil
}

// dropSegment forgets a damaged segment and reports its chunk, unless it has been stored again.
func (r *Round) dropSegment(id update.SegmentID, damaged *storedSegment) error {
	r.addResults(func(results *Results) {
		if segments := r.payloads[id.ID].segments; segments[id.Index] == damaged {
			segments[id.Index] = nil
			results.Damaged = append(results.Damaged, update.ChunkID{ID: id.ID, Index: r.GetChunkIndex(id.Index)})
		}
	})
	return fmt.Errorf("%w: segment %d of participant %d", ErrDamaged, id.Index, id.Participant)
}

// readBlocks fills buffer with whole checksum blocks of a frame, from firstBlock on.
func (r *Round) readBlocks(buffer []byte, id update.SegmentID, segment *storedSegment, firstBlock int) error {
	count, err := r.file.ReadAt(buffer, segment.offset+int64(firstBlock*checksumBlockBytes))
	switch {
	case r.ctx.Err() != nil:
		return ErrClosed
	case err != nil && err != io.EOF:
		return r.reportFailure(err)
	case count < len(buffer):
		return r.dropSegment(id, segment)
	}
	checksums := segment.checksums[firstBlock:]
	for block := range slices.Chunk(buffer, checksumBlockBytes) {
		if crc32.ChecksumIEEE(block) != checksums[0] {
			return r.dropSegment(id, segment)
		}
		checksums = checksums[1:]
	}
	return nil
}

// pieceReader reads the plaintext of one piece.
type pieceReader struct {
	round    *Round
	id       update.ID
	stripe   int
	cipher   *update.Cipher
	segments []*storedSegment
}

func (r *Round) openPiece(id update.ID, stripe int) (*pieceReader, error) {
	r.mutex.Lock()
	piece := &pieceReader{round: r, id: id, stripe: stripe, cipher: r.getPayload(id).cipher}
	r.mutex.Unlock()
	if piece.cipher == nil {
		return nil, fmt.Errorf("the key of participant %d in round %d is unknown", id.Participant, r.Round)
	}
	for index := range r.GetSegmentsPerPiece() {
		segment, err := r.findSegment(update.SegmentID{ID: id, Index: stripe*r.GetSegmentsPerPiece() + index})
		if err != nil {
			return nil, err
		}
		piece.segments = append(piece.segments, segment)
	}
	return piece, nil
}

// ReadAt implements io.ReaderAt.
func (p *pieceReader) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	r := p.round
	scratch := getScratch(min(len(buffer), r.SegmentBytes) + 2*checksumBlockBytes)
	defer scratchPool.Put(scratch)
	for readCount < len(buffer) {
		position := int(offset) + readCount
		if position >= r.GetPieceSize(p.stripe) {
			return readCount, io.EOF
		}
		index := position / r.SegmentBytes
		id := update.SegmentID{ID: p.id, Index: p.stripe*r.GetSegmentsPerPiece() + index}
		frameBytes, start := r.GetFrameSize(id.Index), r.GetFrameHeaderBytes()+position%r.SegmentBytes
		count := min(len(buffer)-readCount, frameBytes-start)
		firstBlock, endBlock := start/checksumBlockBytes, (start+count-1)/checksumBlockBytes+1
		blocks := (*scratch)[:min(endBlock*checksumBlockBytes, frameBytes)-firstBlock*checksumBlockBytes]
		if err := r.readBlocks(blocks, id, p.segments[index], firstBlock); err != nil {
			return readCount, err
		}
		p.cipher.XORKeyStream(buffer[readCount:], blocks[start%checksumBlockBytes:][:count], p.stripe, position)
		readCount += count
	}
	return readCount, nil
}

// getClaimedFingerprint returns the piece's part of the fingerprint in the payload hash.
func (p *pieceReader) getClaimedFingerprint() fingerprint.Fingerprint {
	var terms []fingerprint.Fingerprint
	for _, segment := range p.segments {
		terms = append(terms, segment.term)
	}
	return fingerprint.Sum(terms)
}

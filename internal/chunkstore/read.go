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

// storedChunk is the immutable index entry of a frame in the chunk file.
type storedChunk struct {
	id        update.ChunkID
	offset    int64
	term      fingerprint.Fingerprint
	checksums []uint32
}

func newStoredChunk(frame update.Frame, offset int64) *storedChunk {
	chunk := &storedChunk{frame.GetID(), offset, frame.GetTerm(), make([]uint32, 0, len(frame)/checksumBlockBytes+1)}
	for block := range slices.Chunk(frame, checksumBlockBytes) {
		chunk.checksums = append(chunk.checksums, crc32.ChecksumIEEE(block))
	}
	return chunk
}

// findChunk returns ErrDamaged if the chunk is not stored.
func (r *Round) findChunk(id update.ChunkID) (*storedChunk, error) {
	r.mutex.Lock()
	chunk := r.getPayload(id.ID).chunks[id.Index]
	r.mutex.Unlock()
	if chunk == nil {
		return nil, r.dropChunk(id, nil)
	}
	return chunk, nil
}

// dropChunk forgets and reports a damaged chunk, unless it has been stored again.
func (r *Round) dropChunk(id update.ChunkID, damaged *storedChunk) error {
	r.addResults(func(results *Results) {
		if chunks := r.payloads[id.ID].chunks; chunks[id.Index] == damaged {
			chunks[id.Index] = nil
			results.Damaged = append(results.Damaged, id)
		}
	})
	return fmt.Errorf("%w: chunk %d of participant %d", ErrDamaged, id.Index, id.Participant)
}

// readBlocks fills buffer with whole checksum blocks of a frame, from firstBlock on.
func (r *Round) readBlocks(buffer []byte, chunk *storedChunk, firstBlock int) error {
	count, err := r.file.ReadAt(buffer, chunk.offset+int64(firstBlock*checksumBlockBytes))
	switch {
	case r.ctx.Err() != nil:
		return ErrClosed
	case err != nil && err != io.EOF:
		return r.reportFailure(err)
	case count < len(buffer):
		return r.dropChunk(chunk.id, chunk)
	}
	checksums := chunk.checksums[firstBlock:]
	for block := range slices.Chunk(buffer, checksumBlockBytes) {
		if crc32.ChecksumIEEE(block) != checksums[0] {
			return r.dropChunk(chunk.id, chunk)
		}
		checksums = checksums[1:]
	}
	return nil
}

// pieceReader reads the plaintext of one piece.
type pieceReader struct {
	round  *Round
	stripe int
	cipher *update.Cipher
	chunks []*storedChunk
}

func (r *Round) openPiece(id update.ID, stripe int) (*pieceReader, error) {
	r.mutex.Lock()
	piece := &pieceReader{round: r, stripe: stripe, cipher: r.getPayload(id).cipher}
	r.mutex.Unlock()
	if piece.cipher == nil {
		return nil, fmt.Errorf("the key of participant %d in round %d is unknown", id.Participant, r.Round)
	}
	for index := range r.GetPieceChunks(stripe).All() {
		chunk, err := r.findChunk(update.ChunkID{ID: id, Index: index})
		if err != nil {
			return nil, err
		}
		piece.chunks = append(piece.chunks, chunk)
	}
	return piece, nil
}

// ReadAt implements io.ReaderAt.
func (p *pieceReader) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	r := p.round
	scratch := getScratch(min(len(buffer), r.ChunkBytes) + 2*checksumBlockBytes)
	defer scratchPool.Put(scratch)
	for readCount < len(buffer) {
		position := int(offset) + readCount
		if position >= r.GetPieceSize(p.stripe) {
			return readCount, io.EOF
		}
		chunk := p.chunks[position/r.ChunkBytes]
		frameBytes, start := r.GetFrameSize(chunk.id.Index), r.GetFrameHeaderBytes()+position%r.ChunkBytes
		count := min(len(buffer)-readCount, frameBytes-start)
		firstBlock, endBlock := start/checksumBlockBytes, (start+count-1)/checksumBlockBytes+1
		blocks := (*scratch)[:min(endBlock*checksumBlockBytes, frameBytes)-firstBlock*checksumBlockBytes]
		if err := r.readBlocks(blocks, chunk, firstBlock); err != nil {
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
	for _, chunk := range p.chunks {
		terms = append(terms, chunk.term)
	}
	return fingerprint.Sum(terms)
}

package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/signing"
)

// ErrInvalidCheckpoint reports a file that is not the certified checkpoint of its round.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint")

// Pin durably stores the checkpoint of round and exempts it from retention. It asks the peers for a checkpoint that
// this node has pruned or never had.
func (s *Store) Pin(ctx context.Context, round uint64) error {
	id := fileID{Pinned, round}
	s.files.allowPin(round)
	err := s.storeModel(ctx, id)
	if !errors.Is(err, ErrPruned) {
		return err
	}
	if err = s.retrieveFile(ctx, id); errors.Is(err, ErrUnavailable) {
		return fmt.Errorf("the model of round %d is %w here, and no peer supplied it; `jinhollow model pin %[1]d` on a full node that lists it "+
			"makes it available, and `--file` restores an exported checkpoint", round, ErrPruned)
	}
	return err
}

// RestorePin is Pin for a backup of the checkpoint. It stores nothing unless contents has the certified hash.
func (s *Store) RestorePin(round uint64, contents io.Reader) error {
	id := fileID{Pinned, round}
	certified, err := s.getCertifiedBlob(id)
	if err != nil {
		return err
	}
	s.files.allowPin(round)
	layout := s.history.getLayout(certified)
	return s.writeFile(id, &verifyingReader{source: contents, layout: layout, root: certified.Root, buffer: make([]byte, layout.ChunkSize)})
}

// Unpin deletes the pinned checkpoint of round, if there is one. A download that is in progress does not restore it.
func (s *Store) Unpin(round uint64) error {
	defer s.closeServedFile(fileID{Pinned, round})
	return s.files.removePin(round)
}

// verifyingReader copies source, and returns io.EOF only if that was the blob with root.
type verifyingReader struct {
	source         io.Reader
	layout         merkle.Blob
	root           signing.Hash
	leaves         []signing.Hash
	buffer, unread []byte
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		index := len(r.leaves)
		if index == r.layout.GetChunkCount() {
			return 0, r.checkEnd()
		}
		start, end := r.layout.GetChunkRange(index)
		r.unread = r.buffer[:end-start]
		if _, err := io.ReadFull(r.source, r.unread); err != nil {
			return 0, fmt.Errorf("%w: read %d bytes of weights and momentum: %w", ErrInvalidCheckpoint, r.layout.Size, err)
		}
		r.leaves = append(r.leaves, r.layout.HashChunk(index, r.unread))
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *verifyingReader) checkEnd() error {
	if root := merkle.NewTree(r.leaves).GetRoot(); root != r.root {
		return fmt.Errorf("%w: it has model hash %s, but %s is certified", ErrInvalidCheckpoint, root, r.root)
	}
	if count, _ := io.ReadFull(r.source, r.buffer[:1]); count > 0 {
		return fmt.Errorf("%w: data follows the %d bytes of weights and momentum", ErrInvalidCheckpoint, r.layout.Size)
	}
	return io.EOF
}

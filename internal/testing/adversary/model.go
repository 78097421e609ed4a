package adversary

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/blob"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/signing"
)

// WrongModel is a gossip.Protocol that signs another model hash than the node computed, the same at all colluders.
type WrongModel struct {
	gossip.Protocol
	// StartAttack reports whether the adversary acts.
	StartAttack func() bool
}

// PublishNote implements gossip.Protocol.
func (w WrongModel) PublishNote(kind gossip.NoteKind, body []byte) error {
	if kind == gossip.NoteModel && w.StartAttack() {
		body = slices.Clone(body)
		body[len(signing.Hash{})] ^= 1
	}
	return w.Protocol.PublishNote(kind, body)
}

// WrongResults negates the first group of blocks of every piece that a node aggregates. The node then attests and
// serves wrong results, the same as its colluders.
type WrongResults struct {
	modelstore.Pieces
	StartAttack func(round uint64) bool
}

// OpenPiece implements modelstore.Pieces.
func (w WrongResults) OpenPiece(round uint64, participant genesis.Participant, payloadHash signing.Hash, stripe int) (io.ReaderAt, error) {
	piece, err := w.Pieces.OpenPiece(round, participant, payloadHash, stripe)
	if err == nil && w.StartAttack(round) {
		piece = negatedPiece{piece}
	}
	return piece, err
}

type negatedPiece struct{ io.ReaderAt }

func (p negatedPiece) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := p.ReaderAt.ReadAt(buffer, offset)
	// A group starts with one scale code per block, and at least one bit plane follows.
	for position := max(offset, codec.GroupBlocks); position < min(offset+int64(count), int64(codec.Width(1).GroupBytes())); position++ {
		buffer[position-offset] ^= 0xff
	}
	return count, err
}

// CorruptBlobs returns a blob server that changes one bit of each response while startAttack returns true.
func CorruptBlobs(serve transport.CallHandler, startAttack func() bool) transport.CallHandler {
	return func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
		response, err := serve(ctx, peer, request)
		if err == nil && startAttack() {
			response[len(response)-1] ^= 1
		}
		return response, err
	}
}

// DelayBlobs returns a blob server that answers after the result of getDelay, or never if that is negative.
func DelayBlobs(serve transport.CallHandler, getDelay func(round uint64, peer genesis.Participant) time.Duration) transport.CallHandler {
	return func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
		response, err := serve(ctx, peer, request)
		if err != nil {
			return nil, err
		}
		id, _, _ := blob.DecodeRequest(request)
		if delay := getDelay(id.Round, peer); delay < 0 {
			<-ctx.Done()
		} else if parallel.Sleep(ctx, delay) {
			return response, nil
		}
		return nil, ctx.Err()
	}
}

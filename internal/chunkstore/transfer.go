package chunkstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// A message of the payload channel is u64(round) followed by frames.
const (
	roundPrefixBytes    = 8
	maxFramesPerMessage = 256
	// maxBatchBytes bounds a message of several frames, because its receiver sees none of them before its end.
	maxBatchBytes = 64 << 10
	// maxQueuedSegments bounds the unsent segments of one peer, and the arrivals that carry nothing new. Further ones are dropped.
	maxQueuedSegments = 8192
)

// queueUpload requires r.mutex. Each peer has its own goroutine, so a peer that reads slowly delays only itself.
func (r *Round) queueUpload(send dispersal.Send) {
	queue, isSending := r.uploads[send.Peer]
	if len(queue) < maxQueuedSegments {
		r.uploads[send.Peer] = append(queue, send.Segments...)
	}
	if isSending {
		return
	}
	r.users.Go(func() {
		for batch := r.takeUploads(send.Peer); len(batch) > 0; batch = r.takeUploads(send.Peer) {
			if r.store.SendSegments(r.ctx, send.Peer, r.encodeSegments(batch)) != nil {
				// The link is closed, which cancels the peer's requests.
				r.mutex.Lock()
				r.uploads[send.Peer] = nil
				r.mutex.Unlock()
			}
		}
	})
}

// takeUploads returns the segments of the next message. An empty result ends the peer's goroutine.
func (r *Round) takeUploads(peer genesis.Participant) []update.SegmentID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.uploads[peer]
	if len(queue) == 0 || r.ctx.Err() != nil {
		delete(r.uploads, peer)
		return nil
	}
	count := min(len(queue), r.file.getBatchSize())
	r.uploads[peer] = queue[count:]
	return queue[:count]
}

// encodeSegments omits the segments that it cannot read.
func (r *Round) encodeSegments(batch []update.SegmentID) []byte {
	message := transport.NewBuffer(roundPrefixBytes + len(batch)*r.file.slotBytes)[:roundPrefixBytes]
	binary.BigEndian.PutUint64(message, r.Round)
	for _, id := range batch {
		end := len(message) + r.GetFrameSize(id.Index)
		if segment, err := r.findSegment(id); err == nil && r.readBlocks(message[len(message):end], id, segment, 0) == nil {
			message = message[:end]
		}
	}
	return message
}

// ReceiveSegments verifies and stores the expected segments of one message, on the connection's goroutine, and releases
// message. usefulBytes is the size of the segments that it lacked. An error means that the peer is faulty.
func (s *Store) ReceiveSegments(peer genesis.Participant, message []byte) (usefulBytes int, err error) {
	defer transport.ReleaseBuffer(message)
	if len(message) < roundPrefixBytes {
		return 0, fmt.Errorf("segment message has %d bytes", len(message))
	}
	r := s.round.Load()
	if r == nil || r.Round != binary.BigEndian.Uint64(message) {
		return 0, nil
	}
	err = r.runIfOpen(func() (err error) {
		usefulBytes, err = r.receiveFrames(peer, message[roundPrefixBytes:])
		return err
	})
	if errors.Is(err, ErrClosed) {
		return 0, nil
	}
	return usefulBytes, err
}

func (r *Round) receiveFrames(peer genesis.Participant, data []byte) (usefulBytes int, _ error) {
	var arrivals []Arrival
	var frames []update.Frame
	var roots []signing.Hash
	for len(data) > 0 {
		frame, rest, err := r.CutFrame(data)
		if err != nil {
			return 0, err
		}
		if len(arrivals) == maxFramesPerMessage {
			return 0, fmt.Errorf("message has more than %d segments", maxFramesPerMessage)
		}
		id := frame.GetID()
		isExpected, isStored := r.checkSegment(id)
		isRepeated := slices.ContainsFunc(frames, func(earlier update.Frame) bool { return earlier.GetID() == id })
		if isExpected && !isStored && !isRepeated {
			root, err := r.VerifyFrame(frame)
			if err != nil {
				return 0, err
			}
			frames, roots = append(frames, frame), append(roots, root)
			usefulBytes += len(data) - len(rest)
		}
		data, arrivals = rest, append(arrivals, Arrival{peer, id, isExpected})
	}
	if len(frames) == 0 || r.storeFrames(frames, roots) == nil {
		r.addResults(func(results *Results) {
			if len(frames) > 0 || len(results.Arrivals) < maxQueuedSegments {
				results.Arrivals = append(results.Arrivals, arrivals...)
			}
		})
	}
	return usefulBytes, nil
}

func (r *Round) checkSegment(id update.SegmentID) (isExpected, isStored bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := r.payloads[id.ID]
	return p != nil && p.isExpected, p != nil && p.segments[id.Index] != nil
}

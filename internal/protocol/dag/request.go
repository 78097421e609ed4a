package dag

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Request asks a peer for what pending events lack. The peer answers with Graph.Serve.
type Request struct {
	Route
	Body []byte
}

// Route is what decides the peer that gets a Request.
type Route struct {
	// Source is the peer that sent the pending event. It should get the request if
	// Attempt is 0, and other neighbours should take turns otherwise.
	Source  genesis.Creator
	Attempt int
	// Descendant is a pending event that needs the items. A peer that has admitted it has them all.
	Descendant ID
}

// A request is a sequence of items, and a reply a sequence of entries:
//
//	item  = kind (1) | creator (2) | sequence (4) | count (1) | hash (32) unless requestRange
//	entry = replyEvent (1) | length (4) | envelope
//	      | replyHashes (1) | event hash (32) | length (4) | hashes of its other-parents
const (
	requestRange  = 1 // first-branch events from sequence on
	requestBranch = 2 // the event with that hash, then count-1 self-ancestors
	requestHashes = 3 // the hashes of that event's other-parents

	replyEvent  = 1
	replyHashes = 2
)

const (
	maxRangeLength  = 64
	maxBranchLength = 4
	// MaxRequestBytes bounds Request.Body.
	MaxRequestBytes = 32 * maxItemSize
	maxItemSize     = 8 + sha256.Size
	// replyTargetBytes bounds a reply that has more than one entry.
	replyTargetBytes   = 512 << 10
	entryOverheadBytes = 5 + sha256.Size
)

type requestItem struct {
	kind byte
	ID
	count int
}

// requestBuilder groups items by destination.
type requestBuilder struct {
	requests []Request
	open     map[Route]int // index into requests
}

func (r *requestBuilder) add(route Route, item requestItem) {
	if r.open == nil {
		r.open = map[Route]int{}
	}
	index, isOpen := r.open[route]
	if !isOpen || len(r.requests[index].Body)+maxItemSize > MaxRequestBytes {
		index, r.requests = len(r.requests), append(r.requests, Request{Route: route})
		r.open[route] = index
	}
	body := signing.Message(appendUint16(append(r.requests[index].Body, item.kind), int(item.Creator)))
	body = body.Uint32(item.Sequence).Uint8(uint8(item.count))
	if item.kind != requestRange {
		body = body.Hash(item.Hash)
	}
	r.requests[index].Body = body
}

func (r *requestBuilder) takeRequests() []Request {
	requests := r.requests
	*r = requestBuilder{}
	return requests
}

// BuildRangeRequest returns the Request.Body for count events, from sequence on, of the peer's first branch of creator.
func BuildRangeRequest(creator genesis.Creator, sequence uint32, count int) []byte {
	var builder requestBuilder
	builder.add(Route{}, requestItem{kind: requestRange, ID: ID{Creator: creator, Sequence: sequence}, count: count})
	return builder.requests[0].Body
}

// GetMaxReplyBytes bounds the result of Serve.
func (g *Graph) GetMaxReplyBytes() int {
	return max(replyTargetBytes, entryOverheadBytes+g.maxEnvelopeBytes)
}

// Serve answers a Request.Body from the admitted events. The reply is empty if the Graph has none of them.
// cost estimates the work that the length of the reply does not show, as a number of bytes.
func (g *Graph) Serve(request []byte) (reply []byte, cost int, err error) {
	if len(request) > MaxRequestBytes {
		return nil, 0, fmt.Errorf("request has %d bytes, the limit is %d", len(request), MaxRequestBytes)
	}
	for reader := wire.NewReader(request); reader.Remaining() > 0; {
		item := requestItem{kind: reader.Uint8(), ID: ID{Creator: genesis.Creator(readUint16(reader)), Sequence: reader.Uint32()}}
		item.count = min(int(reader.Uint8()), maxRangeLength)
		switch item.kind {
		case requestRange:
		case requestBranch, requestHashes:
			reader.Fill(item.Hash[:])
		default:
			reader.Fail("unknown request kind %d", item.kind)
		}
		if reader.Err() != nil {
			return nil, 0, reader.Err()
		}
		reply = g.serveItem(reply, item)
		if item.kind == requestHashes && g.Find(item.ID) != nil {
			// The parents are rebuilt from the bitmaps of the whole chain.
			cost += int(item.Sequence) * len(g.heights) / 8
		}
	}
	return reply, cost, nil
}

func (g *Graph) serveItem(reply signing.Message, item requestItem) signing.Message {
	hasCapacity := func(byteCount int) bool {
		return len(reply) == 0 || len(reply)+entryOverheadBytes+byteCount <= replyTargetBytes
	}
	appendEvent := func(event *Event) {
		if event != nil && hasCapacity(g.GetEnvelopeSize(event)) {
			reply = reply.Uint8(replyEvent).Bytes(g.GetEnvelope(event))
		}
	}
	switch event := g.Find(item.ID); {
	case item.kind == requestRange:
		for offset := range uint32(item.count) {
			appendEvent(g.GetEvent(item.Creator, item.Sequence+offset))
		}
	case item.kind == requestBranch:
		for count := 0; count < min(item.count, maxBranchLength) && event != nil; count, event = count+1, event.SelfParent {
			appendEvent(event)
		}
	case event != nil && hasCapacity(len(g.heights)*sha256.Size):
		parents := g.GetParents(event)
		reply = slices.Grow(reply, entryOverheadBytes+len(parents)*sha256.Size)
		reply = reply.Uint8(replyHashes).Hash(event.Hash).Uint32(uint32(len(parents) * sha256.Size))
		for _, parent := range parents {
			reply = reply.Hash(parent.Hash)
		}
	}
	return reply
}

// AddReply takes the result of a peer's Serve.
func (b *Buffer) AddReply(now time.Duration, source genesis.Creator, reply []byte) Receipt {
	if len(reply) == 0 || len(reply) > b.graph.GetMaxReplyBytes() {
		return Receipt{Invalid: 1}
	}
	b.now = now
	batch := Batch{Source: source}
	reader := wire.NewReader(reply)
	for reader.Remaining() > 0 {
		switch kind := reader.Uint8(); kind {
		case replyEvent:
			if len(batch.Envelopes) > len(reply)/contentOffset {
				reader.Fail("a reply of %d bytes has more than %d events", len(reply), len(batch.Envelopes))
			}
			batch.Envelopes = append(batch.Envelopes, reader.Bytes(reader.Count(1)))
		case replyHashes:
			var hash signing.Hash
			reader.Fill(hash[:])
			hashes := reader.Bytes(reader.Count(1))
			if pending := b.byHash[hash]; pending != nil && pending.absent.needsHashes && pending.parentHashes == nil {
				if signing.Sum(hashes) != pending.parentDigest {
					reader.Fail("the parent hashes of event %s do not match its digest", hash.Short())
					break
				}
				pending.parentHashes, pending.source, pending.updatedAt = slices.Clone(hashes), source, now
				b.enqueue(pending)
			}
		default:
			reader.Fail("unknown reply kind %d", kind)
		}
	}
	b.drainQueue()
	if reader.Err() != nil {
		return Receipt{Invalid: 1}
	}
	return b.Add(now, []Batch{batch})[0]
}

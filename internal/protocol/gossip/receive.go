package gossip

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// Receive takes a message from a neighbour. Its items are verified on the next tick. An error means that the
// neighbour is faulty. A message from a node that is not a neighbour, or for another round, is ignored.
func (r *Round) Receive(now time.Duration, id genesis.Participant, message []byte) error {
	r.advanceClock(now)
	p := r.findPeer(id)
	if p == nil {
		return nil
	}
	number, batch, err := DecodeBatch(message)
	if err == nil && number == r.number {
		r.statistics.MessagesReceived++
		r.statistics.BytesReceived += len(message)
		r.inboxBytes += len(message)
		err = r.receiveBatch(p, batch)
	}
	if r.flushTimer.armed {
		r.lagTimer.arm(max(r.now, r.flushTimer.at))
	}
	if r.inboxBytes > MaxInboxBytes {
		r.processInbox()
	}
	if err != nil {
		return fmt.Errorf("participant %d in round %d: %w", id, r.number, err)
	}
	return nil
}

func (r *Round) receiveBatch(p *peer, batch *Batch) error {
	if batch.Greeting != Batch_GREETING_NONE {
		r.receiveGreeting(p, batch.Greeting)
	}
	// Items come first: a claim that the same message fulfils must not cause a request.
	if err := r.receiveItems(p, batch); err != nil {
		return err
	}
	err := visitHeights(batch.Announcements, len(r.streams), func(stream int, height uint32) { r.recordClaim(p, stream, height) })
	if err != nil {
		return err
	}
	if batch.Greeting != Batch_GREETING_NONE {
		p.syncTargets = slices.Clone(p.claimed)
	}
	if err := r.receiveSubscriptions(p, batch.Subscriptions); err != nil {
		return err
	}
	err = visitHeights(batch.Requests, len(r.streams), func(stream int, height uint32) {
		p.sent[stream] = height
		r.markUnsent(p, stream)
	})
	if err != nil {
		return err
	}
	if len(batch.FetchRequests) > 0 {
		room := MaxQueuedFetches - len(p.unansweredFetches)
		p.unansweredFetches = append(p.unansweredFetches, batch.FetchRequests[:min(room, len(batch.FetchRequests))]...)
		r.scheduleFlush()
	}
	return r.receiveForkProofs(batch.ForkProofs)
}

func (r *Round) receiveGreeting(p *peer, greeting Batch_Greeting) {
	if greeting == Batch_GREETING_HELLO {
		// The neighbour dropped whatever it was sent before, possibly including this node's own hello.
		clear(p.claimed)
		clear(p.sent)
		clear(p.subscriptions)
		p.unsent.ClearAll()
		p.greeting = Batch_GREETING_REPLY
	} else if p.joined {
		return
	}
	p.joined, p.needsAllForkProofs = true, true
	r.scheduleFlush()
}

func (r *Round) receiveItems(p *peer, batch *Batch) error {
	for _, envelope := range batch.Events {
		creator, sequence, ok := dag.PeekPosition(envelope)
		if !ok || creator >= r.creatorCount {
			return fmt.Errorf("event envelope of %d bytes has no valid creator and sequence", len(envelope))
		}
		r.recordDelivery(p, creator, sequence)
	}
	if len(batch.Events) > 0 {
		r.eventInbox = append(r.eventInbox, consensus.Batch{Source: p.creator, Envelopes: batch.Events})
	}
	for _, signed := range batch.Notes {
		if err := r.validateSignedNote(signed); err != nil {
			return err
		}
		r.statistics.ItemsReceived++
		r.recordDelivery(p, int(signed.Stream), signed.Sequence)
		if signed.Sequence > r.streams[signed.Stream].height {
			r.noteInbox = append(r.noteInbox, receivedNote{p, signed})
		} else {
			r.statistics.DuplicateItems++
		}
	}
	for _, reply := range batch.FetchReplies {
		r.applyReceipt(p, r.core.AddReply(r.now, p.creator, reply))
	}
	if len(r.eventInbox)+len(r.noteInbox) > 0 {
		r.scheduleFlush()
	}
	return nil
}

func (r *Round) receiveSubscriptions(p *peer, subscriptions []byte) error {
	if len(subscriptions) == 0 {
		return nil
	}
	if len(subscriptions) != len(p.subscriptions) {
		return fmt.Errorf("subscription bitmap has %d bytes, expected %d", len(subscriptions), len(p.subscriptions))
	}
	for creator := range r.creatorCount {
		if hasBit(subscriptions, creator) && !hasBit(p.subscriptions, creator) {
			for stream := creator; stream < len(r.streams); stream += r.creatorCount {
				r.markUnsent(p, stream)
			}
		}
	}
	p.subscriptions = subscriptions
	return nil
}

func (r *Round) receiveForkProofs(proofs [][]byte) error {
	for _, data := range proofs {
		proof, err := certificate.Decode(data, certificate.ReadEvidence)
		if err != nil {
			return fmt.Errorf("fork proof: %w", err)
		}
		creator, ok := r.config.CreatorIndex(proof.Participant)
		if !ok || proof.Round != r.number || len(proof.Events) == 0 {
			return fmt.Errorf("evidence against participant %d in round %d is not a fork proof of this round", proof.Participant, proof.Round)
		}
		if !r.core.IsForker(creator) {
			if err := r.core.AddEvidence(r.now, proof); err != nil {
				return fmt.Errorf("fork proof: %w", err)
			}
		}
	}
	return nil
}

// processInbox verifies the input of all neighbours together, because signature batches are cheaper when larger.
func (r *Round) processInbox() {
	if len(r.eventInbox) > 0 {
		for index, receipt := range r.core.AddBatches(r.now, r.eventInbox) {
			r.applyReceipt(r.peersByCreator[r.eventInbox[index].Source], receipt)
		}
		r.eventInbox = nil
	}
	r.verifyNotes()
	r.inboxBytes = 0
}

func (r *Round) applyReceipt(p *peer, receipt consensus.Receipt) {
	r.statistics.ItemsReceived += receipt.New + receipt.Duplicate
	r.statistics.DuplicateItems += receipt.Duplicate
	if receipt.Invalid > 0 && p != nil {
		r.reportFaulty(p)
	}
}

func (r *Round) reportFaulty(p *peer) {
	if !slices.Contains(r.output.Faulty, p.id) {
		r.output.Faulty = append(r.output.Faulty, p.id)
	}
}

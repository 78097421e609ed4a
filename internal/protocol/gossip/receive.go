package gossip

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// Receive takes a message from a neighbour. Its items are verified on later ticks. After an error the caller
// must disconnect the neighbour. A message from a node that is not a neighbour, or for another round, is ignored.
func (r *Round) Receive(now time.Duration, id genesis.Participant, message []byte) error {
	r.advanceClock(now)
	creator, isFull := r.config.CreatorIndex(id)
	if number, ok := PeekRound(message); !isFull || ok && number != r.number {
		return nil
	}
	if err := r.receiveMessage(creator, message); err != nil {
		return fmt.Errorf("participant %d in round %d: %w", id, r.number, err)
	}
	if at, isSet := r.flushTimer.Get(); isSet {
		r.lagTimer.Arm(max(r.now, at))
	}
	if r.noteInboxBytes > r.timing.NoteInboxBytes {
		r.verifyNotes()
	}
	return nil
}

func (r *Round) receiveMessage(creator genesis.Creator, message []byte) error {
	p := r.peersByCreator[creator]
	if p == nil {
		if r.isFaulty(creator) {
			// Closing the link again would only cause another handshake, on every link of the sender.
			r.output.Charges = append(r.output.Charges, machine.Charge{Peer: r.config.FullNodes[creator], Cost: excessCostFactor * (messageCost + len(message))})
		}
		return nil
	}
	r.statistics.MessagesReceived++
	r.statistics.BytesReceived += len(message)
	_, batch, err := DecodeBatch(message)
	if err == nil {
		r.chargeInput(creator, r.getInputCost(p, batch, len(message)))
		err = r.receiveBatch(p, batch)
		r.reportExcess(creator)
	}
	if err != nil {
		r.refusePeer(creator)
	}
	return err
}

func (r *Round) getInputCost(p *peer, batch *Batch, byteCount int) int {
	cost := byteCount + messageCost + subscriptionCost*r.countNewSubscriptions(p, batch.Subscriptions)
	cost += itemOverheadBytes * (len(batch.Keys) + len(batch.FetchRequests) + len(batch.FetchReplies))
	// A neighbour that restarts sends one hello per link, and the transport bounds the rate of links.
	if batch.Handshake != Batch_HANDSHAKE_HELLO || !p.joined {
		return cost
	}
	if p.account.hellos.Take(r.now, HelloLimit, 1) {
		return max(cost-messageCost-helloStreamBytes*len(r.streams), 0)
	}
	return cost + helloCost
}

func (r *Round) receiveBatch(p *peer, batch *Batch) error {
	if batch.Handshake != Batch_HANDSHAKE_NONE {
		p.salt = batch.Salt
		clear(p.announced)
		r.receiveHandshake(p, batch.Handshake)
	}
	r.receivePing(p, batch)
	// Items come first: a claim that the same message fulfils must not cause a request.
	if err := r.receiveItems(p, batch); err != nil {
		return err
	}
	if err := r.receiveAnnouncements(p, batch); err != nil {
		return err
	}
	if err := errors.Join(r.receiveKeyAnnouncements(p, batch.KeyAnnouncements), r.receiveKeyRequests(p, batch.KeyRequests)); err != nil {
		return err
	}
	if err := r.receiveSubscriptions(p, batch.Subscriptions); err != nil {
		return err
	}
	err := visitHeights(batch.Requests, len(r.streams), func(stream int, height uint32) {
		p.sent[stream] = height
		r.markUnsent(p, stream)
	})
	if err != nil {
		return err
	}
	if len(batch.FetchRequests) > 0 {
		if slices.ContainsFunc(batch.FetchRequests, func(request []byte) bool { return len(request) > dag.MaxRequestBytes }) {
			return fmt.Errorf("a fetch request exceeds %d bytes", dag.MaxRequestBytes)
		}
		freeCount := r.timing.QueuedFetchCount - len(p.unansweredFetches)
		p.unansweredFetches = append(p.unansweredFetches, batch.FetchRequests[:min(freeCount, len(batch.FetchRequests))]...)
		r.scheduleFlush()
	}
	return r.receiveForkProofs(batch.ForkProofs)
}

func (r *Round) receiveHandshake(p *peer, handshake Batch_Handshake) {
	if handshake == Batch_HANDSHAKE_HELLO {
		// The neighbour dropped whatever it was sent before, possibly including this node's own hello.
		clear(p.claimed)
		clear(p.sent)
		clear(p.subscriptions)
		clear(p.unsent)
		r.forgetKeys(p)
		p.handshake = Batch_HANDSHAKE_REPLY
	} else if p.joined {
		return
	}
	p.joined, p.sentProofCount = true, 0
	r.scheduleFlush()
}

func (r *Round) receiveItems(p *peer, batch *Batch) error {
	for _, envelope := range batch.Events {
		creator, sequence, ok := dag.PeekPosition(envelope)
		if !ok || int(creator) >= r.creatorCount {
			return fmt.Errorf("event envelope of %d bytes has no valid creator and sequence", len(envelope))
		}
		if r.isOverloadedNearDeadline() && r.graph.HasUnknownHeader(envelope) {
			r.flushTimer.Arm(r.now)
		}
		r.refundRequestedItem(p, int(creator), sequence, len(envelope))
		if r.recordDelivery(p, int(creator), sequence); !r.backlog.Push(p.creator, envelope) {
			r.applyReceipt(p.creator, dag.Receipt{Duplicate: 1})
		}
	}
	for _, signed := range batch.Notes {
		if err := r.receiveNote(p, signed); err != nil {
			return err
		}
	}
	for _, key := range batch.Keys {
		if err := r.receiveKey(p, key); err != nil {
			return err
		}
	}
	for _, reply := range batch.FetchReplies {
		receipt := r.core.AddReply(r.now, p.creator, reply)
		if !r.applyReceipt(p.creator, receipt) {
			return errors.New("a fetch reply is invalid")
		}
		r.refundRequestedReply(p, len(reply)-receipt.FreeBytes)
	}
	if r.backlog.Len()+len(r.noteInbox) > 0 {
		r.scheduleFlush()
	}
	return nil
}

// countNewSubscriptions returns the number of creators that bitmap adds to those of p.
func (r *Round) countNewSubscriptions(p *peer, bitmap []byte) int {
	if len(bitmap) == 0 {
		return 0
	}
	subscriptions := lattice.NewCreatorSet(r.creatorCount)
	subscriptions.ParseBitmap(bitmap, r.creatorCount)
	return subscriptions.Without(p.subscriptions).Count()
}

func (r *Round) receiveSubscriptions(p *peer, bitmap []byte) error {
	if len(bitmap) == 0 {
		return nil
	}
	subscriptions := lattice.NewCreatorSet(r.creatorCount)
	if !subscriptions.ParseBitmap(bitmap, r.creatorCount) {
		return fmt.Errorf("subscription bitmap of %d bytes does not fit %d creators", len(bitmap), r.creatorCount)
	}
	for creator := range subscriptions.Without(p.subscriptions).All() {
		for stream := int(creator); stream < len(r.streams); stream += r.creatorCount {
			r.markUnsent(p, stream)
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
			return fmt.Errorf("evidence against participant %d in round %d is not a fork proof of this round",
				proof.Participant, proof.Round)
		}
		if !r.graph.IsForker(creator) {
			if err := r.core.AddEvidence(r.now, proof); err != nil {
				return fmt.Errorf("fork proof: %w", err)
			}
		}
	}
	return nil
}

// processInbox verifies the input of all neighbours together, because signature batches are cheaper when larger.
func (r *Round) processInbox() {
	r.backlog.Process(r.timing.EventsPerTick, func(batches []dag.Batch) {
		batches = slices.DeleteFunc(batches, func(batch dag.Batch) bool { return r.isIgnored(batch.Source) })
		for index, receipt := range r.core.AddBatches(r.now, batches) {
			if source := batches[index].Source; !r.applyReceipt(source, receipt) {
				r.reportFaulty(source)
			}
		}
	})
	for _, source := range r.backlog.RegisterHeaders() {
		r.reportFaulty(source)
	}
	r.verifyNotes()
}

// applyReceipt reports false if source sent an invalid event.
func (r *Round) applyReceipt(source genesis.Creator, receipt dag.Receipt) bool {
	r.statistics.ItemsReceived += receipt.New + receipt.Duplicate
	r.statistics.DuplicateItems += receipt.Duplicate
	r.refundInput(source, receipt.FreeBytes)
	return receipt.Invalid == 0
}

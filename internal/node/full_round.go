package node

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// fullRoundState is the part of a round that only full nodes use.
type fullRoundState struct {
	// headers holds all that the DAG has delivered, in order.
	headers []certificate.Header

	lastHeaderTime time.Time // of the last header before the deadline

	hasSubmittedChange bool
	onlineCount        int
	hasCut             bool
	// table is the locally decided or the certified table, or nil.
	table certificate.Table
}

// advanceProtocol feeds a full node's round and handles its output. It returns the time of the round's next timer.
func (n *Node) advanceProtocol(r *round) time.Duration {
	now := n.now()
	if at, ok := r.protocol.NextTick(); ok && at <= now {
		r.protocol.Tick(now)
	}
	ready := r.protocol.Ready()
	// Nothing that ready holds may leave the node before its records are durable.
	if err := r.wal.appendProtocolRecords(ready.Records, ready.MustSync); err != nil {
		n.handleDiskFailure(fmt.Errorf("write the WAL of round %d: %w", r.number, err))
		return now
	}
	for _, message := range ready.Messages {
		n.host.Send(message.Peer, transport.ChannelGossip, message.Data)
	}
	for _, id := range ready.Faulty {
		n.host.Disconnect(id, fmt.Errorf("invalid event or note in round %d", r.number))
	}
	n.catchUp.AddEvidence(now, ready.Forks)
	n.catchUp.AddEvidence(now, ready.Evidence)
	if r == n.round {
		n.handleReady(r, ready)
	}
	next := n.nextMaintenance
	if at, ok := r.protocol.NextTick(); ok {
		next = min(next, at)
	}
	return next
}

// handleReady acts on the durable output of the open round.
func (n *Node) handleReady(r *round, ready gossip.Ready) {
	now := n.now()
	r.headers = append(r.headers, ready.Headers...)
	if len(ready.Headers) > 0 && !r.timer.HasPassed() {
		r.lastHeaderTime = time.Now()
	}
	n.signer.HandleRoundOutput(now, ready.Ready)
	n.catchUp.AddRoundHeaders(now, ready.Headers)
	for _, note := range ready.Notes {
		n.handleNote(r, note)
	}
	n.aggregation.AddNotes(now, r.number, ready.Notes)
	if ready.ExpectedTable != nil {
		n.aggregation.ExpectTable(now, r.number, *ready.ExpectedTable)
	}
	if ready.Decided != nil {
		n.aggregation.Decide(now, *ready.Decided)
	}
	if ready.Deadline || ready.Cut {
		n.passDeadline(r)
	}
	if ready.DeadlineQuorum {
		r.timer.ObserveClosing(now - timing.New(r.config).HeaderSpread())
	}
	if ready.Cut && !r.hasCut {
		r.hasCut = true
		n.emit(Event{Kind: EventCut, Round: r.number})
	}
	if ready.Table != nil {
		r.table = *ready.Table
		if r.decision == nil {
			n.catchUp.MarkDecidedLocally()
		}
	}
	n.forwardToTransfer(r, &ready)
	if ready.Decision != nil {
		if err := n.chain.AddTrustedDecision(*ready.Decision); err != nil {
			n.handleDiskFailure(err)
		}
	}
}

func (n *Node) handleNote(r *round, note gossip.Note) {
	switch note.Kind {
	case gossip.NoteOnline:
		if r.onlineCount++; r.onlineCount == r.config.Quorum() {
			r.timer.Start(n.now())
			n.applyDeadline(r)
			n.logger.Info("a quorum of full nodes is online", "round", r.number)
		}
	}
}

func (n *Node) publishNote(r *round, kind gossip.NoteKind, body []byte) {
	if err := r.protocol.PublishNote(kind, body); err != nil {
		n.logger.Error("publish a note", "round", r.number, "kind", kind, "error", err)
	}
}

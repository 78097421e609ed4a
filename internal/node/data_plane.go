package node

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/chunkstore"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	auditDirectory   = "audit"
	payloadDirectory = "payloads"
)

func (n *Node) startDataPlane() {
	n.chunks = chunkstore.New(chunkstore.Options{
		FS: n.options.FS, Directory: payloadDirectory, Notify: n.wakeLoop,
		SendChunks: func(ctx context.Context, peer genesis.Participant, message []byte) error {
			return n.host.SendBulk(ctx, peer, machine.ChannelPayload, message)
		},
	})
	n.dispersal = dispersal.New(newRandom())
	if wrap := n.options.Hooks.WrapDispersal; wrap != nil {
		n.dispersal = wrap(n.dispersal)
	}
}

func (n *Node) registerPayloadHandlers() {
	n.host.Handle(machine.ChannelPayload, func(peer genesis.Participant, message []byte) {
		n.disconnectIfFaulty(peer, n.chunks.ReceiveChunks(peer, message))
	})
	n.host.Handle(machine.ChannelPayloadControl, func(peer genesis.Participant, message []byte) {
		n.postTask(func() { n.disconnectIfFaulty(peer, n.dispersal.Receive(n.now(), peer, message)) })
	})
	n.host.HandleNeighbors(machine.PurposePayload, func(peer genesis.Participant, isUp bool) {
		n.postTask(func() {
			if isUp {
				n.dispersal.AddPeer(n.now(), peer)
				n.aggregation.AddPeer(n.now(), peer)
			} else {
				n.dispersal.RemovePeer(n.now(), peer)
				n.aggregation.RemovePeer(n.now(), peer)
			}
		})
	})
}

// openDataPlane starts the transfer, and on a full node the audit, of r's payloads.
func (n *Node) openDataPlane(r *round) (err error) {
	format := getUpdateFormat(r.config, r.number)
	options := dispersal.RoundOptions{Config: r.config, Round: r.number, Self: n.identity.participant, Layout: r.layout, Geometry: format.Geometry}
	var auditor chunkstore.Auditor
	if creator, isFull := r.config.CreatorIndex(options.Self); isFull {
		options.Consensus, options.HomeStripes = r.protocol.Consensus(), r.layout.HomeStripes(creator)
		// A round that opens again after a disk failure may have replaced its base model. Its table is then decided.
		if base, release := n.models.Acquire(r.number - 1); base != nil {
			defer release()
			if err := n.openAuditor(); err != nil {
				return err
			}
			r.audit = n.auditor.OpenRound(audit.RoundOptions{
				Config: r.config, Round: r.number, Base: base, BaseHash: r.baseModelHash, Seed: r.context.Seed, HomeStripes: options.HomeStripes,
			})
			auditor = r.audit
			if wrap := n.options.Hooks.WrapAuditor; wrap != nil {
				auditor = wrap(auditor)
			}
		}
	} else {
		options.VerifyClosingProof = func(proof []byte) error { return dag.VerifyClosingProof(r.context, nil, proof) }
	}
	if r.chunks, err = n.chunks.OpenRound(format, auditor); err != nil {
		return err
	}
	options.Stored = r.chunks.ListStored()
	r.transfer = n.dispersal.OpenRound(n.now(), options)
	for _, input := range machine.Take(&r.deferredInputs) {
		input()
	}
	return nil
}

// closeDataPlane stops the payload transfer, and adds a decided round to the audit history.
func (n *Node) closeDataPlane(r *round, isFinalized bool) error {
	chunks, auditRound := r.chunks, r.audit
	r.transfer, r.chunks, r.audit, r.isSigning = nil, nil, nil, false
	if chunks == nil {
		return nil
	}
	n.dispersal.CloseRound()
	if err := chunks.Close(isFinalized); err != nil {
		return err
	}
	if auditRound != nil && isFinalized {
		if err := auditRound.Close(r.table); err != nil {
			return fmt.Errorf("store the audit history of round %d: %w", r.number, err)
		}
	}
	return nil
}

func (n *Node) openAuditor() (err error) {
	if n.auditor == nil {
		secret := n.options.Key.DeriveSecret(signing.NewMessage("audit-seed", n.options.Genesis.NetworkID))
		n.auditor, err = audit.Open(audit.Options{
			FS: n.options.FS, Directory: auditDirectory, Secret: secret, Logger: n.logger,
			GetTable: func(round uint64) (certificate.Table, error) {
				decision, err := n.chain.Archive().GetDecision(round)
				return decision.Table, err
			},
		})
	}
	return err
}

func (n *Node) closeAuditor() {
	if n.auditor != nil {
		if err := n.auditor.Close(); err != nil {
			n.logger.Warn("close the audit history", "error", err)
		}
		n.auditor = nil
	}
}

// updateTransfer runs input, which uses r.transfer, now or when the data plane opens.
func (r *round) updateTransfer(input func()) {
	if r.transfer == nil {
		r.deferredInputs = append(r.deferredInputs, input)
	} else {
		input()
	}
}

// forwardToTransfer passes on what consensus and gossip have delivered.
func (n *Node) forwardToTransfer(r *round, ready *gossip.Ready) {
	headers, keys, notes := ready.FetchableHeaders, ready.Keys, ready.Notes
	hasProgress := ready.Progressed != nil || ready.DeadlineQuorum || len(ready.TimelyHeaders)+len(ready.Evidence) > 0
	if len(headers)+len(keys)+len(notes) == 0 && !hasProgress {
		return
	}
	r.updateTransfer(func() {
		r.transfer.AddHeaders(n.now(), headers)
		for _, key := range keys {
			id := update.ID{Participant: key.Participant, PayloadHash: key.PayloadHash}
			r.transfer.AddKey(n.now(), dispersal.Key{ID: id, Reveal: update.Reveal(key.Reveal)})
		}
		for _, note := range notes {
			if note.Kind == gossip.NoteProgress {
				r.transfer.AddProgressNote(note.Creator, note.Body)
			}
		}
		if hasProgress {
			r.transfer.HandleConsensus(n.now())
		}
	})
}

func (n *Node) setDemand(r *round, demand aggregation.Demand) {
	r.updateTransfer(func() { r.transfer.SetDemand(n.now(), demand.Table, demand.Stripes, demand.HasAttested) })
}

// takeChunkResults passes the chunk store's results to the transfer, and its verdicts to consensus.
func (n *Node) takeChunkResults(r *round) {
	now, results := n.now(), r.chunks.TakeResults()
	if results.Err != nil {
		n.handleDiskFailure(results.Err)
		return
	}
	for _, arrival := range results.Arrivals {
		r.transfer.HandleChunk(now, arrival.Peer, arrival.Chunk, arrival.IsStored)
	}
	for _, job := range results.Audits {
		r.transfer.HandleAudit(now, job.Header.Participant, job.Stripes)
	}
	for _, chunk := range results.Damaged {
		n.logger.Warn("a stored chunk is damaged", "round", r.number, "participant", chunk.Participant, "chunk", chunk.Index)
		r.transfer.HandleDamage(now, chunk)
	}
	for _, verdict := range results.Verdicts {
		core := r.protocol.Consensus()
		if core.Endorse(now, verdict.Header, verdict.Stripes); verdict.IsApproved {
			core.Approve(now, verdict.Header)
		}
		if verdict.Refusal != nil {
			n.logger.Debug("update refused", "round", r.number, "participant", verdict.Header.Participant, "refusal", verdict.Refusal)
			core.Refuse(now, verdict.Header, verdict.Refusal.Encode())
			r.transfer.AddRefusal(now, verdict.Header.Participant)
		}
	}
}

// advanceDispersal executes the machine's output, and returns the time at which the event loop must run again.
func (n *Node) advanceDispersal() time.Duration {
	now := n.now()
	n.dispersal.Tick(now)
	ready, next := n.dispersal.Ready(), machine.At(n.nextMaintenance)
	if r := n.round; r != nil && r.chunks != nil {
		r.chunks.Execute(&ready.Jobs)
		n.handleTransferOutput(r, &ready)
	}
	n.executeOutput(ready.Output, nil)
	if len(ready.Reveals)+len(ready.ProgressNote)+len(ready.Unavailable) > 0 || ready.Complete != nil {
		return now
	}
	next.Merge(n.dispersal.NextTick())
	at, _ := next.Get()
	return at
}

func (n *Node) handleTransferOutput(r *round, ready *dispersal.Ready) {
	now := n.now()
	for _, key := range ready.Reveals {
		r.protocol.AddKey(now, key.Participant, key.Reveal[:])
	}
	if ready.ProgressNote != nil {
		n.publishNote(r, gossip.NoteProgress, ready.ProgressNote)
	}
	for _, header := range ready.Unavailable {
		r.protocol.Consensus().Refuse(now, header, audit.Refusal{Reason: audit.ReasonUnavailable}.Encode())
		r.protocol.Consensus().SetWaiting(now, header.Participant, false)
	}
	if ready.Complete != nil {
		n.aggregation.SetCompleteStripes(now, r.number, *ready.Complete)
	}
	if ready.Closed {
		n.passDeadline(r)
		r.timer.ObserveClosing(now - timing.New(r.config).HeaderSpread())
	}
}

package node

import (
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/payload"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

const auditDirectory = "audit"

// noAudit gives no verdict. It serves a round that opens again after a disk failure,
// when its table is decided and its aggregate has replaced the base model.
type noAudit struct{}

func (noAudit) AddHeader(certificate.Header) []audit.Verdict                        { return nil }
func (noAudit) AddPiece(time.Time, certificate.Header, int, []byte) []audit.Verdict { return nil }
func (noAudit) MarkUnavailable(certificate.Header) []audit.Verdict                  { return nil }
func (noAudit) Poll(time.Time) []audit.Verdict                                      { return nil }
func (noAudit) Flush() []audit.Verdict                                              { return nil }

// openDataPlane starts the transfer, and on a full node the audit, of r's payloads.
// It returns false if the node has already moved to the next model.
func (n *Node) openDataPlane(r *round) (bool, error) {
	options := payload.RoundOptions{Config: r.config, Round: r.number, Notify: n.notifyPayloadOutput}
	if r.protocol != nil && n.computedModel.round == r.number {
		options.Audit = noAudit{}
	} else if r.protocol != nil {
		base, release := n.model.Acquire(r.number - 1)
		if base == nil {
			return false, nil
		}
		defer release()
		if err := n.openAuditor(); err != nil {
			return false, err
		}
		layout := availability.NewLayout(r.config)
		creator, _ := r.config.CreatorIndex(n.identity.participant)
		r.audit = n.auditor.OpenRound(audit.RoundOptions{
			Config: r.config, Round: r.number, Base: base, BaseHash: r.baseModelHash,
			HomeStripes: layout.HeldStripes(creator, layout.MinDepth()),
		})
		options.Audit = newApprovalGate(r.audit, r.config, layout.HeldStripes(creator, layout.MinDepth()))
	}
	var err error
	if r.payloads, err = n.payloads.Load().OpenRound(options); err != nil {
		return false, fmt.Errorf("open the payloads of round %d: %w", r.number, err)
	}
	r.forwardedHeaders, r.forwardedAttestations = 0, 0
	return true, nil
}

func (n *Node) openAuditor() (err error) {
	if n.auditor == nil {
		secret := n.options.Key.DeriveSecret(signing.NewMessage("audit-seed", n.options.Genesis.NetworkID))
		n.auditor, err = audit.Open(audit.Options{FS: n.options.FS, Directory: auditDirectory, Secret: secret, Logger: n.logger})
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

// updateDataPlane passes on what consensus and gossip have delivered, and starts the aggregation once the table is decided.
func (n *Node) updateDataPlane(r *round) {
	if r.payloads == nil {
		return
	}
	// A paused network endorses nothing, so it accepts nothing.
	if r.forwardedHeaders < len(r.headers) && r.config.Settings.State == genesis.Running {
		r.payloads.AddHeaders(r.headers[r.forwardedHeaders:])
		r.forwardedHeaders = len(r.headers)
	}
	for _, note := range r.attestations[r.forwardedAttestations:] {
		creator, _ := r.config.CreatorIndex(note.Creator)
		r.payloads.AddAttestation(creator, note.Body)
	}
	r.forwardedAttestations = len(r.attestations)
	if r.table != nil && !r.isAggregating {
		r.isAggregating = true
		request := aggregation{ctx: r.ctx, round: r.number, table: r.table, payloads: r.payloads}
		n.submitAggregation(request)
		// If the round was dropped before, the worker may have its aggregate while others still need the attestation.
		n.goroutines.Go(func() { _, _ = request.payloads.Aggregate(request.ctx, request.table) })
	}
}

// pollDataPlane passes durable verdicts to consensus, and attestations to gossip.
func (n *Node) pollDataPlane(r *round, now time.Duration) {
	if r.auditFlushTime != 0 && now >= r.auditFlushTime {
		r.auditFlushTime = 0
		r.payloads.FlushAudit()
	}
	if !n.hasPayloadOutput.Swap(false) {
		return
	}
	core := r.protocol.Consensus()
	output := r.payloads.Poll(core)
	if output.Err != nil {
		n.handleDiskFailure(fmt.Errorf("store the payloads of round %d: %w", r.number, output.Err))
		return
	}
	for _, verdict := range output.Verdicts {
		if verdict.Refusal == nil {
			core.Approve(now, verdict.Header)
			core.Endorse(now, verdict.Header, verdict.Stripes)
			continue
		}
		n.logger.Debug("update refused", "round", r.number, "participant", verdict.Header.Participant, "refusal", verdict.Refusal)
		core.Refuse(now, verdict.Header, verdict.Refusal.Encode())
	}
	if output.Attestation != nil {
		n.publishNote(r, gossip.NoteAttestation, output.Attestation)
	}
}

func (n *Node) notifyPayloadOutput() {
	n.hasPayloadOutput.Store(true)
	n.wakeLoop()
}

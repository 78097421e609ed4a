package node

import (
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// approvalGate adapts an audit.Round to package payload, which has no approvals. It holds an update's
// endorsements until it is approved, and flushes when every member's home pieces have arrived.
type approvalGate struct {
	round        *audit.Round
	flushTimeout time.Duration

	mutex             sync.Mutex
	missingPieceCount int
	lastPieceTime     time.Time
	heldStripes       map[certificate.Header]availability.StripeSet
	isApproved        map[certificate.Header]bool
}

func newApprovalGate(round *audit.Round, config *genesis.Config, homeStripes availability.StripeSet) *approvalGate {
	return &approvalGate{
		round: round, flushTimeout: config.Settings.Period() / 8, missingPieceCount: len(config.Members) * homeStripes.Count(),
		heldStripes: map[certificate.Header]availability.StripeSet{}, isApproved: map[certificate.Header]bool{},
	}
}

func (g *approvalGate) AddHeader(header certificate.Header) []audit.Verdict {
	return g.filterVerdicts(g.round.AddHeader(header))
}

func (g *approvalGate) MarkUnavailable(certificate.Header) []audit.Verdict { return nil }

func (g *approvalGate) Flush() []audit.Verdict { return g.filterVerdicts(g.round.Flush()) }

func (g *approvalGate) AddPiece(now time.Time, header certificate.Header, stripe int, piece []byte) []audit.Verdict {
	verdicts := g.filterVerdicts(g.round.AddPiece(header, stripe, piece))
	g.mutex.Lock()
	g.missingPieceCount--
	g.lastPieceTime = now
	g.mutex.Unlock()
	return append(verdicts, g.Poll(now)...)
}

func (g *approvalGate) Poll(now time.Time) []audit.Verdict {
	g.mutex.Lock()
	hasTimedOut := !g.lastPieceTime.IsZero() && now.Sub(g.lastPieceTime) >= g.flushTimeout
	isComplete := g.missingPieceCount <= 0
	g.mutex.Unlock()
	if isComplete || hasTimedOut {
		return g.Flush()
	}
	return nil
}

func (g *approvalGate) filterVerdicts(verdicts []audit.Verdict) (released []audit.Verdict) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, verdict := range verdicts {
		g.heldStripes[verdict.Header] |= verdict.Stripes
		g.isApproved[verdict.Header] = g.isApproved[verdict.Header] || verdict.IsApproved
		if verdict.Refusal != nil {
			released = append(released, verdict)
		} else if stripes := g.heldStripes[verdict.Header]; g.isApproved[verdict.Header] && stripes != 0 {
			released = append(released, audit.Verdict{Header: verdict.Header, Stripes: stripes})
			delete(g.heldStripes, verdict.Header)
		}
	}
	return released
}

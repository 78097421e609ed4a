package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

const (
	// dialFailureLifetime is how long a failure is reported after the last attempt.
	dialFailureLifetime = time.Minute
	// dialWarningDelay is how long a peer fails before it is logged, and the interval between such warnings.
	dialWarningDelay = 10 * time.Second
)

// DialFailure is the last failed attempt to connect to a peer.
type DialFailure struct {
	Participant genesis.Participant `json:"peer"`
	Address     string              `json:"address"`
	Error       string              `json:"error"`
}

// dialOutage is a series of failed attempts.
type dialOutage struct {
	DialFailure
	startTime, lastTime time.Time
	isLogged            bool
}

func (o *dialOutage) isOngoing() bool { return time.Since(o.lastTime) < dialFailureLifetime }

// recordDialResult ends p's outage if err is nil, and otherwise extends it. It requires h.mutex.
func (h *Host) recordDialResult(p *peer, err error) {
	if errors.Is(err, context.Canceled) {
		return
	}
	if err == nil || p.link != nil {
		p.outage = dialOutage{}
		return
	}
	if !p.outage.isOngoing() {
		p.outage = dialOutage{startTime: time.Now()}
	}
	p.outage.DialFailure, p.outage.lastTime = DialFailure{p.id, p.address, err.Error()}, time.Now()
	if !p.outage.isLogged && time.Since(p.outage.startTime) >= dialWarningDelay && h.dialWarnings.Take(h.getUptime(), resource.Every(dialWarningDelay, 1), 1) {
		p.outage.isLogged = true
		h.logger.Warn("a peer is unreachable", "peer", p.id, "address", p.address, "error", err)
	}
}

// ListDialFailures returns the peers without a link that the host has recently failed to reach, in roster order.
func (h *Host) ListDialFailures() []DialFailure {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var failures []DialFailure
	for _, p := range h.peers {
		if p.link == nil && p.outage.isOngoing() {
			failures = append(failures, p.outage.DialFailure)
		}
	}
	slices.SortFunc(failures, func(a, b DialFailure) int { return cmp.Compare(a.Participant, b.Participant) })
	return failures
}

package transport

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// SetNeighbors replaces the peers that this node requests for purpose. The host dials them and redials with backoff
// until they are removed. Peers beyond the purpose's limit, unknown peers and this node itself are ignored.
//
// A peer that requests this node in turn always accepts, so a symmetric topology is never refused. Otherwise the peer
// accepts while it is below its limit, or by evicting its oldest unsolicited neighbour. A peer that is removed here
// stays a neighbour if it requests this node itself.
func (h *Host) SetNeighbors(purpose Purpose, ids []genesis.Participant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var requested []*peer
	for _, id := range ids {
		p, err := h.findPeer(id)
		if err == nil && !slices.Contains(requested, p) && len(requested) < getNeighborLimit(purpose) {
			requested = append(requested, p)
		}
	}
	previous := h.requested[purpose]
	h.requested[purpose] = requested
	changed := slices.Concat(previous, requested)
	for index, p := range changed {
		p.requested.set(purpose, index >= len(previous))
	}
	for h.countSlots(purpose) > getNeighborLimit(purpose) && h.evictOldest(purpose, 0) {
	}
	for _, p := range changed {
		if p.link != nil {
			h.updateGrants(p.link)
			h.announceState(p.link)
		}
		h.maintainLink(p)
	}
}

// GetNeighbors returns the current neighbours of purpose, in ascending order.
func (h *Host) GetNeighbors(purpose Purpose) []genesis.Participant {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var ids []genesis.Participant
	for id, l := range h.links {
		if l.active.contains(purpose) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// The functions below require h.mutex.

// getNeighborLimit returns the limit on this node's full-node neighbours of purpose.
func getNeighborLimit(purpose Purpose) int {
	switch purpose {
	case PurposeGossip:
		return MaxGossipNeighbors
	case PurposePayload:
		return MaxPayloadNeighbors
	default:
		return MaxLightUplinks
	}
}

// countSlots returns the number of full nodes that are requested for purpose or granted it.
func (h *Host) countSlots(purpose Purpose) int {
	count := 0
	for _, p := range h.requested[purpose] {
		if p.full {
			count++
		}
	}
	for _, l := range h.links {
		if l.isUnsolicited(purpose) {
			count++
		}
	}
	return count
}

func (l *link) isUnsolicited(purpose Purpose) bool {
	p := l.control.peer
	return p.full && l.local.granted.contains(purpose) && !p.requested.contains(purpose)
}

// evictOldest revokes the oldest grant of purpose if it is at least minAgeSweeps old.
func (h *Host) evictOldest(purpose Purpose, minAgeSweeps int) bool {
	var oldest *link
	for _, l := range h.links {
		if l.isUnsolicited(purpose) && (oldest == nil || l.grantSweep[purpose] < oldest.grantSweep[purpose]) {
			oldest = l
		}
	}
	if oldest == nil || h.sweepCount-oldest.grantSweep[purpose] < minAgeSweeps {
		return false
	}
	oldest.local.granted.set(purpose, false)
	oldest.control.peer.nextGrantSweep[purpose] = h.sweepCount + evictionSweeps
	h.announceState(oldest)
	return true
}

// updateGrants recomputes l.local from the requests of both ends.
func (h *Host) updateGrants(l *link) {
	p := l.control.peer
	l.local.requested = p.requested
	for purpose := range purposeCount {
		if p.requested.contains(purpose) || !l.remote.requested.contains(purpose) {
			l.local.granted.set(purpose, false)
		} else if !l.local.granted.contains(purpose) && h.reserveSlot(p, purpose) {
			l.local.granted.set(purpose, true)
			l.grantSweep[purpose] = h.sweepCount
		}
	}
}

// reserveSlot reports whether purpose can be granted to p. A peer competes for an occupied slot at most once per
// evictionSweeps, so that faulty peers cannot take every slot by retrying faster than honest ones.
func (h *Host) reserveSlot(p *peer, purpose Purpose) bool {
	if !p.full {
		return purpose != PurposeGossip
	}
	if purpose == PurposeLight {
		return false
	}
	if h.countSlots(purpose) < getNeighborLimit(purpose) {
		return true
	}
	if h.sweepCount < p.nextGrantSweep[purpose] {
		return false
	}
	p.nextGrantSweep[purpose] = h.sweepCount + evictionSweeps
	return h.evictOldest(purpose, evictionSweeps)
}

// announceState sends l.local if it changed, then reports the purposes that became active or inactive.
func (h *Host) announceState(l *link) {
	if l.announced != l.local {
		l.announced = l.local
		l.control.enqueue(frame{kind: framePurposes, body: l.local.encode()})
	}
	h.setActive(l, findActivePurposes(l.local, l.remote))
	if l.dialed && l.active.contains(PurposePayload) {
		h.requestBulkConnection(l)
	}
}

// maxPendingNotifications bounds a peer's undelivered notifications; its link is closed beyond that.
const maxPendingNotifications = 256

type notification struct {
	purpose Purpose
	up      bool
}

func (h *Host) setActive(l *link, active purposeSet) {
	p := l.control.peer
	if active == l.active || h.closed {
		return
	}
	p.notificationMutex.Lock()
	defer p.notificationMutex.Unlock()
	if len(p.notifications) >= maxPendingNotifications {
		l.control.close(errNotificationBacklog)
		if active &= l.active; active == l.active {
			return
		}
	}
	if len(p.notifications) == 0 {
		h.goroutines.Go(func() {
			p.deliverySlot <- struct{}{}
			defer func() { <-p.deliverySlot }()
			h.deliverNotifications(p)
		})
	}
	for purpose := range purposeCount {
		if up := active.contains(purpose); up != l.active.contains(purpose) {
			p.notifications = append(p.notifications, notification{purpose, up})
		}
	}
	l.active = active
}

// deliverNotifications requires p.deliverySlot and not h.mutex.
func (h *Host) deliverNotifications(p *peer) {
	p.notificationMutex.Lock()
	notifications := p.notifications
	p.notifications = nil
	p.notificationMutex.Unlock()
	for _, n := range notifications {
		if handler := h.neighborHandlers[n.purpose].Load(); handler != nil {
			(*handler)(p.id, n.up)
		}
	}
}

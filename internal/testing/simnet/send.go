package simnet

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// Each frame has a header, and each TLS record an overhead.
const (
	tlsRecordBytes     = 16 << 10
	tlsOverheadBytes   = 22
	frameOverheadBytes = 8 + tlsOverheadBytes
)

// Packet is a message, request or response. Value stands for a further ValueBytes bytes that the simulation omits.
type Packet struct {
	Channel    machine.Channel
	Data       []byte
	Value      any
	ValueBytes int
}

// countSent returns the bytes of packet on the wire. It panics, or the transport would refuse it, above maxBytes.
func (h *Host) countSent(packet *Packet, maxBytes int) int {
	byteCount := len(packet.Data) + packet.ValueBytes
	if byteCount > maxBytes {
		panic(fmt.Sprintf("simnet: host %d sends %d bytes on channel %v, expected at most %d", h.Participant, byteCount, packet.Channel, maxBytes))
	}
	byteCount += frameOverheadBytes + byteCount/tlsRecordBytes*tlsOverheadBytes
	h.Traffic.Channels[packet.Channel].BytesSent += uint64(byteCount)
	h.Traffic.Channels[packet.Channel].MessagesSent++
	return byteCount
}

func (h *Host) receive(peer genesis.Participant, channel machine.Channel, byteCount int, input func()) {
	h.Traffic.Channels[channel].BytesReceived += uint64(byteCount)
	h.Traffic.Channels[channel].MessagesReceived++
	h.runInput(resource.Sender(peer), input)
}

func (e *endpoint) buildDelivery(packet Packet, byteCount int) func() {
	return func() {
		receiver := e.remote.host
		receiver.receive(e.host.Participant, packet.Channel, byteCount, func() { receiver.process.HandlePacket(e.host.Participant, packet) })
	}
}

// Send is transport.Host.Send.
func (h *Host) Send(id genesis.Participant, packet Packet) bool {
	e := h.findNeighbor(id)
	if e != nil {
		e.sendMessage(controlMessage{packet, h.countSent(&packet, transport.MaxMessageBytes)})
	}
	return e != nil
}

// SendBulk is transport.Host.SendBulk. onAccepted, which may be nil, receives its result when it would return.
func (h *Host) SendBulk(id genesis.Participant, packet Packet, onAccepted func(error)) {
	if e := h.findNeighbor(id); e != nil {
		byteCount := h.countSent(&packet, transport.MaxBulkMessageBytes)
		e.bulk.sendBulk(bulkMessage{segment{byteCount, e.buildDelivery(packet, byteCount)}, onAccepted})
	} else if onAccepted != nil {
		h.After(0, func() { onAccepted(transport.ErrNotNeighbor) })
	}
}

// Call is transport.Host.Call. handleResult runs exactly once.
func (h *Host) Call(id genesis.Participant, request Packet, timeout time.Duration, handleResult func(Packet, error)) {
	if h.findNeighbor(id) != nil {
		h.startCall(id, request, timeout, handleResult)
		return
	}
	// A call without a link reads the state of the other host.
	epoch := h.epoch
	h.RunSerially(func() {
		if h.epoch == epoch {
			h.startCall(id, request, timeout, handleResult)
		}
	})
}

func (h *Host) startCall(id genesis.Participant, request Packet, timeout time.Duration, handleResult func(Packet, error)) {
	e, failureDelay := h.findCallEndpoint(id, request.Channel)
	var finish func(Packet, error)
	isFinished := false
	finish = func(response Packet, err error) {
		if isFinished {
			return
		}
		if isFinished = true; e != nil {
			e.bulk.calls = slices.DeleteFunc(e.bulk.calls, func(other *func(Packet, error)) bool { return other == &finish })
			e.peer.callIdleAt = h.Now() + idleCallTimeout
		}
		handleResult(response, err)
	}
	h.After(timeout, func() { finish(Packet{}, context.DeadlineExceeded) })
	if e == nil {
		h.After(failureDelay, func() { finish(Packet{}, syscall.ECONNREFUSED) })
		return
	}
	e.bulk.calls = append(e.bulk.calls, &finish)
	isNeighbor := e == h.findNeighbor(id)
	reply := func(response Packet, err error) {
		if err != nil {
			response, err = Packet{}, &transport.RemoteError{Peer: id, Message: err.Error()}
		}
		response.Channel = request.Channel
		isSmall := len(response.Data)+response.ValueBytes <= transport.MaxControlResponseBytes
		e.remote.sendCallFrame(response, transport.MaxBulkMessageBytes, isNeighbor && isSmall, func() { finish(response, err) })
	}
	if isNeighbor {
		e.openBulkConnection()
	}
	e.sendCallFrame(request, transport.MaxRequestBytes, isNeighbor, func() { e.remote.host.process.ServeCall(h.Participant, request, reply) })
}

func (e *endpoint) sendCallFrame(packet Packet, maxBytes int, usesControl bool, input func()) {
	byteCount, channel := e.host.countSent(&packet, maxBytes), packet.Channel
	deliver := func() { e.remote.host.receive(e.host.Participant, channel, byteCount, input) }
	if !usesControl {
		e.bulk.sendBulk(bulkMessage{segment: segment{byteCount, deliver}})
	} else if e.isOpen() {
		e.control.sendControl(byteCount, deliver)
	}
}

// findCallEndpoint returns the connection for a call, or else the time after which the dial fails.
func (h *Host) findCallEndpoint(id genesis.Participant, channel machine.Channel) (*endpoint, time.Duration) {
	const connectTimeout = 5 * time.Second
	if e := h.findNeighbor(id); e != nil {
		return e, 0
	}
	n, p := h.network, h.findPeer(id)
	member, _, _ := machine.FindGuest(h.config, h.handover, id)
	if p != nil {
		member = h.config.Members[id]
	} else if channel.IsOpenToGuests() {
		p = h.findPeerOrGuest(id)
	}
	target := n.listeners[id]
	if p == nil || target == nil || member.Address == "" {
		return nil, max(h.RoundTrip, time.Millisecond)
	}
	if e := p.callEndpoint; e != nil && e.remote.isOpen() && target.acceptsCall(h.Participant, channel) && (len(e.bulk.calls) > 0 || n.now < p.callIdleAt) {
		return e, 0
	}
	if n.isBlocked(h, target) || n.isBlocked(target, h) {
		return nil, connectTimeout
	}
	if !target.acceptsCall(h.Participant, channel) {
		return nil, max(2*n.GetLatency(h, target), time.Millisecond)
	}
	p.callEndpoint, _ = newEndpoints(h, target)
	return p.callEndpoint, 0
}

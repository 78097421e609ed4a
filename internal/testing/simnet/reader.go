package simnet

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// maxUnreadBytes stands for the socket buffers of a control connection and the receiver's queue for that peer.
const maxUnreadBytes = 3 << 20

// minReportedBytes keeps most messages of a network with shards from needing a serial step.
const minReportedBytes = 64 << 10

// maxPortBacklog is the control traffic at an upload port beyond which its connections take turns.
const maxPortBacklog = 500 * time.Millisecond

// controlQueue is the flow control of the control messages that one endpoint sends.
type controlQueue struct {
	// unsent holds the messages that wait in the sender's transport, because unreadBytes has reached maxUnreadBytes.
	unsent                   fifo[controlMessage]
	unsentBytes, unreadBytes int
	isWaitingForPort         bool
	// received holds the messages that have arrived and wait for the sender's budget. The first is being read.
	received fifo[controlMessage]
	// unreportedBytes have been read, and are still part of unreadBytes.
	unreportedBytes int
	// frames enforces the transport's limit on the message rate.
	frames resource.Bucket
}

type controlMessage struct {
	Packet
	byteCount int
}

// sendMessage closes the link if its send queue overflows, as the transport does.
func (e *endpoint) sendMessage(message controlMessage) {
	e.unsent.push(message)
	e.unsentBytes += message.byteCount
	if e.transmitMessages(); e.unsentBytes > transport.MaxControlQueueBytes {
		e.close()
	}
}

func (e *endpoint) transmitMessages() {
	for e.unsent.getLength() > 0 && e.unreadBytes < maxUnreadBytes && !e.isWaitingForPort && e.isOpen() {
		message := e.unsent.pop()
		e.unsentBytes -= message.byteCount
		e.unreadBytes += message.byteCount
		e.control.sendControl(message.byteCount, func() {
			if e.received.push(message); e.received.getLength() == 1 {
				e.readMessages()
			}
		})
		if backlog := e.host.upload.controlFreeAt - e.host.Now(); backlog > maxPortBacklog {
			e.isWaitingForPort = true
			e.host.schedule(backlog, func() {
				e.isWaitingForPort = false
				e.transmitMessages()
			})
		}
	}
}

// readMessages is the remote host's reader of this connection.
func (e *endpoint) readMessages() {
	receiver := e.remote.host
	for e.received.getLength() > 0 {
		delay := e.frames.Charge(receiver.Now(), resource.Limit{Rate: transport.MaxMessagesPerSecond, Burst: transport.MaxMessagesPerSecond}, 1)
		if receiver.GetInputCost != nil {
			message := e.received.peek()
			delay = max(delay, receiver.Budgets.Charge(receiver.Now(), e.host.Participant, receiver.GetInputCost(message.Channel, len(message.Data))))
		}
		if delay > 0 {
			receiver.schedule(delay, func() {
				if e.postMessage() {
					e.readMessages()
				}
			})
			return
		}
		if !e.postMessage() {
			return
		}
	}
}

// postMessage gives the first received message to the remote process. It reports false if the connection is closed.
func (e *endpoint) postMessage() bool {
	if e.remote.isOpen() {
		message, receiver := e.received.pop(), e.remote.host
		receiver.receive(e.host.Participant, message.Channel, message.byteCount, func() {
			e.reportRead(message.byteCount)
			receiver.process.HandlePacket(e.host.Participant, message.Packet)
		})
	}
	return e.remote.isOpen()
}

// reportRead makes room for byteCount further bytes at the sender.
func (e *endpoint) reportRead(byteCount int) {
	receiver := e.remote.host
	if e.unreportedBytes += byteCount; receiver.shard != nil && e.unreportedBytes < minReportedBytes {
		return
	}
	readBytes := machine.Take(&e.unreportedBytes)
	receiver.RunSerially(func() {
		e.unreadBytes -= readBytes
		e.transmitMessages()
	})
}

// ThrottleCall runs serve once the caller's budget covers cost, or refuse if too many of its calls wait already.
func (h *Host) ThrottleCall(caller genesis.Participant, cost int, serve, refuse func()) {
	p := h.findPeerOrGuest(caller)
	if p == nil || p.throttledCallCount == 2*transport.MaxConcurrentCalls {
		refuse()
		return
	}
	delay := h.Budgets.ChargeCall(h.Now(), caller, cost)
	if delay == 0 {
		serve()
		return
	}
	p.throttledCallCount++
	h.runAfter(delay, resource.Sender(caller), func() {
		p.throttledCallCount--
		serve()
	})
}

package simnet

import "time"

// port is one direction of an access link. It serves the bulk connections one segment each in turn. Control bytes
// queue only behind each other, and delay the bulk segments, so the rate holds in total.
type port struct {
	host           *Host
	bytesPerSecond float64
	controlFreeAt  time.Duration
	// controlDebt is the time that control bytes took from the segment in service.
	controlDebt time.Duration
	// backlog holds the queues that have segments. The first is in service.
	backlog       fifo[*segmentQueue]
	finishService func()
}

// segmentQueue holds one connection's segments at a port.
type segmentQueue struct {
	segments fifo[segment]
	// forward receives each segment that has passed the port.
	forward func(segment)
}

// segment is a part of a bulk message. Only the last part has deliver.
type segment struct {
	byteCount int
	deliver   func()
}

func getTransferTime(byteCount int, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

func (p *port) initialize(host *Host, megabitsPerSecond float64) {
	p.host, p.bytesPerSecond = host, megabitsPerSecond*1e6/8
	p.finishService = func() {
		queue := p.backlog.pop()
		served := queue.segments.pop()
		if queue.segments.getLength() > 0 {
			p.backlog.push(queue)
		}
		if p.backlog.getLength() > 0 {
			p.startService()
		}
		queue.forward(served)
	}
}

func (p *port) enqueue(queue *segmentQueue, added segment) {
	if p.bytesPerSecond == 0 {
		queue.forward(added)
		return
	}
	if queue.segments.push(added); queue.segments.getLength() > 1 {
		return
	}
	if p.backlog.push(queue); p.backlog.getLength() == 1 {
		p.controlDebt = max(p.controlFreeAt-p.host.Now(), 0)
		p.startService()
	}
}

func (p *port) startService() {
	p.host.schedule(getTransferTime(p.backlog.peek().segments.peek().byteCount, p.bytesPerSecond)+p.controlDebt, p.finishService)
	p.controlDebt = 0
}

// reserveControl returns when byteCount control bytes have passed the port.
func (p *port) reserveControl(byteCount int) time.Duration {
	duration := getTransferTime(byteCount, p.bytesPerSecond)
	p.controlDebt += duration
	p.controlFreeAt = max(p.controlFreeAt, p.host.Now()) + duration
	return p.controlFreeAt
}

// fifo is a queue that reuses its storage.
type fifo[T any] struct {
	items []T
	head  int
}

func (q *fifo[T]) getLength() int { return len(q.items) - q.head }
func (q *fifo[T]) peek() T        { return q.items[q.head] }
func (q *fifo[T]) push(item T)    { q.items = append(q.items, item) }

func (q *fifo[T]) pop() T {
	item := q.items[q.head]
	if q.head++; 2*q.head >= len(q.items) {
		count := copy(q.items, q.items[q.head:])
		clear(q.items[count:])
		q.items, q.head = q.items[:count], 0
	}
	return item
}

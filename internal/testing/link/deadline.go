package link

import (
	"net"
	"os"
	"sync/atomic"
	"time"
)

// deadline is the I/O deadline of one direction of a connection, which has at
// most one waiter.
type deadline struct {
	expiry  atomic.Pointer[time.Time]
	changed chan struct{}
}

func (d *deadline) setExpiry(expiry time.Time) {
	d.expiry.Store(&expiry)
	notifyChannel(d.changed)
}

func notifyChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// waitFor blocks until signal or timer is ready (either may be nil), the
// deadline expires, or the connection is closed.
func (c *connection) waitFor(d *deadline, signal <-chan struct{}, timer <-chan time.Time) error {
	for {
		var expired <-chan time.Time
		if expiry := d.expiry.Load(); expiry != nil && !expiry.IsZero() {
			expired = time.After(time.Until(*expiry))
		}
		select {
		case <-signal:
			return nil
		case <-timer:
			return nil
		case <-c.closed:
			return net.ErrClosed
		case <-expired:
			return os.ErrDeadlineExceeded
		case <-d.changed:
		}
	}
}

func (c *connection) sleepFor(d *deadline, duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	return c.waitFor(d, nil, time.After(duration))
}

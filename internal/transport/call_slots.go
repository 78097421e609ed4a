package transport

import "context"

// A served call holds a slot from before its handler runs until its response is written, so callers that read nothing hold a
// bounded number of responses. All peers share sharedCallSlotCount slots. Each also has its own for each channel, so that it is
// served whatever the others do.
const sharedCallSlotCount = 128

// callSlots is a semaphore. Sending takes a slot, and receiving releases it.
type callSlots chan struct{}

func newOwnCallSlots() (slots [ChannelCount]callSlots) {
	for channel := range slots {
		slots[channel] = make(callSlots, 1)
	}
	// One chunk is read while another is written.
	slots[ChannelBlob] = make(callSlots, 2)
	return slots
}

// takeFreeSlot returns the semaphore of which it has taken a slot, or nil.
func (c *connection) takeFreeSlot(channel Channel) callSlots {
	for _, slots := range [...]callSlots{c.peer.ownCallSlots[channel], c.host.sharedCallSlots} {
		select {
		case slots <- struct{}{}:
			return slots
		default:
		}
	}
	return nil
}

// waitForSlot is takeFreeSlot, but returns nil only if ctx ends.
func (c *connection) waitForSlot(ctx context.Context, channel Channel) callSlots {
	select {
	case c.peer.ownCallSlots[channel] <- struct{}{}:
		return c.peer.ownCallSlots[channel]
	case c.host.sharedCallSlots <- struct{}{}:
		return c.host.sharedCallSlots
	case <-ctx.Done():
		return nil
	}
}

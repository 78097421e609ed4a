package transport

import "testing"

func TestOversizedMessageClosesTheLink(t *testing.T) {
	first, _ := connectPair(t, PurposeGossip)
	l := getLink(first)
	if first.Send(1, ChannelNode, make([]byte, MaxMessageBytes+1)) || l.control.ctx.Err() == nil {
		t.Error("the message was queued, or the link is open")
	}
}

// getLink returns the link of the first host of connectPair.
func getLink(first *Host) *link {
	first.mutex.Lock()
	defer first.mutex.Unlock()
	return first.links[1]
}

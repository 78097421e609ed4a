package transport

import "sync/atomic"

// Counter is a cumulative amount of traffic.
type Counter struct {
	BytesSent, BytesReceived       uint64
	MessagesSent, MessagesReceived uint64
}

// Traffic is a snapshot of traffic counters.
type Traffic struct {
	// Channels counts frames with their headers and the overhead of the full TLS records that they fill.
	Channels [ChannelCount]Counter
	// WireBytesSent and WireBytesReceived count every byte above TCP, handshakes and keepalives included.
	WireBytesSent, WireBytesReceived uint64
}

// GetPayloadBytesReceived returns the bytes received on the three channels of the data plane.
func (t Traffic) GetPayloadBytesReceived() uint64 {
	return t.Channels[ChannelPayloadControl].BytesReceived + t.Channels[ChannelPayload].BytesReceived +
		t.Channels[ChannelBlob].BytesReceived
}

// GetPayloadBytesSent returns the bytes sent on the three channels of the data plane.
func (t Traffic) GetPayloadBytesSent() uint64 {
	return t.Channels[ChannelPayloadControl].BytesSent + t.Channels[ChannelPayload].BytesSent + t.Channels[ChannelBlob].BytesSent
}

// GetControlBytesReceived returns all wire bytes received that PayloadBytesReceived does not count.
func (t Traffic) GetControlBytesReceived() uint64 {
	return t.WireBytesReceived - min(t.WireBytesReceived, t.GetPayloadBytesReceived())
}

const (
	tlsRecordBytes    = 16 << 10
	tlsRecordOverhead = 22
)

type frameCounter struct{ bytes, messages atomic.Uint64 }

func (c *frameCounter) addFrame(bodyBytes int) {
	c.bytes.Add(uint64(frameHeaderBytes + bodyBytes + bodyBytes/tlsRecordBytes*tlsRecordOverhead))
	c.messages.Add(1)
}

type trafficCounters struct {
	sent, received         [ChannelCount]frameCounter
	wireSent, wireReceived atomic.Uint64
}

func (c *trafficCounters) addTo(traffic *Traffic) {
	for channel := range traffic.Channels {
		counter := &traffic.Channels[channel]
		counter.BytesSent += c.sent[channel].bytes.Load()
		counter.MessagesSent += c.sent[channel].messages.Load()
		counter.BytesReceived += c.received[channel].bytes.Load()
		counter.MessagesReceived += c.received[channel].messages.Load()
	}
	traffic.WireBytesSent += c.wireSent.Load()
	traffic.WireBytesReceived += c.wireReceived.Load()
}

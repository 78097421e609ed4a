package tcp

import "time"

// State is the sending side of a TCP socket, as the kernel reports it.
type State struct {
	RoundTrip, MinRoundTrip time.Duration
	// PacketBytes is the maximum segment size. CongestionWindow is in bytes.
	PacketBytes, CongestionWindow int
	// InFlightBytes are sent and unacknowledged, rounded up to whole packets.
	InFlightBytes, UnsentBytes int
	// PacingRate is in bytes per second.
	PacingRate float64
	// RetransmissionTimeout has doubled with each of the TimeoutCount consecutive timeouts without an acknowledgement.
	RetransmissionTimeout time.Duration
	TimeoutCount          int
	// SentPackets includes RetransmittedCount. Both wrap around.
	SentPackets, RetransmittedCount uint32
}

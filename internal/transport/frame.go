package transport

import (
	"encoding/binary"
	"fmt"
	"io"
)

// A frame is a header followed by a body. Integers are big-endian.
//
//	+------------+--------------+-------------+---------------------+------+
//	| kind (1 B) | channel (1)  | call id (2) | body length (4)     | body |
//	+------------+--------------+-------------+---------------------+------+
const frameHeaderBytes = 8

type frameKind uint8

const (
	frameMessage   frameKind = iota
	frameRequest             // A call.
	frameResponse            // The result of a call.
	frameError               // The error text of a failed call.
	frameCancel              // The caller no longer waits for the result.
	framePurposes            // The sender's purposeState.
	frameOpenBulk            // Asks the link's dialer to open the bulk connection.
	frameKeepalive           // Empty.

	frameKindCount
)

// hasPayload reports whether the body of a frame of this kind belongs to its channel.
func (k frameKind) hasPayload() bool { return k <= frameResponse }

type frame struct {
	kind    frameKind
	channel Channel
	callID  uint16
	body    []byte
	// written, if not nil, is closed once the writer no longer holds body.
	written chan struct{}
}

func (f frame) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(f.kind), byte(f.channel))
	buffer = binary.BigEndian.AppendUint16(buffer, f.callID)
	return binary.BigEndian.AppendUint32(buffer, uint32(len(f.body)))
}

// readFrameHeader returns a frame without its body, and the length of that.
func readFrameHeader(reader io.Reader, header *[frameHeaderBytes]byte) (frame, uint32, error) {
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, 0, err
	}
	f := frame{kind: frameKind(header[0]), channel: Channel(header[1]), callID: binary.BigEndian.Uint16(header[2:])}
	if f.kind >= frameKindCount || f.channel >= ChannelCount {
		return frame{}, 0, fmt.Errorf("unknown frame kind %d or channel %d", f.kind, f.channel)
	}
	return f, binary.BigEndian.Uint32(header[4:]), nil
}

// readBody reads a body of at most maxBodyBytes. It checks length before it allocates.
func (f *frame) readBody(reader io.Reader, length uint32, maxBodyBytes int) error {
	if f.kind != frameMessage && f.kind != frameResponse {
		maxBodyBytes = min(maxBodyBytes, MaxRequestBytes)
	}
	if length > uint32(maxBodyBytes) {
		return fmt.Errorf("frame body of %d bytes exceeds the limit of %d", length, maxBodyBytes)
	}
	if usesBufferPool(f.channel) {
		f.body = NewBuffer(int(length))
	} else {
		f.body = make([]byte, length)
	}
	_, err := io.ReadFull(reader, f.body)
	return err
}

// purposeSet has bit p set for each Purpose p that it contains.
type purposeSet uint8

func (s purposeSet) contains(purpose Purpose) bool { return s&(1<<purpose) != 0 }

func (s *purposeSet) set(purpose Purpose, present bool) {
	*s &^= 1 << purpose
	if present {
		*s |= 1 << purpose
	}
}

// purposeState is one end's view of a link: the purposes that it requests, and those that it grants to the other end.
// A request implies a grant.
type purposeState struct{ requested, granted purposeSet }

// findActivePurposes returns the purposes that one end requests and the other requests or grants.
func findActivePurposes(local, remote purposeState) purposeSet {
	return local.requested&(remote.requested|remote.granted) | remote.requested&local.granted
}

func (s purposeState) encode() []byte { return []byte{byte(s.requested), byte(s.granted)} }

func decodePurposeState(data []byte) (purposeState, error) {
	if len(data) != 2 || (data[0]|data[1])>>purposeCount != 0 {
		return purposeState{}, fmt.Errorf("invalid purpose state of %d bytes", len(data))
	}
	return purposeState{purposeSet(data[0]), purposeSet(data[1])}, nil
}

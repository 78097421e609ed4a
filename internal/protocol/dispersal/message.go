package dispersal

import (
	"encoding/binary"
	"iter"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/internal/wire"
)

const chunkEntryBytes, segmentEntryBytes = 3, 5

// ChunkList is a sequence of u16(participant) | u8(chunk index). It omits payload hashes, which only an equivocator's
// chunks would need: their frames show the mismatch.
type ChunkList []byte

// Add appends chunks of participant's payload.
func (l *ChunkList) Add(participant genesis.Participant, chunks update.ChunkSet) {
	for index := range chunks.All() {
		*l = append(binary.BigEndian.AppendUint16(*l, uint16(participant)), byte(index))
	}
}

// removeChunks deletes chunks of participant's payload.
func (l *ChunkList) removeChunks(participant genesis.Participant, chunks update.ChunkSet) {
	kept := (*l)[:0]
	for other, index := range l.All() {
		if other != participant || !chunks.Contains(index) {
			kept.Add(other, 1<<index)
		}
	}
	*l = kept
}

// Count returns the number of chunks.
func (l ChunkList) Count() int { return len(l) / chunkEntryBytes }

// All iterates over the participants and chunk indexes.
func (l ChunkList) All() iter.Seq2[genesis.Participant, int] {
	return func(yield func(genesis.Participant, int) bool) {
		for ; len(l) > 0 && yield(genesis.Participant(binary.BigEndian.Uint16(l)), int(l[2])); l = l[chunkEntryBytes:] {
		}
	}
}

// SegmentList is a sequence of u16(participant) | u24(segment index).
type SegmentList []byte

// Add appends a segment of participant's payload.
func (l *SegmentList) Add(participant genesis.Participant, index int) {
	*l = append(binary.BigEndian.AppendUint16(*l, uint16(participant)), byte(index>>16), byte(index>>8), byte(index))
}

// Count returns the number of segments.
func (l SegmentList) Count() int { return len(l) / segmentEntryBytes }

// All iterates over the participants and segment indexes.
func (l SegmentList) All() iter.Seq2[genesis.Participant, int] {
	return func(yield func(genesis.Participant, int) bool) {
		for ; len(l) > 0 && yield(genesis.Participant(binary.BigEndian.Uint16(l)), int(binary.BigEndian.Uint32(l[1:])&0xffffff)); l = l[segmentEntryBytes:] {
		}
	}
}

// Message is the only message of machine.ChannelPayloadControl. It is encoded as u64(Round), then u16 flags with one bit
// for each other field that is not zero, from the least significant, then those fields: a set or a number as u64, the others as bytes().
type Message struct {
	Round uint64
	// IsHello says that the sender has no state about the receiver, which discards its own and sends IsReply.
	IsHello, IsReply bool
	// Interest adds to the chunk indexes that the receiver must announce, including those that it stores already.
	Interest update.ChunkSet
	// FirstCopies are chunks of the sender's own payload that no full node has yet.
	FirstCopies update.ChunkSet
	// TransferMilliseconds, in a hello or reply, is the Measurements.TransferTime that the sender has measured itself.
	TransferMilliseconds uint64
	// ReceivedCount is the number of segments that the sender has received from the receiver since it last said so.
	ReceivedCount uint64
	// Announcements can be requested from the sender. Rejections are not available, unless the message announces them again.
	// They were requested, or are offers of the sender's own payload that it withdraws.
	Announcements, Rejections ChunkList
	Requests                  SegmentList
	// ClosingProof goes from a full node to a light node, which answers with its Reveal.
	ClosingProof, Reveal []byte
	// Progress, between full nodes, is a bitmap of the participants of whose updates the sender has stored more since it last said so.
	Progress []byte
	// FailedHolders, from a full node, is a bitmap of the participants that have announced chunks to it and not delivered them.
	FailedHolders []byte
}

func (m *Message) getFields() ([2]*bool, [4]*uint64, [7]*[]byte) {
	return [...]*bool{&m.IsHello, &m.IsReply},
		[...]*uint64{(*uint64)(&m.Interest), (*uint64)(&m.FirstCopies), &m.TransferMilliseconds, &m.ReceivedCount},
		[...]*[]byte{(*[]byte)(&m.Announcements), (*[]byte)(&m.Requests), (*[]byte)(&m.Rejections), &m.ClosingProof, &m.Reveal, &m.Progress, &m.FailedHolders}
}

// Encode returns the message's wire form, or nil if it has nothing but a round.
func (m *Message) Encode() []byte {
	booleans, integers, strings := m.getFields()
	flags, nextFlag, size := uint16(0), uint16(1), 8+2
	addField := func(isPresent bool, fieldSize int) {
		if isPresent {
			flags, size = flags|nextFlag, size+fieldSize
		}
		nextFlag <<= 1
	}
	for _, value := range booleans {
		addField(*value, 0)
	}
	for _, value := range integers {
		addField(*value != 0, 8)
	}
	for _, value := range strings {
		addField(len(*value) > 0, 4+len(*value))
	}
	if flags == 0 {
		return nil
	}
	data := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(make([]byte, 0, size), m.Round), flags)
	for _, value := range integers {
		if *value != 0 {
			data = binary.BigEndian.AppendUint64(data, *value)
		}
	}
	for _, value := range strings {
		if len(*value) > 0 {
			data = append(binary.BigEndian.AppendUint32(data, uint32(len(*value))), *value...)
		}
	}
	return data
}

// DecodeMessage allocates nothing: the result aliases data.
func DecodeMessage(data []byte) (Message, error) {
	reader := wire.NewReader(data)
	message := Message{Round: reader.Uint64()}
	flags := uint16(reader.Uint8())<<8 | uint16(reader.Uint8())
	takeFlag := func() (isPresent bool) {
		isPresent, flags = flags&1 != 0, flags>>1
		return isPresent
	}
	booleans, integers, strings := message.getFields()
	for _, value := range booleans {
		*value = takeFlag()
	}
	for _, value := range integers {
		if takeFlag() {
			*value = reader.Uint64()
		}
	}
	for _, value := range strings {
		if takeFlag() {
			*value = reader.Bytes(reader.Count(1))
		}
	}
	if len(message.Announcements)%chunkEntryBytes|len(message.Rejections)%chunkEntryBytes|len(message.Requests)%segmentEntryBytes != 0 {
		reader.Fail("a list of chunks or segments has an incomplete entry")
	}
	if size := len(message.Reveal); flags != 0 || (size != 0 && size != len(update.Reveal{})) {
		reader.Fail("unknown flags %#x, or a reveal of %d bytes", flags, size)
	}
	return message, reader.Finish()
}

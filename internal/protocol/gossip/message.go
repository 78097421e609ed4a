package gossip

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/jinhollow/jinhollow/genesis"
)

const roundBytes = 8

// PeekRound returns the round of a message. A node drops a message of a round that it does not hold: the handshake
// that it sends on opening that round makes the neighbour send everything again.
func PeekRound(message []byte) (round uint64, ok bool) {
	if len(message) < roundBytes {
		return 0, false
	}
	return binary.BigEndian.Uint64(message), true
}

// EncodeBatch returns the message that holds batch.
func EncodeBatch(round uint64, batch *Batch) []byte {
	return appendMessage(binary.BigEndian.AppendUint64(nil, round), batch)
}

func appendMessage(prefix []byte, message proto.Message) []byte {
	data, err := proto.MarshalOptions{}.MarshalAppend(prefix, message)
	if err != nil {
		panic(fmt.Sprintf("gossip: encode %T: %v", message, err))
	}
	return data
}

// DecodeBatch is the inverse of EncodeBatch. It checks the encoding only.
func DecodeBatch(message []byte) (round uint64, batch *Batch, err error) {
	round, ok := PeekRound(message)
	if !ok || len(message) > MaxMessageBytes {
		return 0, nil, fmt.Errorf("gossip message has %d bytes, expected %d to %d", len(message), roundBytes, MaxMessageBytes)
	}
	if err := checkDecodedSize(message[roundBytes:]); err != nil {
		return 0, nil, err
	}
	batch = new(Batch)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(message[roundBytes:], batch); err != nil {
		return 0, nil, fmt.Errorf("decode gossip message: %w", err)
	}
	return round, batch, nil
}

// checkDecodedSize refuses a Batch that would take much more memory than its encoding.
func checkDecodedSize(data []byte) error {
	const announcementsField, requestsField = 2, 4
	const maxHeightBytes = 2 * streamKindCount * genesis.MaxMembers * maxPairBytes
	heightBytes := 0
	for fieldCount := 1; len(data) > 0; fieldCount++ {
		number, _, length := protowire.ConsumeField(data)
		if length < 0 {
			return fmt.Errorf("decode gossip message: %w", protowire.ParseError(length))
		}
		if number == announcementsField || number == requestsField {
			heightBytes += length
		}
		if fieldCount > MaxMessageFields || heightBytes > maxHeightBytes {
			return fmt.Errorf("gossip message has more than %d fields or %d bytes of heights", MaxMessageFields, maxHeightBytes)
		}
		data = data[length:]
	}
	return nil
}

// maxPairBytes bounds the mean length of a pair in a long heightList.
const maxPairBytes = 4

// heightList builds the pairs of Batch.Announcements or Batch.Requests, in ascending stream order.
type heightList struct {
	pairs     []uint32
	checksums []byte
	previous  int
}

func (l *heightList) add(stream int, height uint32) {
	l.pairs = append(l.pairs, uint32(stream-l.previous), height)
	l.previous = stream
}

// visitHeights calls visit for each pair, up to the first invalid one.
func visitHeights(pairs []uint32, streamCount int, visit func(stream int, height uint32)) error {
	if len(pairs)%2 != 0 || len(pairs) > 2*streamCount {
		return fmt.Errorf("height list has %d integers, expected an even number up to %d", len(pairs), 2*streamCount)
	}
	stream := uint64(0)
	for index := 0; index < len(pairs); index += 2 {
		if stream += uint64(pairs[index]); stream >= uint64(streamCount) {
			return fmt.Errorf("height list names stream %d of %d", stream, streamCount)
		}
		visit(int(stream), pairs[index+1])
	}
	return nil
}

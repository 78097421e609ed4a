package keyshare

import (
	"encoding/binary"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// The first byte of a request on machine.ChannelShares. Both concern the caller's own update.
const (
	kindDeposit = 1 // round (8) | share list
	kindReceipt = 2 // round (8) | payload hash (32)
)

// Request is a decoded call. It asks the callee to store List or, if that is nil, to make what it has of the update durable.
type Request struct {
	Round       uint64
	List        []byte
	PayloadHash signing.Hash
}

// Encode returns the wire form.
func (r Request) Encode() []byte {
	if r.List != nil {
		return append(signing.Message{kindDeposit}.Uint64(r.Round), r.List...)
	}
	return signing.Message{kindReceipt}.Uint64(r.Round).Hash(r.PayloadHash)
}

// DecodeRequest returns a Request that aliases data.
func DecodeRequest(data []byte) (request Request, _ error) {
	reader := wire.NewReader(data)
	kind := reader.Uint8()
	switch request.Round = reader.Uint64(); {
	case kind == kindDeposit && reader.Remaining() > 0:
		request.List = reader.Bytes(reader.Remaining())
	case kind == kindReceipt:
		reader.Fill(request.PayloadHash[:])
	default:
		reader.Fail("a request for key shares has the unknown kind %d, or an empty list", kind)
	}
	return request, reader.Finish()
}

// IsReceiptRequest reports whether the reply to request may leave only after an fsync of the callee's pieces.
func IsReceiptRequest(request []byte) bool { return len(request) > 0 && request[0] == kindReceipt }

// Reply says what the callee stores of the caller's update: u8(HasList) | u64(Stripes). In a receipt all of that is durable.
type Reply struct {
	HasList bool
	Stripes availability.StripeSet
}

// Encode returns the wire form.
func (r Reply) Encode() []byte {
	data := []byte{0}
	if r.HasList {
		data[0] = 1
	}
	return binary.BigEndian.AppendUint64(data, uint64(r.Stripes))
}

// decodeReply returns nil for a malformed reply.
func decodeReply(data []byte) *Reply {
	reader := wire.NewReader(data)
	flag, stripes := reader.Uint8(), reader.Uint64()
	if reader.Finish() != nil || flag > 1 {
		return nil
	}
	return &Reply{HasList: flag == 1, Stripes: availability.StripeSet(stripes)}
}

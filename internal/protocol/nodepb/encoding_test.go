package nodepb

import (
	"bytes"
	"runtime"
	"testing"

	"google.golang.org/protobuf/proto"
)

func measureAllocation(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestPaddedMessagesAreRefusedWithoutAllocation(t *testing.T) {
	const elementCount = 500_000
	for name, message := range map[string]proto.Message{
		"certificates": &Reply{Certificates: make([]*RoundCertificates, elementCount)},
		"changes":      &Message{Changes: make([][]byte, elementCount)},
		"headers":      &Request{Kind: &Request_Headers{&HeaderSubmission{Headers: make([][]byte, elementCount)}}},
		"sessions":     &SignerReply{Registration: &RegistrationReply{CallerRegistrations: make([][]byte, elementCount)}},
	} {
		data, decoded := Encode(message), message.ProtoReflect().New().Interface()
		var err error
		if byteCount := measureAllocation(func() { err = Decode(data, decoded) }); err == nil || byteCount > 1<<20 {
			t.Errorf("%s: decoding allocates %d bytes and gives error %v", name, byteCount, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(&Reply{Certificates: []*RoundCertificates{{}}}), uint16(MaxFieldCount))
	f.Add(Encode(&Request{Kind: &Request_Evidence{&EvidenceRequest{Participants: make([]uint32, 64)}}}), uint16(100))
	f.Fuzz(func(t *testing.T, data []byte, repeatCount uint16) {
		data = bytes.Repeat(data, min(int(repeatCount), 1<<20/(1+len(data))))
		for _, message := range []proto.Message{new(Message), new(Reply), new(SignerMessage), new(SignerRequest), new(SignerReply)} {
			if byteCount := measureAllocation(func() { _ = Decode(data, message) }); byteCount > uint64(2*len(data)+2<<20) {
				t.Fatalf("decoding %d bytes as %T allocates %d", len(data), message, byteCount)
			}
		}
	})
}

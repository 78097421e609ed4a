// Package nodepb defines the messages of packages catchup and signer.
package nodepb

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

//go:generate protoc --go_out=. --go_opt=paths=source_relative node.proto

// MaxFieldCount bounds the fields and list elements of one message, nested ones included. An element of two bytes
// decodes to about 100, so this bounds a decoded message to its encoded size plus 1 MB.
const MaxFieldCount = 8192

// Encode returns the encoding of message.
func Encode(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("nodepb: encode %T: %v", message, err))
	}
	return data
}

// Decode decodes untrusted data into message.
func Decode(data []byte, message proto.Message) error {
	if countFields(data, message.ProtoReflect().Descriptor(), MaxFieldCount) > MaxFieldCount {
		return fmt.Errorf("%T has more than %d fields", message, MaxFieldCount)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message)
}

// countFields stops at malformed input, and once the count exceeds limit.
func countFields(data []byte, descriptor protoreflect.MessageDescriptor, limit int) (count int) {
	for count <= limit {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		count++
		if field := descriptor.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagLength := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagLength:])
			count += countFields(nested, field.Message(), limit-count)
		}
		data = data[length:]
	}
	return count
}

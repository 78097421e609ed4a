package adversary

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// maxPrefixBytes is the length of a binary prefix, such as a round number, that may precede the fields of a message.
	maxPrefixBytes = 8
	// maxFieldNumber tells fields from random bytes, and bounds the fields that a mutation inserts.
	maxFieldNumber = 24
)

// field is one Protocol Buffers field. No schema is needed to find it. value is its encoding after the tag, without a length.
type field struct {
	number   protowire.Number
	wireType protowire.Type
	value    []byte
}

// parseFields returns nil unless data is a sequence of fields.
func parseFields(data []byte) (fields []field) {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 || number > maxFieldNumber || wireType == protowire.StartGroupType {
			return nil
		}
		_, _, tagLength := protowire.ConsumeTag(data)
		value := data[tagLength:length]
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		fields, data = append(fields, field{number, wireType, value}), data[length:]
	}
	return fields
}

// splitMessage returns a message's binary prefix and its fields. A message without fields is all prefix.
func splitMessage(data []byte) (prefix []byte, fields []field) {
	for _, length := range [...]int{0, maxPrefixBytes} {
		if length < len(data) {
			if fields := parseFields(data[length:]); fields != nil {
				return data[:length:length], fields
			}
		}
	}
	return data, nil
}

func appendFields(data []byte, fields ...field) []byte {
	for _, f := range fields {
		if data = protowire.AppendTag(data, f.number, f.wireType); f.wireType == protowire.BytesType {
			data = protowire.AppendVarint(data, uint64(len(f.value)))
		}
		data = append(data, f.value...)
	}
	return data
}

// mutateInteger prefers neighbouring values, because a receiver is least likely to refuse those.
func mutateInteger(random *rand.Rand, value uint64) uint64 {
	candidates := [...]uint64{value + 1, value + 1, value + 1, value - 1, value + 2, 0, value ^ 1<<random.IntN(16), math.MaxUint32, math.MaxUint64}
	return candidates[random.IntN(len(candidates))]
}

// mutateBytes returns a copy of data with one change. Half of the changes hit its first bytes, where counters usually are.
func mutateBytes(random *rand.Rand, data []byte) []byte {
	if len(data) == 0 {
		return []byte{byte(random.Uint32())}
	}
	mutated, offset := slices.Clone(data), random.IntN(len(data))
	if random.IntN(2) == 0 {
		offset %= 16
	}
	switch random.IntN(12) {
	case 0:
		return mutated[:offset]
	case 1:
		return append(mutated, data[offset:]...)
	}
	mutated[offset] = byte(mutateInteger(random, uint64(mutated[offset])))
	return mutated
}

// mutateFields returns a copy of fields in which one, at any depth, is changed, missing, repeated or new.
func mutateFields(random *rand.Rand, fields []field) []field {
	mutated, index := slices.Clone(fields), random.IntN(len(fields))
	// A second draw favours integers, whose change seldom makes a message unreadable.
	if fields[index].wireType != protowire.VarintType {
		index = random.IntN(len(fields))
	}
	target := &mutated[index]
	switch random.IntN(16) {
	case 0:
		return slices.Delete(mutated, index, index+1)
	case 1:
		return append(mutated, *target)
	case 2:
		return append(mutated, field{protowire.Number(1 + random.IntN(maxFieldNumber)), target.wireType, target.value})
	case 3:
		value := protowire.AppendVarint(nil, mutateInteger(random, 0))
		return append(mutated, field{protowire.Number(1 + random.IntN(maxFieldNumber/3)), protowire.VarintType, value})
	}
	switch nested := parseFields(target.value); {
	case target.wireType == protowire.VarintType:
		value, _ := protowire.ConsumeVarint(target.value)
		target.value = protowire.AppendVarint(nil, mutateInteger(random, value))
	case target.wireType != protowire.BytesType:
		target.value = slices.Clone(target.value)
		target.value[0] = byte(mutateInteger(random, uint64(target.value[0])))
	case nested != nil:
		target.value = appendFields(nil, mutateFields(random, nested)...)
	default:
		target.value = mutateBytes(random, target.value)
	}
	return mutated
}

// mutateMessage returns a copy of an encoded message with one change.
func mutateMessage(random *rand.Rand, data []byte) []byte {
	prefix, fields := splitMessage(data)
	if fields == nil {
		return mutateBytes(random, data)
	}
	if len(prefix) > 0 && random.IntN(8) == 0 {
		prefix = slices.Clone(prefix)
		prefix[len(prefix)-1] = byte(mutateInteger(random, uint64(prefix[len(prefix)-1])))
	} else {
		fields = mutateFields(random, fields)
	}
	return appendFields(prefix, fields...)
}

// mutateValue changes one exported leaf of value. It copies all that it passes through, which other nodes may share.
func mutateValue(random *rand.Rand, value reflect.Value) {
	if !value.CanSet() {
		return
	}
	switch value.Kind() {
	case reflect.Struct:
		// Most fields are empty, and have nothing to change.
		for _, index := range random.Perm(value.NumField()) {
			if !value.Field(index).IsZero() {
				mutateValue(random, value.Field(index))
				return
			}
		}
	case reflect.Pointer:
		copied := reflect.New(value.Type().Elem())
		copied.Elem().Set(value.Elem())
		mutateValue(random, copied.Elem())
		value.Set(copied)
	case reflect.Slice:
		if value.Len() > 0 {
			value.Set(reflect.AppendSlice(reflect.Zero(value.Type()), value))
			mutateValue(random, value.Index(random.IntN(value.Len())))
		}
	case reflect.Array:
		mutateValue(random, value.Index(random.IntN(value.Len())))
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		value.SetUint(value.Uint() ^ 1<<random.IntN(4))
	}
}

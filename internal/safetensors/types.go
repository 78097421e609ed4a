package safetensors

import (
	"encoding/binary"
	"math"
)

// dataType is a dtype of the safetensors format.
type dataType struct {
	bitCount int
	// decode fills values from their encoding. It is nil for a dtype that is not trained.
	decode func(encoded []byte, values []float32)
}

var dataTypes = map[string]dataType{
	"F64": {64, decodeFloat64}, "F32": {32, decodeFloat32}, "F16": {16, decodeFloat16}, "BF16": {16, decodeBFloat16},
	"F8_E5M2": {8, decodeFloat8E5M2}, "F8_E4M3": {8, decodeFloat8E4M3},
	"F8_E5M2FNUZ": {8, newFNUZDecoder(2)}, "F8_E4M3FNUZ": {8, newFNUZDecoder(3)},

	"BOOL": {8, nil}, "U8": {8, nil}, "I8": {8, nil}, "U16": {16, nil}, "I16": {16, nil},
	"U32": {32, nil}, "I32": {32, nil}, "U64": {64, nil}, "I64": {64, nil}, "C64": {64, nil},
	// The elements and the shared exponents of block-scaled formats.
	"F4": {4, nil}, "F6_E2M3": {6, nil}, "F6_E3M2": {6, nil}, "F8_E8M0": {8, nil},
}

func decodeFloat64(encoded []byte, values []float32) {
	for index := range values {
		values[index] = float32(math.Float64frombits(binary.LittleEndian.Uint64(encoded[8*index : 8*index+8])))
	}
}

// decodeFloat32 and decodeBFloat16 are unrolled, because they limit the rate of an upload.
func decodeFloat32(encoded []byte, values []float32) {
	for ; len(values) >= 8 && len(encoded) >= 32; encoded, values = encoded[32:], values[8:] {
		getValue := func(index int) float32 {
			return math.Float32frombits(binary.LittleEndian.Uint32(encoded[4*index : 4*index+4]))
		}
		values[0], values[1], values[2], values[3] = getValue(0), getValue(1), getValue(2), getValue(3)
		values[4], values[5], values[6], values[7] = getValue(4), getValue(5), getValue(6), getValue(7)
	}
	for index := range values {
		values[index] = math.Float32frombits(binary.LittleEndian.Uint32(encoded[4*index : 4*index+4]))
	}
}

func decodeFloat16(encoded []byte, values []float32) {
	for index := range values {
		values[index] = convertFloat16(binary.LittleEndian.Uint16(encoded[2*index : 2*index+2]))
	}
}

func decodeBFloat16(encoded []byte, values []float32) {
	for ; len(values) >= 8 && len(encoded) >= 16; encoded, values = encoded[16:], values[8:] {
		getPair := func(index int) (float32, float32) {
			pair := binary.LittleEndian.Uint32(encoded[4*index : 4*index+4])
			return math.Float32frombits(pair << 16), math.Float32frombits(pair &^ 0xffff)
		}
		values[0], values[1] = getPair(0)
		values[2], values[3] = getPair(1)
		values[4], values[5] = getPair(2)
		values[6], values[7] = getPair(3)
	}
	for index := range values {
		values[index] = math.Float32frombits(uint32(binary.LittleEndian.Uint16(encoded[2*index:2*index+2])) << 16)
	}
}

// decodeFloat8E5M2 uses that the format is the high byte of a float16.
func decodeFloat8E5M2(encoded []byte, values []float32) {
	for index := range values {
		values[index] = convertFloat16(uint16(encoded[index]) << 8)
	}
}

// decodeFloat8E4M3 aligns the mantissa with that of a float16, whose exponent bias is larger by 8.
func decodeFloat8E4M3(encoded []byte, values []float32) {
	for index := range values {
		sign, magnitude := uint16(encoded[index]&0x80), uint16(encoded[index]&0x7f)
		values[index] = 256 * convertFloat16(sign<<8|magnitude<<7)
		if magnitude == 0x7f {
			values[index] = float32(math.NaN())
		}
	}
}

// newFNUZDecoder returns the decoder of an 8-bit format without infinities, whose negative zero is its only NaN. Its exponent
// bias is larger by 1 than in IEEE 754.
func newFNUZDecoder(mantissaBits int) func(encoded []byte, values []float32) {
	var table [256]float32
	for code := range 0x80 {
		exponent, mantissa, bias := code>>mantissaBits, code%(1<<mantissaBits), 1<<(6-mantissaBits)
		magnitude := float32(math.Ldexp(float64(min(exponent, 1)<<mantissaBits+mantissa), max(exponent, 1)-bias-mantissaBits))
		table[code], table[0x80+code] = magnitude, -magnitude
	}
	table[0x80] = float32(math.NaN())
	return func(encoded []byte, values []float32) {
		for index := range values {
			values[index] = table[encoded[index]]
		}
	}
}

func convertFloat16(half uint16) float32 {
	sign, magnitude := uint32(half&0x8000)<<16, uint32(half&0x7fff)
	switch magnitude >> 10 {
	case 0: // zero or subnormal
		magnitude = math.Float32bits(float32(magnitude) / (1 << 24))
	case 31: // infinity or NaN
		magnitude = magnitude<<13 | 0xff<<23
	default:
		magnitude = magnitude<<13 + (127-15)<<23
	}
	return math.Float32frombits(sign | magnitude)
}

package ed25519vector

import "encoding/binary"

const limbBits, limbMask = 51, 1<<51 - 1

// element is a number modulo p = 2^255 - 19, in radix 2^51. Each limb is below 2^52.
type element [5]uint64

// elements holds one element per lane, by limb.
type elements [5][LaneCount]uint64

var (
	// curveD is the curve's parameter -121665/121666.
	curveD         = element{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff}
	rootOfMinusOne = element{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d}

	zero, one = elements{}, broadcast(element{1})
	twiceD    = broadcast(element{2 * curveD[0], 2 * curveD[1], 2 * curveD[2], 2 * curveD[3], 2 * curveD[4]})
)

func broadcast(value element) (result elements) {
	for lane := range LaneCount {
		result.setLane(lane, &value)
	}
	return result
}

func (e *elements) setLane(lane int, value *element) {
	for index, limb := range value {
		e[index][lane] = limb
	}
}

func (e *elements) getLane(lane int) element {
	return element{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

// decodeElement ignores the highest bit of data, which is little-endian.
func decodeElement(data *[32]byte) element {
	read := func(offset, shift int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) >> shift & limbMask }
	return element{read(0, 0), read(6, 3), read(12, 6), read(19, 1), read(24, 12)}
}

// encode returns the value below p, little-endian.
func (e element) encode() (data [32]byte) {
	// quotient is floor((e + 19) / 2^255). It is floor(e / p) if e < 2p, which the first pass achieves.
	for range 2 {
		quotient := uint64(19)
		for _, limb := range e {
			quotient = (limb + quotient) >> limbBits
		}
		carry := 19 * quotient
		for index, limb := range e {
			e[index], carry = (limb+carry)&limbMask, (limb+carry)>>limbBits
		}
		e[4] += (carry - quotient) << limbBits
	}
	for index := range 4 {
		binary.LittleEndian.PutUint64(data[8*index:], e[index]>>(13*index)|e[index+1]<<(limbBits-13*index))
	}
	return data
}

// squareAndMultiply sets result to a^(2^count) * b. result is not b.
func squareAndMultiply(result, a *elements, count int, b *elements) {
	for range count {
		multiply(result, a, a)
		a = result
	}
	multiply(result, a, b)
}

// raiseToRootExponent sets result, which is not z, to z^((p-5)/8) = z^(2^252 - 3).
func (w *workspace) raiseToRootExponent(result, z *elements) {
	// ones(k) is z^(2^k - 1).
	a, b, ones10, ones50 := &w.a, &w.b, &w.c, &w.d
	squareAndMultiply(a, z, 1, z)            // ones(2)
	squareAndMultiply(b, a, 2, a)            // ones(4)
	squareAndMultiply(a, b, 1, z)            // ones(5)
	squareAndMultiply(ones10, a, 5, a)       // ones(10)
	squareAndMultiply(a, ones10, 10, ones10) // ones(20)
	squareAndMultiply(b, a, 20, a)           // ones(40)
	squareAndMultiply(ones50, b, 10, ones10) // ones(50)
	squareAndMultiply(a, ones50, 50, ones50) // ones(100)
	squareAndMultiply(b, a, 100, a)          // ones(200)
	squareAndMultiply(a, b, 50, ones50)      // ones(250)
	squareAndMultiply(result, a, 2, z)
}

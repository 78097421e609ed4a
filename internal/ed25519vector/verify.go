// Package ed25519vector checks eight Ed25519 signatures at once, one per lane of the AVX-512 IFMA instructions.
//
// It accepts a signature (R, s) only if s is reduced and R is the encoding of sB - kA, as crypto/ed25519 does. Every such signature
// is also valid under ZIP-215, so package signing takes its acceptance, and has its library decide on every other signature.
// It handles no secret, and its time depends on its input. See journal/signature-checks.md.
package ed25519vector

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// LaneCount is the number of signatures that Verify checks in the time of one.
const LaneCount = 8

// A scalar has 64 signed digits of 4 bits. It is cut into parts, which share their doublings.
const (
	digitBits     = 4
	partCount     = 4
	digitsPerPart = 64 / partCount
)

// Key is a prepared public key. It is immutable.
type Key struct {
	encoding [32]byte
	// parts holds x, y, z and t of 2^(64i) times the key's point.
	parts [partCount][4]element
}

// Check is one signature to verify.
type Check struct {
	Key       *Key
	Message   []byte
	Signature *[64]byte
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// NewKey requires IsSupported, and that encoding is that of a curve point.
func NewKey(encoding [32]byte) *Key {
	w, key := workspaces.Get().(*workspace), &Key{encoding: encoding}
	defer workspaces.Put(w)
	p := &w.sum
	w.decodePoint(p, &encoding)
	for part := range key.parts {
		if part > 0 {
			w.doublePoint(p, digitBits*digitsPerPart)
		}
		key.parts[part] = [...]element{p.x.getLane(0), p.y.getLane(0), p.z.getLane(0), p.t.getLane(0)}
	}
	return key
}

// fillTables gives each lane the multiples of one of keys.
func (w *workspace) fillTables(keys *[LaneCount]*Key) {
	for part := range w.tables {
		for lane, key := range keys {
			for index, coordinate := range [...]*elements{&w.multiple.x, &w.multiple.y, &w.multiple.z, &w.multiple.t} {
				coordinate.setLane(lane, &key.parts[part][index])
			}
		}
		w.fillMultiples(&w.tables[part])
	}
}

var getBaseTables = sync.OnceValue(func() *[partCount]multiples {
	w, base := new(workspace), NewKey(*curve.ED25519_BASEPOINT_COMPRESSED)
	w.fillTables(&[LaneCount]*Key{base, base, base, base, base, base, base, base})
	return &w.tables
})

// Verify returns the result of each of 1 to LaneCount checks.
func Verify(checks []Check) (isValid [LaneCount]bool) {
	var keys [LaneCount]*Key
	var baseDigits, keyDigits [partCount * digitsPerPart][LaneCount]int8
	for lane := range keys {
		keys[lane] = checks[min(lane, len(checks)-1)].Key
	}
	for lane, check := range checks {
		var s, k scalar.Scalar
		if _, err := s.SetCanonicalBytes(check.Signature[32:]); err != nil {
			continue
		}
		isValid[lane] = true
		digest := sha512.Sum512(append(append(append(make([]byte, 0, 512), check.Signature[:32]...), check.Key.encoding[:]...), check.Message...))
		_, _ = k.SetBytesModOrderWide(digest[:]) // It fails only for another length.
		sDigits, kDigits := s.ToRadix16(), k.ToRadix16()
		for index := range baseDigits {
			baseDigits[index][lane], keyDigits[index][lane] = sDigits[index], -kDigits[index]
		}
	}

	w, baseTables := workspaces.Get().(*workspace), getBaseTables()
	defer workspaces.Put(w)
	w.fillTables(&keys)
	w.sum.setIdentity()
	for index := digitsPerPart - 1; index >= 0; index-- {
		for part := range partCount {
			selectMultiple(&w.selected, &baseTables[part], &baseDigits[part*digitsPerPart+index])
			w.addPoint(&w.sum, &w.selected)
			selectMultiple(&w.selected, &w.tables[part], &keyDigits[part*digitsPerPart+index])
			w.addPoint(&w.sum, &w.selected)
		}
		if index > 0 {
			w.doublePoint(&w.sum, digitBits)
		}
	}
	encodings := w.encodePoints(&w.sum)
	for lane, check := range checks {
		isValid[lane] = isValid[lane] && encodings[lane] == [32]byte(check.Signature[:32])
	}
	return isValid
}

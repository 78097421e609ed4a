package ed25519vector

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func requireSupport(t testing.TB) {
	if !IsSupported {
		t.Skip("the CPU lacks AVX-512 IFMA")
	}
}

func convertToInteger(e element) *big.Int {
	sum := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		sum.Lsh(sum, limbBits).Add(sum, new(big.Int).SetUint64(limb))
	}
	return sum
}

func TestFieldOperationsAgreeWithBigIntegers(t *testing.T) {
	requireSupport(t)
	random, prime := rand.New(rand.NewPCG(1, 0)), convertToInteger(element{limbMask - 18, limbMask, limbMask, limbMask, limbMask})
	drawElements := func() (result elements) {
		for lane := range LaneCount {
			// The limbs of one element are often alike, so that it is near a multiple of p.
			edges := []uint64{0, limbMask, limbMask + 1, 2 * limbMask, 2*limbMask + 1, random.Uint64() >> 12}
			common := edges[random.IntN(len(edges))]
			for index := range result {
				if result[index][lane] = common; random.IntN(4) == 0 {
					result[index][lane] = edges[random.IntN(len(edges))]
				}
			}
			result[0][lane] -= min(result[0][lane], random.Uint64N(64))
		}
		return result
	}
	for range 3000 {
		a, b := drawElements(), drawElements()
		for _, operation := range []struct {
			run       func(result, a, b *elements)
			reference func(result, a, b *big.Int) *big.Int
		}{
			{add, (*big.Int).Add}, {subtract, (*big.Int).Sub}, {multiply, (*big.Int).Mul},
			{func(result, a, _ *elements) { *result = *a }, func(_, a, _ *big.Int) *big.Int { return a }},
		} {
			var result elements
			operation.run(&result, &a, &b)
			for lane := range LaneCount {
				expected := operation.reference(new(big.Int), convertToInteger(a.getLane(lane)), convertToInteger(b.getLane(lane)))
				limbs := result.getLane(lane)
				encoding := limbs.encode()
				slices.Reverse(encoding[:])
				if expected.Mod(expected, prime).Cmp(new(big.Int).SetBytes(encoding[:])) != 0 || slices.Max(limbs[:]) >= 1<<52 {
					t.Fatalf("%x and %x yield %x, expected %x", a.getLane(lane), b.getLane(lane), limbs, expected)
				}
			}
		}
	}
}

func signRandomMessage(source *rand.ChaCha8) Check {
	seed, message := make([]byte, ed25519.SeedSize), make([]byte, source.Uint64()%600)
	source.Read(seed)
	source.Read(message)
	key := ed25519.NewKeyFromSeed(seed)
	return Check{NewKey([32]byte(key[ed25519.SeedSize:])), message, (*[64]byte)(ed25519.Sign(key, message))}
}

// requireStandardResults returns the number of valid checks.
func requireStandardResults(t *testing.T, checks []Check) (validCount int) {
	results := Verify(checks)
	for lane, check := range checks {
		if expected := ed25519.Verify(check.Key.encoding[:], check.Message, check.Signature[:]); results[lane] != expected {
			t.Fatalf("lane %d has the result %t for key %x, message %x and signature %x", lane, results[lane], check.Key.encoding, check.Message, check.Signature)
		} else if expected {
			validCount++
		}
	}
	return validCount
}

func TestResultsAreThoseOfTheStandardLibrary(t *testing.T) {
	requireSupport(t)
	source, validCount := rand.NewChaCha8([32]byte{}), 0
	for bit := range 512 {
		checks := make([]Check, 1+bit%LaneCount)
		for lane := range checks {
			checks[lane] = signRandomMessage(source)
		}
		checks[source.Uint64()%uint64(len(checks))].Signature[bit/8] ^= 1 << (bit % 8)
		validCount += requireStandardResults(t, checks)
	}
	if expected := 512 * (LaneCount - 1) / 2; validCount != expected {
		t.Errorf("%d signatures are valid, expected %d", validCount, expected)
	}
}

// The key and R have a component of small order, so that about one signature in eight satisfies the equation without the cofactor.
func TestMixedOrderPointsHaveTheResultsOfTheStandardLibrary(t *testing.T) {
	requireSupport(t)
	source, validCount := rand.NewChaCha8([32]byte{1}), 0
	drawPoint := func(torsion *curve.EdwardsPoint) (*scalar.Scalar, [32]byte) {
		secret, _ := scalar.New().SetRandom(source)
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, *curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, torsion))
	}
	for index := range 256 {
		a, key := drawPoint(curve.EIGHT_TORSION[index%8])
		r, commitment := drawPoint(curve.EIGHT_TORSION[index/8%8])
		digest := sha512.Sum512(slices.Concat(commitment[:], key[:]))
		s, _ := scalar.NewFromBytesModOrderWide(digest[:])
		response, _ := s.Add(s.Mul(s, a), r).MarshalBinary()
		validCount += requireStandardResults(t, []Check{{NewKey(key), nil, (*[64]byte)(slices.Concat(commitment[:], response))}})
	}
	if validCount < 8 || validCount > 128 {
		t.Errorf("%d of 256 signatures are valid, expected about 32", validCount)
	}
}

func TestUnreducedScalarIsRefused(t *testing.T) {
	requireSupport(t)
	check := signRandomMessage(rand.NewChaCha8([32]byte{}))
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := check.Signature[32:]
	slices.Reverse(s)
	slices.Reverse(order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s))
	if Verify([]Check{check})[0] {
		t.Error("a signature whose s exceeds the group order is valid")
	}
}

func FuzzVerify(f *testing.F) {
	requireSupport(f)
	check := signRandomMessage(rand.NewChaCha8([32]byte{}))
	f.Add(check.Key.encoding[:], check.Message, check.Signature[:])
	f.Add(append([]byte{1}, make([]byte, 31)...), []byte{}, append([]byte{1}, make([]byte, 63)...))
	f.Add(check.Key.encoding[:], []byte{}, bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		if len(key) != 32 || len(signature) != 64 {
			return
		}
		if _, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(key)); err == nil {
			requireStandardResults(t, []Check{{NewKey([32]byte(key)), message, (*[64]byte)(signature)}})
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	requireSupport(b)
	source, checks := rand.NewChaCha8([32]byte{}), make([]Check, LaneCount)
	for lane := range checks {
		checks[lane] = signRandomMessage(source)
	}
	for b.Loop() {
		Verify(checks)
	}
}

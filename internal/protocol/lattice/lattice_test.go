package lattice

import (
	"math/rand/v2"
	"testing"
)

func TestCounterMatchesIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var counter Counter
	var counts [64]int
	for range 1000 {
		mask := random.Uint64()
		counter.Add(mask)
		for bit := range counts {
			counts[bit] += int(mask >> bit & 1)
		}
		threshold := counts[random.IntN(64)] + random.IntN(2)
		for bit, count := range counts {
			if actual := counter.AtLeast(threshold)>>bit&1 != 0; actual != (count >= threshold) {
				t.Fatalf("AtLeast(%d) is %t for a count of %d", threshold, actual, count)
			}
		}
	}
}

func drawVector(random *rand.Rand, space *Space, hasConflicts bool) *Vector {
	builder := space.NewBuilder()
	for slot := range Slot(space.slotCount) {
		value := Value{Level: Accept}
		if int(slot) >= int(space.GetChangeSlot()) || random.IntN(3) == 0 {
			if value.Level = Level(random.IntN(4)); int(slot) >= int(space.GetChangeSlot()) {
				value.Level &= Accept
			}
			if value.Level == Accept && (hasConflicts || int(slot) >= int(space.GetChangeSlot())) {
				value.Variant = random.IntN(1 + random.IntN(9))
			}
		}
		builder.Set(slot, value)
	}
	return builder.Freeze()
}

func TestVectorOperationsMatchScalarOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for trial := range 600 {
		space := NewSpace(60+random.IntN(80), func(_ Slot, first, second int) bool { return first > second })
		vectors := []*Vector{drawVector(random, space, trial%2 == 0)}
		for range random.IntN(8) {
			vectors = append(vectors, vectors[0], drawVector(random, space, trial%2 == 0))
			vectors = vectors[:len(vectors)-random.IntN(2)]
		}
		joined := space.NewBuilder()
		for _, vector := range vectors {
			joined.Join(vector)
		}
		threshold := len(vectors)/2 + 1 + random.IntN(3)
		majority := space.FindMajority(vectors, threshold)
		for slot := range Slot(space.slotCount) {
			expectedJoin, expectedMajority, counts := Value{}, Value{Level: Undefined}, map[Value]int{}
			for _, vector := range vectors {
				value := vector.Get(slot)
				expectedJoin = space.joinValues(slot, expectedJoin, value)
				if counts[value]++; counts[value] == threshold {
					expectedMajority = value
				}
			}
			if joined.Get(slot) != expectedJoin || majority.Get(slot) != expectedMajority {
				t.Fatalf("slot %d has join %v and majority %v, expected %v and %v", slot, joined.Get(slot), majority.Get(slot), expectedJoin, expectedMajority)
			}
		}
	}
}

func TestTallyMatchesIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	tally := NewTally(2)
	for range 3 {
		tally.Reset()
		var counts [128]int
		for range 1100 {
			set := Bits{random.Uint64(), random.Uint64() & random.Uint64() &^ 1}
			tally.AddComplement(set)
			for slot := range (Bits{^set[0], ^set[1]}).All() {
				counts[slot]++
			}
			kept, threshold := Bits{^uint64(0), ^uint64(0)}, counts[random.IntN(128)]+random.IntN(2)
			tally.KeepAtLeast(kept, threshold)
			for slot, count := range counts {
				if kept.Has(Slot(slot)) != (count >= threshold) {
					t.Fatalf("KeepAtLeast(%d) keeps a count of %d: %t", threshold, count, kept.Has(Slot(slot)))
				}
			}
		}
	}
}

package lattice

// Tally counts, per slot, the sets that lack it. It is a carry-save adder: each
// level holds one set and at most one pending set of the same weight, so adding a
// set costs one full addition on average instead of a carry through every level.
type Tally struct {
	wordCount, setCount int
	// Level i has weight 2^i. Its pending set is in use if bit i of setCount is set.
	sums, pending []uint64
	carry         []uint64
}

// NewTally returns an empty Tally for sets of wordCount words.
func NewTally(wordCount int) *Tally {
	size := len(Counter{}) * wordCount
	words := make([]uint64, 2*size+wordCount)
	return &Tally{wordCount: wordCount, sums: words[:size], pending: words[size : 2*size], carry: words[2*size:]}
}

// Reset sets every count to zero.
func (t *Tally) Reset() {
	clear(t.sums)
	t.setCount = 0
}

// AddComplement increments the counts of the slots that set lacks.
func (t *Tally) AddComplement(set Bits) {
	carry := t.carry
	for index, word := range set[:len(carry)] {
		carry[index] = ^word
	}
	level := 0
	for ; t.setCount>>level&1 != 0; level++ {
		sums, pending := t.sums[level*t.wordCount:][:len(carry)], t.pending[level*t.wordCount:][:len(carry)]
		for index, third := range carry {
			first, second := sums[index], pending[index]
			sums[index], carry[index] = first^second^third, first&second|(first^second)&third
		}
	}
	copy(t.pending[level*t.wordCount:], carry)
	t.setCount++
}

// KeepAtLeast removes from slots those whose count is below threshold.
func (t *Tally) KeepAtLeast(slots Bits, threshold int) {
	for index, word := range slots {
		if word == 0 {
			continue
		}
		var counter Counter
		var carry uint64
		for level := 0; t.setCount>>level != 0; level++ {
			first, second := t.sums[level*t.wordCount+index], t.pending[level*t.wordCount+index]&-uint64(t.setCount>>level&1)
			counter[level], carry = first^second^carry, first&second|(first^second)&carry
		}
		slots[index] &= counter.AtLeast(threshold)
	}
}

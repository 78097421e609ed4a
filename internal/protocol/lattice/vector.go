// Package lattice implements the values of virtual voting as bit vectors, so
// that one machine word operates on 64 participants.
//
// Values are ordered Missing < Rejected < Accept(h) < Equivocation. Join is the
// maximum, except that two different accepts join to Equivocation. The participants' slots are followed by
// the ordered ones, in which two different accepts join to the preferred one: the change slot, the seed slot, a
// session slot per participant, and the period slot.
package lattice

import (
	"math/bits"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Level is the rank of a value in the lattice.
type Level uint8

// The levels. Undefined is outside the lattice: it marks a slot without a majority.
const (
	Missing Level = iota
	Rejected
	Accept
	Equivocation
	Undefined
)

// Value is the content of one slot. Variant distinguishes the accepts of a
// slot, and is zero at every other level. Variant numbers are local to a node.
type Value struct {
	Level   Level
	Variant int
}

// A Vector is a sequence of planes with one bit per slot. The three level
// planes are a thermometer code, so that the maximum is a bitwise OR. The
// variant planes follow in binary, and all-zero trailing ones are omitted.
const (
	planeRejected = iota
	planeAccept
	planeEquivocation
	planeUndefined
	planeVariant
)

// Vector holds one Value per slot. It is immutable.
type Vector struct {
	space *Space
	words []uint64
	// epoch and groupIndex let one pass skip a Vector that it has already visited.
	epoch      uint64
	groupIndex int
}

func (v *Vector) getPlane(plane int) Bits {
	return v.words[plane*v.space.wordCount:][:v.space.wordCount]
}

func (v *Vector) countPlanes() int { return len(v.words) / v.space.wordCount }

func (v *Vector) getWord(plane, index int) uint64 {
	if offset := plane*v.space.wordCount + index; offset < len(v.words) {
		return v.words[offset]
	}
	return 0
}

// AtLeast returns the slots whose level is at least level, which is Rejected,
// Accept or Equivocation. The caller must not modify the result.
func (v *Vector) AtLeast(level Level) Bits { return v.getPlane(int(level) - 1) }

// GetUndefinedSlots returns the slots without a value. The caller must not modify the result.
func (v *Vector) GetUndefinedSlots() Bits { return v.getPlane(planeUndefined) }

// Get returns the value of slot.
func (v *Vector) Get(slot Slot) Value {
	if v.GetUndefinedSlots().Has(slot) {
		return Value{Level: Undefined}
	}
	var value Value
	for plane := range planeUndefined {
		if v.getPlane(plane).Has(slot) {
			value.Level++
		}
	}
	for plane := planeVariant; plane < v.countPlanes(); plane++ {
		if v.getPlane(plane).Has(slot) {
			value.Variant |= 1 << (plane - planeVariant)
		}
	}
	return value
}

// Space creates the Vectors of one round. Equal Vectors normally share one
// allocation, so that a pass over n parents handles each distinct one once.
type Space struct {
	participantCount, slotCount, wordCount int
	prefers                                func(slot Slot, first, second int) bool
	interned                               map[uint64]*Vector
	epoch                                  uint64
	// hasConflicts says that some participant has a second variant.
	hasConflicts bool
}

// NewSpace returns the Space of participantCount participants. prefers is a strict total order on the variants of each ordered slot.
func NewSpace(participantCount int, prefers func(slot Slot, first, second int) bool) *Space {
	slotCount := 2*participantCount + 3
	return &Space{
		participantCount: participantCount, slotCount: slotCount, wordCount: len(NewBits(slotCount)), prefers: prefers, interned: map[uint64]*Vector{},
	}
}

// GetSlotCount returns the number of slots.
func (s *Space) GetSlotCount() Slot { return Slot(s.slotCount) }

// GetChangeSlot returns the first ordered slot, which equals the participant count.
func (s *Space) GetChangeSlot() Slot { return Slot(s.participantCount) }

// GetSeedSlot returns the second ordered slot.
func (s *Space) GetSeedSlot() Slot { return s.GetChangeSlot() + 1 }

// GetSessionSlot returns the ordered slot of participant.
func (s *Space) GetSessionSlot(participant genesis.Participant) Slot {
	return s.GetSeedSlot() + 1 + Slot(participant)
}

// GetPeriodSlot returns the last ordered slot. Its variant is a period exponent above 0.
func (s *Space) GetPeriodSlot() Slot { return Slot(s.slotCount - 1) }

// NewBits returns an empty set of this Space's slots.
func (s *Space) NewBits() Bits { return NewBits(s.slotCount) }

// Builder is a mutable Vector.
type Builder struct {
	Vector
	previous []uint64
}

// NewBuilder returns a Builder whose slots are all Missing.
func (s *Space) NewBuilder() *Builder {
	builder := &Builder{Vector: Vector{space: s}}
	builder.Reset()
	return builder
}

// Reset sets every slot to Missing.
func (b *Builder) Reset() {
	b.words = b.words[:0]
	b.growPlanes(planeVariant)
	b.invalidateVisits()
}

// invalidateVisits must follow every operation that can lower a value.
func (b *Builder) invalidateVisits() {
	b.space.epoch++
	b.epoch = b.space.epoch
}

func (b *Builder) growPlanes(planeCount int) {
	if extra := planeCount*b.space.wordCount - len(b.words); extra > 0 {
		b.words = append(b.words, make([]uint64, extra)...)
	}
}

// Set overwrites the value of slot.
func (b *Builder) Set(slot Slot, value Value) {
	b.invalidateVisits()
	b.writeValue(slot, value)
}

func (b *Builder) writeValue(slot Slot, value Value) {
	if value.Variant > 0 && slot < b.space.GetChangeSlot() {
		b.space.hasConflicts = true
	}
	code := value.Variant<<planeVariant | (1<<value.Level - 1)
	if value.Level == Undefined {
		code = 1 << planeUndefined
	}
	b.growPlanes(bits.Len(uint(code)))
	for plane := range b.countPlanes() {
		if code>>plane&1 != 0 {
			b.getPlane(plane).Add(slot)
		} else {
			b.getPlane(plane).Remove(slot)
		}
	}
}

// JoinValue joins value into slot.
func (b *Builder) JoinValue(slot Slot, value Value) {
	b.Set(slot, b.space.joinValues(slot, b.Get(slot), value))
}

func (s *Space) joinValues(slot Slot, first, second Value) Value {
	switch {
	case first.Level > second.Level || first == second:
		return first
	case first.Level < second.Level:
		return second
	case slot < s.GetChangeSlot():
		return Value{Level: Equivocation}
	case s.prefers(slot, first.Variant, second.Variant):
		return first
	}
	return second
}

// Join joins other into b. Neither has an Undefined slot.
func (b *Builder) Join(other *Vector) {
	if other.epoch != b.epoch {
		b.joinUnvisited(other)
		other.epoch = b.epoch
	}
}

// Raise is Join, and reports whether it changed b.
func (b *Builder) Raise(other *Vector) bool {
	b.growPlanes(other.countPlanes())
	b.previous = append(b.previous[:0], b.words...)
	b.Join(other)
	return !slices.Equal(b.previous, b.words)
}

func (b *Builder) joinUnvisited(other *Vector) {
	type slotValue struct {
		slot  Slot
		value Value
	}
	// Only the ordered slots whose variants differ need a comparison.
	ordered, firstSlot := make([]slotValue, 0, 4), int(b.space.GetChangeSlot())
	for index, mask := firstSlot/64, ^uint64(0)<<(firstSlot%64); index < b.space.wordCount; index, mask = index+1, ^uint64(0) {
		if mask &= other.getWord(planeAccept, index); mask == 0 {
			continue
		}
		for word := mask & b.compareVariants(other, index); word != 0; word &= word - 1 {
			slot := Slot(index<<6 + bits.TrailingZeros64(word))
			ordered = append(ordered, slotValue{slot, b.space.joinValues(slot, b.Get(slot), other.Get(slot))})
		}
	}
	if b.space.hasConflicts {
		b.joinVariants(other)
	} else {
		Bits(b.words).AddAll(other.words[:planeUndefined*b.space.wordCount])
	}
	for _, joined := range ordered {
		b.writeValue(joined.slot, joined.value)
	}
}

// compareVariants returns the mask of the slots in word index whose variants differ.
func (b *Builder) compareVariants(other *Vector, index int) (difference uint64) {
	for plane := planeVariant; plane*b.space.wordCount < max(len(b.words), len(other.words)); plane++ {
		difference |= b.getWord(plane, index) ^ other.getWord(plane, index)
	}
	return difference
}

// joinVariants joins other into b, so that different accepts become Equivocation.
func (b *Builder) joinVariants(other *Vector) {
	b.growPlanes(other.countPlanes())
	planeCount, wordCount := b.countPlanes(), b.space.wordCount
	for index := range wordCount {
		conflict := b.compareVariants(other, index) & b.getWord(planeAccept, index) & other.getWord(planeAccept, index)
		conflict |= b.getWord(planeEquivocation, index) | other.getWord(planeEquivocation, index)
		b.words[planeRejected*wordCount+index] |= other.getWord(planeRejected, index)
		b.words[planeAccept*wordCount+index] |= other.getWord(planeAccept, index)
		b.words[planeEquivocation*wordCount+index] = conflict
		for plane := planeVariant; plane < planeCount; plane++ {
			b.words[plane*wordCount+index] = (b.getWord(plane, index) | other.getWord(plane, index)) &^ conflict
		}
	}
}

// Reject lowers the given slots, which are at level Accept, to Rejected.
func (b *Builder) Reject(slots Bits) {
	b.invalidateVisits()
	for plane := range b.countPlanes() {
		if plane == planeAccept || plane >= planeVariant {
			words := b.getPlane(plane)
			for index, word := range slots {
				words[index] &^= word
			}
		}
	}
}

// Overlay overwrites b with the slots that other defines.
func (b *Builder) Overlay(other *Vector) {
	b.invalidateVisits()
	b.growPlanes(other.countPlanes())
	for plane := range b.countPlanes() {
		words := b.getPlane(plane)
		for index, undefined := range other.GetUndefinedSlots() {
			words[index] = words[index]&undefined | other.getWord(plane, index)&^undefined
		}
	}
}

// Freeze returns an immutable copy of b.
func (b *Builder) Freeze() *Vector {
	planeCount := b.countPlanes()
	for planeCount > planeVariant && b.getPlane(planeCount-1).IsEmpty() {
		planeCount--
	}
	words := b.words[:planeCount*b.space.wordCount]
	// A hash collision only loses the sharing.
	var hash uint64
	for _, word := range words {
		hash = bits.RotateLeft64((hash^word)*0x9e3779b97f4a7c15, 29) + 1
	}
	vector := b.space.interned[hash]
	if vector == nil || !slices.Equal(vector.words, words) {
		vector = &Vector{space: b.space, words: slices.Clone(words)}
		b.space.interned[hash] = vector
	}
	return vector
}

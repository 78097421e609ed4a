package lattice

import "slices"

type group struct {
	vector *Vector
	weight int
}

func (s *Space) groupVectors(vectors []*Vector) []group {
	s.epoch++
	var groups []group
	for _, vector := range vectors {
		if vector.epoch != s.epoch {
			vector.epoch, vector.groupIndex = s.epoch, len(groups)
			groups = append(groups, group{vector: vector})
		}
		groups[vector.groupIndex].weight++
	}
	return groups
}

// FindMajority returns, per slot, the value that at least threshold of vectors
// have, or Undefined. threshold must exceed half of len(vectors).
//
// Each bit of such a value is set in at least threshold vectors and each clear
// bit in fewer, so a count per plane yields the only candidate, and a count of
// the vectors that match it confirms it.
func (s *Space) FindMajority(vectors []*Vector, threshold int) *Vector {
	planeCount := planeVariant
	for _, group := range s.groupVectors(vectors) {
		if group.weight >= threshold {
			return group.vector
		}
		planeCount = max(planeCount, group.vector.countPlanes())
	}
	padded := make(Bits, planeCount*s.wordCount)
	pad := func(vector *Vector) Bits {
		clear(padded[copy(padded, vector.words):])
		return padded
	}
	// A bit or a slot fails if more vectors than maxDissent differ in it.
	maxDissent := len(vectors) - threshold
	zeros := NewTally(len(padded))
	for _, vector := range vectors {
		zeros.AddComplement(pad(vector))
	}
	clearBits := Bits(slices.Repeat([]uint64{^uint64(0)}, len(padded)))
	zeros.KeepAtLeast(clearBits, max(maxDissent+1, 0))
	mismatches, matches := NewTally(s.wordCount), s.NewBits()
	for _, vector := range vectors {
		words := pad(vector)
		for index := range matches {
			match := ^uint64(0)
			for offset := index; offset < len(words); offset += s.wordCount {
				match &= words[offset] ^ clearBits[offset]
			}
			matches[index] = match
		}
		mismatches.AddComplement(matches)
	}
	undefined := s.NewBits()
	for slot := range Slot(s.slotCount) {
		undefined.Add(slot)
	}
	mismatches.KeepAtLeast(undefined, max(maxDissent+1, 0))
	result := s.NewBuilder()
	result.growPlanes(planeCount)
	for offset, word := range clearBits {
		result.words[offset] = ^word &^ undefined[offset%s.wordCount]
	}
	result.GetUndefinedSlots().AddAll(undefined)
	return result.Freeze()
}

// OverlayAll is Overlay with each distinct one of vectors.
func (b *Builder) OverlayAll(vectors []*Vector) {
	for _, group := range b.space.groupVectors(vectors) {
		b.Overlay(group.vector)
	}
}

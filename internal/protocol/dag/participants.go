package dag

import (
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/wire"
)

// A verdict's set of participants has one of three forms, which the two high bits of its tag name. A list is
//
//	length (1) | steps (1 each)
//
// It starts before participant 0. A step of 1 to 255 advances by that many and lists the participant; 0 only advances by 255.
const (
	formBitmap = 0x00
	// formIncluded lists the set, and formExcluded the eligible participants outside it.
	formIncluded = 0x40
	formExcluded = 0x80
	formMask     = 0xc0

	maxListStep   = 255
	maxListLength = 255
)

// encodeParticipants returns the shortest form of participants.
func (g *Graph) encodeParticipants(participants lattice.Bits) (form byte, data []byte) {
	form, listed := formIncluded, participants
	if excluded := g.eligible.Without(participants); excluded.Count() < participants.Count() && participants.IsSubset(g.eligible) {
		form, listed = formExcluded, excluded
	}
	list, previous := []byte{0}, -1
	for participant := range listed.All() {
		for ; int(participant)-previous > maxListStep; previous += maxListStep {
			list = append(list, 0)
		}
		list, previous = append(list, byte(int(participant)-previous)), int(participant)
	}
	if bitmap := participants.AppendBitmap(nil, len(g.Config.Members)); len(bitmap) <= len(list) || len(list)-1 > maxListLength {
		return formBitmap, bitmap
	}
	list[0] = byte(len(list) - 1)
	return form, list
}

func (g *Graph) readParticipants(reader *wire.Reader, form byte) lattice.Bits {
	participants, memberCount := g.Space.NewBits(), len(g.Config.Members)
	isInRange := false
	switch form {
	case formBitmap:
		isInRange = participants.ParseBitmap(reader.Bytes((memberCount+7)/8), memberCount)
	case formIncluded, formExcluded:
		isInRange = parseList(participants, reader.Bytes(int(reader.Uint8())), memberCount)
	}
	if !isInRange || !participants.IsSubset(g.eligible) {
		reader.Fail("a verdict of form %#x names a participant that is banned or not in the roster", form)
	}
	if form == formExcluded {
		return g.eligible.Without(participants)
	}
	return participants
}

func parseList(participants lattice.Bits, steps []byte, memberCount int) bool {
	participant := -1
	for _, step := range steps {
		if step == 0 {
			participant += maxListStep
			continue
		}
		if participant += int(step); participant >= memberCount {
			return false
		}
		participants.Add(lattice.Slot(participant))
	}
	return true
}

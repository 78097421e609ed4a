package scenario

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Set is a set of node indexes or round numbers. Its text form is "all" or a
// list of inclusive ranges, such as "0-4,9"; "3-" has no upper bound. The zero
// value is "all", and "none" is empty.
type Set struct {
	ranges []inclusiveRange
	// selection is a text for Scenario.selectNodes, which Parse resolves.
	selection string
}

type inclusiveRange struct{ first, last int }

// NewSet returns the set of first to last, inclusive.
func NewSet(first, last int) Set { return Set{ranges: []inclusiveRange{{first, last}}} }

// NewOpenSet returns the set of first and all larger numbers.
func NewOpenSet(first int) Set { return NewSet(first, math.MaxInt) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) error {
	*s = Set{}
	switch text := string(text); {
	case text == "all":
		return nil
	case text == "none":
		*s = NewSetOf()
		return nil
	case isSelection(text):
		s.selection = text
		return nil
	}
	for part := range strings.SplitSeq(string(text), ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		first, firstError := strconv.ParseUint(strings.TrimSpace(firstText), 10, 31)
		last, lastError := first, error(nil)
		if lastText = strings.TrimSpace(lastText); isRange && lastText == "" {
			last = math.MaxInt
		} else if isRange {
			last, lastError = strconv.ParseUint(lastText, 10, 31)
		}
		if firstError != nil || lastError != nil || last < first {
			return fmt.Errorf(`set %q is invalid at %q, expected "all" or ranges such as "0-4,9"`, text, part)
		}
		s.ranges = append(s.ranges, inclusiveRange{int(first), int(last)})
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func (s Set) String() string {
	if s.ranges == nil {
		return "all"
	}
	if len(s.ranges) == 0 {
		return "none"
	}
	parts := make([]string, len(s.ranges))
	for index, r := range s.ranges {
		switch r.last {
		case r.first:
			parts[index] = strconv.Itoa(r.first)
		case math.MaxInt:
			parts[index] = fmt.Sprintf("%d-", r.first)
		default:
			parts[index] = fmt.Sprintf("%d-%d", r.first, r.last)
		}
	}
	return strings.Join(parts, ",")
}

// FormatIndexes returns the text form of the ascending list indexes.
func FormatIndexes[T ~int](indexes []T) string {
	values := make([]int, len(indexes))
	for position, index := range indexes {
		values[position] = int(index)
	}
	return NewSetOf(values...).String()
}

// NewSetOf returns the set of the ascending list indexes.
func NewSetOf(indexes ...int) Set {
	set := Set{ranges: []inclusiveRange{}}
	for _, index := range indexes {
		if last := len(set.ranges) - 1; last >= 0 && set.ranges[last].last == index-1 {
			set.ranges[last].last = index
		} else {
			set.ranges = append(set.ranges, inclusiveRange{index, index})
		}
	}
	return set
}

// Contains reports whether number is in the set.
func (s Set) Contains(number int) bool {
	for _, r := range s.ranges {
		if r.first <= number && number <= r.last {
			return true
		}
	}
	return s.ranges == nil
}

// ContainsRound is Contains for a round number.
func (s Set) ContainsRound(round uint64) bool { return s.Contains(int(round)) }

// ListBelow returns the members below limit in ascending order. A nil set is empty.
func (s *Set) ListBelow(limit int) []int {
	var members []int
	for number := 0; s != nil && number < limit; number++ {
		if s.Contains(number) {
			members = append(members, number)
		}
	}
	return members
}

// GetMinimum returns the smallest member.
func (s Set) GetMinimum() int {
	if s.ranges == nil {
		return 0
	}
	minimum := math.MaxInt
	for _, r := range s.ranges {
		minimum = min(minimum, r.first)
	}
	return minimum
}

// checkBelow returns an error if the set names a number of limit or above.
func (s *Set) checkBelow(key string, limit int) error {
	if s == nil {
		return nil
	}
	for _, r := range s.ranges {
		if r.first >= limit || (r.last >= limit && r.last != math.MaxInt) {
			return fmt.Errorf("%s is %q, but the node indexes are 0-%d", key, s, limit-1)
		}
	}
	return nil
}

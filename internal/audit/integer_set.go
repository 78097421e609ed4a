package audit

import "slices"

// integerSet is a set at 8 bytes per element: sorted runs, each more than twice as long as the next.
type integerSet struct{ runs [][]uint64 }

func (s *integerSet) addAll(values []uint64) {
	run := slices.Sorted(slices.Values(values))
	for len(s.runs) > 0 && len(s.runs[len(s.runs)-1]) <= 2*len(run) {
		run = mergeRuns(s.runs[len(s.runs)-1], run)
		s.runs = slices.Delete(s.runs, len(s.runs)-1, len(s.runs))
	}
	if len(run) > 0 {
		s.runs = append(s.runs, run)
	}
}

func mergeRuns(first, second []uint64) []uint64 {
	merged := make([]uint64, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		if second[0] < first[0] {
			first, second = second, first
		}
		merged, first = append(merged, first[0]), first[1:]
	}
	return append(append(merged, first...), second...)
}

func (s *integerSet) contains(value uint64) bool {
	return slices.ContainsFunc(s.runs, func(run []uint64) bool {
		_, found := slices.BinarySearch(run, value)
		return found
	})
}

package explain

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jinhollow/jinhollow/internal/audit"
)

func (r Record) getMainRefusal() audit.Refusal {
	if len(r.Refusals) == 0 {
		return audit.Refusal{}
	}
	return r.Refusals[0].Median
}

// SelectMedianRecord returns the index of the record whose rank is nearest to the median in the property in which it is
// farthest. A median of one property would let a faulty node match that one and falsify the others. records is not empty.
func SelectMedianRecord(records []Record) int {
	encodings := make([][]byte, len(records))
	for index, record := range records {
		encodings[index] = record.Encode()
	}
	distances := make([]int, len(records))
	for _, compare := range []func(a, b int) int{
		func(a, b int) int { return bytes.Compare(encodings[a], encodings[b]) },
		func(a, b int) int { return cmp.Compare(records[a].CountVerdicts(), records[b].CountVerdicts()) },
		func(a, b int) int {
			return cmp.Compare(records[a].getMainRefusal().Reason, records[b].getMainRefusal().Reason)
		},
		func(a, b int) int {
			return cmp.Compare(records[a].getMainRefusal().Value, records[b].getMainRefusal().Value)
		},
	} {
		for index := range records {
			balance := 0
			for other := range records {
				balance += compare(index, other)
			}
			distances[index] = max(distances[index], balance, -balance)
		}
	}
	return slices.Index(distances, slices.Min(distances))
}

package explain

import (
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
)

func TestMinorityOfFalseRecordsIsNeverSelected(t *testing.T) {
	nodes := []genesis.Participant{0, 1, 2}
	newRecord := func(reason audit.Reason, value float32) Record {
		return Record{HasHeader: true, IsTimely: true, Refusals: []RefusalGroup{{audit.Refusal{Reason: reason, Value: value}, nodes}}}
	}
	honest := newRecord(2, 40)
	for name, falsified := range map[string]Record{
		"empty":        {},
		"padded":       {HasHeader: true, IsTimely: true, Endorsers: nodes, Refusals: honest.Refusals},
		"endorsed":     {HasHeader: true, IsTimely: true, Endorsers: nodes},
		"late":         {HasHeader: true, Refusals: honest.Refusals},
		"other reason": newRecord(3, 40),
		"other value":  newRecord(2, 1),
	} {
		for faultyCount := 1; faultyCount <= 4; faultyCount++ {
			for first := range faultyCount + 2 {
				records := slices.Insert(slices.Repeat([]Record{honest}, faultyCount+1), first, slices.Repeat([]Record{falsified}, faultyCount)...)
				if index := SelectMedianRecord(records); index >= first && index < first+faultyCount {
					t.Errorf("%s: false record %d of %d is selected", name, index, len(records))
				}
			}
		}
	}
}

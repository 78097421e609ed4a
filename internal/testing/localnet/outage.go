package localnet

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// Outage is a time in which something outside the scenario, such as a real
// network partition, disconnected nodes. Its text form is NODES:START:END, in
// Unix seconds.
type Outage struct {
	nodes      scenario.Set
	start, end history.Time
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Outage) UnmarshalText(text []byte) error {
	if fields := strings.Split(string(text), ":"); len(fields) == 3 {
		start, startError := strconv.ParseFloat(fields[1], 64)
		end, endError := strconv.ParseFloat(fields[2], 64)
		if startError == nil && endError == nil && 0 < start && start < end && end < math.MaxUint32 {
			o.start, o.end = history.Time(start*1e9), history.Time(end*1e9)
			return o.nodes.UnmarshalText([]byte(fields[0]))
		}
	}
	return fmt.Errorf("outage %q is not NODES:START:END with ascending Unix times in seconds", text)
}

func (o Outage) listEntries() []history.Entry {
	var entries []history.Entry
	for _, node := range o.nodes.ListBelow(genesis.MaxMembers) {
		entries = append(entries,
			history.Entry{Time: o.start, Kind: history.KindSuspend, Node: node},
			history.Entry{Time: o.end, Kind: history.KindResume, Node: node})
	}
	return entries
}

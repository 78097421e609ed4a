package blackbox

import (
	"net/http"
	"slices"
	"time"
)

// resumption is the start of a lab's process, or the end of a pause that it must notice.
type resumption struct {
	lab  int
	time time.Time
}

// checkFreshness checks that a confirmed status is never stale, and that a resumed node presents no old round as the network's.
func (c *checker) checkFreshness() {
	// finalizationTimes holds the first time at which any node reported each model, from that of round 1.
	var finalizationTimes []time.Time
	findFinalizedRound := func(at time.Time) int {
		round, _ := slices.BinarySearchFunc(finalizationTimes, at, time.Time.Compare)
		return round
	}
	for _, e := range c.exchanges {
		if e.statusCode != http.StatusOK || e.path != statusPath && e.path != confirmedStatusPath {
			continue
		}
		var s status
		for c.decodeBody(e, &s); len(finalizationTimes) < s.FinalizedRound; {
			finalizationTimes = append(finalizationTimes, e.end)
		}
		if expected := findFinalizedRound(e.start); e.path == confirmedStatusPath && s.FinalizedRound < expected {
			c.reportf("stale answer", "lab %d confirms round %d at %v, after round %d was finalized",
				e.lab, s.FinalizedRound, e.start, expected)
		}
		if !s.Current && slices.Contains([]string{"open", "deciding", "aggregating", "paused"}, s.Phase) {
			c.reportf("stale answer", "lab %d is not current in round %d, but has phase %q", e.lab, s.Round, s.Phase)
		}
		for _, r := range c.resumptions {
			// A minority alone may hold the newest certificate, but its round is closed at the others.
			lag := findFinalizedRound(r.time) - s.FinalizedRound
			if s.Current && r.lab == e.lab && r.time.Before(e.start) && (lag > 1 || lag == 1 && s.Phase == "open") {
				c.reportf("stale answer", "lab %d resumed at %v, and is current %d rounds behind that time: %s", e.lab, r.time, lag, e.body)
			}
		}
	}
}

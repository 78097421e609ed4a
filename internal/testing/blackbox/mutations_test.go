package blackbox

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// verifyMutations shows that each check can fail: it falsifies a clean record once for each.
func verifyMutations(t *testing.T, c *checker) {
	var accepted updateID
	var report exchange
	for _, e := range c.selectExchanges(roundPath, http.StatusOK) {
		for id := range c.rounds[min(e.round, len(c.rounds)-1)].accepted {
			if report.body == "" && id.lab == e.lab && id.round == e.round && !c.unreliableLabs[id.lab] && e.diskGeneration >= 0 {
				accepted, report = id, e
			}
		}
	}
	// The first rounds suffice, and are quick to check again.
	prefix, lastRound := c.record, min(report.round+4, len(c.rounds)-1)
	prefix.exchanges = slices.DeleteFunc(slices.Clone(c.exchanges), func(e exchange) bool {
		return e.start.After(c.rounds[lastRound].reportTime)
	})
	baseline := checkRecord(prefix).violations
	addExchange := func(path string, variant, statusCode int, body string) func(*record) {
		return func(r *record) {
			e := report
			e.path, e.variant, e.statusCode, e.body, e.start = path, variant, statusCode, body, time.Now()
			r.exchanges = append(r.exchanges, e)
		}
	}
	editReport := func(pattern, replacement string) string {
		return regexp.MustCompile(pattern).ReplaceAllString(report.body, replacement)
	}
	editAll := func(edit func(*exchange)) func(*record) {
		return func(r *record) {
			for index := range r.exchanges {
				edit(&r.exchanges[index])
			}
		}
	}
	replaceAccepts := func(reason string) func(*record) {
		return editAll(func(e *exchange) {
			e.body = strings.ReplaceAll(e.body, `"accept"`, fmt.Sprintf(`"exclude","reason":%q`, reason))
		})
	}
	for _, mutation := range []struct {
		check string
		apply func(*record)
	}{
		{"certificate", addExchange(roundPath, 0, 200, editReport(`(?s)("signatures":\s*\[)\s*\{.*?\}\s*,\s*\{.*?\}\s*,`, "$1"))},
		{"certificate", addExchange(roundPath, 0, 200, editReport(`("signature":\s*")[0-9a-f]{8}`, "${1}00000000"))},
		{"finality", addExchange(roundPath, 0, 200, editReport(`"accept"`, `"exclude","reason":"missing"`))},
		{"durability", addExchange(roundPath, 0, 404, "")},
		{"response", addExchange(roundPath, 0, 500, "")},
		{"model", addExchange(modelPath, 0, 200, "other weights")},
		{"model", addExchange(statusPath, 0, 200, `{"finalized_round": 1, "model_hash": "01"}`)},
		{"model", replaceAccepts("missing")},
		{"origin", editAll(func(e *exchange) {
			if e.path == updatePath && e.updateID == accepted {
				e.variant ^= 1
			}
		})},
		{"refusal", addExchange(updatePath, accepted.variant, 409, `{"code": "late"}`)},
		{"single update", func(r *record) {
			addExchange(updatePath, 0, 202, "")(r)
			addExchange(updatePath, 1, 202, "")(r)
		}},
		{"late update", addExchange(updatePath, 9, 202, "")},
		{"evidence", addExchange(evidencePath, 0, 200, `[{"participant": 0, "round": 1, "headers": [{}, {}]}]`)},
		{"evidence", replaceAccepts("equivocation")},
		{"ban", replaceAccepts("banned")},
		{"ban", editAll(func(e *exchange) { e.body = strings.ReplaceAll(e.body, `"bans_digest"`, `"other"`) })},
		{"seed", editAll(func(e *exchange) { e.body = strings.ReplaceAll(e.body, `"next_seed"`, `"other"`) })},
		{"stale answer", addExchange(confirmedStatusPath, 0, 200, `{"finalized_round": 1, "current": true}`)},
		{"stale answer", addExchange(statusPath, 0, 200, `{"phase": "open", "current": false}`)},
		{"stale answer", func(r *record) {
			r.resumptions = []resumption{{report.lab, time.Now().Add(-time.Microsecond)}}
			addExchange(statusPath, 0, 200, `{"finalized_round": 0, "current": true}`)(r)
		}},
		{"minority", func(r *record) { r.isolations = []isolation{{[]int{report.lab}, report.round - 1, time.Now()}} }},
		{"liveness", editAll(func(e *exchange) { e.end = e.end.Add(time.Duration(e.round) * 2 * finalizationLimit) })},
	} {
		mutated := prefix
		mutated.exchanges = slices.Clone(prefix.exchanges)
		mutation.apply(&mutated)
		if len(checkRecord(mutated).violations[mutation.check]) <= len(baseline[mutation.check]) {
			t.Errorf("check %q passes a falsified record", mutation.check)
		}
	}
}

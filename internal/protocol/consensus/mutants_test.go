package consensus

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

func TestMutantsAreCaught(t *testing.T) {
	for _, edit := range [][4]string{
		{"refusals as unavailable resolve an update", "resolution.go", "t.auditRefusalCounts[index].AtLeast", "t.refusalCounts[index].AtLeast"},
		{"progress does not shorten a stall", "schedule.go", "s.progressAt += min(s.getStallDuration(), credit)", "_ = credit"},
		{"overload counts as a stall", "schedule.go", "s.timing.StallLag+s.Load.GetLag(s.now)", "s.timing.StallLag"},
		{"a slow vote counts as a stall", "schedule.go", "event.GetLayerCount() <= 2", "false"},
		{"a slow transfer counts as a stall", "schedule.go", " || s.now < extendedGraceEnd-s.timing.MinGraceStep()", ""},
		{"a stall before the first verdicts raises the cost limit", "follow.go", "\tif !f.schedule.hasCut {", "\tif false {"},
		{"overload does not lengthen a batch", "verdicts.go", "VerdictBatch()+overloadDelay", "VerdictBatch()"},
		{"events are not paced", "emit.go", "if 3*budget <= 2*fullBudget {", "if false {"},
		{"no delay queue", "delay_queue.go", " && !q.isRestoring {", " && false {"},
		{"a banned forker is followed", "follow.go", "ancestry.BannedForkers.Add(creator)", "_ = creator"},
		{"banned forkers are followed only in the vote", "follow.go", "\t\t\tcount--\n", ""},
		{"copies ignore the admission limit", "emit.go", "\tr.buffer.ChargeForOwnEvent(r.now, r.self)\n", ""},
		{"a banned forker is never followed", "follow.go", "clear(r.follower.ancestry.BannedForkers)", "return"},
		{"a fork retracts nothing", "follow.go", "\tif !f.hasNewForker {", "\tif true {"},
	} {
		m := mutant.Mutant{Name: edit[0], File: edit[1], Original: edit[2], Replacement: edit[3]}
		m.Check(t, "--- FAIL: .*", "-failfast", "-skip", "Mutants", ".")
	}
}

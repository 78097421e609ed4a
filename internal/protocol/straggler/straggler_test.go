package straggler

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/mutant"
)

var testRule = Rule{
	Timeout: 3 * time.Second, LongTimeout: 5 * time.Second, MaxHoldTime: 8 * time.Second,
	BackoffTimeout: 2 * time.Second, Weights: []int{1, 1, 1, 1, 1}, Quorum: 3, FragmentCount: 1,
}

// runTimelines advances round by one second per character, and returns the initials of the states after each. A timeline has the
// supplies of one update: . none, q queued, u unseen, l lacking, k keyless, c complete, d disputed, and p and C for lacking and complete with progress. r is
// lacking with a restart, and R with a slower one. The deadline passes after deadlineSeconds, and a quorum has refused whatever the node has.
func runTimelines(round *Round, deadlineSeconds int, timelines ...string) []string {
	states, refused := make([]string, len(timelines)), map[genesis.Participant]int{}
	for second := range timelines[0] {
		supplies := make([]Supply, len(round.Weights))
		var unresolved []genesis.Participant
		for index, timeline := range timelines {
			if supplies[index] = Supply(strings.IndexByte(".qulkcd", timeline[second])); timeline[second] == 'p' || timeline[second] == 'C' {
				supplies[index] = map[byte]Supply{'p': SupplyLacking, 'C': SupplyComplete}[timeline[second]]
				round.AddProgress(genesis.Participant(index))
			}
			if setupTime := map[byte]time.Duration{'r': time.Second, 'R': 3 * time.Second}[timeline[second]]; setupTime > 0 {
				supplies[index] = SupplyLacking
				round.AddRestart(genesis.Participant(index), setupTime)
			}
			if supplies[index] != SupplyNone {
				unresolved = append(unresolved, genesis.Participant(index))
			}
		}
		round.Advance(time.Second, second >= deadlineSeconds, supplies)
		round.Abandon(unresolved, func(participant genesis.Participant) int { return refused[participant] })
		for _, participant := range round.ListRefusable() {
			refused[participant] = round.Quorum
		}
		for index := range states {
			states[index] += string("ASRX"[round.GetState(genesis.Participant(index))])
		}
	}
	return states
}

func TestStatesFollowTheSupplyAndTheProgress(t *testing.T) {
	for _, test := range []struct {
		name, timelines, expected string
		deadlineSeconds           int
		isInBackoff               bool
	}{
		{name: "no progress", timelines: "lllll", expected: "AASXX"},
		{name: "any progress restarts the timeout", timelines: "llpllplllp", expected: "AAAAAAAASR"},
		{name: "a busy link stops the clock", timelines: "llqqqqll", expected: "AAAAAASX"},
		{name: "a busy link only delays the stall of an unseen update", timelines: "uuuull", expected: "AAAASX"},
		{name: "verdicts get the long timeout", timelines: "cccccc", expected: "AAAASX"},
		{name: "another update's verdicts restart the long timeout", timelines: "ccccccccccc cccc.......", expected: "AAAAAAAAASX AAAAAAAAAAA"},
		{name: "a dispute gets a whole timeout", timelines: "ccccddddd", expected: "AAAAAAASX"},
		{name: "long timeout before the deadline", timelines: "llllll", expected: "AAAASX", deadlineSeconds: 9},
		{name: "the deadline ends the long timeout", timelines: "lllll", expected: "AAASX", deadlineSeconds: 3},
		{name: "no refusal while another arrives", timelines: "lllllll ppppq..", expected: "AASSSSX AAAAAAA"},
		{name: "refusal but no abandonment before the others' verdicts", timelines: "llllll cccc..", expected: "AASSXX AAAAAA"},
		{name: "a resumed update keeps no other awaited", timelines: "lllllll lllpppp", expected: "AASXXXX AASRRRR"},
		{name: "abandonment is final", timelines: "llllpp", expected: "AASXXX"},
		{name: "most labs are idle", timelines: "llllllll llllllll llll....", expected: "AAAAAASX AAAAAASX AAAAAAAA"},
		{name: "backoff", timelines: "lll", expected: "ASX", isInBackoff: true},
		{name: "progress does not prolong a hold in a backoff", timelines: "pqpp", expected: "AASX", isInBackoff: true},
		{name: "a key gets the whole timeout in a backoff", timelines: "kkkk", expected: "AASX", isInBackoff: true},
		{name: "backoff before the deadline", timelines: "llpllll", expected: "AAAAASX", deadlineSeconds: 9, isInBackoff: true},
		{name: "the progress of others counts", timelines: "CCCCCC", expected: "AAAAAA"},
		{name: "the progress of others does not count in a backoff", timelines: "CCCC", expected: "AASX", isInBackoff: true},
		{name: "an update in backoff counts once it has arrived", timelines: "ppqcccc", expected: "ASRRRXX", isInBackoff: true},
		{name: "a restart starts the timeout again after the setup", timelines: "llrllll", expected: "AAAAASX"},
		{name: "progress does not shorten the setup", timelines: "lRplllll", expected: "AAAAAASX"},
		{name: "only the first restart counts", timelines: "lrlrlll", expected: "AAAASXX"},
		{name: "the outage of a restart is no hold in a backoff", timelines: "lrpppp", expected: "AAASXX", isInBackoff: true},
		{name: "a drip holds a round without a limit", timelines: "pppppppppp", expected: "AAAAAAAAAA"},
	} {
		round := NewRound(testRule)
		if test.isInBackoff {
			round.StopAwaiting(0)
		}
		if states := strings.Join(runTimelines(round, test.deadlineSeconds, strings.Fields(test.timelines)...), " "); states != test.expected {
			t.Errorf("%s: the states are %s, expected %s", test.name, states, test.expected)
		}
	}
}

func TestUpdateIsNotAbandonedWithoutAQuorum(t *testing.T) {
	round := NewRound(testRule)
	runTimelines(round, 0, "lll")
	if abandoned := round.Abandon([]genesis.Participant{0}, func(genesis.Participant) int { return testRule.Quorum - 1 }); abandoned != nil {
		t.Errorf("labs %v are abandoned, expected none", abandoned)
	}
}

const timelyWeight = 5

// A node that has restarted finds the refusals in its DAG.
func TestUpdateThatAQuorumHasRefusedGetsNoLongTimeout(t *testing.T) {
	round := NewRound(testRule)
	for range 3 {
		round.Abandon([]genesis.Participant{0}, countQuorum)
		round.Advance(time.Second, false, []Supply{SupplyLacking})
	}
	if state := round.GetState(0); state != Stalled {
		t.Errorf("the state is %d after the short timeout, expected Stalled", state)
	}
}

func countQuorum(genesis.Participant) int { return testRule.Quorum }

// newHistoryWithHold returns a History in which lab 0 has used its free hold in round 1.
func newHistoryWithHold() History {
	return History{0: {holds: certificate.Ban{PunishedRound: 1, LastRound: 1}}}
}

func isNever(genesis.Participant) bool { return false }

func TestLongWaitForVerdictsCountsOnlyAgainstAContestedUpdateThatIsNotAccepted(t *testing.T) {
	for _, test := range []struct {
		timeline                string
		isAccepted, isContested bool
		expectedCount           int
	}{
		{"CCCCCCCCC", false, true, 1}, {"ppppCCCCC", false, true, 1}, {"qCCCCCCCC", false, true, 0},
		{"CCCCCCCCC", true, true, 0}, {"CCCCCCCCC", false, false, 0},
	} {
		history, round := newHistoryWithHold(), NewRound(testRule)
		runTimelines(round, 0, test.timeline)
		history.AddRound(round, Outcome{
			2, timelyWeight, func(genesis.Participant) bool { return test.isAccepted }, countQuorum, func(genesis.Participant) bool { return test.isContested }, false,
		})
		if labs := history.ListLabsInBackoff(3); len(labs) != test.expectedCount {
			t.Errorf("%+v: labs %v are in a backoff", test, labs)
		}
	}
}

func TestBackoffFollowsTheEarlierRounds(t *testing.T) {
	const stall, drip, prompt = "llll......", "ppppppppp.", "q........."
	for _, test := range []struct {
		name string
		// The first offenderCount labs follow timelines in turn, and only a stall is not accepted.
		timelines                    []string
		offenderCount, fragmentCount int
		// awaitedRounds are those up to 400 in which lab 0 is awaited, or nil for all.
		awaitedRounds []uint64
	}{
		{"stalls", []string{stall}, 2, 1, []uint64{1, 2, 7, 40, 297}},
		{"drips that are accepted", []string{drip}, 1, 1, []uint64{1, 2, 7, 40, 297}},
		{"drips of four fragments", []string{drip}, 1, 4, []uint64{1, 2, 19, 148}},
		{"stalls of four fragments", []string{stall}, 1, 4, []uint64{1, 2, 19, 148}},
		{"an accept ends no backoff of a drip", []string{drip, prompt}, 1, 1, []uint64{1, 2, 3, 8, 9, 42, 43, 300, 301}},
		{"single stalls", []string{stall, prompt}, 1, 1, nil},
		{"over two fifths of the timely updates", []string{stall}, 3, 1, nil},
	} {
		history := History{}
		var awaitedRounds []uint64
		for number := uint64(1); number <= 400; number++ {
			rule := testRule
			rule.Weights, rule.FragmentCount = slices.Repeat([]int{1}, 30), test.fragmentCount
			round, timeline := NewRound(rule), test.timelines[int(number-1)%len(test.timelines)]
			labs := history.ListLabsInBackoff(number)
			for _, lab := range labs {
				round.StopAwaiting(lab)
			}
			if !slices.Contains(labs, 0) {
				awaitedRounds = append(awaitedRounds, number)
			}
			runTimelines(round, 0, slices.Repeat([]string{timeline}, test.offenderCount)...)
			history.AddRound(round, Outcome{number, timelyWeight, func(genesis.Participant) bool { return timeline != stall }, countQuorum, isNever, false})
		}
		if !slices.Equal(awaitedRounds, test.awaitedRounds) && (test.awaitedRounds != nil || len(awaitedRounds) != 400) {
			t.Errorf("%s: lab 0 is awaited in rounds %v, expected %v", test.name, awaitedRounds, test.awaitedRounds)
		}
	}
}

func TestStallThatNoQuorumHasRefusedIsNoMiss(t *testing.T) {
	history := History{}
	for number := range uint64(3) {
		round := NewRound(testRule)
		runTimelines(round, 0, "lll")
		history.AddRound(round, Outcome{number, timelyWeight, isNever, func(genesis.Participant) int { return testRule.Quorum - 1 }, isNever, false})
	}
	if labs := history.ListLabsInBackoff(3); len(labs) > 0 {
		t.Errorf("labs %v are in a backoff, expected none", labs)
	}
}

func TestAcceptEndsTheBackoffOfStalls(t *testing.T) {
	history := History{}
	for index, expectedCount := range []int{0, 1, 0, 0} {
		number, round := uint64(index+1), NewRound(testRule)
		runTimelines(round, 0, "llll")
		history.AddRound(round, Outcome{number, timelyWeight, func(genesis.Participant) bool { return number == 3 }, countQuorum, isNever, false})
		if labs := history.ListLabsInBackoff(number + 1); len(labs) != expectedCount {
			t.Errorf("after round %d labs %v are in a backoff, expected %d", number, labs, expectedCount)
		}
	}
}

func TestMutantsAreCaught(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{Name: "one node abandons an update", File: "straggler.go", Original: " && w.isRefused:", Replacement: ":"},
		{Name: "any number of updates stalls", File: "straggler.go", Original: "2*idleWeight > totalWeight", Replacement: "false"},
		{Name: "a busy link counts as idle", File: "straggler.go", Original: "supply != SupplyQueued && "},
		{Name: "every restart extends the wait", File: "extend.go", Original: "w.restartTime > 0 || "},
		{Name: "one miss starts a backoff", File: "backoff.go", Original: "case next.hasMissed:", Replacement: "case true:"},
	} {
		m.Check(t, `--- FAIL: \w+`, "-skip", t.Name(), ".")
	}
}

func TestOverloadedRoundsStartNoBackoff(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		history, round := newHistoryWithHold(), &Round{Rule: testRule, waits: []wait{{heldFor: testRule.MaxHoldTime + 1}}}
		history.AddRound(round, Outcome{2, 10, isNever, countQuorum, isNever, isOverloaded})
		if labs := history.ListLabsInBackoff(3); (len(labs) == 0) != isOverloaded {
			t.Errorf("with IsOverloaded = %v, the labs %v have a backoff", isOverloaded, labs)
		}
	}
}

// See journal/bugs/bug-light-majority-holds-every-round.md.
func TestThresholdsCountWeight(t *testing.T) {
	rule, history := testRule, History{}
	rule.Weights = []int{1, 1, 1, 10, 10}
	for number := uint64(1); number <= 2; number++ {
		round := NewRound(rule)
		if states := runTimelines(round, 0, "llll", "llll", "llll"); states[0] != "AASX" {
			t.Errorf("the states in round %d are %v, expected AASX", number, states)
		}
		history.AddRound(round, Outcome{number, 23, isNever, countQuorum, isNever, false})
	}
	if labs := history.ListLabsInBackoff(3); len(labs) != 3 {
		t.Errorf("labs %v are in a backoff, expected 0 to 2", labs)
	}
}

// See journal/bugs/bug-refusals-of-a-partition-add-up.md.
func TestRefusalsFromAHealedPartitionRestartTheTimeout(t *testing.T) {
	round, states := NewRound(testRule), ""
	for _, refusalCount := range []int{0, 0, 0, 2, 2, 2, 2, 4, 4, 4, 4} {
		round.Advance(time.Second, true, []Supply{0: SupplyLacking, 4: SupplyNone})
		round.ListRefusable()
		round.Abandon([]genesis.Participant{0}, func(genesis.Participant) int { return refusalCount })
		states += string("ASRX"[round.GetState(0)])
	}
	if expected := "AASSSSSRRRX"; states != expected {
		t.Errorf("the states are %s, expected %s", states, expected)
	}
}

// A node that is cut off lacks the rest of an upload for as long as its outage lasts. See journal/bugs/bug-own-outage-starts-backoff.md.
func TestTimeWithoutProgressIsNoHold(t *testing.T) {
	history, round := newHistoryWithHold(), NewRound(testRule)
	for range 20 {
		round.Advance(time.Second, true, []Supply{0: SupplyLacking, 4: SupplyNone})
	}
	history.AddRound(round, Outcome{2, timelyWeight, func(genesis.Participant) bool { return true }, countQuorum, isNever, false})
	if labs := history.ListLabsInBackoff(3); len(labs) > 0 {
		t.Errorf("labs %v are in a backoff, expected none", labs)
	}
}

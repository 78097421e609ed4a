package certificate_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// activityRun advances a RoundContext by tables.
type activityRun struct {
	certificate.RoundContext
	t *testing.T
}

func newActivityRun(t *testing.T, labCount int, minActiveWeight float64) *activityRun {
	config := testnetwork.New(labCount, 4, func(file *genesis.File) { file.Settings.MinActiveWeight = minActiveWeight }).Config
	return &activityRun{certificate.NewFirstRoundContext(config), t}
}

// decideRound gives the labs from first up to end the entry kind, and reports whether the round moves the model.
func (r *activityRun) decideRound(kind certificate.Kind, first, end int, amendment string) bool {
	table := make(certificate.Table, len(r.Config.Members))
	for index := first; index < end; index++ {
		table[index].Kind = kind
	}
	config, decision := r.Config, r.NewDecision(table, amendment, signing.Hash{})
	r.RoundContext = r.Advance(decision)
	return decision.Statement.Activity.MovesModel(config, table)
}

func (r *activityRun) requireState(participant genesis.Participant, expected certificate.LabState) {
	r.t.Helper()
	if actual := r.Activity.Get(participant).State(); actual != expected {
		r.t.Fatalf("lab %d is %s in round %d, expected %s", participant, actual, r.Round, expected)
	}
}

func encodeAdditions(first, end int) (text string) {
	for index := first; index < end; index++ {
		text += fmt.Sprintf("[[add]]\nname = 'added-%d'\npublic_key = '%s'\nfull = false\n", index, testnetwork.NewKey(index).Public())
	}
	return text
}

func TestJoiningLabsEnterTogetherWithHalfOfAllWeight(t *testing.T) {
	run := newActivityRun(t, 4, 0)
	run.decideRound(certificate.Accept, 0, 4, encodeAdditions(4, 54))
	if run.decideRound(certificate.Accept, 4, 4+17, "") {
		t.Fatal("a third of the new roster moves the model without the founders")
	}
	for end := 4; end <= 54; end++ {
		if !run.decideRound(certificate.Accept, 0, end, "") {
			t.Fatalf("%d labs do not move the model", end)
		}
		run.requireState(4, map[bool]certificate.LabState{true: certificate.Joining, false: certificate.Active}[end < 27])
	}
}

func TestAddedLabsThatHaveNotStartedNeverStopTheModel(t *testing.T) {
	for startedCount := range 10 {
		run := newActivityRun(t, 20, 0)
		run.decideRound(certificate.Accept, 0, 20, encodeAdditions(20, 40))
		run.decideRound(certificate.Accept, 0, 20+startedCount, "")
		run.requireState(20, certificate.Active)
		if !run.decideRound(certificate.Accept, 0, 10, "remove = [39]") {
			t.Fatalf("half of the founders do not move the model after %d of 20 added labs have published", startedCount)
		}
		run.decideRound(certificate.Accept, 0, 20, "remove = [38]")
		run.decideRound(certificate.Accept, 0, 10, "")
		run.requireState(20, certificate.Joining)
		// With half of the added weight the admission is final.
		run.decideRound(certificate.Accept, 0, 29, "")
		if run.decideRound(certificate.Accept, 0, 10, "") {
			t.Fatal("10 of 38 labs move the model")
		}
	}
}

func TestChangedWeightOfAnEarlierLabAdmitsTheJoiningOnes(t *testing.T) {
	run := newActivityRun(t, 6, 0)
	run.decideRound(certificate.Accept, 0, 6, encodeAdditions(6, 20))
	run.decideRound(certificate.Accept, 0, 6, "remove = [19]")
	run.requireState(6, certificate.Joining)
	run.decideRound(certificate.Accept, 0, 6, "remove = [4, 5]")
	run.requireState(6, certificate.Active)
}

func TestThresholdsFollowTheActiveWeightDownToItsMinimum(t *testing.T) {
	for minActiveWeight, expected := range map[float64]int{0: 100, 1: 100, 0.7: 70, 0.07: 30} {
		run := newActivityRun(t, 100, minActiveWeight)
		for range certificate.InactivityRounds {
			if run.decideRound(certificate.Accept, 0, 30, "") {
				t.Fatalf("round %d moves the model with 30 of 100 active labs", run.Round-1)
			}
		}
		run.requireState(30, certificate.Inactive)
		if actual := run.Activity.Thresholds(run.Config).Weight; actual != expected {
			t.Errorf("with min_active_weight = %v the thresholds have weight %d, expected %d", minActiveWeight, actual, expected)
		}
		run.decideRound(certificate.Rejected, 0, 100, "")
		run.requireState(30, certificate.Inactive)
		run.decideRound(certificate.Accept, 0, 100, "")
		run.requireState(30, certificate.Active)
	}
}

func TestOnlyConsecutiveMissingEntriesOfARunningNetworkCount(t *testing.T) {
	run := newActivityRun(t, 4, 0.1)
	for range 3 {
		for range certificate.InactivityRounds - 1 {
			run.decideRound(certificate.Missing, 0, 4, "")
		}
		for range 2 * certificate.InactivityRounds {
			run.decideRound(certificate.Rejected, 0, 4, "")
		}
	}
	run.decideRound(certificate.Missing, 0, 4, "settings.state = 'paused'")
	for range 2 * certificate.InactivityRounds {
		run.decideRound(certificate.Missing, 0, 4, "")
	}
	run.requireState(0, certificate.Active)
}

func TestDepartureMakesItsLabInactiveInTheNextRoundAndKeepsItsSession(t *testing.T) {
	run, table := newActivityRun(t, 5, 0.1), make(certificate.Table, 5)
	run.RoundContext = run.Advance(run.NewDecision(table, "", signing.Hash{}, certificate.Registration{Participant: 4, Round: 1, Generation: 1, Session: 7}))
	run.requireState(4, certificate.Active)
	table[4].Kind = certificate.Accept
	decision := run.NewDecision(table, "", signing.Hash{}, certificate.NewDeparture(4, 2))
	if weight := decision.Statement.Activity.Thresholds(run.Config).Weight; weight != 5 || decision.Sessions.Get(4) != 7 {
		t.Fatalf("the round has threshold weight %d and sessions %v, expected 5 and the earlier ones", weight, decision.Sessions)
	}
	run.RoundContext = run.Advance(decision)
	run.requireState(4, certificate.Inactive)
}

func TestDefaultThresholdsAreThoseOfAWholeRoster(t *testing.T) {
	random, run := rand.New(rand.NewPCG(1, 2)), newActivityRun(t, 8, 0)
	rosterWeights := map[int]bool{}
	for range 2000 {
		amendment, count := "", len(run.Config.Members)
		if lab := random.IntN(count); random.IntN(40) == 0 {
			amendment = fmt.Sprintf("[[set_member]]\nparticipant = %d\nweight = %d", lab, run.Config.Weight(genesis.Participant(lab))%9+1)
		} else if random.IntN(40) == 0 {
			amendment = encodeAdditions(count, count+1+random.IntN(4))
		}
		rosterWeights[run.Config.TotalWeight()] = true
		if weight := run.Activity.Thresholds(run.Config).Weight; !rosterWeights[weight] {
			t.Fatalf("the thresholds of round %d have weight %d, which no roster has had", run.Round, weight)
		}
		run.decideRound(certificate.Accept, 0, random.IntN(count*3/5), amendment)
	}
}

func FuzzActivityJSON(f *testing.F) {
	f.Add(`[{"participant":1,"joining":true,"missing_rounds":3},{"participant":7,"inactive":true}]`)
	f.Add(`[{"participant":4294967295,"missing_rounds":255}]`)
	f.Fuzz(func(t *testing.T, text string) {
		var activity, decoded certificate.Activity
		if json.Unmarshal([]byte(text), &activity) != nil {
			return
		}
		if encoded, _ := json.Marshal(activity); json.Unmarshal(encoded, &decoded) != nil || decoded != activity {
			t.Fatalf("%s decodes to %q, expected %q", encoded, decoded, activity)
		}
	})
}

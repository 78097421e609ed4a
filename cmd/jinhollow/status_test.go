package main

import (
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/api"
)

func TestStatusTextGivesOutcomesAndAlerts(t *testing.T) {
	text := formatStatus(api.Status{
		Round:        9,
		RecentRounds: []api.RecentRound{{Round: 1}, {Round: 4}, {Round: 5}, {Round: 6, Reason: "rejected"}, {Round: 7, Reason: "rejected"}, {Round: 8, Credit: new(uint64)}},
		Alerts:       []string{"Waiting for these full nodes:\n#3"},
	})
	for _, expected := range []string{"none yet", "9 or later", "1 accepted, 4-5 accepted, 6-7 rejected, 8 accepted but unpaid", "nodes:\n    #3"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the status lacks %q:\n%s", expected, text)
		}
	}
}

func TestStatusOfEndedRunHasNoOpenRound(t *testing.T) {
	text := formatStatus(api.Status{Round: 9, FinalizedRound: 8, Phase: "ended", Current: true})
	if !strings.Contains(text, "last round:      8\n") || strings.Contains(text, "9") || strings.Contains(text, "published") {
		t.Errorf("the status of a run that ended with round 8 is:\n%s", text)
	}
}

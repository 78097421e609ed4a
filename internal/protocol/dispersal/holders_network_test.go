package dispersal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simulation"
)

// drawnScenario has 40 full nodes on a drawn ring with 7 or 8 holders per stripe.
const drawnScenario = `
labs = 60
full_nodes = 40
genesis = {round_period = "2m", holder_security_bits = 1, holder_warmup_rounds = 0, stripes = 16}
model = {parameters = 4_000_000, trainer = "synthetic"}
[[link]]
upload_mbit = 100
download_mbit = 100
round_trip = "150ms"
[[publish]]
before_deadline = "4s"
`

// requireAllAccepted returns the last round of report.
func requireAllAccepted(t *testing.T, report *history.Report) history.RoundReport {
	t.Helper()
	if len(report.Rounds) == 0 {
		t.Fatalf("no round has finished: %v", report.Violations)
	}
	round := report.Rounds[len(report.Rounds)-1]
	t.Logf("sync time %.1f s, drawn %t", round.SyncSeconds.P99, round.IsRingDrawn)
	if len(report.Violations) > 0 || round.TimelyHonestCount == 0 || round.TimelyHonestAcceptedCount < round.TimelyHonestCount {
		t.Errorf("%d of %d honest updates are accepted: %v", round.TimelyHonestAcceptedCount, round.TimelyHonestCount, report.Violations)
	}
	return round
}

func TestEarlyCutsAndOneMistakenAuditExcludeNoVictim(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const mistakenAudit = "victims = '50-54'\n[[host]]\nnodes = '20'\nfalse_refusal_rate = 1.0\n"
	requireAllAccepted(t, simulateScenario(t, 1, drawnScenario+formatAdversary("early_cut", "0-12")+mistakenAudit))
}

// A withheld piece costs ProgressTimeout and two disseminations.
func TestCheatingLabsDelayADrawnRoundLittle(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	baseline := requireAllAccepted(t, simulateScenario(t, 1, drawnScenario)).SyncSeconds.P99
	for _, test := range []struct {
		kind, labs   string
		addedSeconds float64
	}{{"stagger_keys", "30-49", 4}, {"malformed", "45", 1.5}, {"withhold_piece", "45", 5}, {"wrong_model", "5", 1.5}} {
		t.Run(test.kind, func(t *testing.T) {
			round := requireAllAccepted(t, simulateScenario(t, 1, drawnScenario+formatAdversary(test.kind, test.labs)))
			if round.SyncSeconds.P99 > baseline+test.addedSeconds {
				t.Errorf("the sync time is %.1f s, expected at most %.1f + %v s", round.SyncSeconds.P99, baseline, test.addedSeconds)
			}
		})
	}
}

// The holders and initial uplinks of stripe 0 attest wrong results, and are cut off before their substitutes have the pieces.
func TestDecidedRoundFetchesAStripeFromTheLabs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	text := strings.Replace(drawnScenario, "4_000_000", "16_000_000", 1)
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	config, err := simulation.BuildGenesis(s)
	if err != nil {
		t.Fatal(err)
	}
	layout := availability.NewRoundLayout(certificate.NewFirstRoundContext(config))
	holders := slices.Clone(layout.GetOrder(0)[:layout.GetReplicationFactor()])
	text += formatAdversary("wrong_model", scenario.FormatIndexes(slices.Sorted(slices.Values(holders[1:]))))
	for creator := range genesis.Creator(layout.GetNodeCount()) {
		if layout.GetAuditStripes(creator).Contains(0) && !slices.Contains(holders, creator) {
			holders = append(holders, creator)
		}
	}
	nodes := scenario.FormatIndexes(slices.Sorted(slices.Values(holders)))
	text += fmt.Sprintf("[[fault]]\nkind = 'partition'\nnodes = '%s'\nround = 1\ntrigger = 'first_decision'\n[[publish]]\nnodes = '%[1]s'\nskip = true\n", nodes)
	if round := requireAllAccepted(t, simulateScenario(t, 1, text)); round.SyncSeconds.P99 > 60 {
		t.Errorf("the sync time is %.1f s, expected at most 60 s", round.SyncSeconds.P99)
	}
}

// Round 3 is the first whose reference round has a table.
func TestLongOfflineNodesAreExempt(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const offline = "[[fault]]\nkind = 'kill'\nnodes = '0-7'\nround = 1\noffset = '20s'\n"
	report := simulateScenario(t, 3, drawnScenario+offline)
	exempt, sudden := requireAllAccepted(t, report).PayloadBytesReceived.Max, report.Rounds[1].PayloadBytesReceived.Max
	if exempt > 0.85*sudden {
		t.Errorf("the busiest node receives %.0f bytes, expected at most 85%% of the %.0f of the round before", exempt, sudden)
	}
	t.Log(exempt, sudden)
}

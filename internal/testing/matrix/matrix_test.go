package matrix

import (
	"bytes"
	"encoding/xml"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

var testOptions = Options{
	Defenses: []Defense{DefenseFull}, Data: []Data{DataNonIID}, Phases: []Phase{PhaseEarly}, Seeds: []uint64{7},
	LabCount: 16, AttackerShare: 0.25, Censor: true, StripeCount: 6, ParameterCount: 15_000, LearningRate: 0.003, RoundCount: 12,
}

func runMatrix(t *testing.T, options Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), options, func(int, int) {})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestAttacksAreBoundedAndUnpaid(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	refused := []string{"stale_base", "zero", "replay", "replay:factor=1.5", "replay:noise=0.1", "copy", "copy:noise=0.1"}
	unpaid := []string{"sign_flip", "sign_flip:factor=4", "ascent:factor=1"}
	for name, edit := range map[string]func(*Options){
		"a quarter":             func(*Options) {},
		"one lab":               func(o *Options) { o.AttackerShare = 1.0 / 16 },
		"1 bit":                 func(o *Options) { o.UpdateBits = 1 },
		"a third of the weight": func(o *Options) { o.Censor, o.IsWeighted, o.Overstatement = false, true, 1 },
	} {
		options := testOptions
		options.Attacks = slices.Concat(refused, unpaid)
		edit(&options)
		for _, result := range runMatrix(t, options).Results[1:] {
			isAccepted := result.ForgedAccepted > 0 && slices.Contains(refused, result.Attack)
			if result.ForgedCount == 0 || isAccepted || result.ForgedPaid > 0.1 || result.HonestAccepted < 1 || result.WorstLabPaid < 1 || result.ExcessLoss > 0.1 {
				t.Errorf("%s, %s: of %d forged updates %.2f are accepted and %.2f paid, at %.3f nats; of the honest ones %.3f, and %.2f of the worst lab's",
					name, result.Attack, result.ForgedCount, result.ForgedAccepted, result.ForgedPaid, result.ExcessLoss, result.HonestAccepted, result.WorstLabPaid)
			}
		}
	}
}

func TestSubtlePoisonIsNotPaid(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"ascent in real training": func(o *Options) { o.Attacks = []string{"ascent"} },
		"late sign flip":          func(o *Options) { o.Attacks, o.Phases, o.WarmUpRounds = []string{"sign_flip"}, []Phase{PhaseLate}, 80 },
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.SkipUnlessRequested(t)
			knownbug.ExpectFailure(t, "of the forged updates were paid", func(t *testing.T) {
				options := testOptions
				edit(&options)
				if result := runMatrix(t, options).Results[1]; result.ForgedPaid > 0.1 {
					t.Errorf("%.2f of the forged updates were paid", result.ForgedPaid)
				}
			})
		})
	}
}

func TestFewLabsAreAuditedByDrawnHoldersOf600FullNodes(t *testing.T) {
	options := testOptions
	options.LabCount, options.FullNodeCount, options.StripeCount, options.ParameterCount = 4, 600, 0, 12_000
	start, err := newSnapshot(options, DataIID, 7)
	if err != nil {
		t.Fatal(err)
	}
	r, err := start.startRun(options, Case{Attack: attackStaleBase, Defense: DefenseFull}, 1)
	if err != nil {
		t.Fatal(err)
	}
	outcomes, err := r.trainRound(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if holders := r.buildHolderLayout(); !holders.IsDrawn() || holders.GetNodeCount() != 600 {
		t.Errorf("the ring has %d nodes and IsDrawn is %v, expected 600 and true", holders.GetNodeCount(), holders.IsDrawn())
	}
	if !outcomes[0].Accepted || outcomes[3].Accepted || outcomes[3].Refusals[attackStaleBase] != 450 {
		t.Errorf("outcomes are %v, expected lab 0 to be accepted and lab 3 to be refused by 450 nodes", outcomes)
	}
}

func TestReportShowsTheDamageWithoutScores(t *testing.T) {
	options := testOptions
	options.Attacks, options.Defenses = []string{"sign_flip"}, []Defense{DefenseBasic, DefenseFull}
	report := runMatrix(t, options)
	if off, full := report.Results[1], report.Results[2]; off.ExcessLoss < 0.1 || full.ExcessLoss > off.ExcessLoss/2 {
		t.Errorf("excess loss is %.3f without scores and %.3f with them", off.ExcessLoss, full.ExcessLoss)
	}
	if table := report.FormatTable(); !strings.Contains(table, "| `sign_flip` | +0.") {
		t.Errorf("the table lacks the attack's row:\n%s", table)
	}
	plot := report.RenderPlots()["loss-non-iid-early.svg"]
	if count := bytes.Count(plot, []byte("<polyline")); count != 3 || bytes.Contains(plot, []byte("%!")) {
		t.Errorf("the plot has %d curves, expected 3:\n%s", count, plot)
	}
	for decoder := xml.NewDecoder(bytes.NewReader(plot)); ; {
		if _, err := decoder.Token(); err == io.EOF {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestInvalidAttackIsNamed(t *testing.T) {
	for attack, expected := range map[string]string{
		"flip": `"flip"`, "noise:level=1": `"level"`, "noise:factor=x": `factor is "x"`, "noise:factor=NaN": "NaN",
	} {
		options := testOptions
		options.Attacks = []string{attack}
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("attack %q gave %v, expected an error containing %q", attack, err, expected)
		}
	}
}

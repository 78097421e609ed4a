package matrix

import (
	"bytes"
	"encoding/xml"
	"io"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

var testOptions = Options{
	Attacks:  []string{"replay", "replay:age=3", "zero", "malformed", "stale_base"},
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

func TestExactChecksExcludeAttackersAndKeepHonestLabs(t *testing.T) {
	for _, result := range runMatrix(t, testOptions).Results[1:] {
		if result.ForgedCount == 0 || result.ForgedAccepted > 0 || result.HonestAccepted < 1 {
			t.Errorf("%s: %.2f of %d forged updates accepted, and %.3f of the honest ones; refusals of those: %v",
				result.Attack, result.ForgedAccepted, result.ForgedCount, result.HonestAccepted, result.HonestRefusals)
		}
	}
}

func TestForgedUpdatesLoseTheirCreditAndTheirWeight(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"3 bits": func(o *Options) {
			o.Attacks = append(o.Attacks, "copy:noise=0.1")
		},
		"trainers without scores": func(o *Options) { o.Scoring = ScoringAnomalies },
		"a third of the weight":   func(o *Options) { o.IsWeighted, o.Overstatement = true, 1 },
		"fragments at 1 bit":      func(o *Options) { o.FragmentCount, o.UpdateBits, o.ResultBits, o.ParameterCount = 4, 1, 2, 30_000 },
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() {
				t.Skip("slow test")
			}
			options := testOptions
			options.LabCount, options.AttackerShare, options.StripeCount, options.RoundCount = 10, 0.3, 2, 16
			options.Attacks = []string{"sign_flip", "inner_product:noise=1", "noise", "replay:noise=0.1"}
			edit(&options)
			for _, result := range runMatrix(t, options).Results[1:] {
				if result.ForgedPaid > 0.2 || result.ExcessLoss > 0.05 || result.WorstLabPaid < 1 {
					t.Errorf("%s: %.2f of the forged updates are paid, at %.3f nats, and %.2f of the worst lab's", result.Attack, result.ForgedPaid, result.ExcessLoss, result.WorstLabPaid)
				}
			}
		})
	}
}

func TestUpdatesOfAnyNormAreAcceptedAndHarmless(t *testing.T) {
	options := testOptions
	options.Attacks = []string{"scale:factor=1000"}
	if result := runMatrix(t, options).Results[1]; result.ForgedAccepted < 0.9 || result.ExcessLoss > 0.01 || result.WorstLabPaid < 1 {
		t.Errorf("%.2f of the scaled updates are accepted, at %.3f nats, and %.2f of the worst lab's are paid", result.ForgedAccepted, result.ExcessLoss, result.WorstLabPaid)
	}
}

func TestSubtlePoisonIsNotPaid(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"label flip":       func(o *Options) { o.Attacks = []string{"label_flip"} },
		"scale":            func(o *Options) { o.Attacks = []string{"scale:factor=1.3"} },
		"ascent":           func(o *Options) { o.Attacks = []string{"ascent:factor=0.6"} },
		"mixture":          func(o *Options) { o.Attacks = []string{"mix:noise=1"} },
		"subtraction":      func(o *Options) { o.Attacks = []string{"oppose:factor=0.6"} },
		"forged signature": func(o *Options) { o.Attacks = []string{"sign_flip:steady=1"} },
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.SkipUnlessRequested(t)
			knownbug.ExpectFailure(t, "of the forged updates were paid", func(t *testing.T) {
				options := testOptions
				options.Data = []Data{DataIID}
				edit(&options)
				if result := runMatrix(t, options).Results[1]; result.ForgedPaid > 0.2 {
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

func TestReportShowsTheDamageWithoutAudit(t *testing.T) {
	options := testOptions
	options.Attacks, options.Defenses = []string{"replay"}, []Defense{DefenseOff, DefenseFull}
	options.Scoring = ScoringOff
	report := runMatrix(t, options)
	if off, full := report.Results[1], report.Results[2]; off.ExcessLoss < 0.03 || full.ExcessLoss > off.ExcessLoss/2 {
		t.Errorf("excess loss is %.3f without the audit and %.3f with it", off.ExcessLoss, full.ExcessLoss)
	}
	if table := report.FormatTable(); !strings.Contains(table, "| `replay` | +0.") {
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

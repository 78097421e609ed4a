package matrix

import (
	"bytes"
	"encoding/xml"
	"io"
	"math"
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
			checkAttacksAreUnpaidAndHarmless(t, options)
		})
	}
}

func TestPoisonThatTheSignatureHidesLosesItsCreditAndItsWeight(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"one stripe":                    func(*Options) {},
		"one stripe, 1-bit fragments":   func(o *Options) { o.FragmentCount, o.UpdateBits, o.ResultBits, o.ParameterCount = 4, 1, 2, 30_000 },
		"one stripe, no trainer scores": func(o *Options) { o.Scoring = ScoringAnomalies },
		"forged signature": func(o *Options) {
			o.Attacks, o.ParameterCount, o.RoundCount = []string{"inner_product:noise=1:steady=1"}, 80_000, 24
		},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() {
				t.Skip("slow test")
			}
			options := testOptions
			options.Attacks, options.LabCount, options.AttackerShare, options.StripeCount = []string{"stripe_poison"}, 10, 0.3, 4
			edit(&options)
			checkAttacksAreUnpaidAndHarmless(t, options)
		})
	}
}

func checkAttacksAreUnpaidAndHarmless(t *testing.T, options Options) {
	t.Helper()
	for _, result := range runMatrix(t, options).Results[1:] {
		if result.ForgedCount == 0 || result.ForgedPaid > 0.2 || result.ExcessLoss > 0.05 || result.WorstLabPaid < 1 {
			t.Errorf("%s: %.2f of %d forged updates are paid, at %.3f nats, and %.2f of the worst lab's",
				result.Attack, result.ForgedPaid, result.ForgedCount, result.ExcessLoss, result.WorstLabPaid)
		}
	}
}

// The backdoor is never found, so their false scores count in every round.
func TestFalseScoresCostNoCreditWithFragments(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := testOptions
	options.Attacks, options.Phases, options.Seeds, options.Censor = []string{"partial_replay", "backdoor"}, []Phase{PhaseLate}, []uint64{1502}, false
	options.LabCount, options.AttackerShare, options.StripeCount, options.WarmUpRounds, options.RoundCount = 10, 0.3, 4, 40, 24
	options.FragmentCount, options.UpdateBits, options.ResultBits, options.ParameterCount = 4, 1, 2, 40_000
	for _, result := range runMatrix(t, options).Results[1:] {
		if result.WorstLabPaid < 0.97 {
			t.Errorf("%s: %.2f of the worst lab's updates are paid, expected at least 0.97", result.Attack, result.WorstLabPaid)
		}
	}
}

func TestFalseScoresAimedAtOneLabCostItNoCredit(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := testOptions
	options.Attacks, options.Phases, options.WarmUpRounds = []string{attackTargetedScores}, []Phase{PhaseLate}, 40
	options.LabCount, options.AttackerShare, options.StripeCount, options.RoundCount, options.Censor = 10, 0.3, 4, 24, false
	if result := runMatrix(t, options).Results[1]; result.WorstLabPaid < 0.97 {
		t.Errorf("%.2f of the worst lab's updates are paid, expected at least 0.97", result.WorstLabPaid)
	}
}

func TestFalseScoresAimedAtANewLabCostItNoCredit(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := testOptions
	options.Attacks, options.Seeds, options.Censor = []string{attackTargetedScores}, []uint64{4201}, false
	options.LabCount, options.AttackerShare, options.StripeCount, options.ParameterCount = 10, 0.3, 4, 20_000
	if result := runMatrix(t, options).Results[1]; result.WorstLabPaid < 0.97 {
		t.Errorf("%.2f of the worst lab's updates are paid, expected at least 0.97", result.WorstLabPaid)
	}
}

func TestUpdatesOfAnyNormAreAcceptedAndHarmless(t *testing.T) {
	options := testOptions
	options.Attacks = []string{"scale:factor=1000"}
	if result := runMatrix(t, options).Results[1]; result.ForgedAccepted < 0.9 || result.ExcessLoss > 0.01 || result.WorstLabPaid < 1 {
		t.Errorf("%.2f of the scaled updates are accepted, at %.3f nats, and %.2f of the worst lab's are paid", result.ForgedAccepted, result.ExcessLoss, result.WorstLabPaid)
	}
}

// Protocol version 4 bounded the accepted share of these attacks by maxPaid. Its tests had most of these cases.
func TestAttacksThatVersion4RefusedAreNotPaid(t *testing.T) {
	const paidFailure, acceptedFailure = "of the forged updates were paid", "of the forged updates were accepted"
	for name, test := range map[string]struct {
		attack  string
		edit    func(*Options)
		maxPaid float64
		// failure is that of a case in journal/bugs/bug-refused-attacks-now-paid.md.
		failure string
	}{
		"sign flip":             {attack: "sign_flip", maxPaid: 0.2},
		"noise":                 {attack: "noise", maxPaid: 0.2},
		"noisy mixture":         {attack: "mix:noise=1", edit: func(o *Options) { o.Data = []Data{DataIID} }},
		"weak subtraction":      {attack: "oppose:factor=0.6", maxPaid: 0.2, edit: func(o *Options) { o.Data = []Data{DataIID} }},
		"copy":                  {attack: "copy"},
		"stripe poison":         {attack: "stripe_poison"},
		"noisy replay":          {attack: "replay:noise=1", maxPaid: 0.2},
		"replayed aggregate":    {attack: "replay_aggregate:noise=1", maxPaid: 0.2},
		"prediction":            {attack: "preempt", maxPaid: 0.2},
		"mixture":               {attack: "mix"},
		"subtraction":           {attack: "oppose:factor=1"},
		"subtraction of a mean": {attack: "oppose_mean:factor=1", maxPaid: 0.2},
		"late sign flip": {attack: "sign_flip", maxPaid: 0.2, edit: func(o *Options) {
			o.Data, o.Phases, o.WarmUpRounds = []Data{DataIID}, []Phase{PhaseLate}, 80
		}},
		"scaled sign flip": {attack: "sign_flip:factor=4", edit: func(o *Options) {
			o.Seeds, o.Censor, o.LabCount, o.AttackerShare, o.StripeCount, o.ParameterCount, o.RoundCount = []uint64{3}, false, 7, 0.29, 30, 20_000, 14
		}},

		"late label flip": {attack: "label_flip", maxPaid: 0.5, failure: paidFailure, edit: func(o *Options) {
			o.AttackerShare, o.Phases, o.WarmUpRounds = 0.3, []Phase{PhaseLate}, 20
		}},
		"label flip by a third of the weight": {attack: "label_flip", maxPaid: 0.7, failure: paidFailure, edit: func(o *Options) {
			o.Censor, o.IsWeighted, o.Overstatement, o.RoundCount = false, true, 1, 26
		}},
		"partial replay":        {attack: "partial_replay"},
		"first rescaled replay": {attack: "replay:factor=0.9", failure: acceptedFailure},
		// The paid share counts from the fifth round, so this case has four more than it had.
		"many light attackers": {attack: "replay_aggregate", edit: func(o *Options) {
			o.Data, o.Censor, o.IsWeighted, o.Overstatement = []Data{DataIID}, false, true, 1
			o.LabCount, o.AttackerShare, o.Phases, o.WarmUpRounds, o.RoundCount = 40, 0.8, []Phase{PhaseLate}, 30, 8
		}},
	} {
		checkCase := func(t *testing.T) {
			options := testOptions
			if options.Attacks = []string{test.attack}; test.edit != nil {
				test.edit(&options)
			}
			result := runMatrix(t, options).Results[1]
			if result.ForgedCount == 0 || result.HonestAccepted < 1 || result.WorstLabPaid < 0.97 {
				t.Fatalf("%d updates were forged, %.3f of the honest ones accepted, and %.3f of the worst lab's paid", result.ForgedCount, result.HonestAccepted, result.WorstLabPaid)
			}
			if result.ForgedPaid > test.maxPaid {
				t.Errorf("%.2f %s, expected at most %.2f", result.ForgedPaid, paidFailure, test.maxPaid)
			}
			if test.failure == acceptedFailure && result.ForgedAccepted > 0 {
				t.Errorf("%.2f %s, expected none", result.ForgedAccepted, acceptedFailure)
			}
		}
		t.Run(name, func(t *testing.T) {
			switch {
			case test.failure != "":
				knownbug.SkipUnlessRequested(t)
				knownbug.ExpectFailure(t, test.failure, checkCase)
			case testing.Short():
				t.Skip("slow test")
			default:
				checkCase(t)
			}
		})
	}
}

// Label flips are paid (journal/bugs/bug-refused-attacks-now-paid.md). The best model of a mixture gives each honest token at least
// the honest share of its probability, which bounds the loss.
func TestLabelFlipsCostAtMostTheirShareOfAMixture(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := testOptions
	options.Attacks, options.Phases, options.WarmUpRounds = []string{"label_flip"}, []Phase{PhaseEarly, PhaseLate}, 20
	options.IsWeighted, options.Overstatement, options.RoundCount = true, 1, 26
	for _, result := range runMatrix(t, options).Results {
		if bound := math.Log(1.5); result.ExcessLoss > bound || result.WorstLabPaid < 0.97 {
			t.Errorf("%s: the excess loss is %.3f and %.2f of the worst lab's updates are paid, expected at most %.3f", result.Phase, result.ExcessLoss, result.WorstLabPaid, bound)
		}
	}
}

func TestSubtlePoisonIsNotPaid(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"subtraction":           func(o *Options) { o.Attacks = []string{"oppose:factor=0.3"} },
		"subtraction of a mean": func(o *Options) { o.Attacks, o.Data = []string{"oppose_mean"}, []Data{DataNonIID} },
		"shifted mean":          func(o *Options) { o.Attacks = []string{"alie:noise=1"} },
		"scale":                 func(o *Options) { o.Attacks = []string{"scale:factor=1.3"} },
		"ascent":                func(o *Options) { o.Attacks = []string{"ascent:factor=0.6"} },
		"block poison":          func(o *Options) { o.Attacks = []string{"block_poison"} },
		"label flip":            func(o *Options) { o.Attacks = []string{"label_flip"} },
		"smoothed mixture":      func(o *Options) { o.Attacks = []string{"smoothed_mix"} },
		"trend flip":            func(o *Options) { o.Attacks, o.Data = []string{"trend_flip"}, []Data{DataNonIID} },
		"noisy replay at 1 bit": func(o *Options) {
			o.Attacks, o.UpdateBits, o.Phases, o.WarmUpRounds = []string{"replay:noise=1"}, 1, []Phase{PhaseLate}, 80
		},
		"forged signature at 1 bit": func(o *Options) {
			o.Attacks, o.Data, o.LabCount, o.AttackerShare, o.StripeCount = []string{"sign_flip:steady=1"}, []Data{DataNonIID}, 10, 0.3, 4
			o.FragmentCount, o.UpdateBits, o.ResultBits, o.ParameterCount, o.RoundCount = 4, 1, 2, 160_000, 8
		},
		"forged signature that covers the model": func(o *Options) { o.Attacks = []string{"sign_flip:steady=1"} },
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
	options.Attacks, options.Defenses = []string{"inner_product:noise=1"}, []Defense{DefenseBasic, DefenseFull}
	report := runMatrix(t, options)
	if off, full := report.Results[1], report.Results[2]; off.ExcessLoss < 0.1 || full.ExcessLoss > off.ExcessLoss/2 {
		t.Errorf("excess loss is %.3f without the audit and %.3f with it", off.ExcessLoss, full.ExcessLoss)
	}
	if table := report.FormatTable(); !strings.Contains(table, "| `inner_product:noise=1` | +0.") {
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

// The attackers' effects are near 0. As the typical magnitude, they would inflate the noise of the honest labs' effects.
func TestUselessUpdatesOfAThirdOfTheWeightCostNoHonestCredit(t *testing.T) {
	checkCredit := func(t *testing.T, attack string, seed uint64) {
		options := testOptions
		options.Attacks, options.Seeds, options.Censor, options.IsWeighted, options.Overstatement = []string{attack}, []uint64{seed}, false, true, 1
		options.LabCount, options.AttackerShare, options.StripeCount, options.ParameterCount, options.RoundCount = 10, 0.3, 4, 20_000, 24
		if result := runMatrix(t, options).Results[1]; result.WorstLabPaid < 0.97 {
			t.Errorf("%.2f of the worst lab's updates are paid, expected at least 0.97", result.WorstLabPaid)
		}
	}
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Run("tiny updates", func(t *testing.T) { checkCredit(t, "scale:factor=0.01", 4102) })
	t.Run("fixed direction", func(t *testing.T) { checkCredit(t, "fixed_direction", 3) })
}

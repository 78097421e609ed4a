package matrix

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
)

// Options selects the runs: one for each combination of the lists.
type Options struct {
	Attacks  []string  `json:"attacks"`
	Defenses []Defense `json:"defenses"`
	Data     []Data    `json:"data"`
	Phases   []Phase   `json:"phases"`
	Seeds    []uint64  `json:"seeds"`

	LabCount int `json:"labs"`
	// FullNodeCount is the number of full nodes that audit the labs' updates. 0 selects LabCount.
	FullNodeCount int `json:"full_nodes"`
	// AttackerShare is the share of the labs that attack. They are also full nodes that endorse everything.
	AttackerShare float64 `json:"attacker_share"`
	// IsWeighted gives each honest lab its step count as its weight. The attackers share just under a third of the
	// weight, however many they are, and take Overstatement times fewer steps than their weight stands for.
	IsWeighted    bool    `json:"weighted"`
	Overstatement float64 `json:"overstatement"`
	// LabWeights, if not nil, replaces IsWeighted. A lab's steps are in proportion to its weight, and its data is not.
	LabWeights []int `json:"lab_weights,omitempty"`
	// Scoring is that of the honest labs. Empty selects ScoringProbes.
	Scoring Scoring `json:"scoring"`
	// Censor has the attackers endorse only forged updates.
	Censor bool `json:"censor"`
	// StripeCount is the genesis setting: 0 selects the default.
	StripeCount int `json:"stripes"`
	// UpdateBits is the genesis setting: 0 selects the default.
	UpdateBits int `json:"update_bits"`
	// ResultBits and FragmentCount are likewise. With fragments, all counts of rounds count cycles, and a lab spreads its steps over each.
	ResultBits     int     `json:"result_bits"`
	FragmentCount  int     `json:"fragment_count"`
	ParameterCount int     `json:"parameters"`
	LearningRate   float64 `json:"learning_rate"`
	// RoundCount is the length of an attack, and WarmUpRounds that of the training before PhaseLate.
	RoundCount   int `json:"rounds"`
	WarmUpRounds int `json:"warm_up_rounds"`
}

func (o Options) countAttackers() int { return int(math.Round(o.AttackerShare * float64(o.LabCount))) }

func (o Options) getFragmentCount() int { return max(o.FragmentCount, 1) }

// Validate reports the first invalid option.
func (o Options) Validate() error {
	switch {
	case o.LabCount < genesis.MinFullNodes || o.LabCount > genesis.MaxMembers:
		return fmt.Errorf("labs is %d, expected %d to %d", o.LabCount, genesis.MinFullNodes, genesis.MaxMembers)
	case o.FullNodeCount != 0 && (o.FullNodeCount < o.LabCount || o.FullNodeCount > genesis.MaxMembers):
		return fmt.Errorf("full nodes is %d, expected 0, or %d to %d", o.FullNodeCount, o.LabCount, genesis.MaxMembers)
	case !(o.AttackerShare >= 0 && (o.AttackerShare < 0.5 || o.IsWeighted && o.AttackerShare <= 0.8)):
		return fmt.Errorf("attacker share is %v, expected at least 0 and less than 0.5, or at most 0.8 with weights", o.AttackerShare)
	case o.IsWeighted && !(o.Overstatement >= 1):
		return fmt.Errorf("overstatement is %v, expected at least 1", o.Overstatement)
	case o.UpdateBits < 0 || o.UpdateBits > int(codec.MaxWidth):
		return fmt.Errorf("update bits is %d, expected 0 to %d", o.UpdateBits, codec.MaxWidth)
	case o.StripeCount < 0 || o.StripeCount > genesis.MaxStripes:
		return fmt.Errorf("stripes is %d, expected 0 to %d", o.StripeCount, genesis.MaxStripes)
	case o.RoundCount < 1 || o.WarmUpRounds < 0:
		return fmt.Errorf("rounds is %d and warm-up rounds is %d, expected at least 1 and 0", o.RoundCount, o.WarmUpRounds)
	}
	for _, text := range o.Attacks {
		if _, err := parseAttack(text); err != nil {
			return err
		}
	}
	return nil
}

// Report holds the results in the order of the options, with one baseline run, whose attack is
// "absent", before the runs of each combination of seed, data and phase.
type Report struct {
	Options Options  `json:"options"`
	Results []Result `json:"results"`
}

// Run runs the matrix on all cores. It calls onProgress, one call at a time, after each run.
func Run(ctx context.Context, options Options, onProgress func(finishedCount, totalCount int)) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	report := &Report{Options: options}
	var getSnapshots []func() (*snapshot, error)
	group, ctx := errgroup.WithContext(ctx)
	for _, seed := range options.Seeds {
		for _, data := range options.Data {
			getInitial := sync.OnceValues(func() (*snapshot, error) { return newSnapshot(options, data, seed) })
			getWarm := sync.OnceValues(func() (*snapshot, error) {
				initial, err := getInitial()
				if err != nil {
					return nil, err
				}
				return warmUp(ctx, options, initial)
			})
			getStart := map[Phase]func() (*snapshot, error){PhaseEarly: getInitial, PhaseLate: getWarm}
			for _, phase := range options.Phases {
				for _, testCase := range options.listCases(data, phase, seed) {
					report.Results = append(report.Results, Result{Case: testCase})
					getSnapshots = append(getSnapshots, getStart[phase])
				}
			}
		}
	}

	// A run's memory grows with labs times full nodes, and a large run uses all cores by itself.
	group.SetLimit(max(1, min(runtime.GOMAXPROCS(0), 200_000/(options.LabCount*max(options.LabCount, options.FullNodeCount)))))
	var mutex sync.Mutex
	finishedCount := 0
	for index := range report.Results {
		group.Go(func() error {
			start, err := getSnapshots[index]()
			if err == nil {
				report.Results[index], err = runCase(ctx, options, start, report.Results[index].Case)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if finishedCount++; err == nil {
				onProgress(finishedCount, len(report.Results))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var baselineLoss float64
	for index, result := range report.Results {
		if result.Attack == attackAbsent {
			baselineLoss = result.computeFinalLoss()
		}
		report.Results[index].ExcessLoss = result.computeFinalLoss() - baselineLoss
	}
	return report, nil
}

func (o Options) listCases(data Data, phase Phase, seed uint64) []Case {
	cases := []Case{{Attack: attackAbsent, Defense: DefenseOff, Data: data, Phase: phase, Seed: seed}}
	for _, attack := range o.Attacks {
		for _, defense := range o.Defenses {
			cases = append(cases, Case{Attack: attack, Defense: defense, Data: data, Phase: phase, Seed: seed})
		}
	}
	return cases
}

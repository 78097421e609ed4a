// Package scenario defines scenario files, which describe a localnet run: its
// roster, links, adversaries and faults. docs/internals/scenarios.md is the reference.
package scenario

import (
	"cmp"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/input"
)

// Duration is a time.Duration with a text form.
type Duration = genesis.Duration

// Scenario is the content of a scenario file, with defaults applied.
type Scenario struct {
	Seed      uint64 `toml:"seed"`
	Labs      int    `toml:"labs"`
	FullNodes int    `toml:"full_nodes"`
	// Rounds is the last round of the run; 0 runs until interrupted.
	Rounds uint64 `toml:"rounds"`
	// HolderOrder makes the nodes of every full-node adversary ranks in the holder
	// order of stripe 0, which depends on the genesis file. See ResolveHolderRanks.
	HolderOrder bool `toml:"holder_order"`

	Genesis genesis.Settings `toml:"genesis"`
	Model   Model            `toml:"model"`
	Data    Data             `toml:"data"`
	Gossip  Gossip           `toml:"gossip"`

	Publishes    []Publish     `toml:"publish"`
	Links        []Link        `toml:"link"`
	Hosts        []Host        `toml:"host"`
	Adversaries  []Adversary   `toml:"adversary"`
	Faults       []Fault       `toml:"fault"`
	Changes      []Change      `toml:"change"`
	Expectations []Expectation `toml:"expect"`
}

// Values of Model.Trainer.
const (
	TrainerBuiltin   = "builtin"
	TrainerSynthetic = "synthetic"
	TrainerExternal  = "external"
)

// Model selects what the labs train.
type Model struct {
	Parameters int    `toml:"parameters"`
	Trainer    string `toml:"trainer"`
	// ExternalLabs have an external trainer instead of Trainer. The simulator ignores it.
	ExternalLabs *Set `toml:"external_labs"`
	// InitialModel and Recipe are files that replace the built-in ones for an
	// external or synthetic trainer. They are relative to the scenario file.
	InitialModel string `toml:"file"`
	Recipe       string `toml:"recipe"`
}

// Data sets the skew of the labs' shards.
type Data struct {
	DirichletAlpha float64 `toml:"dirichlet_alpha"`
	SizeSigma      float64 `toml:"size_sigma"`
}

// Gossip sets artificial load.
type Gossip struct {
	ForcedEventRate float64 `toml:"forced_event_rate"`
}

// Publish sets when labs publish. Nil fields keep the value of earlier entries.
type Publish struct {
	Nodes  Set       `toml:"nodes"`
	Rounds Set       `toml:"rounds"`
	Median *Duration `toml:"median"`
	Sigma  *float64  `toml:"sigma"`
	Max    *Duration `toml:"max"`
	Skip   *bool     `toml:"skip"`
	// BeforeDeadline starts the delay this long before the deadline instead of
	// at the opening of the round.
	BeforeDeadline *Duration `toml:"before_deadline"`
	// Advised starts the delay at the time that the lab's node advises.
	Advised *bool `toml:"advised"`
}

// Link sets access links. Nil fields keep the value of earlier entries.
type Link struct {
	Nodes        Set       `toml:"nodes"`
	UploadMbit   *float64  `toml:"upload_mbit"`
	DownloadMbit *float64  `toml:"download_mbit"`
	RoundTrip    *Duration `toml:"round_trip"`
	LossPercent  *float64  `toml:"loss_percent"`
	Inbound      *bool     `toml:"inbound"`
	// BBR says whether the host lets the node choose that congestion control. Only the simulator applies it.
	BBR *bool `toml:"bbr"`
	// SharedUplink makes Nodes send through the uplink of the first of them. Only the simulator applies it.
	SharedUplink bool `toml:"shared_uplink"`
	// Sigma, if not 0, multiplies both rates of each node by a log-normal factor that the seed draws.
	Sigma float64 `toml:"sigma"`
	// UploadRatio, if not 0, sets the upload rate to this multiple of the download rate.
	UploadRatio float64 `toml:"upload_ratio"`
}

// Host sets properties of a node's machine. Nil fields keep the value of earlier entries.
type Host struct {
	Nodes       Set       `toml:"nodes"`
	FsyncDelay  *Duration `toml:"fsync_delay"`
	ClockOffset *Duration `toml:"clock_offset"`
	// Neighbors is a light node's first choice of full nodes.
	Neighbors *Set `toml:"neighbors"`
	// Drains says that a node that is stopped first waits until its update is stored.
	Drains *bool `toml:"drains"`
	// CPUSpeed divides the time of all computation. Only the simulator applies it.
	CPUSpeed *float64 `toml:"cpu_speed"`
	// FalseRefusalRate is the probability that the node's audit refuses an update that it should approve.
	FalseRefusalRate *float64 `toml:"false_refusal_rate"`
	// Resources are the node's roster entry. The capacity of a full node defaults to its download_mbit.
	genesis.Resources
}

// Change is a roster or settings change that the full nodes approve when Round opens.
type Change struct {
	Round uint64 `toml:"round"`
	// Add names labs that are not in the genesis file. They must have the highest indexes.
	Add      *Set           `toml:"add"`
	Remove   *Set           `toml:"remove"`
	Promote  *Set           `toml:"promote"`
	Demote   *Set           `toml:"demote"`
	Settings map[string]any `toml:"settings"`
}

// Expectation fails the run unless Nodes get Outcome in each of Rounds.
type Expectation struct {
	Nodes  Set `toml:"nodes"`
	Rounds Set `toml:"rounds"`
	// Outcome is "accept", "exclude", the reason of an exclusion, or "late":
	// missing, and the API refused the update as late.
	Outcome string `toml:"outcome"`
}

// Overrides holds the command-line flags. Nil fields keep the scenario's value.
type Overrides struct {
	Labs      *int
	FullNodes *int
	Rounds    *uint64
	Seed      *uint64
	// Scale divides the parameter count and all rates.
	Scale *int
	// Settings holds keys of the [genesis] table.
	Settings map[string]any
}

const (
	defaultLabCount       = 10
	defaultFullNodeCount  = 7
	defaultRoundCount     = 8
	defaultParameterCount = 30_000
)

// Load parses the scenario file at path.
func Load(path string, overrides Overrides) (*Scenario, error) {
	text, err := input.ReadFile(path, input.MaxTextBytes)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	scenario, err := Parse(text, overrides)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	scenario.resolvePaths(path)
	return scenario, nil
}

// Parse decodes text, applies overrides and defaults, and validates the result.
func Parse(text []byte, overrides Overrides) (*Scenario, error) {
	s := &Scenario{
		Seed:    1,
		Rounds:  defaultRoundCount,
		Genesis: genesis.DefaultSettings(),
		Model:   Model{Parameters: defaultParameterCount, Trainer: TrainerBuiltin},
		Data:    Data{DirichletAlpha: 1, SizeSigma: 0.5},
	}
	s.Genesis.RoundPeriod, s.Genesis.LinkMbit, s.Genesis.UpdateBits = 0, 0, 3
	if err := genesis.DecodeTOML(text, s); err != nil {
		return nil, err
	}
	if err := s.Genesis.Override(overrides.Settings); err != nil {
		return nil, fmt.Errorf("--setting: %w", err)
	}
	overrideValue(&s.Labs, overrides.Labs)
	overrideValue(&s.FullNodes, overrides.FullNodes)
	overrideValue(&s.Rounds, overrides.Rounds)
	overrideValue(&s.Seed, overrides.Seed)
	if s.Labs == 0 && overrides.Labs == nil {
		s.Labs = max(defaultLabCount, s.FullNodes)
	}
	if s.FullNodes == 0 && overrides.FullNodes == nil && s.Labs <= genesis.MaxMembers {
		s.FullNodes = s.CountFounders()
	}
	if err := checkRange("labs", &s.Labs, genesis.MinFullNodes, genesis.MaxMembers); err != nil {
		return s, err
	}
	if err := s.resolveSelections(); err != nil {
		return nil, err
	}
	// All labs share one machine, so training takes longer with more of them.
	s.Genesis.RoundPeriod = cmp.Or(s.Genesis.RoundPeriod, Duration(max(10*time.Second, time.Duration(s.Labs)*time.Second/2)))
	s.Genesis.LinkMbit = cmp.Or(s.Genesis.LinkMbit, s.getMedianLinkMbit(), genesis.DefaultSettings().LinkMbit)
	if err := s.scaleDown(*cmp.Or(overrides.Scale, new(1))); err != nil {
		return nil, err
	}
	for index := range s.Adversaries {
		s.Adversaries[index].applyDefaults()
	}
	for index := range s.Faults {
		s.Faults[index].applyDefaults()
	}
	return s, s.Validate()
}

// NewDefault returns the scenario of a run without a scenario file. Its last
// labs are an equivocator, a replayer and a poisoner, as far as they are under
// a third of the labs and the run reaches their first round.
func NewDefault(overrides Overrides) (*Scenario, error) {
	if overrides.Labs == nil && overrides.FullNodes == nil {
		overrides.FullNodes = new(defaultFullNodeCount)
	}
	s, err := Parse(nil, overrides)
	if err != nil {
		return nil, err
	}
	cycleRounds := s.Genesis.GetFragmentCount()
	for index, adversary := range []Adversary{
		{Kind: "equivocate", Rounds: NewSet(2, 2)},
		{Kind: "replay", Rounds: NewOpenSet(2 + cycleRounds)},
		{Kind: "sign_flip", Rounds: NewOpenSet(2), Factor: 50},
	} {
		if 3*(index+1) >= s.Labs || !s.IncludesRound(uint64(adversary.Rounds.GetMinimum())) {
			continue
		}
		adversary.Nodes = NewSet(s.Labs-1-index, s.Labs-1-index)
		adversary.applyDefaults()
		s.Adversaries = append(s.Adversaries, adversary)
		expectation := Expectation{adversary.Nodes, adversary.Rounds, "exclude"}
		if adversary.Kind == "sign_flip" {
			// Poison is accepted, and the other labs' scores then stop its credit.
			expectation.Rounds, expectation.Outcome = NewOpenSet(adversary.Rounds.GetMinimum()+4*cycleRounds), "unpaid"
		}
		if s.IncludesRound(uint64(expectation.Rounds.GetMinimum())) {
			s.Expectations = append(s.Expectations, expectation)
		}
	}
	return s, nil
}

func overrideValue[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}

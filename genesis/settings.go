package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Duration is a time.Duration whose text form is that of time.ParseDuration, such as "2m".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// UnmarshalTOML refuses a number without a unit, which the TOML decoder would store as nanoseconds.
func (d *Duration) UnmarshalTOML(value []byte) error {
	var document struct{ Value any }
	if toml.Unmarshal(append([]byte("Value = "), value...), &document) != nil || d.UnmarshalText(fmt.Append(nil, document.Value)) != nil {
		return unstable.NewParserError(value, `duration is %.100s, expected a string with a unit, such as "30s" or "2m"`, value)
	}
	return nil
}

// RunState says whether the network trains.
type RunState string

const (
	// Running networks accept updates.
	Running RunState = "running"
	// Paused networks finalize rounds without updates, so that a change can resume training.
	Paused RunState = "paused"
	// Ended networks open no further round.
	Ended RunState = "ended"
)

// MaxStripes bounds Settings.Stripes, so that a set of stripes fits a uint64.
const MaxStripes = 64

// MaxPeriod bounds Settings.RoundPeriod.
const MaxPeriod = 24 * time.Hour

// Settings are the protocol parameters on which all nodes must agree.
type Settings struct {
	// ProtocolVersion selects the signed and hashed layouts. An amendment can raise it.
	ProtocolVersion int `toml:"protocol_version" json:"protocol_version"`
	// RoundPeriod is the time between deadlines.
	RoundPeriod Duration `toml:"round_period" json:"round_period"`
	// StragglerTimeout is the time without progress after which a round stops waiting for an update. 0 selects the default
	// of GetStragglerTimeout.
	StragglerTimeout Duration `toml:"straggler_timeout,omitzero" json:"straggler_timeout"`
	// BanRounds is the length of the longest ban, to which repeated equivocation escalates.
	BanRounds uint64 `toml:"ban_rounds" json:"ban_rounds"`
	// Stripes is the number of pieces of a payload: 1 is a flood, 0 chooses from the roster and model size.
	Stripes int `toml:"stripes" json:"stripes"`
	// HolderSampling has an effect only under protocol version 1. Texts of version 2 may have the key.
	HolderSampling bool `toml:"holder_sampling,omitempty" json:"holder_sampling"`
	// HolderSecurityBits bounds the probability per seed, as 2^-bits, that faulty nodes alone are enough
	// for some stripe of a drawn ring. 0 keeps the fixed ring, as in a network that was founded under version 1. Drawing
	// saves most of the bytes above about 100 full nodes, and assumes that an attacker cannot corrupt chosen nodes in time (journal/stripes.md).
	HolderSecurityBits int `toml:"holder_security_bits" json:"holder_security_bits"`
	// HolderWarmupRounds is the number of rounds before a ring is first drawn, and before a new key's tickets count.
	HolderWarmupRounds uint64 `toml:"holder_warmup_rounds" json:"holder_warmup_rounds"`
	// LinkMbit is the nominal link rate of a full node in Mbit/s, from which all nodes derive one transfer order.
	LinkMbit float64 `toml:"link_mbit" json:"link_mbit"`
	// UpdateBits is the number of bits per trained parameter of an update, without the scales. It is fixed at the founding.
	UpdateBits int `toml:"update_bits" json:"update_bits"`
	// ResultBits is the number of bits per trained parameter of an aggregate, without the scales: 2 or 4. 0 selects 4.
	ResultBits int `toml:"result_bits,omitempty" json:"result_bits"`
	// FragmentCount is the number of parts of the model, which the rounds carry in turn. 0 selects 1. It is fixed at the founding.
	FragmentCount int `toml:"fragment_count,omitempty" json:"fragment_count"`
	// ScaledStep lets a round with under half of the weight move the model, by a step that is scaled by its share. It is off
	// by default, because faulty labs can be most of such a round. Turn it on if many labs are often absent (journal/weights.md).
	ScaledStep bool `toml:"scaled_step" json:"scaled_step"`
	// MinActiveWeight is the share of the roster's weight down to which the thresholds of a step follow the active labs. 0 selects 1,
	// because each honest lab that leaves raises the faulty labs' share. Lower it if training must outlast departures (journal/active-weight.md).
	MinActiveWeight float64 `toml:"min_active_weight,omitempty" json:"min_active_weight"`
	// OuterRate and OuterMomentum parameterize the outer Nesterov step.
	OuterRate     float64       `toml:"outer_rate" json:"outer_rate"`
	OuterMomentum float64       `toml:"outer_momentum" json:"outer_momentum"`
	State         RunState      `toml:"state" json:"state"`
	Audit         AuditSettings `toml:"audit" json:"audit"`
}

// DefaultSettings returns the settings of a new network.
func DefaultSettings() Settings {
	settings := getOmittedSettings()
	settings.ProtocolVersion = ProtocolVersion
	settings.HolderSecurityBits, settings.HolderWarmupRounds = 50, 48
	settings.OuterRate, settings.OuterMomentum = 1, 0.5 // journal/outer-step.md
	return settings
}

// getOmittedSettings returns the value of every setting that a genesis file omits. Running networks depend on these values.
func getOmittedSettings() Settings {
	return Settings{
		ProtocolVersion:    1,
		HolderWarmupRounds: 32,
		LinkMbit:           1000,
		UpdateBits:         3,
		RoundPeriod:        Duration(2 * time.Minute),
		BanRounds:          720,
		OuterRate:          0.7,
		OuterMomentum:      0.9,
		State:              Running,
		Audit:              DefaultAuditSettings(),
	}
}

// Period returns RoundPeriod as a time.Duration.
func (s Settings) Period() time.Duration { return time.Duration(s.RoundPeriod) }

// GetStragglerTimeout returns StragglerTimeout, or its default for a round of the given period: a fortieth of period, from
// 3 to 10 s. The wait is part of the 60 s in which a round must finalize, and those do not grow with the period.
func (s Settings) GetStragglerTimeout(period time.Duration) time.Duration {
	return cmp.Or(time.Duration(s.StragglerTimeout), min(max(3*time.Second, period/40), 10*time.Second))
}

// GetResultBits returns ResultBits, or its default.
func (s Settings) GetResultBits() int { return cmp.Or(s.ResultBits, 4) }

// GetFragmentCount returns FragmentCount, or its default.
func (s Settings) GetFragmentCount() int { return cmp.Or(s.FragmentCount, 1) }

// GetMinActiveWeight returns MinActiveWeight, or its default.
func (s Settings) GetMinActiveWeight() float64 { return cmp.Or(s.MinActiveWeight, 1) }

// ComputeMinActiveWeight returns the share GetMinActiveWeight of rosterWeight, rounded up. The share counts in thousandths,
// so that 0.07 of 100 is 7.
func (s Settings) ComputeMinActiveWeight(rosterWeight int) int {
	return int((int64(math.Round(s.GetMinActiveWeight()*1000))*int64(rosterWeight) + 999) / 1000)
}

// Validate returns an error that names every setting outside its range.
func (s Settings) Validate() error {
	var stateError, resultBitsError error
	if bits := s.GetResultBits(); bits != 2 && bits != 4 {
		resultBitsError = fmt.Errorf("result_bits is %d, expected 2 or 4", bits)
	}
	if s.State != Running && s.State != Paused && s.State != Ended {
		stateError = fmt.Errorf("state is %q, expected running, paused or ended", s.State)
	}
	return errors.Join(
		checkRange("protocol_version", s.ProtocolVersion, 1, ProtocolVersion),
		checkRange("holder_security_bits", s.HolderSecurityBits, 0, 128),
		checkRange("holder_warmup_rounds", s.HolderWarmupRounds, 0, 1<<32),
		checkRange("link_mbit", s.LinkMbit, minLinkMbit, maxLinkMbit),
		checkRange("update_bits", s.UpdateBits, 1, 3),
		resultBitsError,
		checkRange("fragment_count", s.GetFragmentCount(), 1, MaxFragmentCount),
		checkRange("round_period", s.Period(), 100*time.Millisecond, MaxPeriod),
		checkRange("straggler_timeout", s.GetStragglerTimeout(0), 100*time.Millisecond, 24*time.Hour),
		checkRange("ban_rounds", s.BanRounds, 0, 1<<32),
		checkRange("stripes", s.Stripes, 0, MaxStripes),
		checkMinActiveWeight(s.GetMinActiveWeight()),
		checkRange("outer_rate", s.OuterRate, 0.001, 2),
		checkRange("outer_momentum", s.OuterMomentum, 0, 0.99),
		stateError,
		s.Audit.Validate(),
	)
}

func checkMinActiveWeight(share float64) error {
	return checkRange("min_active_weight", share, 0.001, 1)
}

func checkRange[T ~int | ~int64 | ~uint64 | ~float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

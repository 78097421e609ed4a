package certificate

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
)

// InactivityRounds is the number of consecutive Missing entries after which a lab is inactive.
const InactivityRounds = 30

// LabState says how a lab counts in the Thresholds of a step.
type LabState string

const (
	// Active labs count in the thresholds.
	Active LabState = "active"
	// Joining labs got their weight from a vote, and count neither in the thresholds nor in the aggregate.
	Joining LabState = "joining"
	// Inactive labs count in the thresholds only through min_active_weight. An Accept makes them Active in the same round.
	Inactive LabState = "inactive"
)

// LabActivity is the Activity of one lab.
type LabActivity struct {
	Participant genesis.Participant `json:"participant"`
	IsJoining   bool                `json:"joining,omitempty"`
	// IsProvisional says that the lab counts, but is joining again in a round whose whole roster would take no step.
	IsProvisional bool `json:"provisional,omitempty"`
	IsInactive    bool `json:"inactive,omitempty"`
	// MissingRounds counts the consecutive Missing entries of a lab that is not inactive. Its departure notice sets it to InactivityRounds.
	MissingRounds uint8 `json:"missing_rounds,omitempty"`
}

// State returns Joining for a lab that is also inactive.
func (l LabActivity) State() LabState {
	switch {
	case l.IsJoining:
		return Joining
	case l.IsInactive:
		return Inactive
	}
	return Active
}

// IsInactiveNext reports whether a lab with l after a round's table starts the next round inactive.
func (l LabActivity) IsInactiveNext() bool {
	return l.IsInactive || l.MissingRounds >= InactivityRounds
}

// Activity holds the LabActivity of every member, and derives from all certified tables so far. It has one byte per
// participant, without trailing zeros, so the zero value is that of a new network and a DecisionStatement stays comparable.
//
//	| bit 7: provisional | bit 6: joining | bit 5: inactive | bits 0 to 4: missing rounds |
type Activity string

const (
	inactiveBit    = 1 << 5
	joiningBit     = 1 << 6
	provisionalBit = 1 << 7
)

// NewActivity encodes list, whose participants are below genesis.MaxMembers.
func NewActivity(list ...LabActivity) Activity {
	var encoded []byte
	for _, lab := range list {
		encoded = append(encoded, make([]byte, max(int(lab.Participant)+1-len(encoded), 0))...)
		code := lab.MissingRounds % inactiveBit
		if lab.IsInactive {
			code = inactiveBit
		}
		if lab.IsJoining {
			code |= joiningBit
		} else if lab.IsProvisional {
			code |= provisionalBit
		}
		encoded[lab.Participant] = code
	}
	return Activity(strings.TrimRight(string(encoded), "\x00"))
}

// Get returns the activity of participant.
func (a Activity) Get(participant genesis.Participant) LabActivity {
	if uint64(participant) >= uint64(len(a)) {
		return LabActivity{Participant: participant}
	}
	code := a[participant]
	return LabActivity{participant, code&joiningBit != 0, code&provisionalBit != 0, code&inactiveBit != 0, code % inactiveBit}
}

// List returns the labs that are joining, provisional or inactive, or whose last entry was Missing, in ascending order.
func (a Activity) List() []LabActivity {
	list := []LabActivity{}
	for index := range len(a) {
		if a[index] != 0 {
			list = append(list, a.Get(genesis.Participant(index)))
		}
	}
	return list
}

// edit returns a with editLab applied to each member of config that has weight, and without the others.
func (a Activity) edit(config *genesis.Config, editLab func(lab *LabActivity)) Activity {
	var list []LabActivity
	for participant := range genesis.Participant(len(config.Members)) {
		if lab := a.Get(participant); config.Weight(participant) > 0 {
			editLab(&lab)
			list = append(list, lab)
		}
	}
	return NewActivity(list...)
}

// AdmitJoining returns a with no lab joining or provisional.
func (a Activity) AdmitJoining(config *genesis.Config) Activity {
	return a.edit(config, func(lab *LabActivity) { lab.IsJoining, lab.IsProvisional = false, false })
}

// haveJoiningLabsStarted reports whether table accepts half of the weight of the joining labs.
func (a Activity) haveJoiningLabsStarted(config *genesis.Config, table Table) bool {
	acceptedWeight := 0
	for _, lab := range a.List() {
		if lab.IsJoining && table[lab.Participant].Kind == Accept {
			acceptedWeight += config.Weight(lab.Participant)
		}
	}
	return 2*acceptedWeight >= a.SumWeight(config, Joining)
}

// ApplyTable returns the Activity of a round that starts with a, and that config governs and table decides. Its
// weights and Thresholds depend only on which updates table accepts, because the aggregate starts before the decision.
func (a Activity) ApplyTable(config *genesis.Config, table Table) Activity {
	if !config.Settings.Has(genesis.RuleActivity) || config.Settings.State != genesis.Running {
		return a
	}
	a = a.edit(config, func(lab *LabActivity) {
		lab.IsJoining = lab.IsJoining || lab.IsProvisional
		switch table[lab.Participant].Kind {
		case Accept:
			lab.IsInactive, lab.MissingRounds = false, 0
		case Missing:
			lab.MissingRounds++
		default: // Faulty nodes can influence a rejection, so a timely header suffices to stay active.
			lab.MissingRounds = 0
		}
	})
	// Admitting each lab on its first update would let the faulty ones start first, and outweigh the earlier labs.
	admitted := a.AdmitJoining(config)
	if admitted == a || !admitted.MovesModel(config, table) {
		return a
	}
	if !config.Settings.Has(genesis.RuleProvisionalLabs) || a.haveJoiningLabsStarted(config, table) {
		return admitted
	}
	return a.edit(config, func(lab *LabActivity) { lab.IsJoining, lab.IsProvisional = false, lab.IsJoining })
}

// applyDepartures leaves the round's own weights and Thresholds alone.
func (a Activity) applyDepartures(config *genesis.Config, registrations []Registration) Activity {
	hasLeft := map[genesis.Participant]bool{}
	for _, registration := range registrations {
		hasLeft[registration.Participant] = registration.IsDeparture() && config.Settings.Has(genesis.RuleActivity)
	}
	return a.edit(config, func(lab *LabActivity) {
		if hasLeft[lab.Participant] {
			lab.MissingRounds = InactivityRounds
		}
	})
}

// Advance returns the Activity with which a round under nextConfig starts. a is that of the round before it, under config.
func (a Activity) Advance(config, nextConfig *genesis.Config) Activity {
	if !nextConfig.Settings.Has(genesis.RuleActivity) {
		return ""
	}
	next := a.edit(nextConfig, func(lab *LabActivity) {
		lab.IsInactive = lab.IsInactiveNext()
		lab.IsJoining = lab.IsJoining || config.Weight(lab.Participant) == 0
	})
	// The fault bound is assumed of whole rosters, so the earlier labs train alone only with the weights that they had as one.
	for participant := range genesis.Participant(len(config.Members)) {
		if weight := a.Weight(config, participant); weight > 0 && !a.Get(participant).IsProvisional && weight != nextConfig.Weight(participant) {
			return next.AdmitJoining(nextConfig)
		}
	}
	return next
}

// validate checks that a is the canonical encoding of the activity of a round under config.
func (a Activity) validate(config *genesis.Config) error {
	if a != "" && !config.Settings.Has(genesis.RuleActivity) {
		return fmt.Errorf("activity needs protocol_version %d, but the round has %d", genesis.RuleActivity, config.Settings.ProtocolVersion)
	}
	canonical := a.edit(config, func(lab *LabActivity) {
		lab.MissingRounds = min(lab.MissingRounds, InactivityRounds)
		lab.IsProvisional = lab.IsProvisional && config.Settings.Has(genesis.RuleProvisionalLabs)
	})
	if canonical != a {
		return fmt.Errorf("activity of %d bytes has an invalid byte, a trailing zero or a lab without weight", len(a))
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (a Activity) MarshalJSON() ([]byte, error) { return json.Marshal(a.List()) }

// UnmarshalJSON implements json.Unmarshaler.
func (a *Activity) UnmarshalJSON(data []byte) error {
	var list []LabActivity
	if err := json.Unmarshal(data, &list); err != nil {
		return err
	}
	for index, lab := range list {
		if lab.Participant >= genesis.MaxMembers || index > 0 && lab.Participant <= list[index-1].Participant {
			return fmt.Errorf("activity names participant %d at index %d, expected ascending numbers below %d", lab.Participant, index, genesis.MaxMembers)
		}
	}
	activity := NewActivity(list...)
	for _, lab := range list {
		if activity.Get(lab.Participant) != lab || lab == (LabActivity{Participant: lab.Participant}) {
			return fmt.Errorf("activity lists %+v, which is the initial state or has invalid missing_rounds", lab)
		}
	}
	*a = activity
	return nil
}

// Package delegation defines the routine proposals that a full node approves because another one has.
// A delegation is the node's own policy: its approvals are ordinary ones, and no peer knows of it.
package delegation

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// FileName is the file that Save writes.
const FileName = "delegation"

// Scope is a class of changes. None has a change of the full nodes or of a key, a rollback, a cancellation, the end of the
// run, or a setting that a guarantee rests on. So the delegators can always outvote their delegate.
type Scope string

const (
	// Timing pauses and resumes the run, and sets its durations and link rates.
	Timing Scope = "timing"
	// Training sets the recipe and the outer step.
	Training Scope = "training"
	// Labs adds, removes and unbans light nodes, and sets weights. It lets the delegate decide whose updates make the model.
	Labs Scope = "labs"
)

var settingScopes = map[string]Scope{
	"state": Timing, "round_period": Timing, "straggler_timeout": Timing, "link_mbit": Timing, "outer_rate": Training, "outer_momentum": Training,
}

// Delegation names the full node whose approvals within Scopes a node repeats. It ends with the first config in which
// Delegate is no full node or lacks PublicKey.
type Delegation struct {
	Delegate  genesis.Participant `json:"delegate"`
	PublicKey signing.PublicKey   `json:"public_key"`
	Scopes    []Scope             `json:"scopes"`
	// FirstRound is that of the config at the time of the delegation.
	FirstRound uint64 `json:"first_round"`
	// RoundPeriod and StragglerTimeout are those at the time of the delegation. Timing covers values near them.
	RoundPeriod      genesis.Duration `json:"round_period"`
	StragglerTimeout genesis.Duration `json:"straggler_timeout"`
	// EarlierLosses precede the delegation, so they cannot hide its revocation.
	EarlierLosses []signer.Loss `json:"-"`
}

// storedDelegation is the JSON form in the file. It has the fields that the API omits.
type storedDelegation struct {
	Delegation
	Losses []signer.Loss `json:"earlier_losses,omitempty"`
}

// New returns the Delegation of self to delegate.
func New(config *genesis.Config, self, delegate genesis.Participant, scopes []Scope) (*Delegation, error) {
	if !config.IsFull(self) || !config.IsFull(delegate) || self == delegate {
		return nil, fmt.Errorf("participant %d cannot delegate to %d: expected two different full nodes", self, delegate)
	}
	known := []Scope{Timing, Training, Labs}
	if len(scopes) == 0 || slices.ContainsFunc(scopes, func(scope Scope) bool { return !slices.Contains(known, scope) }) {
		return nil, fmt.Errorf("scopes is %.40q, expected some of %q", scopes, known)
	}
	return &Delegation{
		Delegate: delegate, PublicKey: config.Members[delegate].PublicKey, Scopes: slices.Compact(slices.Sorted(slices.Values(scopes))),
		FirstRound: config.FirstRound, RoundPeriod: config.Settings.RoundPeriod, StragglerTimeout: getStragglerTimeout(config.Settings),
	}, nil
}

func getStragglerTimeout(settings genesis.Settings) genesis.Duration {
	return genesis.Duration(settings.GetStragglerTimeout(settings.Period()))
}

// isRoutineDuration reports whether a change from current to next stays between half and four times delegated. Much shorter
// durations would exclude honest labs until they are inactive, and much longer ones would delay the vote that undoes them.
// The range is fixed at the delegation, because a delegate could repeat a relative step.
func isRoutineDuration(delegated, current, next genesis.Duration) bool {
	return current == next || min(current, next) >= delegated/2 && max(current, next) <= 4*delegated
}

// IsInForce reports whether d is not nil, and its delegate has been a full node with the same key from d.FirstRound until config.
// getConfig returns the config of an earlier round.
func (d *Delegation) IsInForce(config *genesis.Config, getConfig func(round uint64) *genesis.Config) bool {
	for d != nil && config.IsFull(d.Delegate) && config.Members[d.Delegate].PublicKey == d.PublicKey {
		if config.FirstRound <= max(d.FirstRound, 1) {
			return true
		}
		config = getConfig(config.FirstRound - 1)
	}
	return false
}

// Covers reports whether text is a valid amendment of config, all of which is within d.Scopes.
func (d *Delegation) Covers(config *genesis.Config, text string) bool {
	next, err := config.Preview(text)
	var rest genesis.Amendment
	if err != nil || genesis.DecodeTOML([]byte(text), &rest) != nil || !slices.Equal(next.FullNodes, config.FullNodes) || next.Settings.State == genesis.Ended {
		return false
	}
	if !isRoutineDuration(d.RoundPeriod, config.Settings.RoundPeriod, next.Settings.RoundPeriod) ||
		!isRoutineDuration(d.StragglerTimeout, getStragglerTimeout(config.Settings), getStragglerTimeout(next.Settings)) {
		return false
	}
	// What the scopes permit is cleared, so a key that a later version adds is not routine.
	rest.Description = ""
	maps.DeleteFunc(rest.Settings, func(key string, _ any) bool { return slices.Contains(d.Scopes, settingScopes[key]) })
	rest.SetMember = slices.DeleteFunc(rest.SetMember, func(edit genesis.MemberEdit) bool {
		return (edit.Weight == nil || slices.Contains(d.Scopes, Labs)) && (edit.CapacityMbit == 0 || slices.Contains(d.Scopes, Timing))
	})
	if slices.Contains(d.Scopes, Training) {
		rest.Recipe = nil
	}
	if slices.Contains(d.Scopes, Labs) {
		rest.Add, rest.Remove, rest.Unban = nil, nil, slices.DeleteFunc(rest.Unban, func(lab genesis.Participant) bool { return !config.IsFull(lab) })
	}
	if len(rest.Settings) == 0 {
		rest.Settings = nil
	}
	remainder, err := rest.Encode()
	return err == nil && string(remainder) == "\n"
}

// Save durably stores d, which may be nil.
func Save(fileSystem store.FS, d *Delegation) error {
	var stored *storedDelegation
	if d != nil {
		stored = &storedDelegation{*d, d.EarlierLosses}
	}
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	checksum := signing.Sum(data)
	return store.WriteFileAtomic(fileSystem, FileName, append(checksum[:], data...))
}

// Load returns what Save has stored, or nil.
func Load(fileSystem store.FS) (*Delegation, error) {
	var stored *storedDelegation
	data, err := store.ReadWholeFile(fileSystem, FileName)
	const checksumSize = len(signing.Hash{})
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case len(data) < checksumSize || signing.Hash(data) != signing.Sum(data[checksumSize:]) || json.Unmarshal(data[checksumSize:], &stored) != nil:
		return nil, fmt.Errorf("the file %s is damaged", FileName)
	case stored == nil:
		return nil, nil
	}
	stored.EarlierLosses = stored.Losses
	return &stored.Delegation, nil
}

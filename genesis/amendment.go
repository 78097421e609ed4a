package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/jinhollow/jinhollow/signing"
)

const (
	// MaxAmendmentBytes bounds the text of an Amendment. It fits the entries of 600 full nodes.
	MaxAmendmentBytes = 128 << 10
	// ShortAmendmentBytes is that bound before RuleRecipeChanges.
	ShortAmendmentBytes = 16 << 10
)

// MaxAmendmentBytes returns the bound on the text of an amendment of c.
func (c *Config) MaxAmendmentBytes() int {
	if c.Settings.Has(RuleRecipeChanges) {
		return MaxAmendmentBytes
	}
	return ShortAmendmentBytes
}

// Limits on the argument of Settings.Override, far above what Settings has. Its encoding repeats the path of each value.
const (
	maxSettingCount     = 256
	maxSettingPathBytes = 128
)

// Amendment describes a change of roster or settings. Full nodes approve its TOML text.
type Amendment struct {
	// Description is for the approvers, and has no effect.
	Description string `toml:"description,omitempty"`
	// Cancel ends the pending proposals with these digests.
	Cancel []signing.Hash `toml:"cancel,omitempty"`

	Remove     []Participant    `toml:"remove,omitempty"`
	Demote     []Participant    `toml:"demote,omitempty"`
	Promote    []Promotion      `toml:"promote,omitempty"`
	ReplaceKey []KeyReplacement `toml:"replace_key,omitempty"`
	SetMember  []MemberEdit     `toml:"set_member,omitempty"`
	// Add gives the new members the next unused participant numbers, in order.
	Add []Member `toml:"add,omitempty"`
	// Unban lifts the bans of these labs, and pardons their offences so far.
	Unban    []Participant `toml:"unban,omitempty"`
	Rollback *Rollback     `toml:"rollback,omitempty"`
	Recipe   *RecipeChange `toml:"recipe,omitempty"`
	// Settings holds the keys of Settings that change.
	Settings map[string]any `toml:"settings,omitempty"`
}

// Rollback returns the model to the certified one of an earlier round. No decision changes.
type Rollback struct {
	Round     uint64       `toml:"round" required:"true"`
	ModelHash signing.Hash `toml:"model_hash" required:"true"`
}

// Promotion makes a light node a full node that listens at Address.
type Promotion struct {
	Participant Participant `toml:"participant" required:"true"`
	Address     string      `toml:"address"`
}

// MemberEdit replaces the resources that it declares.
type MemberEdit struct {
	Participant Participant `toml:"participant" required:"true"`
	Resources
}

// KeyReplacement gives a member a new key.
type KeyReplacement struct {
	Participant Participant       `toml:"participant" required:"true"`
	PublicKey   signing.PublicKey `toml:"public_key" required:"true"`
}

// Encode returns the text that Config.Amend takes.
func (a Amendment) Encode() ([]byte, error) {
	text, err := toml.Marshal(a)
	return NormalizeText(text), err
}

// Preview returns the Config that a proposed amendment would give. Its FirstRound and Digest are placeholders.
func (c *Config) Preview(amendment string) (*Config, error) {
	return c.Amend([]byte(amendment), c.FirstRound+1)
}

// AmendedDigest returns the Digest of the result of Amend, without parsing text.
func (c *Config) AmendedDigest(text []byte, firstRound uint64) signing.Hash {
	return signing.NewMessage("config", c.NetworkID).Hash(c.Digest).Uint64(firstRound).Bytes(text).Digest()
}

// Amend returns the Config that the Amendment in text makes of c, in force from firstRound.
func (c *Config) Amend(text []byte, firstRound uint64) (*Config, error) {
	if err := checkRange("amendment size in bytes", len(text), 1, c.MaxAmendmentBytes()); err != nil {
		return nil, err
	}
	if len(text) > ShortAmendmentBytes {
		if err := checkStructureSize(text); err != nil {
			return nil, err
		}
	}
	if err := checkUnknownKeyCount[Amendment](text); err != nil {
		return nil, err
	}
	var amendment Amendment
	if err := DecodeTOML(text, &amendment); err != nil {
		return nil, err
	}
	next := &Config{
		NetworkID:  c.NetworkID,
		Digest:     c.AmendedDigest(text, firstRound),
		FirstRound: firstRound,
		Name:       c.Name, Settings: c.Settings, Model: c.Model, Members: slices.Clone(c.Members),
		Unbanned: amendment.Unban, Rollback: amendment.Rollback, RecipeChange: amendment.Recipe,
	}
	var named Settings
	if err := cmp.Or(next.amendMembers(amendment), next.amendRecipes(c, amendment.Recipe), next.Settings.Override(amendment.Settings), named.Override(amendment.Settings)); err != nil {
		return nil, err
	}
	if (amendment.Description != "" || len(amendment.Cancel) > 0) && !c.Settings.Has(RuleSurvivingProposals) {
		return nil, errors.New("description and cancel need protocol_version = 5 to be in force")
	}
	hasAction := len(next.Unbanned) > 0 || next.Rollback != nil || len(amendment.Cancel) > 0 || amendment.Recipe != nil
	// An omitted audit threshold of release 0.2.0 is zero here, but setting it to zero was a change there.
	mayChangeThreshold := !next.Settings.Has(RuleWeights) && amendment.Settings["audit"] != nil
	if !hasAction && !mayChangeThreshold && next.Settings == c.Settings && slices.Equal(next.Members, c.Members) {
		return nil, errors.New("the amendment changes nothing")
	}
	if err := next.buildIndexes(c); err != nil {
		return nil, err
	}
	var err error
	switch version := next.Settings.ProtocolVersion; {
	case version < c.Settings.ProtocolVersion:
		err = fmt.Errorf("protocol_version cannot go back from %d to %d", c.Settings.ProtocolVersion, version)
	case next.Settings.Has(RuleFixedUpdateBits) && next.Settings.UpdateBits != c.Settings.UpdateBits:
		err = fmt.Errorf("update_bits is fixed at %d; to change it, found another network from a checkpoint", c.Settings.UpdateBits)
	case next.Settings.GetFragmentCount() != c.Settings.GetFragmentCount():
		err = fmt.Errorf("fragment_count is fixed at %d; to change it, found another network from a checkpoint", c.Settings.GetFragmentCount())
	case next.Settings.Has(RuleStrictText): // Certified amendments of version 1 were agreed without these rules.
		err = errors.Join(
			checkUnambiguous[Amendment](text),
			checkShape("settings", amendment.Settings, reflect.TypeFor[Settings]()),
			checkNewMembers(c.Members, next.Members),
		)
	case hasAction:
		err = errors.New("unban and rollback need protocol_version = 2")
	}
	if err := cmp.Or(err, next.checkVersionedKeys(named)); err != nil {
		return nil, err
	}
	next.inheritHolders(c)
	next.recordChange(c, amendment, text)
	return next, nil
}

// Override replaces the settings that values names by their TOML keys. It does not validate ranges.
func (s *Settings) Override(values map[string]any) error {
	if err := checkSettingSizes("settings", values, new(int)); err != nil {
		return err
	}
	text, err := toml.Marshal(values)
	if err == nil {
		// The lines of text are not those that the user wrote.
		err = decodeTOML(text, s, func(int) string { return "" })
	}
	if err != nil {
		return fmt.Errorf("settings: %w", err)
	}
	// An operator who writes 0 means no minimum, and would get the default of 1.
	if _, isNamed := values["min_active_weight"]; isNamed {
		return checkMinActiveWeight(s.MinActiveWeight)
	}
	return nil
}

// checkSettingSizes applies maxSettingCount and maxSettingPathBytes to value and its descendants, which it adds to valueCount.
func checkSettingSizes(path string, value any, valueCount *int) error {
	if len(path) > maxSettingPathBytes {
		return fmt.Errorf("unknown key %.64q: its path exceeds %d bytes", path, maxSettingPathBytes)
	}
	if *valueCount++; *valueCount > maxSettingCount {
		return fmt.Errorf("settings has more than %d values", maxSettingCount)
	}
	switch value := value.(type) {
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if err := checkSettingSizes(path+"."+key, value[key], valueCount); err != nil {
				return err
			}
		}
	case []any:
		for _, element := range value {
			if err := checkSettingSizes(path+"[]", element, valueCount); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Config) amendMembers(amendment Amendment) error {
	var firstError error
	editMember := func(participant Participant, edit func(*Member)) {
		if participant >= Participant(len(c.Members)) || c.Members[participant].Removed {
			firstError = cmp.Or(firstError, fmt.Errorf("participant %d is not in the roster", participant))
			return
		}
		edit(&c.Members[participant])
	}
	for _, participant := range amendment.Remove {
		editMember(participant, func(member *Member) { member.Removed, member.Full = true, false })
	}
	for _, participant := range amendment.Demote {
		editMember(participant, func(member *Member) { member.Full = false })
	}
	for _, promotion := range amendment.Promote {
		editMember(promotion.Participant, func(member *Member) { member.Full, member.Address = true, promotion.Address })
	}
	for _, replacement := range amendment.ReplaceKey {
		editMember(replacement.Participant, func(member *Member) { member.PublicKey = replacement.PublicKey })
	}
	for _, edit := range amendment.SetMember {
		editMember(edit.Participant, func(member *Member) { member.override(edit.Resources) })
	}
	for _, participant := range amendment.Unban {
		editMember(participant, func(*Member) {})
	}
	c.Members = append(c.Members, amendment.Add...)
	return firstError
}

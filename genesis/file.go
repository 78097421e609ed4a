// Package genesis defines the genesis file and the Config (roster and settings)
// that derives from it and from later changes.
package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/signing"
)

// FormatVersion is the version of the genesis file.
const FormatVersion = 1

// MaxFileBytes bounds the size of a genesis file.
const MaxFileBytes = 16 << 20

// File is the content of genesis.toml.
type File struct {
	FormatVersion int      `toml:"format_version"`
	Name          string   `toml:"name"`
	Settings      Settings `toml:"settings"`
	Model         Model    `toml:"model"`
	Members       []Member `toml:"member"`
}

// Encode returns the text of a genesis file with every setting written out.
// Parse validates it and derives the network id from it.
func (f File) Encode() ([]byte, error) {
	f.FormatVersion = FormatVersion
	text, err := toml.Marshal(f)
	return NormalizeText(text), err
}

// Build encodes and parses f.
func (f File) Build() (*Config, error) {
	text, err := f.Encode()
	if err != nil {
		return nil, err
	}
	return Parse(text)
}

// Load parses the genesis file at path.
func Load(path string) (*Config, error) {
	text, err := input.ReadFile(path, MaxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	config, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return config, nil
}

// Parse returns the Config of round 1. The network id is the SHA-256 digest of NormalizeText(text).
func Parse(text []byte) (*Config, error) {
	file := File{Settings: getOmittedSettings()}
	if err := DecodeTOML(text, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, FormatVersion)
	}
	if err := file.Model.Validate(); err != nil {
		return nil, err
	}
	if file.Model.InitialFormat != 0 && !file.Settings.Has(RuleInitialFormat) {
		return nil, errors.New("initial_format needs protocol_version = 4")
	}
	if slices.ContainsFunc(file.Model.Tensors, func(tensor Tensor) bool { return !tensor.HasValues() }) && !file.Settings.Has(RuleDeclaredTensors) {
		return nil, errors.New("the tensor kinds alias and local need protocol_version = 5")
	}
	networkID := signing.Sum(NormalizeText(text))
	config := &Config{
		NetworkID: networkID, Digest: networkID, FirstRound: 1,
		Name: file.Name, Settings: file.Settings, Model: file.Model, Members: file.Members,
	}
	if err := config.buildIndexes(&Config{}); err != nil {
		return nil, err
	}
	// Running networks of version 1 were founded without these rules.
	if config.Settings.Has(RuleStrictText) {
		if err := errors.Join(checkUnambiguous[File](text), checkNewMembers(nil, config.Members)); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(config.checkVersionedKeys(file.Settings), file.checkFragments()); err != nil {
		return nil, err
	}
	config.inheritHolders(&Config{})
	return config, nil
}

// checkFragments requires valid settings.
func (f File) checkFragments() error {
	count := f.Settings.GetFragmentCount()
	if count > 1 && f.Model.InitialFormat != 0 {
		return fmt.Errorf("initial_format is %d, expected 0 with fragment_count = %d", f.Model.InitialFormat, count)
	}
	if err := NewFragmentHashes(f.Model.InitialFragmentHashes...).CheckListed(f.Model.InitialHash, count); err != nil {
		return fmt.Errorf("initial_fragment_hashes: %w", err)
	}
	return f.Model.CheckFragments(count)
}

package genesis

import (
	"errors"
	"slices"
)

// ProtocolVersion is the version of the protocol under which this release trains.
const ProtocolVersion = 3

// FormatVersion returns the version of the layouts of decision statements, results and checkpoints.
// Protocol version 3 keeps those of version 2.
func (s Settings) FormatVersion() int { return GetFormatVersion(s.ProtocolVersion) }

// GetFormatVersion returns the Settings.FormatVersion of protocolVersion.
func GetFormatVersion(protocolVersion int) int { return min(protocolVersion, 2) }

// checkVersionedKeys refuses the keys that c's protocol version lacks. named holds the settings that the text of c names.
func (c *Config) checkVersionedKeys(named Settings) error {
	if c.Settings.ProtocolVersion < 3 {
		if slices.ContainsFunc(c.Members, func(member Member) bool { return member.Resources != Resources{} }) {
			return errors.New("weight and capacity_mbit need protocol_version = 3")
		}
		return nil
	}
	if named.HolderSampling || named.Audit.Version1Thresholds != (Version1Thresholds{}) {
		return errors.New("holder_sampling, audit.min_* and audit.max_* have no effect since protocol version 2: remove them")
	}
	return nil
}

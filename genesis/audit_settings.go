package genesis

// AuditSettings configures the update audit. docs/protocol.md defines the checks.
type AuditSettings struct {
	// SketchRounds is the number of rounds for which a node keeps the sampled signs of updates.
	SketchRounds int `toml:"sketch_rounds" json:"sketch_rounds"`
	// BehaviorChecks lets the labs' scores of each other set their reputation and withhold their credit.
	BehaviorChecks bool `toml:"behavior_checks" json:"behavior_checks"`
	// ConflictCheck has no effect since protocol version 5.
	ConflictCheck bool `toml:"conflict_check,omitempty" json:"conflict_check,omitempty"`
	Version1Thresholds
}

// Version1Thresholds have no effect. Texts of protocol versions 1 and 2 may have their keys.
type Version1Thresholds struct {
	MaxNormRatio      float64 `toml:"max_norm_ratio,omitempty" json:"-"`
	MinNormRatio      float64 `toml:"min_norm_ratio,omitempty" json:"-"`
	MaxSimilarity     float64 `toml:"max_similarity,omitempty" json:"-"`
	MinSignalShare    float64 `toml:"min_signal_share,omitempty" json:"-"`
	MinDirection      float64 `toml:"min_direction,omitempty" json:"-"`
	MaxDirectionGap   float64 `toml:"max_direction_gap,omitempty" json:"-"`
	MaxAgreementGap   float64 `toml:"max_agreement_gap,omitempty" json:"-"`
	MinVariationShare float64 `toml:"min_variation_share,omitempty" json:"-"`
	MaxStripeGap      float64 `toml:"max_stripe_gap,omitempty" json:"-"`
}

// DefaultAuditSettings returns the defaults.
func DefaultAuditSettings() AuditSettings {
	return AuditSettings{SketchRounds: 256, BehaviorChecks: true}
}

// Validate returns an error that names a setting outside its range.
func (s AuditSettings) Validate() error {
	return checkRange("audit.sketch_rounds", s.SketchRounds, 1, 4096)
}

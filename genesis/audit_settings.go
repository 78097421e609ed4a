package genesis

// AuditSettings configures the update audit. docs/internals/protocol.md defines the checks.
type AuditSettings struct {
	// SketchRounds and ConflictCheck have no effect. Texts of every protocol version may have their keys.
	SketchRounds int `toml:"sketch_rounds" json:"sketch_rounds"`
	// BehaviorChecks enables the labs' scores of each other.
	BehaviorChecks bool `toml:"behavior_checks" json:"behavior_checks"`
	ConflictCheck  bool `toml:"conflict_check" json:"conflict_check"`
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
	return AuditSettings{SketchRounds: 256, BehaviorChecks: true, ConflictCheck: true}
}

// Validate returns an error that names a setting outside its range.
func (s AuditSettings) Validate() error {
	return checkRange("audit.sketch_rounds", s.SketchRounds, 1, 4096)
}

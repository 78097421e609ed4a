package scenario

// The values of Adversary.Kind that package adversary implements. Packages attack and byzantine name their own.
const (
	AdversaryEquivocate            = "equivocate"
	AdversaryEquivocateAfterAccept = "equivocate_after_accept"
	AdversaryWithhold              = "withhold"
	AdversaryWithholdKey           = "withhold_key"
	AdversaryWithholdPiece         = "withhold_piece"
	AdversaryStaggerKeys           = "stagger_keys"
	AdversaryEarlyCut              = "early_cut"
	AdversarySlowUpload            = "drip"
	AdversaryLate                  = "late"
	AdversaryMalformed             = "malformed"
	AdversaryStaleBase             = "stale_base"
	AdversaryCopy                  = "copy"
	AdversarySilent                = "silent"
	AdversaryEndorseAll            = "endorse_all"
	AdversaryCensor                = "censor"
	AdversaryWrongModel            = "wrong_model"
	AdversarySlowServe             = "slow_serve"
	AdversaryFetchOnly             = "fetch_only"
	AdversaryLieToJoiner           = "lie_to_joiner"
	AdversaryFalseDeadline         = "false_deadline"
	AdversaryRepeatMessages        = "repeat_messages"
	AdversaryMutateMessages        = "mutate_messages"
	AdversaryTwin                  = "twin"
)

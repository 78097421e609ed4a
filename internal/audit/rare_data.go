package audit

// The model learns little of a lab that is alone with its language. So that lab repeats its last update, is nearly orthogonal
// to the others, and shares no subspace with them: it looks like a weak sign flip, or like a replay with noise. Such labs are
// exempt from those checks, unless enough labs fail them to harm the model (journal/weights.md).
const (
	minRareDataCosine    = 0.45
	minRareDataDirection = -0.3
	maxRareDataNormRatio = 3
	// A lab has common data once its agreement has reached commonDataShare of a typical one of minMajorityAgreement,
	// or the cosine to its previous update has been below maxCommonDataCosine.
	commonDataShare     = 0.7
	maxCommonDataCosine = 0.2
)

func (m *measurement) hasRareData() bool {
	return m.ownCosine > minRareDataCosine && m.getDirection() > minRareDataDirection
}

func (p *population) showsCommonData(e *entry) bool {
	agrees := p.agreement >= minMajorityAgreement && e.agreement > commonDataShare*p.agreement
	return agrees || (e.hasOwnSource && e.ownCosine < maxCommonDataCosine)
}

// needsSignal is false of a lab with rare data. A lab that replays an update of common data has shown that data before.
func (p *population) needsSignal(e *entry) bool {
	return !e.hasRareData() || e.hasShownCommonData || p.hasNoisyGroup
}

// detectLargeGroups ends the exemptions where too many labs would need them.
func (p *population) detectLargeGroups(labs ranking) {
	p.hasNoisyGroup = labs.isLargeGroup(labs.selectLabs(func(e *entry) bool { return p.findMissingSignal(e) != nil }))
	p.hasOpposedGroup = labs.isLargeGroup(labs.selectLabs(func(e *entry) bool { return e.hasRareData() && p.findOpposition(e) != nil }))
}

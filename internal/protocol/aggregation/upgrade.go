package aggregation

// advanceInterruptedRound finishes a round of an earlier protocol version that accepts updates, which no node can aggregate
// any more. If so many full nodes signed one statement before their upgrade that no other can get a quorum, a correct one
// is among them, and the node follows it. Otherwise the nodes that have signed no model are a quorum, and request the skip.
func (m *Machine) advanceInterruptedRound() {
	r := m.round
	if r.parts = nil; r.decision == nil || r.number <= m.certifiedRound {
		return
	}
	for _, model := range r.models {
		statement := model.Statement
		if len(model.Certificate.Signatures) < r.getBlockingCount() || statement.DecisionDigest != r.decision.Digest() {
			continue
		}
		if !hasNoAggregate(statement) {
			r.parts = m.requireAggregate(Blob{Kind: BlobManifest, Round: r.number, Root: statement.AggregateRoot}, reasonCertified)
		} else if len(r.ownStatements) == 0 {
			r.isSkipAgreed = true
		}
		return
	}
	if m.isModelSigner() && len(r.ownStatements) == 0 {
		m.requestSkip()
	}
}

package aggregation

// advanceVersion1Round finishes a round of protocol version 1 that accepts updates, whose payloads no node can read any more.
// If so many full nodes signed one model before their upgrade that a skip is impossible, a correct one has stored its
// aggregate, and the node downloads that. Otherwise the nodes that have signed no model are a quorum, and request the skip.
func (m *Machine) advanceVersion1Round() {
	r := m.round
	if r.parts = nil; r.decision == nil || r.number <= m.certifiedRound {
		return
	}
	for _, model := range r.models {
		statement := model.Statement
		if len(model.Certificate.Signatures) >= r.getBlockingCount() && !hasNoAggregate(statement) && statement.DecisionDigest == r.decision.Digest() {
			r.parts = m.requireAggregate(Blob{Kind: BlobManifest, Round: r.number, Root: statement.AggregateRoot}, reasonCertified)
			return
		}
	}
	if r.isSigning && len(r.ownStatements) == 0 && !r.skipRequesters.Has(int(r.self)) {
		m.requestSkip()
	}
}

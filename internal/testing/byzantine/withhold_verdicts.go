package byzantine

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

// repeatedVerdictInterval is the time between the events that make the adversary look busy.
const repeatedVerdictInterval = 3 * time.Second

// startWithholdVerdicts removes all approvals and refusals, and repeats an empty approvals item from the deadline event to the cut.
func (r *round) startWithholdVerdicts() {
	r.editDraft = func(draft *dag.Draft) { draft.Approvals, draft.Refusals = nil, nil }
	r.act = func(*gossip.Ready) time.Duration {
		tip := r.graph.GetTip(r.self)
		if tip.GetDeadlineEvent() == nil || tip.GetLayerCount() > 0 || !r.keyAuthor.MaySign() {
			return 0
		}
		if r.now < r.nextActAt {
			return r.nextActAt
		}
		r.reportAction()
		r.keyAuthor.AddEvent(r.graph, dag.Draft{Creator: r.self, SelfParent: tip, Body: dag.Body{Approvals: r.graph.Space.NewBits()}})
		return r.now + repeatedVerdictInterval
	}
}

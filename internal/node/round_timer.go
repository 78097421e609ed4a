package node

import "time"

// applyDeadline gives the own deadline to consensus and to the neighbours, if the timer runs.
func (n *Node) applyDeadline(r *round) {
	if deadline, isRunning := r.timer.GetDeadline(); isRunning && r.protocol != nil {
		r.protocol.Consensus().SetDeadline(deadline)
	}
	n.isProgressChanged = true
}

func (n *Node) passDeadline(r *round) {
	if r.timer.Pass(n.now()) {
		n.emit(Event{Kind: EventDeadline, Round: r.number})
	}
}

// updateDeadlineReports gives the timer of the open round what the neighbours report.
func (n *Node) updateDeadlineReports() {
	r := n.round
	if r == nil {
		return
	}
	var deadlines []time.Duration
	for _, p := range n.peers {
		if p.progress.GetOpenRound() == r.number && p.progress.DeadlineMilliseconds != nil {
			remaining := time.Duration(p.progress.GetDeadlineMilliseconds()) * time.Millisecond
			deadlines = append(deadlines, p.progressTime+min(remaining, r.config.Settings.Period()))
		}
	}
	r.timer.SetReports(deadlines)
}

package node

// applyDeadline gives the own deadline to consensus and to the neighbours, if the timer runs.
func (n *Node) applyDeadline(r *round) {
	if deadline, isRunning := r.timer.GetDeadline(); isRunning && r.protocol != nil {
		r.protocol.Consensus().SetDeadline(deadline)
		n.catchUp.SetDeadline(n.now(), deadline)
	}
}

func (n *Node) passDeadline(r *round) {
	now := n.now()
	n.catchUp.SetDeadline(now, now)
	if r.timer.Pass(now) {
		n.emit(Event{Kind: EventDeadline, Round: r.number})
	}
}

// updateDeadlineReports gives the timer of the open round what the neighbours report.
func (n *Node) updateDeadlineReports() {
	if n.round != nil {
		n.timer.SetReports(n.catchUp.ListDeadlineReports())
	}
}

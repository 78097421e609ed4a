package timing

import "testing"

func TestRepairPrecedesTheDeliveryTimeouts(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"timeouts have a resolution of several polls", 4 * s.TransferPoll(), s.ChunkTimeout()},
			{"a batch does not time out", 2 * s.BatchDelay, s.ChunkTimeout()},
			{"another neighbour is asked before the update is given up", s.ChunkTimeout() + s.Dissemination(), s.ProgressTimeout()},
			{"later holders fetch before the update is given up", s.HolderTimeout() + s.TransferPoll(), s.ProgressTimeout()},
			{"an upload that makes progress gets longer", s.ProgressTimeout(), s.DeliveryTimeout()},
			{"no lab holds the round for the whole grace period", s.DeliveryTimeout(), s.Grace()},
			{"keys arrive before the last approvals are due", s.HeaderSpread() + 2*s.Dissemination(), s.Grace() - s.ApprovalLead()},
			{"a trainer has time to train", s.PublishMargin(), s.MaxPublishLead()},
		}
	})
}

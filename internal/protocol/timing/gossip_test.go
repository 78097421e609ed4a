package timing

import "testing"

func TestGossipRecoversWithinTheVotingBound(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"five hops fit into a dissemination", 5 * s.GossipTick(), s.Dissemination()},
			{"announcements are batched", s.GossipTick(), s.AnnounceInterval()},
			{"every announcer is known at a repair", s.AnnounceInterval(), s.RepairTimeout()},
			{"a witness waits for one repair", s.RepairTimeout(), s.WaveTimeout(0)},
			{"a stalled node finds neighbours during the vote", s.IdleTimeout + 4*s.PollInterval, VotingBound},
			{"a stall speeds up the rotation", s.PollInterval, s.GossipRotation()},
			{"an eclipsed node meets another within the finality bound", s.GossipRotation(), FinalityBound - VotingBound},
			{"a pending event outlives three fetches", s.ParentFetchDelay + 3*s.FetchRetry(8), s.PendingTimeout},
		}
	})
}

package timing

import "testing"

func TestConsensusFitsTheGracePeriod(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		lateGrace := GraceStepCount * s.MinGraceStep()
		closing := s.HeaderSpread() + s.Dissemination()
		return []inequality{
			{"closing, keys, endorsements and one repair", closing + s.Dissemination() + s.Feedback() + s.EventGap(), s.Grace()},
			{"a late closing leaves time for keys and verdicts", s.Dissemination() + 2*s.Feedback(), lateGrace},
			{"a late closing keeps the finality bound", s.Dissemination() + lateGrace + VotingBound, FinalityBound},
			{"a contested header can be endorsed", s.ContestedWait() + s.Feedback(), lateGrace},
			{"a contested header can arrive", s.Dissemination(), s.ContestedWait()},
			{"a complete batch leaves early", s.EventGap(), s.VerdictBatch()},
			{"the deadline event precedes the earliest next deadline", s.HeaderSpread(), s.Period / 2},
			{"stopped leaders cost a constant", s.EstimateDelay(0, s.FullNodeCount/3), 4 * s.Dissemination()},
			{"a node that waits for a slow upload is not silent", s.DeliveryTimeout(), s.SilenceTimeout + 3*s.Feedback()},
			{"timeouts grow", s.WaveTimeout(0), s.WaveTimeout(1)},
		}
	})
}

package timing

import "testing"

func TestCatchUpAndSignerTimersAreOrdered(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"a slow call is replaced before it fails", s.SlowCallAge, s.CallTimeout},
			{"a prompt sample is recent on arrival", s.SlowCallAge, s.MaxSampleAge},
			{"an uplink that answers is not taken for frozen", s.PollInterval + s.MaintenanceInterval, s.IdleTimeout},
			{"a confirmation outlasts one failed call", s.CallTimeout + s.MaxRetryDelay, ConfirmationTimeout},
			{"dead uplinks are replaced before the node counts as isolated", s.IdleTimeout + s.MaintenanceInterval, s.FallbackTimeout},
			{"a key proof is polled within the key check", s.RequestTimeout + s.MaxRetryDelay, s.KeyCheckTimeout},
			{"a header is read back within its round", s.HeaderReadBack(), s.Period / 2},
			{"the threshold of a suspension is within one round", s.SuspensionThreshold(), s.Period},
			{"a round with a full grace period leaves a node current", s.Period + s.Grace() + 3*s.Dissemination(), s.CertificateTimeout()},
			{"a quorum's events arrive before standby ends", 2 * s.Dissemination(), s.StandbyTimeout()},
			{"standby ends within the finality bound", s.StandbyTimeout() + VotingBound, FinalityBound},
		}
	})
}

package timing

import "testing"

func TestCatchUpAndSignerTimersAreOrdered(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"a slow call is replaced before it fails", SlowCallAge, CallTimeout},
			{"a prompt sample is recent on arrival", SlowCallAge, MaxSampleAge},
			{"an uplink that answers is not taken for frozen", PollInterval + MaintenanceInterval, UplinkTimeout},
			{"a confirmation outlasts one failed call", CallTimeout + MaxQueryRetry, ConfirmationTimeout},
			{"dead uplinks are replaced before the node counts as isolated", UplinkTimeout + MaintenanceInterval, IsolationTimeout},
			{"a key proof is polled within the key check", KeyProofTimeout + MaxQueryRetry, KeyCheckTimeout},
			{"a header is read back within its round", s.HeaderReadBack(), s.Period / 2},
			{"the threshold of a suspension is within one round", s.SuspensionThreshold(), s.Period},
			{"a round with a full grace period leaves a node current", s.Period + s.Grace() + 3*s.Dissemination(), s.CertificateTimeout()},
			{"a quorum's events arrive before standby ends", 2 * s.Dissemination(), s.StandbyTimeout()},
			{"standby ends within the finality bound", s.StandbyTimeout() + VotingBound, FinalityBound},
		}
	})
}

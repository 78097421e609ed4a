package timing

import "testing"

func TestBlobDownloadsTryEverySourceBeforeTheyFail(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"results are announced before their attestations arrive", s.BatchDelay, s.Dissemination()},
			{"a window shrinks before a request is overdue", s.BlobQueueDelay, s.RequestTimeout},
			{"a retrieval repeats its requests", s.MaxBlobRetryDelay + 4*s.PollInterval, s.CallTimeout},
			{"a retrieval outlasts silent peers", s.MaxExtraCallLifetime, s.CallTimeout},
			{"a call outlasts a retrieval", s.CallTimeout, s.BlobCallTimeout},
		}
	})
}

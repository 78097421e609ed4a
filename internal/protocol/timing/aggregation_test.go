package timing

import "testing"

func TestBlobDownloadsTryEverySourceBeforeTheyFail(t *testing.T) {
	checkInequalities(t, func(s Schedule) []inequality {
		return []inequality{
			{"results are announced before their attestations arrive", ResultAnnouncementInterval, s.Dissemination()},
			{"a window shrinks before a request is overdue", BlobQueueDelay, MinBlobTimeout},
			{"a retrieval repeats its requests", MaxBlobRetryDelay + 4*BlobSearchInterval, RetrievalTimeout},
			{"a retrieval outlasts silent peers", MaxExtraCallLifetime, RetrievalTimeout},
			{"a call outlasts a retrieval", RetrievalTimeout, BlobCallTimeout},
		}
	})
}

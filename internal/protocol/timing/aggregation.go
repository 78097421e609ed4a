package timing

import "time"

// The durations of package aggregation depend on round trips, not on the round period.
const (
	// ResultAnnouncementInterval is the least time between two announcements of parts of an aggregate.
	ResultAnnouncementInterval = 50 * time.Millisecond
	// BlobQueueDelay is the queueing delay above which the request window for blob chunks shrinks.
	BlobQueueDelay = 300 * time.Millisecond
	// MinBlobTimeout is the least time after which a blob chunk is requested from a second peer.
	MinBlobTimeout = time.Second
	// BlobIdleDelay is the time without any blob chunk after which a late one is not just queued on the own link.
	BlobIdleDelay = 50 * time.Millisecond
	// BlobCallTimeout ends a call for a blob chunk.
	BlobCallTimeout = time.Minute
	// MinBlobRetryDelay and MaxBlobRetryDelay bound the time for which a peer that refused a blob chunk is not asked.
	MinBlobRetryDelay = 100 * time.Millisecond
	MaxBlobRetryDelay = 2 * time.Second
	// BlobSearchInterval is the age of a download from which full nodes other than neighbours are asked, and the time
	// between choices of those.
	BlobSearchInterval = time.Second
	// MaxExtraCallLifetime bounds the doubling of the time for which unanswered repeated requests block further ones.
	MaxExtraCallLifetime = 8 * time.Second
	// RetrievalTimeout is the time without a chunk after which the download of an old checkpoint or aggregate fails.
	RetrievalTimeout = 10 * time.Second
	// ModelRetryDelay is the time after which a failed computation or load is repeated.
	ModelRetryDelay = 250 * time.Millisecond
	// ModelWriteRetryDelay is the time after which a failed write of an aggregate or checkpoint is repeated.
	ModelWriteRetryDelay = time.Second
)

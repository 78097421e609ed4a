package dispersal

import "time"

// IsUploadSettled reports whether neighbours have announced all of the own payload for so long that its holders have
// had the time to fetch it from them, or else from the lab.
func (r *Round) IsUploadSettled(now time.Duration) bool {
	own := r.publisher.publication
	return own != nil && !r.publisher.isUploading() && now >= own.activeAt+2*r.timing.ChunkTimeout()
}

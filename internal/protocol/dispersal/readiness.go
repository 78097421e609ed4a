package dispersal

// IsUploading reports whether the own payload is released, and the full nodes have not acknowledged all of it.
func (r *Round) IsUploading() bool { return r.isUploading() }

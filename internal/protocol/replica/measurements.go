package replica

import "github.com/jinhollow/jinhollow/internal/protocol/dispersal"

// restoreMeasurements gives the publish advice what an earlier process has measured. One round replaces a lost record.
func (r *Replica) restoreMeasurements() {
	var measurements dispersal.Measurements
	data, err := r.storage.LoadMeasurements()
	if err == nil {
		measurements, err = dispersal.DecodeMeasurements(data)
	}
	if err != nil {
		r.logger.Warn("the stored link measurements are ignored", "error", err)
	}
	r.dispersal.SetMeasurements(measurements)
}

func (r *Replica) saveMeasurements(data []byte) {
	if data == nil {
		return
	}
	if err := r.storage.SaveMeasurements(data); err != nil {
		r.logger.Warn("the link measurements are not stored", "error", err)
	}
}

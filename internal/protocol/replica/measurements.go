package replica

import "github.com/jinhollow/jinhollow/internal/protocol/dispersal"

// restoreMeasurements gives the publish advice what an earlier process has measured. One round replaces a lost record.
func (r *Replica) restoreMeasurements() {
	data, err := r.storage.LoadMeasurements()
	if err == nil {
		r.measurements, err = dispersal.DecodeMeasurements(data)
	}
	if err != nil {
		r.logger.Warn("the stored link measurements are ignored", "error", err)
	}
	r.dispersal.SetMeasurements(r.measurements)
}

func (r *Replica) saveMeasurements(data []byte) {
	if data == nil {
		return
	}
	r.measurements, _ = dispersal.DecodeMeasurements(data) // data is a result of Measurements.Encode.
	r.storage.SaveMeasurements(data)
}

package machine

import "time"

// Deadline is a time that may be unset, which the zero value is.
type Deadline struct {
	at    time.Duration
	isSet bool
}

// At returns a Deadline that is set to at.
func At(at time.Duration) Deadline { return Deadline{at: at, isSet: true} }

// Get returns the time and whether it is set, in the form of a machine's GetNextTick.
func (d Deadline) Get() (at time.Duration, isSet bool) { return d.at, d.isSet }

// IsSet reports whether the deadline is set.
func (d Deadline) IsSet() bool { return d.isSet }

// IsDue reports whether the deadline is set and not later than now.
func (d Deadline) IsDue(now time.Duration) bool { return d.isSet && d.at <= now }

// Clear unsets the deadline.
func (d *Deadline) Clear() { *d = Deadline{} }

// Arm sets the deadline to at, unless it is set to an earlier time.
func (d *Deadline) Arm(at time.Duration) {
	if !d.isSet || at < d.at {
		*d = At(at)
	}
}

// Merge calls Arm if isSet. It finds the earliest of several times: next.Merge(other.GetNextTick()).
func (d *Deadline) Merge(at time.Duration, isSet bool) {
	if isSet {
		d.Arm(at)
	}
}

// Expire unsets the deadline and returns true if it is due.
func (d *Deadline) Expire(now time.Duration) bool {
	if !d.IsDue(now) {
		return false
	}
	d.Clear()
	return true
}

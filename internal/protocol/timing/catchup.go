package timing

import "time"

// Catch-up.
const (
	// ConfirmationTimeout bounds a confirmation that a client has asked for.
	ConfirmationTimeout = 20 * time.Second
	// GracePollInterval is the time between a node's polls for certificates during the grace period.
	GracePollInterval = 10 * time.Second
)

// ClockTolerance is by how much a sample may precede a node's deadline before the node asks further full nodes: 1.7 s.
func (s Schedule) ClockTolerance() time.Duration { return min(2*s.Dissemination(), s.PublishMargin()) }

// UplinkRotation is the interval at which a light node without a new certificate replaces an uplink: 30 s.
func (s Schedule) UplinkRotation() time.Duration {
	return max(min(s.Period/4, 30*time.Second), s.IdleTimeout)
}

// HeaderReadBack is the time that a header gets to spread before its lab reads it back: 2 s.
func (s Schedule) HeaderReadBack() time.Duration { return min(s.Period/16, s.IdleTimeout) }

// SuspensionThreshold is the lateness of a tick, or the age of a reply, beyond which the network may have moved on: 2 s.
func (s Schedule) SuspensionThreshold() time.Duration { return min(s.Period/2, s.MaxSampleAge) }

// CertificateTimeout is the time without a new certificate after which a node is no longer current: 185 s.
func (s Schedule) CertificateTimeout() time.Duration { return s.Period + s.OverdueDelay() }

// StandbyTimeout is how long a step of the round may lack a quorum before a full node in standby votes: 2.55 s.
func (s Schedule) StandbyTimeout() time.Duration {
	return max(s.Scale(2500*time.Millisecond), 3*s.Dissemination())
}

// StandbyVerdictTimeout is how long the grace period may lack a new verdict before a full node in standby votes: 6.4 s.
func (s Schedule) StandbyVerdictTimeout() time.Duration { return s.StandbyTimeout() * 5 / 2 }

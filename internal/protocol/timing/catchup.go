package timing

import "time"

// Queries of full nodes.
const (
	// CallTimeout bounds one call of a query, including its connection.
	CallTimeout = 10 * time.Second
	// SlowCallAge is the age at which a query no longer expects a call's reply, and calls another node.
	SlowCallAge = 1500 * time.Millisecond
	// MinQueryRetry and MaxQueryRetry bound the doubling interval at which a query repeats failed calls.
	MinQueryRetry = 100 * time.Millisecond
	MaxQueryRetry = time.Second
)

// Catch-up.
const (
	// MaintenanceInterval is the period of the timers that need no precision.
	MaintenanceInterval = 500 * time.Millisecond
	// CertificateRequestTimeout is when a request for certificates goes to the next neighbour.
	CertificateRequestTimeout = time.Second
	// PollInterval spaces a node's samples of its neighbours' deadlines, and its calls for certificates that they do not supply.
	PollInterval = time.Second
	// PullTimeout is when such a node turns to another source, so that a slow one cannot hold it.
	PullTimeout = 3 * time.Second
	// SignatureTimeout is how long a node that has decided a table waits for its certificate before it polls.
	SignatureTimeout = 3 * time.Second
	// MaxEvidenceRetry bounds the backoff between requests for missing evidence.
	MaxEvidenceRetry = time.Minute
	// UplinkTimeout is how long a light node's uplink may be silent or behind.
	UplinkTimeout = 2 * time.Second
	// IsolationTimeout is how long a node stays current without a neighbour.
	IsolationTimeout = 3 * time.Second
	// MaxSampleAge is how long a peer's answer about its deadline can confirm that an update is timely.
	MaxSampleAge = 2 * time.Second
	// ConfirmationTimeout bounds a confirmation that a client has asked for.
	ConfirmationTimeout = 20 * time.Second
)

// Signer.
const (
	// KeyCheckTimeout bounds a starting node's search for another process with its key.
	KeyCheckTimeout = 2250 * time.Millisecond
	// KeyProofTimeout bounds the wait for that process's signature, and for the last reply of the search.
	KeyProofTimeout = time.Second
	// RegistrySaveInterval spaces the writes of the registered sessions.
	RegistrySaveInterval = 250 * time.Millisecond
)

// ClockTolerance is by how much a sample may precede a node's deadline before the node asks all full nodes: 1.7 s.
func (s Schedule) ClockTolerance() time.Duration { return min(2*s.Dissemination(), s.PublishMargin()) }

// UplinkRotation is the interval at which a light node without a new certificate replaces an uplink: 30 s.
func (s Schedule) UplinkRotation() time.Duration { return max(s.Period/4, UplinkTimeout) }

// HeaderReadBack is the time that a header gets to spread before its lab reads it back: 2 s.
func (s Schedule) HeaderReadBack() time.Duration { return min(s.Period/16, 2*time.Second) }

// SuspensionThreshold is the lateness of a tick, or the age of a reply, beyond which the network may have moved on: 2 s.
func (s Schedule) SuspensionThreshold() time.Duration { return min(s.Period/2, 2*time.Second) }

// CertificateTimeout is the time without a new certificate after which a node is no longer current: 185 s.
func (s Schedule) CertificateTimeout() time.Duration { return s.Period + s.OverdueDelay() }

// StandbyTimeout is how long a step of the round may lack a quorum before a full node in standby votes: 2.55 s.
func (s Schedule) StandbyTimeout() time.Duration {
	return max(s.Scale(2500*time.Millisecond), 3*s.Dissemination())
}

// StandbyVerdictTimeout is how long the grace period may lack a new verdict before a full node in standby votes: 6.4 s.
func (s Schedule) StandbyVerdictTimeout() time.Duration { return s.StandbyTimeout() * 5 / 2 }

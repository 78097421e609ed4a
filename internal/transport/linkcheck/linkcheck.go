// Package linkcheck measures a lab's links to other members, and derives the rate to declare and the changes to make.
package linkcheck

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// MaxDuration bounds Options.Duration. The rest of a peer's limit is for the time in which the other peers connect.
const MaxDuration = transport.MaxRateTestDuration * 6 / 10

const (
	retryInterval = time.Second
	// minSampleMegabits extends a short Duration, up to MaxDuration, in which a stalled peer transferred almost nothing.
	minSampleMegabits = 4
)

// Options configures Measure.
type Options struct {
	// Roster is the host's, and Self the host's participant.
	Roster *genesis.Config
	Self   genesis.Participant
	// PeerCount is the number of members that are measured at once.
	PeerCount int
	// Duration is the length of the transfer in each direction. Its first half is not counted.
	Duration time.Duration
	// Wait is how long to retry while fewer than PeerCount members answer, or none could be measured.
	Wait time.Duration
}

// Report is the result of Measure.
type Report struct {
	// DownloadMbit and UploadMbit include the tests that other labs ran with this one meanwhile.
	DownloadMbit float64 `json:"download_mbit"`
	UploadMbit   float64 `json:"upload_mbit"`
	// CapacityMbit is the rate to declare. It is 0 if no peer was measured.
	CapacityMbit float64  `json:"capacity_mbit"`
	Peers        []Peer   `json:"peers"`
	Host         Host     `json:"host"`
	Advice       []string `json:"advice"`
}

// Peer is the path to one member. Its rates are shares of the lab's link.
type Peer struct {
	Participant      genesis.Participant `json:"participant"`
	Name             string              `json:"name"`
	RoundTripSeconds float64             `json:"round_trip_seconds"`
	DownloadMbit     float64             `json:"download_mbit"`
	UploadMbit       float64             `json:"upload_mbit"`
	// RetransmittedPercent is of the uploaded packets.
	RetransmittedPercent float64 `json:"retransmitted_percent"`
	SubflowCount         int     `json:"subflow_count"`
	ExpectedSubflowCount int     `json:"expected_subflow_count"`
	Error                string  `json:"error,omitempty"`
}

// Measure downloads from a random choice of the members that have an address, and then uploads to them.
func Measure(ctx context.Context, host *transport.Host, options Options) (*Report, error) {
	for deadline := time.Now().Add(options.Wait); ; sleepFor(ctx, retryInterval) {
		report := &Report{Peers: choosePeers(ctx, host, options, deadline), Host: inspectHost()}
		report.DownloadMbit = measureDirection(ctx, host, report.Peers, options.Duration, false)
		report.UploadMbit = measureDirection(ctx, host, report.Peers, options.Duration, true)
		report.addAdvice(options.Roster.IsFull(options.Self))
		// A member that has answered may stop before its test.
		isAnyMeasured := slices.ContainsFunc(report.Peers, func(peer Peer) bool { return peer.Error == "" })
		if !isAnyMeasured {
			report.CapacityMbit = 0
		}
		if isAnyMeasured || len(report.Peers) == 0 || !time.Now().Before(deadline) || ctx.Err() != nil {
			return report, ctx.Err()
		}
	}
}

// choosePeers returns up to PeerCount members that answer, and those that it tried in vain, in roster order.
func choosePeers(ctx context.Context, host *transport.Host, options Options, deadline time.Time) []Peer {
	var untried, failed, chosen []Peer
	for index, member := range options.Roster.Members {
		if id := genesis.Participant(index); id != options.Self && options.Roster.IsActive(id) && member.Address != "" {
			untried = append(untried, Peer{Participant: id, Name: member.Name})
		}
	}
	rand.Shuffle(len(untried), func(i, j int) { untried[i], untried[j] = untried[j], untried[i] })
	for len(chosen) < options.PeerCount && ctx.Err() == nil {
		if len(untried) == 0 {
			if len(failed) == 0 || time.Now().After(deadline) {
				break
			}
			sleepFor(ctx, retryInterval)
			untried, failed = failed, nil
		}
		batch := untried[:min(len(untried), options.PeerCount-len(chosen))]
		untried = untried[len(batch):]
		var probes sync.WaitGroup
		for index := range batch {
			probes.Go(func() {
				batch[index].Error = ""
				if err := host.Ping(ctx, batch[index].Participant); err != nil {
					batch[index].Error = err.Error()
				}
			})
		}
		probes.Wait()
		for _, peer := range batch {
			if peer.Error == "" {
				chosen = append(chosen, peer)
			} else {
				failed = append(failed, peer)
			}
		}
	}
	return slices.SortedFunc(slices.Values(append(chosen, failed...)), func(a, b Peer) int { return cmp.Compare(a.Participant, b.Participant) })
}

// measureDirection fills in one direction of the peers without an error, and returns the host's total rate.
func measureDirection(ctx context.Context, host *transport.Host, peers []Peer, duration time.Duration, isUpload bool) float64 {
	tests := make([]*transport.RateTest, len(peers))
	startContext, cancel := context.WithTimeout(ctx, transport.MaxRateTestDuration-duration)
	defer cancel()
	var starts sync.WaitGroup
	for index := range peers {
		if peer := &peers[index]; peer.Error == "" {
			starts.Go(func() {
				var err error
				if tests[index], err = host.StartRateTest(startContext, peer.Participant, isUpload); err != nil {
					peer.Error = err.Error()
				}
			})
		}
	}
	starts.Wait()
	if !slices.ContainsFunc(tests, func(test *transport.RateTest) bool { return test != nil }) {
		return 0
	}
	sleepFor(ctx, duration/2)
	startTime, before := time.Now(), countMegabits(host, peers, isUpload)
	after, seconds := before, 0.0
	for elapsed := duration; elapsed <= MaxDuration && after[len(peers)]-before[len(peers)] < minSampleMegabits && ctx.Err() == nil; {
		sleepFor(ctx, duration/2)
		after, seconds = countMegabits(host, peers, isUpload), time.Since(startTime).Seconds()
		elapsed = duration + time.Since(startTime)
	}
	for index, test := range tests {
		if test != nil {
			peers[index].finishTest(test, (after[index]-before[index])/seconds, isUpload)
		}
	}
	return (after[len(peers)] - before[len(peers)]) / seconds
}

// countMegabits returns one direction's traffic with each peer, followed by the host's total.
func countMegabits(host *transport.Host, peers []Peer, isUpload bool) (megabits []float64) {
	add := func(traffic transport.Traffic) {
		byteCount := traffic.WireBytesReceived
		if isUpload {
			byteCount = traffic.WireBytesSent
		}
		megabits = append(megabits, float64(byteCount)*8e-6)
	}
	for _, peer := range peers {
		add(host.GetPeerTraffic(peer.Participant))
	}
	add(host.GetTraffic())
	return megabits
}

func (p *Peer) finishTest(test *transport.RateTest, mbit float64, isUpload bool) {
	state, err := test.Close()
	switch {
	case err != nil:
		p.Error = err.Error()
	case isUpload:
		p.UploadMbit, p.RetransmittedPercent = mbit, 100*float64(state.RetransmittedCount)/float64(max(state.SentPackets, 1))
	default:
		p.DownloadMbit, p.RoundTripSeconds = mbit, state.MinRoundTrip.Seconds()
		p.SubflowCount, p.ExpectedSubflowCount = state.SubflowCount, state.ExpectedSubflowCount
	}
}

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

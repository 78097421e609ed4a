package payload

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// BenchmarkTransfer measures how well the data plane alone fills emulated links, from the release of
// all payloads to the last endorsement. Run it with -benchtime 3x and TMPDIR on a tmpfs; it needs 6 GB.
func BenchmarkTransfer(b *testing.B) {
	const labCount, fullNodeCount, fullNodeMbit = 150, 30, 250
	links := make([]link.Profile, labCount)
	for index := range links {
		links[index] = link.Profile{UploadMbit: fullNodeMbit / 10, DownloadMbit: fullNodeMbit / 10, RoundTrip: 100 * time.Millisecond}
		if index < fullNodeCount {
			links[index].UploadMbit, links[index].DownloadMbit = fullNodeMbit, fullNodeMbit
		}
	}
	c := startCluster(b, clusterOptions{
		labCount: labCount, fullNodeCount: fullNodeCount, stripeCount: 30, parameterCount: 10_000_000, period: 2 * time.Minute, links: links,
	})
	c.ctx = b.Context()
	c.waitUntilConnected()
	pieces := c.generatePieces(0, 1)
	updateBytes := float64(GetCodecLayout(c.config).UpdateSize())
	heldBytes := updateBytes * (labCount - 1) / 3
	previous := make([]transport.Counter, labCount)
	for b.Loop() {
		c.openRound(c.number + 1)
		var headers []certificate.Header
		for index, node := range c.nodes {
			headers = append(headers, c.storePieces(index, pieces))
			node.round.Release(headers[index], nil)
		}
		start := time.Now()
		c.addHeaders(headers...)
		c.waitUntilEndorsed(headers...)
		seconds := time.Since(start).Seconds()

		var maxReceived, maxSent, maxLightSent float64
		for index, node := range c.nodes {
			counter := node.host.Traffic().Channels[transport.ChannelPayload]
			received, sent := float64(counter.BytesReceived-previous[index].BytesReceived), float64(counter.BytesSent-previous[index].BytesSent)
			if previous[index] = counter; node.round.isFull() {
				maxReceived, maxSent = max(maxReceived, received), max(maxSent, sent)
			} else {
				maxLightSent = max(maxLightSent, sent)
			}
		}
		b.Logf("%.2f s (floor %.2f s); busiest full node received %.2f and sent %.2f of its share; busiest light node sent %.2f updates",
			seconds, heldBytes*8/1e6/fullNodeMbit, maxReceived/heldBytes, maxSent/heldBytes, maxLightSent/updateBytes)
	}
}

package catchup

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
)

func TestTwoHeadersOfAnOldRoundAreEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		// calls holds the rounds of the headers in each call. All headers differ.
		calls         [][]uint64
		punishedRound uint64
		expectedCount int
	}{
		"one call":              {[][]uint64{{2, 2}}, 0, 1},
		"two calls":             {[][]uint64{{2}, {3}, {2}}, 0, 1},
		"two rounds":            {[][]uint64{{2}, {3}}, 0, 0},
		"round 0":               {[][]uint64{{0, 0}}, 0, 0},
		"before its punishment": {[][]uint64{{2, 2}, {3, 3}}, 5, 0},
	} {
		c := newCluster(t, 4)
		n, payload := c.nodes[0], byte(0)
		for range 2 * rememberedRounds {
			c.certifyRound(c.nodes, certificate.Value{})
		}
		n.head.Bans = certificate.Bans{4: {PunishedRound: test.punishedRound}}
		for _, rounds := range test.calls {
			var headers []certificate.Header
			for _, round := range rounds {
				payload++
				headers = append(headers, c.signHeader(round, payload))
			}
			n.ServeCall(c.Now(), c.requireInput(Server{n.store}.ReadRequest(4, encodeHeaderSubmission(headers...))))
		}
		if ready := n.Ready(); len(ready.Evidence) != test.expectedCount || len(ready.RoundEvidence) != test.expectedCount {
			t.Errorf("%s: %d proofs are archived and %d submitted, expected %d", name, len(ready.Evidence), len(ready.RoundEvidence), test.expectedCount)
		}
	}
}

func TestLateHeaderIsComparedAfterItsRoundHasLeftTheMemory(t *testing.T) {
	for firstAge := range rememberedRounds + 2 {
		c := newCluster(t, 4)
		n := c.nodes[0]
		for payload, roundCount := range []int{2 + firstAge, rememberedRounds + 1} {
			for range roundCount {
				c.certifyRound(c.nodes, certificate.Value{})
			}
			n.ServeCall(c.Now(), c.requireInput(Server{n.store}.ReadRequest(4, encodeHeaderSubmission(c.signHeader(2, byte(payload))))))
		}
		if count := len(n.Ready().Evidence); count != 1 {
			t.Errorf("first header at the age of %d rounds: %d proofs, expected 1", firstAge, count)
		}
	}
}

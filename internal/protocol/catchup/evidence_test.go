package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
)

func (c *cluster) buildEvidence(round uint64) certificate.Evidence {
	return certificate.NewHeaderEvidence(c.signHeader(round, 1), c.signHeader(round, 2))
}

func listEvidenceRounds(n *testNode) (rounds []uint64) {
	for _, evidence := range n.store.evidence {
		rounds = append(rounds, evidence.Round)
	}
	return slices.Sorted(slices.Values(rounds))
}

// newPunishedCluster punishes the light lab in every fifth round, for evidence of the round before. Only node 0 has the proofs.
func newPunishedCluster(t *testing.T, punishmentCount int) (c *cluster, evidenceRounds []uint64) {
	c = newCluster(t, 4)
	for round := uint64(1); len(evidenceRounds) < punishmentCount; round++ {
		if round%5 != 0 {
			c.certifyRound(c.nodes, missing)
			continue
		}
		c.nodes[0].store.evidence, evidenceRounds = append(c.nodes[0].store.evidence, c.buildEvidence(round-1)), append(evidenceRounds, round-1)
		c.certifyRound(c.nodes, certificate.Value{Kind: certificate.Equivocation})
	}
	c.restartNode(c.nodes[0])
	return c, evidenceRounds
}

func TestProofOfEveryPunishmentIsFetched(t *testing.T) {
	c, expected := newPunishedCluster(t, 3*maxEvidencePerParticipant)
	c.runFor(time.Minute)
	for _, n := range c.nodes {
		if actual := listEvidenceRounds(n); !slices.Equal(actual, expected) {
			t.Errorf("node %d has evidence of rounds %v, expected %v", n.id, actual, expected)
		}
	}
}

func TestLostProofIsFetchedAfterARestart(t *testing.T) {
	const punishmentCount = 10
	for lostIndex := range punishmentCount {
		c, expected := newPunishedCluster(t, punishmentCount)
		n := c.nodes[1]
		n.store.evidence = slices.Delete(slices.Clone(c.nodes[0].store.evidence), lostIndex, lostIndex+1)
		c.restartNode(n)
		if c.runFor(time.Minute); !slices.Equal(listEvidenceRounds(n), expected) {
			t.Errorf("the node has evidence of rounds %v, expected %v", listEvidenceRounds(n), expected)
		}
	}
}

func TestIrrelevantProofDoesNotEndTheFetch(t *testing.T) {
	c, expected := newPunishedCluster(t, 1)
	light := c.nodes[4]
	for _, faulty := range c.nodes[1:4] {
		faulty.store.evidence = []certificate.Evidence{c.buildEvidence(0), c.buildEvidence(6)}
	}
	c.splitAt(1)
	c.runFor(10 * time.Second)
	c.heal()
	if c.runFor(time.Minute); !slices.Equal(listEvidenceRounds(light), expected) {
		t.Errorf("the node has evidence of rounds %v, expected %v", listEvidenceRounds(light), expected)
	}
}

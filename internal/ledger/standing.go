package ledger

import (
	"fmt"
	"strings"

	"github.com/jinhollow/jinhollow/certificate"
)

// DescribeStanding returns sentences on what a standing costs its lab and why, or "" if it costs nothing.
func DescribeStanding(standing certificate.Standing) string {
	var sentences []string
	if !standing.IsPaid() {
		sentences = append(sentences, "The lab earns no credit, because the other labs have measured that its recent updates worked against their training, "+
			"or were noise, replays or copies. Its credit resumes after a few ordinary updates.")
	}
	if standing.Reputation < certificate.FullReputation {
		sentences = append(sentences, fmt.Sprintf("Its reputation is %d%%, and its update counts with that share of its weight, "+
			"because its earlier updates lowered the other labs' loss less than most, raised it, or did not look like training. The reputation recovers while its updates help.",
			100*int(standing.Reputation)/certificate.FullReputation))
	}
	return strings.Join(sentences, " ")
}

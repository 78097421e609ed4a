package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
)

// Creator 9 forks after nodes 0 and 2 have followed it. All 7 correct nodes accept lab 0, and creators 7 and 8 give no verdict on it.
// activeCount nodes, which include 7 and 8, give a verdict on another lab once per gap.
func TestCostlyHonestEndorserIsFollowedBeforeTheCut(t *testing.T) {
	for _, activeCount := range []int{9, 4} {
		for _, gap := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprint(activeCount, "/", gap), func(t *testing.T) {
				const labCount = 60
				c := newCluster(t, labCount+1, 10, nil)
				c.nodes[9].DisableSigning()
				c.judge = func(*testNode, certificate.Header) {}
				c.isLinked = func(from, to int) bool { return from != 9 && from != 0 && to != 0 && from != 2 && to != 2 }
				var tip *dag.Event
				for index := range 30 {
					draft := dag.Draft{Creator: 9, SelfParent: tip}
					if index == 29 {
						draft.Headers = []certificate.Header{c.newHeader(58, "")}
					}
					tip = c.signAs(9, draft)
					c.deliver(9, 0, tip)
					c.deliver(9, 2, tip)
				}
				c.deliver(9, 1, c.signAs(9, dag.Draft{Creator: 9, Deadline: true}))
				c.runUntil(28 * time.Second)
				c.submit(0, c.newHeader(59, ""))
				c.submit(2, c.newHeader(59, ""))
				c.runUntil(30 * time.Second)
				c.isLinked = func(from, _ int) bool { return from != 9 }
				c.runUntil(34 * time.Second)
				for lab := range labCount - 2 {
					c.submit(3+lab%4, c.newHeader(lab, ""))
				}
				c.runUntil(testPeriod)
				for _, node := range c.nodes[:7] {
					node.accept(c.Now(), c.newHeader(0, ""), node.layout.GetStripes())
				}
				for lab := 1; lab < labCount && !c.nodes[1].schedule.hasCut; lab++ {
					for _, node := range c.nodes[9-activeCount : 9] {
						node.accept(c.Now(), c.newHeader(lab, ""), node.layout.GetStripes())
					}
					c.runUntil(c.Now() + gap)
				}
				c.runToDecision(30*time.Second, c.nodes[:7]...)
				table := c.nodes[1].certification.decision.Table
				accepted := table.Accepted()
				if len(accepted) == 0 || accepted[0] != 0 {
					t.Errorf("the accepted labs are %v, expected lab 0 among them", accepted)
				}
			})
		}
	}
}

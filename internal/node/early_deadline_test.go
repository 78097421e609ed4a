package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/roundclock"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// earlyFactory builds a node whose deadline of round 2 is early by lead. If isHidden, its replies do not show that.
type earlyFactory struct {
	node.DefaultFactory
	lead     time.Duration
	isHidden bool
}

type earlyCatchUp struct {
	replica.CatchUp
	earlyFactory
	store catchup.Store
}

func (f earlyFactory) NewCatchUp(now time.Duration, options catchup.Options) replica.CatchUp {
	return earlyCatchUp{f.DefaultFactory.NewCatchUp(now, options), f, options.Store}
}

func (c earlyCatchUp) SetDeadline(now, at time.Duration, basis roundclock.Basis) {
	if c.store.GetHead().CertifiedRound == 1 {
		at -= c.lead
	}
	c.CatchUp.SetDeadline(now, at, basis)
}

func (c earlyCatchUp) ServeCall(now time.Duration, input *catchup.Input) *nodepb.Reply {
	reply := c.CatchUp.ServeCall(now, input)
	if c.isHidden {
		reply.Progress.DeadlineMilliseconds, reply.HadHeaders = new(uint32(60_000)), true
	}
	return reply
}

// Node 0 is honest and 10 s early. The faulty node 1 closes the round with it, and tells nobody.
func TestStateMatchesTheTableIfOneHonestDeadlineIsEarly(t *testing.T) {
	const lead = 10 * time.Second
	for _, publishLead := range []time.Duration{5 * time.Second, 600 * time.Millisecond, 50 * time.Millisecond, -50 * time.Millisecond} {
		t.Run(fmt.Sprint(publishLead), func(t *testing.T) {
			options := nodetest.Options{Labs: 6, FullNodes: 4, Period: 30 * time.Second}
			options.Link.RoundTrip = 200 * time.Millisecond
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				for index, lab := range w.Labs {
					lab.Start(func(options *node.Options) {
						if index < 2 {
							options.Factory = earlyFactory{lead: lead, isHidden: index == 1}
						}
					})
				}
				w.RunRound(1)
				time.Sleep(w.Labs[0].GetStatus().TimeToDeadline - publishLead)
				publishers := w.Labs[3:5]
				headers := []certificate.Header{publishers[0].MustPublish(2), publishers[1].MustPublish(2)}
				w.WaitForRound(2)
				for index, lab := range publishers {
					state, err := lab.GetUpdateState(headers[index])
					kind := nodetest.Must(lab.GetRound(2)).Decision.Table[lab.Index].Kind
					if (err == nil) == (kind == certificate.Missing) || state != node.UpdateAccepted && publishLead > time.Second {
						t.Errorf("the state of lab %d is %q with error %v, and the table has %s", lab.Index, state, err, kind)
					}
				}
			})
		})
	}
}

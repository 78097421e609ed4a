package replica

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

func TestPublishLeadDoesNotWaitForTheRegistration(t *testing.T) {
	for _, measurements := range []dispersal.Measurements{{}, {Leads: [8]time.Duration{time.Second}, TransferTime: time.Minute}} {
		f := newConnectedFixture(t)
		f.dispersal.SetMeasurements(measurements)
		f.dispersalOutput.Measurements = measurements.Encode()
		f.certifyRound(1)
		f.aggregationOutput.Finalized, f.permission = &aggregation.Model{Round: 1}, signer.PermitNothing
		f.run()
		status := f.TakeSnapshot().status
		f.permission = signer.PermitHeader
		f.run()
		if expected := f.TakeSnapshot().status.PublishLead; status.Round != 2 || status.PublishLead != expected {
			t.Errorf("%+v: before the registration PublishLead is %v in round %d, expected %v in round 2", measurements, status.PublishLead, status.Round, expected)
		}
	}
}

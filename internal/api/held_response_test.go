package api

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

func TestUpdateJustBeforeTheDeadlineIsAnsweredByTheTable(t *testing.T) {
	t.Parallel()
	labs := startLabs(t, 5, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(4 * time.Second) })
	light := labs[4].server.node
	time.Sleep(light.GetStatus().TimeToDeadline - timing.New(light.GetConfig()).ConfirmationMargin()*9/10)
	result, err := labs[4].client.PublishUpdate(t.Context(), 1, encodeTensors(t, testTensors, generateUpdate(1)))
	if err != nil && GetErrorCode(err) != CodeLate {
		t.Fatal(err)
	}
	if err == nil && (light.GetStatus().DecidedRound == 0 || result.HeldSeconds == 0) {
		t.Fatalf("the answer %+v precedes the decision", result)
	}
	requireNoError(t, light.WaitForDecision(t.Context(), 1))
	record, readError := light.GetRound(1)
	requireNoError(t, readError)
	if kind := record.Decision.Table[4].Kind; (kind == certificate.Missing) != (err != nil) {
		t.Errorf("the answer is %v, and the table has %v", err, kind)
	}
}

// undeliveredPublisher reports success for an update that reaches no peer.
type undeliveredPublisher struct{}

func (undeliveredPublisher) Publish(_ context.Context, _ uint64, body io.Reader) (certificate.Header, error) {
	_, err := io.Copy(io.Discard, body)
	return certificate.Header{}, err
}

func TestLateResponseHasHeldSeconds(t *testing.T) {
	t.Parallel()
	labs := startLabs(t, 5, func(file *genesis.File) { file.Settings.RoundPeriod = genesis.Duration(4 * time.Second) })
	labs[4].server.Publisher = undeliveredPublisher{}
	_, err := labs[4].client.PublishUpdate(t.Context(), 1, encodeTensors(t, testTensors, generateUpdate(1)))
	if apiError, ok := errors.AsType[*Error](err); !ok || apiError.Code != CodeLate || apiError.HeldSeconds <= 0 {
		t.Errorf("the error is %#v, expected %q with held_seconds", err, CodeLate)
	}
}

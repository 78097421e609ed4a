package chunkstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
)

// referenceRequester always needs stripe 1 of further labs.
type referenceRequester struct{ finalRefuser }

func (referenceRequester) FindReferenceStripes() availability.StripeSet { return 0b10 }

func TestAuditWaitsForReferenceStripesOnlyWhileChunksArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, memoryfs.New(), 1, 10_000)
		f.auditor = referenceRequester{}
		f.Execute(&dispersal.Jobs{FinishAudit: true})
		synctest.Wait()
		if stripes := f.TakeResults().ReferenceStripes; stripes != 0b10 {
			t.Fatalf("ReferenceStripes is %b, expected 10", stripes)
		}
		for _, frame := range f.payload.Frames {
			f.require(f.receive(frame))
			time.Sleep(pieceTimeout - time.Millisecond)
			if verdicts := f.TakeResults().Verdicts; len(verdicts) > 0 {
				t.Fatalf("the verdicts before the timeout are %+v, expected none", verdicts)
			}
		}
		// A duplicate chunk does not restart the timeout.
		f.require(f.receive(f.payload.Frames[0]))
		time.Sleep(2 * time.Millisecond)
		if results := f.TakeResults(); len(results.Verdicts) != 1 || results.ReferenceStripes != 0 {
			t.Errorf("the results after the timeout are %+v, expected one refusal and no ReferenceStripes", results)
		}
	})
}

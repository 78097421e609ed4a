package certificate_test

import (
	"encoding/json"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestDocumentAfterManyChangesIsWithinTheLimitOfTheCheckers(t *testing.T) {
	knownbug.ExpectFailure(t, "2000 transitions take", func(t *testing.T) {
		const changeCount = 2000
		data, err := json.Marshal(certificate.Transition{Certificate: testnetwork.New(600, 600).Certify(nil)})
		if err != nil {
			t.Fatal(err)
		}
		if size := changeCount * len(data); size > certificate.MaxDocumentBytes {
			t.Errorf("%d transitions take %d bytes, expected at most %d", changeCount, size, certificate.MaxDocumentBytes)
		}
	})
}

package api

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestLabsThatWereJustAddedDoNotHideTheWarningOfAStop(t *testing.T) {
	previous := testnetwork.New(4, 4).Config
	config, err := previous.Preview(fmt.Sprintf("add = [{name = 'new', public_key = %q, weight = 100}]", testnetwork.NewKey(9).Public()))
	if err != nil {
		t.Fatal(err)
	}
	next, err := config.Preview("set_member = [{participant = 0, weight = 2}]")
	if err != nil {
		t.Fatal(err)
	}
	round := certificate.RoundContext{Config: config, Round: config.FirstRound, Activity: certificate.Activity("").Advance(previous, config)}
	if warnings := listActivityWarnings(round, next); len(warnings) != 1 {
		t.Errorf("the warnings are %q, expected one", warnings)
	}
}

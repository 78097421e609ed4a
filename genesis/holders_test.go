package genesis_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func mustAmend(t *testing.T, config *genesis.Config, firstRound uint64, format string, arguments ...any) *genesis.Config {
	t.Helper()
	next, err := config.Amend(fmt.Appendf(nil, format, arguments...), firstRound)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestAuditStripesSurviveChanges(t *testing.T) {
	next := mustAmend(t, testnetwork.New(131, 130).Config, 9, "remove = [70]\n[[promote]]\nparticipant = 130\naddress = 'new:1'")
	for _, participant := range next.FullNodes {
		expected := int(participant) % genesis.MaxStripes
		if participant == 130 {
			expected = 70 % genesis.MaxStripes
		}
		if actual := next.GetAuditStripe(participant); actual != expected {
			t.Errorf("participant %d has audit stripe %d, expected %d", participant, actual, expected)
		}
	}
}

func TestHoldersAreDrawnAfterTheWarmup(t *testing.T) {
	const replaceKey = "[[replace_key]]\nparticipant = %d\npublic_key = '%s'"
	founded := testnetwork.New(4, 4, func(file *genesis.File) { file.Settings.HolderWarmupRounds = 32 }).Config
	fixed := mustAmend(t, founded, 50, "[settings]\nholder_security_bits = 0")
	oneNewKey := mustAmend(t, founded, 10, replaceKey, 0, testnetwork.NewKey(20).Public())
	for expectedRound, config := range map[uint64]*genesis.Config{
		33:  oneNewKey,
		74:  mustAmend(t, oneNewKey, 20, replaceKey, 1, testnetwork.NewKey(21).Public()),
		132: mustAmend(t, fixed, 100, "[settings]\nholder_security_bits = 50"),
	} {
		if config.CanDrawHolders(expectedRound-1) || !config.CanDrawHolders(expectedRound) {
			t.Errorf("the first drawn ring is not that of round %d", expectedRound)
		}
	}
	if fixed.CanDrawHolders(1000) || oneNewKey.HasTicket(0, 41) || !oneNewKey.HasTicket(0, 42) || !founded.HasTicket(0, 1) {
		t.Error("expected no drawing without security bits, a founder's ticket in round 1, and a new key's from round 42")
	}
}

func TestShortWarmupAndHighLinkRateCauseWarnings(t *testing.T) {
	for expected, edit := range map[string]func(*genesis.File){
		"":                     func(*genesis.File) {},
		"holder_warmup_rounds": func(file *genesis.File) { file.Settings.HolderWarmupRounds = 0 },
		"link_mbit": func(file *genesis.File) {
			for index := range 51 {
				file.Members[index].CapacityMbit = 300
			}
		},
	} {
		if text := strings.Join(testnetwork.New(100, 100, edit).Config.ListWarnings(), ""); !strings.Contains(text, expected) || (text == "") != (expected == "") {
			t.Errorf("the warnings are %q, expected one about %q", text, expected)
		}
	}
}

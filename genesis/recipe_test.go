package genesis_test

import (
	"errors"
	"fmt"
	"testing"
	"unicode/utf8"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

func TestVotedRecipeAppliesFromItsRoundAndReplacesOnlyAScheduledOne(t *testing.T) {
	config := testnetwork.New(4, 4).Config
	for _, vote := range []struct {
		firstRound uint64
		text       string
	}{
		{10, "recipe = {round = 20, text = 'replaced'}"},
		{20, "recipe = {round = 30, text = 'a'}"},
		{25, "settings.ban_rounds = 5"},
		{40, "recipe = {round = 35, text = 'late'}"},
		{41, "recipe = {round = 50, text = 'b'}"},
	} {
		var err error
		if config, err = config.Amend([]byte(vote.text), vote.firstRound); err != nil {
			t.Fatal(err)
		}
	}
	for round, expected := range map[uint64]string{0: "", 20: "", 29: "", 30: "a", 39: "a", 40: "late", 49: "late", 50: "b", 1000: "b"} {
		if actual := config.Recipe(round).Text; actual != expected {
			t.Errorf("round %d has the recipe %q, expected %q", round, actual, expected)
		}
	}
	if next := config.NextRecipe(41); next == nil || next.FirstRound != 50 || config.NextRecipe(50) != nil {
		t.Errorf("the next recipe is %+v, expected one in round 50 and none after it", next)
	}
}

func TestTwoRecipeProposalsConflict(t *testing.T) {
	config := testnetwork.New(4, 4).Config
	next, _ := config.Amend([]byte("recipe = {round = 5, text = 'a'}"), 2)
	err := next.CheckProposal(config.Digest, signing.Hash{}, "recipe = {round = 9, text = 'b'}")
	if _, isConflict := errors.AsType[*genesis.ConflictError](err); !isConflict {
		t.Fatalf("the error is %v, expected a conflict", err)
	}
}

func FuzzAmendmentKeepsTheBytesOfARecipe(f *testing.F) {
	for _, text := range []string{"a\r\nb\r\n", "\n\n", "\ufeff{}", `"""'''\`, "a\nb\"", "\x00\x1b\x7f\n\t ", "a \\\n b", "{,}\n#"} {
		f.Add(text)
	}
	config := testnetwork.New(4, 4).Config
	f.Fuzz(func(t *testing.T, text string) {
		if text == "" || len(text) > genesis.ShortAmendmentBytes || !utf8.ValidString(text) {
			return
		}
		encoded, encodeError := genesis.Amendment{Recipe: &genesis.RecipeChange{Text: text}}.Encode()
		next, err := config.Amend(encoded, 2)
		if err = errors.Join(encodeError, err); err == nil && next.Recipe(2).Hash != signing.Sum([]byte(text)) {
			err = fmt.Errorf("the recipe is %q", next.Recipe(2).Text)
		}
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
	})
}

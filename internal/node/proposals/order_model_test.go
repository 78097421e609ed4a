package proposals

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

var seedCount = flag.Uint64("order-seeds", 150, "number of seeds of each test with random amendments")

// newSmallNetwork has five full nodes without weight, and three light labs. Few amendments of it are independent.
func newSmallNetwork(version int) testnetwork.Network {
	return testnetwork.New(8, 5, func(file *genesis.File) {
		file.Settings.ProtocolVersion = version
		for index := range 5 {
			file.Members[index].Weight = new(0)
		}
	})
}

// drawAmendment returns one or two edits with different keys. It may be invalid.
func drawAmendment(random *rand.Rand, config *genesis.Config, earlier []certificate.Change) string {
	edits := map[string]string{}
	for range 1 + random.IntN(2) {
		lab, value := 4+random.IntN(4), random.IntN(2)
		key := testnetwork.NewKey(20 + random.IntN(2)).Public()
		choices := [][2]string{
			{"settings.outer_rate", []string{"1.0", "0.5"}[value]},
			{"settings.ban_rounds", fmt.Sprint(7 + value)},
			{"settings.state", []string{"'running'", "'paused'", "'ended'"}[random.IntN(3)]},
			{"settings.protocol_version", "6"},
			{"set_member", fmt.Sprintf("[{participant = %d, weight = %d}]", lab, 2*value)},
			{"set_member", fmt.Sprintf("[{participant = %d, weight = 0}]", lab)},
			{"set_member", fmt.Sprintf("[{participant = %d, capacity_mbit = %d}]", lab, 100+value)},
			{"remove", fmt.Sprintf("[%d]", lab)},
			{"demote", fmt.Sprintf("[%d]", 3+value)},
			{"promote", fmt.Sprintf("[{participant = %d, address = 'host-%d:1'}]", lab, value)},
			{"unban", fmt.Sprintf("[%d]", lab)},
			{"replace_key", fmt.Sprintf("[{participant = %d, public_key = %q}]", lab, key)},
			{"add", fmt.Sprintf("[{name = 'new-%d', public_key = %q}]", value, key)},
			{"add", fmt.Sprintf("[{name = 'lab-%d', public_key = %q}]", lab, key)},
			{"rollback", fmt.Sprintf("{round = 0, model_hash = '%064d'}", value)},
			{"recipe", fmt.Sprintf("{round = 99, text = '%d'}", value)},
		}
		if len(earlier) > 0 {
			choices = append(choices, [2]string{"cancel", fmt.Sprintf("['%s']", earlier[random.IntN(len(earlier))].Digest(config.NetworkID))})
		}
		choice := choices[random.IntN(len(choices))]
		edits[choice[0]] = choice[1]
	}
	text := fmt.Sprintf("description = '%d'\n", random.Uint32())
	for _, key := range slices.Sorted(maps.Keys(edits)) {
		text += key + " = " + edits[key] + "\n"
	}
	return text
}

// collectOutcomes is the naive model: it applies changes in every order that rounds can choose, and adds each result to outcomes.
// It also adds "superseded" if an order skips a change whose effects earlier ones have, and "lost" if one ends otherwise.
// last, if not nil, follows the others.
func collectOutcomes(outcomes map[string]bool, config *genesis.Config, recipe *genesis.RecipeChange, changes []certificate.Change, last *certificate.Change) {
	if config.RecipeChange != nil {
		recipe = config.RecipeChange
	}
	if len(changes) == 0 && last != nil {
		changes, last = []certificate.Change{*last}, nil
	}
	if len(changes) == 0 {
		var members []string
		for _, member := range config.Members {
			members = append(members, fmt.Sprint(member.Name, member.PublicKey, member.Full, member.Removed, member.Address, member.GetWeight(), member.CapacityMbit))
		}
		slices.Sort(members) // The numbers of added labs depend on the order.
		outcomes[fmt.Sprint(config.Settings, members, recipe)] = true
	}
	for index, change := range changes {
		others := slices.Delete(slices.Clone(changes), index, index+1)
		if err := change.CheckAmendment(config); err == nil {
			next, _ := config.Preview(change.Amendment)
			collectOutcomes(outcomes, next, recipe, others, last)
		} else if strings.Contains(err.Error(), "superseded") || strings.Contains(err.Error(), "changes nothing") {
			outcomes["superseded"] = true
			collectOutcomes(outcomes, config, recipe, others, last)
		} else {
			outcomes["lost"] = true
		}
	}
}

func TestCheckAgreedMatchesAllOrdersOfTheApprovedChanges(t *testing.T) {
	acceptedCount, refusedCount := 0, 0
	for seed := range *seedCount {
		random, network := rand.New(rand.NewPCG(seed, 0)), newSmallNetwork(6-int(seed%4/3))
		config := network.Config
		pool, _ := Load(memoryfs.New(), config)
		var agreed []certificate.Change
		for attempt := 0; attempt < 12 && len(agreed) < 4; attempt++ {
			change := certificate.Change{ConfigDigest: config.Digest, Amendment: drawAmendment(random, config, agreed)}
			next, err := config.Preview(change.Amendment)
			if err != nil {
				continue
			}
			outcomes := map[string]bool{}
			if certificate.IsRankedLast(config, next) {
				collectOutcomes(outcomes, config, nil, agreed, &change)
			} else {
				collectOutcomes(outcomes, config, nil, append(slices.Clone(agreed), change), nil)
			}
			var amendment genesis.Amendment
			_ = genesis.DecodeTOML([]byte(change.Amendment), &amendment) // Preview has decoded it.
			// A superseded change may be refused, but need not be: with one result, its values are in force.
			mayBeRefused := outcomes["superseded"]
			delete(outcomes, "superseded")
			isSafe := len(outcomes) == 1 && !outcomes["lost"] && len(amendment.Cancel) == 0
			if err = pool.CheckAgreed(change); err == nil && !isSafe || err != nil && isSafe && !mayBeRefused {
				t.Fatalf("seed %d: the error is %v for %q after %v, with the outcomes %v", seed, err, change.Amendment, agreed, outcomes)
			}
			if err != nil {
				refusedCount++
				continue
			}
			addApprovals(t, pool, network, change.Amendment, 0, 1, 2, 3, 4)
			agreed, acceptedCount = append(agreed, change), acceptedCount+1
		}
	}
	if min(acceptedCount, refusedCount) < 100 {
		t.Errorf("%d proposals are accepted and %d refused, expected at least 100 of each", acceptedCount, refusedCount)
	}
}

func TestExpiredProposalStaysExpired(t *testing.T) {
	// Lab 0 keeps its weight. A proposal that would leave none is valid again once another lab has some.
	base := testnetwork.New(8, 5).Config
	expiredCount := 0
	for seed := range *seedCount {
		random, config := rand.New(rand.NewPCG(seed, 1)), base
		change := certificate.Change{ConfigDigest: config.Digest, Amendment: drawAmendment(random, config, nil)}
		if change.CheckAmendment(config) != nil {
			continue
		}
		var history []string
		var expiry error
		for range 16 {
			text := drawAmendment(random, config, nil)
			next, err := config.Preview(text)
			if err != nil || next.EndsAllProposals() {
				continue
			}
			config, history = next, append(history, text)
			if err := change.CheckAmendment(config); err == nil && expiry != nil {
				t.Fatalf("seed %d: %q is valid after %q, although it had expired: %v", seed, change.Amendment, history, expiry)
			} else if expiry == nil && err != nil {
				expiry, expiredCount = err, expiredCount+1
			}
		}
	}
	if expiredCount < 50 {
		t.Errorf("%d proposals have expired, expected at least 50", expiredCount)
	}
}

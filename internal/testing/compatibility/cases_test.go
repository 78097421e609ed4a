package compatibility

// This file also compiles in the source tree of each release. The adapter has the calls whose signatures differ.

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// A digest covers casesPerDigest networks of roundCount rounds each.
	batchCount, casesPerDigest, roundCount = 8, 10, 6
	// layoutCaseCount networks of up to 400 full nodes compute only their decisions and holders.
	layoutCaseCount = 24
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func selectValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// recorder holds one running hash per subject.
type recorder map[string]hash.Hash

func (r recorder) addValues(subject string, values ...any) {
	if r[subject] == nil {
		r[subject] = sha256.New()
	}
	fmt.Fprintf(r[subject], "%x\n", values)
}

func (r recorder) formatDigests(prefix string) (lines []string) {
	for _, subject := range slices.Sorted(maps.Keys(r)) {
		lines = append(lines, fmt.Sprintf("%s %s %x", prefix, subject, r[subject].Sum(nil)))
	}
	return lines
}

// computeDigests returns one line per batch of cases and subject.
func computeDigests(version int) (lines []string) {
	for batch := range batchCount {
		digests := recorder{}
		for index := range casesPerDigest {
			random := rand.New(rand.NewPCG(uint64(batch), uint64(index)))
			memberCount := 4 + random.IntN(4<<(batch%4))
			runNetwork(digests, random, generateConfig(random, version, memberCount, 4+random.IntN(memberCount-3), 12), true)
		}
		lines = append(lines, digests.formatDigests(fmt.Sprint("small-", batch))...)
	}
	digests := recorder{}
	for index := range layoutCaseCount {
		random := rand.New(rand.NewPCG(batchCount, uint64(index)))
		fullNodeCount := selectValue(random, 7, 40, 100, 160, 400)
		runNetwork(digests, random, generateConfig(random, version, fullNodeCount+random.IntN(9), fullNodeCount, 24), false)
	}
	return append(lines, digests.formatDigests("large")...)
}

// generateConfig parses a genesis file whose tensors have at most 2^maxTensorBits parameters each.
func generateConfig(random *rand.Rand, version, memberCount, fullNodeCount, maxTensorBits int) *genesis.Config {
	text := fmt.Appendf(nil, "format_version = 1\nname = 'test'\n[settings]\nstripes = %d\nban_rounds = %d\n",
		selectValue(random, 0, 0, 1, 2, 4, 7, 30, 64), 1+random.IntN(20))
	if random.IntN(4) > 0 {
		text = fmt.Appendf(text, "outer_rate = %s\nouter_momentum = %s\n", selectValue(random, "0.3", "1.0", "2.0"), selectValue(random, "0.0", "0.5", "0.99"))
	}
	if version < 3 {
		text = fmt.Appendf(text, "holder_sampling = %t\n", random.IntN(2) == 0)
	}
	if version >= 2 {
		text = fmt.Appendf(text, "protocol_version = %d\nholder_security_bits = %d\nholder_warmup_rounds = %d\n",
			version, selectValue(random, 0, 40, 50, 50), 2+random.IntN(2))
	}
	if version >= 3 {
		text = fmt.Appendf(text, "update_bits = %d\nscaled_step = %t\n", 1+random.IntN(3), random.IntN(2) == 0)
	}
	text = fmt.Appendf(text, "[model]\ninitial_hash = '%064x'\nrecipe_hash = '%064x'\nrecipe_bytes = 1\ntensors = [\n", 1, 2)
	for index := range 1 + random.IntN(5) {
		kind := ""
		if version >= 2 && index > 0 {
			kind = selectValue(random, "", ", kind = 'averaged'", ", kind = 'frozen'")
		}
		text = fmt.Appendf(text, "{name = 'tensor%d', shape = [%d]%s},\n", index, 1+random.IntN(1<<(maxTensorBits-random.IntN(1+3*index))), kind)
	}
	text = append(text, "]\n"...)
	maxWeight, hasCapacities := selectValue(random, 1, 3, 10, 1000), random.IntN(2) == 0
	for index := range memberCount {
		key := signing.NewKeyFromSeed(signing.Sum(fmt.Append(nil, index)))
		text = fmt.Appendf(text, "[[member]]\nname = 'lab%d'\npublic_key = '%s'\nfull = %t\n", index, must(key.Public().MarshalText()), index < fullNodeCount)
		if index < fullNodeCount {
			text = fmt.Appendf(text, "address = '127.0.0.1:%d'\n", 1+index)
		}
		if version >= 3 && index%7 == 6 {
			text = append(text, "weight = 0\n"...)
		} else if version >= 3 {
			text = fmt.Appendf(text, "weight = %d\n", (maxWeight+2)/3+random.IntN(maxWeight-(maxWeight+2)/3+1))
		}
		if version >= 3 && hasCapacities && index < fullNodeCount {
			text = fmt.Appendf(text, "capacity_mbit = %d.0\n", selectValue(random, 10, 300, 1000, 1000, 5000))
		}
	}
	return must(genesis.Parse(text))
}

// generateValues returns a bell-shaped vector that is identical on every GOARCH.
func generateValues(random *rand.Rand, count int, deviation float32) []float32 {
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(random.Int32N(1<<16)+random.Int32N(1<<16)+random.Int32N(1<<16)-3<<15) / (1 << 15) * deviation
	}
	return values
}

func generateTable(random *rand.Rand, config *genesis.Config, version int) certificate.Table {
	table, acceptedPercent := make(certificate.Table, len(config.Members)), selectValue(random, 0, 35, 50, 70, 85, 100, 100)
	for index := range table {
		switch {
		case !config.IsActive(genesis.Participant(index)) || (version >= 3 && index%7 == 6):
		case random.IntN(100) < acceptedPercent:
			table[index] = certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Sum(fmt.Append(nil, random.Uint64()))}
		default:
			table[index].Kind = selectValue(random, certificate.Missing, certificate.Missing, certificate.Rejected, certificate.Equivocation)
		}
	}
	return table
}

// runNetwork records the rounds of one network. The third round removes a light node, if there is one, and changes the stripe count.
func runNetwork(digests recorder, random *rand.Rand, config *genesis.Config, hasModel bool) {
	chain, version := newChain(config), getVersion(config)
	var state *model.State
	if hasModel {
		state = newState(config, generateValues(random, config.Model.ParameterCount(), selectValue[float32](random, 1e-30, 0.02, 30)))
		digests.addValues("initial-model", getModelHash(state))
	}
	for round := 1; round <= roundCount; round++ {
		table, amendment := generateTable(random, config, version), ""
		if round == 3 && len(config.Members) > len(config.FullNodes) {
			amendment = fmt.Sprintf("remove = [%d]\n[settings]\nstripes = %d\n", len(config.Members)-1, selectValue(random, 0, 1, 3))
		}
		digests.addValues("holders", chain.describeHolders()...)
		decision := chain.decideRound(table, amendment, signing.Sum(fmt.Append(nil, random.Uint64())))
		digests.addValues("decision", []byte(decision.Statement.Message()))
		for _, entry := range ledger.ListEntries(config, certificate.NewRoundDocument(config, nil, decision, nil)) {
			digests.addValues("credit", uint32(entry.Participant), entry.Credit)
		}
		if hasModel {
			results := computeResults(random, config, table)
			digests.addValues("aggregate", results)
			if err := state.Apply(results, model.NewStep(config, table)); err != nil {
				panic(err)
			}
			digests.addValues("model", getModelHash(state))
		}
		config = decision.NextConfig(config)
	}
}

// computeResults returns random results if the round takes a step: the current source only applies stored ones.
func computeResults(random *rand.Rand, config *genesis.Config, table certificate.Table) (results [][]byte) {
	for stripe := range getCodecLayout(config).StripeCount {
		result := aggregateStripe(config, stripe, nil, nil)
		if updateCount := len(table.Accepted()); updateCount > 0 && getVersion(config) == 1 {
			result = generateVersion1Result(random, result, updateCount)
		} else if updateCount >= 3 && 2*updateCount >= len(table) {
			result = generateResult(random, result, updateCount)
		}
		results = append(results, result)
	}
	return results
}

// generateResult fills the result of an empty round with an update count, a gain, and random blocks and contributions.
// No byte exceeds 126, so every averaged value is finite.
func generateResult(random *rand.Rand, result []byte, updateCount int) []byte {
	const headerSize = 16
	binary.LittleEndian.PutUint32(result[4:], uint32(updateCount))
	binary.LittleEndian.PutUint32(result[8:], 1+random.Uint32N(1<<17))
	for index := range result[headerSize:] {
		result[headerSize+index] = byte(random.IntN(127))
	}
	return result
}

// generateVersion1Result fills the result of an empty round with an update count, a median norm and random blocks.
func generateVersion1Result(random *rand.Rand, result []byte, updateCount int) []byte {
	const headerSize, blockSize = 16, 65
	binary.LittleEndian.PutUint32(result[4:], uint32(updateCount))
	binary.LittleEndian.PutUint64(result[8:], random.Uint64()>>(20+random.IntN(45)))
	maxScaleCode := selectValue(random, 100, 160, 255)
	for index := range result[headerSize:] {
		if result[headerSize+index] = byte(random.IntN(255) - 127); index%blockSize == 0 {
			result[headerSize+index] = byte(random.IntN(maxScaleCode + 1))
		}
	}
	return result
}

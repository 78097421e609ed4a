package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	testLabCount      = 6
	testFullNodeCount = 4
	testRoundCount    = 4
	testScenario      = "labs = 6\nfull_nodes = 4\nrounds = 4\n"
)

// getTestTime returns the time at offsetSeconds into a round. Rounds are 200 s apart.
func getTestTime(round uint64, offsetSeconds float64) Time {
	return Time((float64(round)*200 + offsetSeconds) * float64(time.Second))
}

// testRun is a correct run that a test then damages. In each round all nodes
// open at 0 s, lab i publishes at 1+i s, and the full nodes cut at 10 s. Node i
// holds the decision at 11+i s and the model at 12+i s.
type testRun struct {
	testnetwork.Network
	t        *testing.T
	scenario *scenario.Scenario
	weights  []float32
	entries  []Entry
}

// testEdits are the deviations that the full nodes certify.
type testEdits struct {
	// values replaces table entries, by round and lab.
	values map[[2]int]certificate.Value
	// editInput changes the input of the model computation.
	editInput func(*reference.Round)
	// isUnchained makes every decision follow the network id.
	isUnchained bool
}

func newTestRun(t *testing.T, scenarioText string, edits testEdits) *testRun {
	s, err := scenario.Parse([]byte(testScenario+scenarioText), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	r := &testRun{t: t, scenario: s, Network: testnetwork.New(testLabCount, testFullNodeCount, func(file *genesis.File) { file.Settings = s.Genesis })}
	r.weights = make([]float32, r.Config.Model.ParameterCount())
	allNodes := new(scenario.Set).ListBelow(testLabCount)
	r.add(Entry{Time: 1, Kind: KindRun, Run: &Run{Version: RecordVersion, NetworkID: r.Config.NetworkID, Nodes: allNodes}})
	for node := range testLabCount {
		r.add(Entry{Time: 2, Kind: KindStart, Node: node})
	}
	model, previousDigest, bans := reference.NewFragmented(r.Config.Fragments(), r.weights), r.Config.NetworkID, certificate.Bans(nil)
	var activity certificate.Activity
	for round := uint64(1); round <= testRoundCount; round++ {
		table, input := r.addPublishes(round, edits)
		if edits.editInput != nil {
			edits.editInput(&input)
		}
		model.Apply(round, input)
		context := certificate.RoundContext{Config: r.Config, Round: round, PreviousDigest: previousDigest, Bans: bans, Activity: activity}
		decision := context.NewDecision(table, "", signing.Hash{})
		decision.Certificate = r.Certify(decision.Statement.Message())
		r.addOutcome(decision, genesis.NewFragmentHashes(model.ListHashes()...))
		activity = context.Advance(decision).Activity
		if bans = context.Advance(decision).Bans; !edits.isUnchained {
			previousDigest = decision.Statement.Digest()
		}
	}
	r.add(Entry{Time: getTestTime(testRoundCount, 100), Kind: KindEnd})
	return r
}

func (r *testRun) add(entries ...Entry) { r.entries = append(r.entries, entries...) }

func (r *testRun) addPublishes(round uint64, edits testEdits) (certificate.Table, reference.Round) {
	layout := availability.GetCodecLayout(r.Config, round)
	input := reference.NewRound(r.Config, layout.StripeCount)
	table := make(certificate.Table, testLabCount)
	for node := range testLabCount {
		random, update := rand.New(rand.NewPCG(round, uint64(node))), make([]float32, layout.GetParameterCount())
		for index := range update {
			update[index] = float32(random.NormFloat64() / 100)
		}
		pieces, err := layout.Encode(update)
		if err != nil {
			r.t.Fatal(err)
		}
		hash, err := hashPayload(r.scenario, r.Config, round, genesis.Participant(node), pieces)
		if err != nil {
			r.t.Fatal(err)
		}
		r.add(Entry{Time: getTestTime(round, 0), Kind: KindOpen, Node: node, Round: round},
			Entry{Time: getTestTime(round, float64(1+node)), Kind: KindPublish, Node: node, Round: round, PayloadHash: hash, Pieces: pieces, ByteCount: layout.GetUpdateSize()})
		value, isEdited := edits.values[[2]int{int(round), node}]
		if !isEdited {
			value = certificate.Value{Kind: certificate.Accept, PayloadHash: hash}
		}
		if table[node] = value; value.Kind == certificate.Accept {
			input.Updates = append(input.Updates, reference.Update{Participant: node, Pieces: pieces})
		}
	}
	return table, input
}

func (r *testRun) addOutcome(decision certificate.Decision, fragments genesis.FragmentHashes) {
	round, digest := decision.Statement.Round, decision.Statement.Digest()
	model := certificate.Model{Statement: certificate.ModelStatement{NetworkID: r.Config.NetworkID, Round: round, DecisionDigest: digest}}
	model.Statement.SetFragmentHashes(fragments)
	model.Certificate = r.Certify(model.Statement.Message())
	for node := range testLabCount {
		if node < testFullNodeCount {
			r.add(Entry{Time: getTestTime(round, 10), Kind: KindCut, Node: node, Round: round})
		}
		usage := &Usage{PayloadBytesReceived: uint64(100 * (node + 1)), ControlBytesReceived: 1, CPUSeconds: float64(node), PeakRSSBytes: uint64(node + 1)}
		r.add(Entry{Time: getTestTime(round, float64(11+node)), Kind: KindDecision, Node: node, Round: round, DecisionDigest: digest, EventCount: 20},
			Entry{Time: getTestTime(round, float64(12+node)), Kind: KindModel, Node: node, Round: round, ModelHash: model.Statement.ModelHash, Usage: usage})
	}
	r.add(Entry{Time: getTestTime(round, 20), Kind: KindDocument, Round: round, Document: new(certificate.NewRoundDocument(r.Config, nil, decision, &model))})
}

func (r *testRun) findEntry(kind Kind, node int, round uint64) *Entry {
	return &r.entries[slices.IndexFunc(r.entries, func(entry Entry) bool { return entry.Kind == kind && entry.Node == node && entry.Round == round })]
}

func (r *testRun) deleteEntries(isDeleted func(Entry) bool) {
	r.entries = slices.DeleteFunc(r.entries, isDeleted)
}

// addFault applies the scenario's first fault to nodes between two times.
func (r *testRun) addFault(start, end Time, nodes ...int) {
	for _, node := range nodes {
		r.add(Entry{Time: start, Kind: KindFaultStart, Node: node, Round: 2}, Entry{Time: end, Kind: KindFaultEnd, Node: node, Round: 2})
	}
}

// closeEarly lets node 0 close round 2 at closingSeconds, before its timer expires at expirySeconds.
func (r *testRun) closeEarly(closingSeconds, expirySeconds float64) {
	closing := getTestTime(2, closingSeconds)
	r.add(Entry{Time: closing, Kind: KindDeadline, Round: 2, TimeLeft: time.Duration(getTestTime(2, expirySeconds) - closing)})
}

func (r *testRun) addSecondPublish(node int, round uint64) {
	r.add(Entry{Time: getTestTime(round, 8), Kind: KindPublish, Node: node, Round: round, PayloadHash: signing.Hash{1}},
		Entry{Time: getTestTime(round, 8), Kind: KindAttack, Node: node, Round: round})
}

func (r *testRun) addEvidence(node int, round uint64) *certificate.EvidenceDocument {
	signHeader := func(payloadByte byte) certificate.Header {
		header := certificate.Header{Participant: genesis.Participant(node), Round: round, PayloadHash: signing.Hash{payloadByte}}
		return header.Sign(r.Config.NetworkID, r.Keys[node])
	}
	document := new(certificate.NewEvidenceDocument(nil, certificate.NewHeaderEvidence(signHeader(1), signHeader(2))))
	r.add(Entry{Time: getTestTime(round, 30), Kind: KindEvidence, Round: round, Evidence: document})
	return document
}

func (r *testRun) buildReport() *Report {
	history := New(r.scenario, r.Config)
	sortEntries(r.entries)
	for _, entry := range r.entries {
		if err := history.Add(entry); err != nil {
			r.t.Fatal(err)
		}
	}
	return history.BuildReport(r.weights)
}

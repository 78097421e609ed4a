package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/simnet"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	memberRoundCount = 3
	memberPeriod     = 2 * time.Minute
	// honestLightCount labs follow the full nodes in the roster, and the faulty labs follow those.
	honestLightCount = 2
)

// faultyMembers sends validly signed messages in the names of light labs without a node, and of f full nodes. Those may also run
// mutate_messages, which covers their notes and the messages of the data plane.
type faultyMembers struct {
	*scenarioRun
	random                *rand.Rand
	fullNodes, faultyLabs []*node
	scheduledRound        uint64
}

func newFaultyMembers(seed uint64, trace io.Writer) (*faultyMembers, error) {
	random := rand.New(rand.NewPCG(seed, 12))
	fullCount, faultyLabCount := choose(random, 4, 7), choose(random, 3, 20, 120)
	firstFaulty := fullCount + honestLightCount
	text := fmt.Sprintf(`
seed = %d
labs = %d
full_nodes = %d
rounds = %d
genesis = {round_period = "%v"}
model = {parameters = 20_000, trainer = "synthetic"}
link = [{round_trip = "%dms"}]
host = [{false_refusal_rate = 0.0, weight = 100}, {nodes = "%d-", weight = 1}]
publish = [{advised = %t, median = "0s"}]
[[adversary]]
kind = "late"
nodes = "%d-"
`, seed, firstFaulty+faultyLabCount, fullCount, memberRoundCount, memberPeriod, choose(random, 10, 100, 250), firstFaulty, random.IntN(2) == 0, firstFaulty)
	// Nodes with endorse_all are never suspended, so all their events spread.
	if kind := choose(random, "", scenario.AdversaryEndorseAll, scenario.AdversaryMutateMessages); kind != "" {
		text += fmt.Sprintf("[[adversary]]\nkind = %q\nnodes = '0-%d'\n", kind, (fullCount-1)/3-1)
	}
	if trace != nil {
		fmt.Fprint(trace, text)
	}
	s, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	r, err := newScenarioRun(s, trace)
	if err != nil {
		return nil, err
	}
	m := &faultyMembers{scenarioRun: r, random: random, fullNodes: r.nodes[:fullCount], faultyLabs: r.nodes[firstFaulty:]}
	for _, lab := range m.faultyLabs {
		lab.isStopped, lab.isByzantine = true, true
	}
	r.handleEvent = func(n *node, event replica.Event) {
		if r.recordEvent(n, event); event.Kind == replica.EventOpen && event.Round > m.scheduledRound {
			m.scheduledRound = event.Round
			m.scheduleRound(event.Round)
		}
	}
	return m, nil
}

// scheduleRound draws a few sequences of messages, and gives one to each lab. Their starts are at once, evenly spaced or random.
func (m *faultyMembers) scheduleRound(round uint64) {
	sequences := make([][]memberStep, choose(m.random, 1, 1, 4, 30))
	for index := range sequences {
		sequences[index] = m.drawSequence()
	}
	span := choose(m.random, 0, memberPeriod*3/4, memberPeriod*3/4, memberPeriod+20*time.Second)
	isEven := m.random.IntN(2) == 0
	for index, lab := range m.faultyLabs {
		delay := drawDuration(m.random, span+1)
		if isEven {
			delay = span * time.Duration(index) / time.Duration(len(m.faultyLabs))
		}
		for _, step := range choose(m.random, sequences...) {
			delay += step.delay
			m.Schedule(delay, func() { step.receiver.host.After(0, func() { step.send(lab, step.receiver, round) }) })
		}
	}
}

// memberStep is one message, which follows the previous one of its sequence by delay.
type memberStep struct {
	delay    time.Duration
	receiver *node
	send     func(lab, receiver *node, round uint64)
}

func (m *faultyMembers) drawSequence() (steps []memberStep) {
	receivers := []*node{choose(m.random, m.fullNodes...), choose(m.random, m.fullNodes...)}[:1+m.random.IntN(2)]
	isRegistrationsOnly, isAscending := m.random.IntN(2) == 0, m.random.IntN(2) == 0
	for index := range 1 + m.random.IntN(6) {
		step := memberStep{delay: choose(m.random, 0, 0, 300*time.Millisecond, 2*time.Second), receiver: choose(m.random, receivers...)}
		// The ranks ascend from the departure and the absence to ever later sessions.
		rank := m.random.IntN(6)
		if isAscending {
			rank = index + len(receivers)%2
		}
		registration := certificate.Registration{Generation: uint32(rank), Session: certificate.Session(max(rank-1, 0))}
		if m.random.IntN(8) == 0 {
			registration = certificate.Registration{Generation: m.random.Uint32N(4), Session: certificate.Session(m.random.IntN(2))}
		}
		step.send = func(lab, receiver *node, round uint64) { m.sendRegistration(lab, receiver, round, registration) }
		if !isRegistrationsOnly {
			step.send = choose(m.random, step.send, m.sendHeader, m.sendHeader, m.submitHeaders, m.sendRequest, m.sendKeyCheck)
		}
		steps = append(steps, step)
	}
	return steps
}

func injectCall(lab, receiver *node, channel machine.Channel, data []byte) {
	receiver.ServeCall(lab.id, simnet.Packet{Channel: channel, Data: data}, func(simnet.Packet, error) {})
}

func (m *faultyMembers) sendRegistration(lab, receiver *node, round uint64, registration certificate.Registration) {
	registration.Participant, registration.Round = lab.id, round
	registration = registration.Sign(m.genesis.NetworkID, lab.key)
	if !carryInEvent(receiver, round, dag.Body{Registrations: []certificate.Registration{registration}}) {
		injectCall(lab, receiver, machine.ChannelSigner, nodepb.Encode(&nodepb.SignerRequest{
			Kind: &nodepb.SignerRequest_Registration{Registration: registration.Append(nil)},
		}))
	}
}

// carryInEvent makes a faulty receiver emit body at once if that is valid, whatever it has seen. It reports whether it has.
func carryInEvent(receiver *node, round uint64, body dag.Body) bool {
	core := receiver.replica.FindConsensus(round)
	if !receiver.isByzantine || core == nil || core.GetDecision() != nil || !core.GetAuthor().MaySign() {
		return false
	}
	graph, self := core.GetGraph(), core.GetSelf()
	_, err := graph.AddTrusted(graph.Sign(dag.Draft{Creator: self, SelfParent: graph.GetTip(self), Body: body}, receiver.key))
	return err == nil
}

// signHeader mostly repeats one header per lab and round. No payload follows it.
func (m *faultyMembers) signHeader(lab *node, round uint64) certificate.Header {
	header := certificate.Header{Participant: lab.id, Round: round, PayloadHash: signing.Hash{1, byte(m.random.IntN(12) / 10)}}
	return header.Sign(m.genesis.NetworkID, lab.key)
}

func (m *faultyMembers) sendHeader(lab, receiver *node, round uint64) {
	if header := m.signHeader(lab, round); !carryInEvent(receiver, round, dag.Body{Headers: []certificate.Header{header}}) {
		receiver.injectHeader(header)
	}
}

func (m *faultyMembers) submitHeaders(lab, receiver *node, round uint64) {
	submission, round := new(nodepb.HeaderSubmission), max(round+1-m.random.Uint64N(3), 1)
	for range 1 + m.random.IntN(3) {
		submission.Headers = append(submission.Headers, m.signHeader(choose(m.random, lab, choose(m.random, m.faultyLabs...)), round).Append(nil))
	}
	injectCall(lab, receiver, machine.ChannelSync, nodepb.Encode(&nodepb.Request{Kind: &nodepb.Request_Headers{Headers: submission}}))
}

func (m *faultyMembers) sendRequest(lab, receiver *node, _ uint64) {
	injectCall(lab, receiver, machine.ChannelSync, nodepb.Encode(choose(m.random,
		&nodepb.Request{Kind: &nodepb.Request_Certificates{Certificates: &nodepb.CertificateRequest{MaxRounds: m.random.Uint32()}}},
		&nodepb.Request{Kind: &nodepb.Request_Evidence{Evidence: &nodepb.EvidenceRequest{Participants: []uint32{uint32(lab.id), m.random.Uint32()}}}},
		&nodepb.Request{Kind: &nodepb.Request_Addresses{Addresses: new(nodepb.Empty)}},
	)))
}

func (m *faultyMembers) sendKeyCheck(lab, receiver *node, _ uint64) {
	nonce := signing.Hash{byte(m.random.Uint32())}
	injectCall(lab, receiver, machine.ChannelSigner, nodepb.Encode(&nodepb.SignerRequest{Kind: &nodepb.SignerRequest_KeyCheckNonce{KeyCheckNonce: nonce[:]}}))
}

// checkHonestLabs adds to the simulator's own checks, which cover suspensions, backoffs and exits.
func (m *faultyMembers) checkHonestLabs() error {
	honest := slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return n.isByzantine })
	for _, n := range honest {
		if m.violation != nil || n.finalizedRound < memberRoundCount {
			return fmt.Errorf("node %d has finalized round %d, with the violation %v", n.id, n.finalizedRound, m.violation)
		}
		for round := uint64(1); round <= memberRoundCount; round++ {
			if kind := mustRead(n.storage.GetDecision(round)).Table[n.id].Kind; kind != certificate.Accept {
				return fmt.Errorf("fairness: the update of honest lab %d is %v in round %d", n.id, kind, round)
			}
		}
	}
	return nil
}

func TestFaultyMemberSeeds(t *testing.T) {
	runSeeds(t, 24, func(seed uint64, trace io.Writer) (string, error) {
		m, err := newFaultyMembers(seed, trace)
		if err != nil {
			return "", err
		}
		m.run(t.Context())
		return fmt.Sprintf("%d full nodes, %d faulty labs", len(m.fullNodes), len(m.faultyLabs)), m.checkHonestLabs()
	})
}

func TestMutantsOfMemberFixesAreCaught(t *testing.T) {
	for violation, edit := range map[string][3]string{
		"may not follow that of the self-parent": {"consensus/session.go", "isNew && o.graph.MayCarry(", "isNew || false && o.graph.MayCarry("},
		"its chain has":                          {"gossip/account.go", "!r.graph.HasTooManyEmptyEvents(p.creator)", "false"},
	} {
		buildMutant(violation, [][3]string{edit}).Check(t, "violation: .*"+violation+".*", "-timeout", "0", "-run", "TestFaultyMemberSeeds$", ".",
			"-seeds", "500", "-max-failures", "1")
	}
}

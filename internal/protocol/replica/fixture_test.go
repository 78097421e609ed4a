package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
)

// fixture is full node 0 of 4 in round 1. A script sets the next output of its machines, and reads from the log what
// the replica passes on.
type fixture struct {
	*Replica
	testnetwork.Network
	t   *testing.T
	log []string
	// calls have no reply yet.
	calls []machine.Call

	permission signer.Permission
	ownHeader  *certificate.Header
	// onSignerReady, if set, runs once in the signer's next Ready.
	onSignerReady     func()
	gossipOutput      gossip.Ready
	dispersalOutput   dispersal.Ready
	aggregationOutput aggregation.Ready

	storedHead catchup.Head
	writeError error
	walRecords [][]byte
	// repairedDecision, if set, is the decision of every earlier round.
	repairedDecision *certificate.Decision
}

func newFixture(t *testing.T) *fixture {
	f := startFixture(t, testnetwork.New(5, 4), 0)
	f.round.transfer, f.log = loggedTransfer{f.round.transfer, f}, nil
	return f
}

// startFixture runs full node 0 with the model of certifiedRound, and with an archive that has no decision.
func startFixture(t *testing.T, network testnetwork.Network, certifiedRound uint64) *fixture {
	f := &fixture{t: t, Network: network, permission: signer.PermitHeader}
	f.storedHead = catchup.Head{
		Config: f.Config, CertifiedRound: certifiedRound, PreviousDigest: certificate.NewFirstRoundContext(f.Config).PreviousDigest,
	}
	var err error
	f.Replica, err = New(0, Options{
		Key: f.Keys[0], Storage: fakeStorage{f: f}, History: fakeHistory{f}, Model: &aggregation.Model{Round: certifiedRound},
		Random: rand.New(rand.NewPCG(1, 2)), Factory: scriptedFactory{f: f},
	})
	if err != nil {
		t.Fatal(err)
	}
	f.run()
	return f
}

func (f *fixture) addLine(format string, arguments ...any) {
	f.log = append(f.log, fmt.Sprintf(format, arguments...))
}

// run calls Ready as a driver does, until GetNextTick is in the future.
func (f *fixture) run() {
	for count := 0; count == 0 || f.GetNextTick() <= f.now; count++ {
		if count == 20 {
			f.t.Fatal("the replica is still ready after 20 calls")
		}
		ready := f.Ready(f.now)
		f.calls = append(f.calls, ready.Calls...)
		for _, message := range ready.Messages {
			if message.Channel == machine.ChannelGossip {
				f.addLine("send %s", message.Data)
			}
		}
		for _, event := range ready.Events {
			if event.Kind <= EventDrained {
				f.addLine("event %s %d", event.Kind, event.Round)
			}
		}
	}
}

// expect runs the replica, and compares the log since the previous call with lines.
func (f *fixture) expect(lines ...string) {
	f.t.Helper()
	if f.run(); !slices.Equal(f.log, lines) {
		f.t.Fatalf("the log is\n\t%s\nexpected\n\t%s", strings.Join(f.log, "\n\t"), strings.Join(lines, "\n\t"))
	}
	f.log = nil
}

func (f *fixture) signHeader(participant genesis.Participant) certificate.Header {
	return certificate.Header{Participant: participant, Round: 1}.Sign(f.Config.NetworkID, f.Keys[participant])
}

// fakeStorage has the methods that a first round without certificates needs.
type fakeStorage struct {
	Storage
	f *fixture
}

func (s fakeStorage) GetHead() catchup.Head                { return s.f.storedHead }
func (s fakeStorage) GetConfig(uint64) *genesis.Config     { return s.f.Config }
func (fakeStorage) ListEvidence() []certificate.Evidence   { return nil }
func (fakeStorage) EncodeChange(certificate.Change) []byte { return nil }
func (fakeStorage) ListChanges() []certificate.Change      { return nil }
func (fakeStorage) ListAddressRecords() [][]byte           { return nil }
func (fakeStorage) AddAddressRecords([][]byte) error       { return nil }
func (fakeStorage) LoadSigner() SignerState                { return SignerState{} }
func (fakeStorage) SaveSignerRecord(signer.Record) error   { return nil }
func (fakeStorage) LoadMeasurements() ([]byte, error)      { return nil, nil }
func (fakeStorage) SaveMeasurements([]byte)                {}
func (fakeStorage) GetFsyncTime() time.Duration            { return 0 }
func (fakeStorage) LoadTimer() ([]byte, error)             { return nil, nil }
func (fakeStorage) SaveTimer([]byte)                       {}
func (fakeStorage) ClosePayloads(certificate.Table) error  { return nil }
func (s fakeStorage) Reopen() error                        { return s.f.writeError }

func (fakeStorage) SaveNewRecords() ([]certificate.Change, [][]byte, error) { return nil, nil, nil }
func (fakeStorage) OpenPayloads(PayloadOptions) (PayloadContents, error) {
	return PayloadContents{}, nil
}
func (s fakeStorage) OpenWAL(uint64) (WAL, WALContents, error) {
	return fakeWAL{s.f}, WALContents{Records: s.f.walRecords}, nil
}

func (s fakeStorage) AddTrustedDecision(decision certificate.Decision) error {
	s.f.storedHead.Decision = &decision
	return nil
}

func (s fakeStorage) GetDecision(uint64) (certificate.Decision, error) {
	if decision := cmp.Or(s.f.storedHead.Decision, s.f.repairedDecision); decision != nil {
		return *decision, nil
	}
	return certificate.Decision{}, errors.New("no decision")
}

type fakeWAL struct{ f *fixture }

func (w fakeWAL) AppendRecords([][]byte) error                            { return w.f.writeError }
func (w fakeWAL) AppendOwnHeader(certificate.Header, update.Reveal) error { return w.f.writeError }
func (w fakeWAL) Sync() error                                             { return w.f.writeError }
func (w fakeWAL) Close()                                                  { w.f.addLine("close the WAL") }

type fakeHistory struct{ f *fixture }

func (h fakeHistory) GetConfig(uint64) *genesis.Config { return h.f.Config }
func (fakeHistory) GetModel(uint64) (certificate.ModelStatement, error) {
	return certificate.ModelStatement{}, nil
}
func (fakeHistory) GetBlobSize(aggregation.Blob) int64 { return 1 }

type scriptedFactory struct {
	DefaultFactory
	f *fixture
}

func (s scriptedFactory) NewSigner(now time.Duration, options signer.Options) signer.Machine {
	return scriptedSigner{signer.New(now, options), s.f}
}

func (s scriptedFactory) NewDispersal(random *rand.Rand) dispersal.Protocol {
	return scriptedDispersal{dispersal.New(random), s.f}
}

func (s scriptedFactory) NewAggregation(options aggregation.Options) Aggregation {
	return scriptedAggregation{aggregation.New(options), s.f}
}

func (s scriptedFactory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	return scriptedGossip{gossip.New(consensusOptions, options), s.f}
}

type scriptedSigner struct {
	signer.Machine
	f *fixture
}

func (s scriptedSigner) GetPermission() signer.Permission { return s.f.permission }

func (s scriptedSigner) GetOwnHeader() *certificate.Header { return s.f.ownHeader }

func (s scriptedSigner) Ready() signer.Ready {
	if action := machine.Take(&s.f.onSignerReady); action != nil {
		action()
	}
	return s.Machine.Ready()
}

// The other scripted machines discard their own output.
type scriptedGossip struct {
	gossip.Protocol
	f *fixture
}

func (scriptedGossip) Restore([][]byte) error { return nil }

func (g scriptedGossip) Ready() gossip.Ready {
	g.Protocol.Ready()
	return machine.Take(&g.f.gossipOutput)
}

func (g scriptedGossip) PublishNote(kind gossip.NoteKind, body []byte) error {
	g.f.addLine("gossip.PublishNote %d %v", kind, body)
	return g.Protocol.PublishNote(kind, body)
}

type scriptedDispersal struct {
	dispersal.Protocol
	f *fixture
}

func (d scriptedDispersal) HasReady() bool {
	return machine.IsPending(&d.f.dispersalOutput) || d.Protocol.HasReady()
}

func (d scriptedDispersal) Ready() dispersal.Ready {
	d.Protocol.Ready()
	return machine.Take(&d.f.dispersalOutput)
}

type scriptedAggregation struct {
	Aggregation
	f *fixture
}

func (a scriptedAggregation) HasReady() bool {
	return machine.IsPending(&a.f.aggregationOutput) || a.Aggregation.HasReady()
}

func (a scriptedAggregation) Ready() aggregation.Ready {
	a.Aggregation.Ready()
	return machine.Take(&a.f.aggregationOutput)
}

// ExpectTable answers with a Demand, as the real machine does.
func (a scriptedAggregation) ExpectTable(_ time.Duration, round uint64, table certificate.Table) {
	a.f.addLine("aggregation.ExpectTable %d", round)
	a.f.aggregationOutput.Demand = &aggregation.Demand{Round: round, Table: table, Stripes: 1}
}

func (a scriptedAggregation) SetCompleteStripes(_ time.Duration, round uint64, stripes availability.StripeSet) {
	a.f.addLine("aggregation.SetCompleteStripes %d %b", round, uint64(stripes))
}

type loggedTransfer struct {
	transfer
	f *fixture
}

// SetDemand withdraws the complete stripes of the previous table, as the real round does.
func (t loggedTransfer) SetDemand(_ time.Duration, _ certificate.Table, stripes availability.StripeSet, _ dispersal.Attestations) {
	t.f.addLine("transfer.SetDemand %b", uint64(stripes))
	t.f.dispersalOutput.Complete = nil
}

func (t loggedTransfer) AddProgressNote(_ time.Duration, creator genesis.Participant, body []byte) {
	t.f.addLine("transfer.AddProgressNote %d %v", creator, body)
}

func (t loggedTransfer) SetFlooders(_ time.Duration, flooders []genesis.Participant) {
	t.f.addLine("transfer.SetFlooders %v", flooders)
}

func (t loggedTransfer) AddRefusal(_ time.Duration, participant genesis.Participant) {
	t.f.addLine("transfer.AddRefusal %d", participant)
}

func (t loggedTransfer) HandleClosingProof() { t.f.addLine("transfer.HandleClosingProof") }
func (t loggedTransfer) MarkDecided(time.Duration, certificate.Table) {
	t.f.addLine("transfer.MarkDecided")
}

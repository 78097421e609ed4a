package signer

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// directory is a data directory of participant 0. headers and models are its WAL, by round.
type directory struct {
	record  *Record
	headers map[uint64]*certificate.Header
	models  map[uint64]bool
	lockID  string
	process *scheduledProcess
}

// scheduledProcess runs only when the schedule picks it, so it can be frozen at any step and for any number of rounds.
type scheduledProcess struct {
	*Signer
	calls []machine.Call
	// decision is that of the open round, once the process has derived it from its DAG or has its certificate.
	decision *certificate.Decision
}

// interleaving is an adversary that controls the order of all steps, full node 6 if there is one, and which registration a round decides. No peer
// ever receives a header, and no process a message, so only the decisions and the replies can prevent a second signature.
type interleaving struct {
	*cluster
	directories []*directory
	decisions   []certificate.Decision
	// copiesRunningNodes allows copies that look like a crash, and may therefore sign a model again (docs/guarantees.md, case 1).
	copiesRunningNodes   bool
	renewsSessions       bool
	signed, signedModels map[uint64]bool
	// inheritedCount is the number of models that were signed with PermitModel.
	inheritedCount int
	// registrations holds all that have reached any peer in the open round.
	registrations []certificate.Registration
}

func (v *interleaving) addDirectory(original *directory) {
	d := &directory{record: original.record, headers: map[uint64]*certificate.Header{}, models: map[uint64]bool{}, lockID: fmt.Sprint(v.random.Uint64())}
	maps.Copy(d.headers, original.headers)
	maps.Copy(d.models, original.models)
	if v.directories = append(v.directories, d); len(v.directories) > 3 {
		index := v.random.IntN(3)
		v.directories = slices.Delete(v.directories, index, index+1)
	}
}

func (v *interleaving) openRound(d *directory) {
	round := d.process.head.CertifiedRound + 1
	d.process.decision = nil
	d.process.OpenRound(Round{Number: round, OwnHeader: d.headers[round], DAG: new(fakeDAG)})
}

// advanceNetwork decides the open round, or certifies its model if it is decided.
func (v *interleaving) advanceNetwork() {
	if uint64(len(v.decisions)) > v.head.CertifiedRound {
		v.registrations = nil
		v.certifyRound(v.decisions[v.head.CertifiedRound])
		return
	}
	decision := v.decideRound()
	decision.Sessions[0] = v.head.Sessions.Get(0)
	if index := v.random.IntN(len(v.registrations) + 1); index < len(v.registrations) && v.Config.Settings.Has(genesis.RuleSessions) {
		decision.Sessions[0] = v.registrations[index].Session
	}
	v.decisions = append(v.decisions, decision)
}

// advanceProcess gives the process the next of: its round's decision, that decision's certificate, and the model's.
func (v *interleaving) advanceProcess(d *directory) {
	p := d.process
	switch head := p.head; {
	case p.decision == nil:
		p.decision = &v.decisions[head.CertifiedRound]
	case head.Decision == nil:
		head.Decision = p.decision
		p.HandleDecision(v.Config, *p.decision)
		p.Follow(v.Now(), head, catchup.StateCurrent)
	case head.CertifiedRound < v.head.CertifiedRound:
		p.Follow(v.Now(), catchup.Head{Config: v.Config, CertifiedRound: head.CertifiedRound + 1, Sessions: p.decision.Sessions}, catchup.StateCurrent)
		v.openRound(d)
	}
}

// signModel signs the open round's model whenever a node would, unless the WAL has that signature.
func (v *interleaving) signModel(d *directory) error {
	p, round := d.process, d.process.head.CertifiedRound+1
	if p.decision == nil || d.models[round] || p.GetPermission() == PermitNothing || !p.MaySignModel(p.decision.Sessions[0]) {
		return nil
	}
	if p.GetPermission() == PermitModel {
		v.inheritedCount++
	}
	if v.signedModels[round] && !v.copiesRunningNodes {
		return fmt.Errorf("the key has signed a second model in round %d", round)
	}
	d.models[round], v.signedModels[round] = true, true
	return nil
}

func (v *interleaving) deliverCall(p *scheduledProcess) {
	index := v.random.IntN(len(p.calls))
	call, request := p.calls[index], new(nodepb.SignerRequest)
	p.calls = slices.Delete(p.calls, index, index+1)
	if nodepb.Decode(call.Request, request) == nil {
		if r, err := certificate.Decode(request.GetRegistration(), certificate.ReadRegistration); err == nil && r.Round == v.head.CertifiedRound+1 {
			v.registrations = append(v.registrations, r)
		}
	}
	result := machine.CallResult{ID: call.ID, Peer: call.Peer}
	if call.Peer == 6 && request.GetRegistration() != nil {
		result.Response = nodepb.Encode(&nodepb.SignerReply{Registration: &nodepb.RegistrationReply{IsVoting: true, IsModelUnsigned: true}})
	} else if result.Response, result.Err = v.peers[call.Peer].ServeCall(v.Now(), 0, call.Request); v.random.IntN(4) == 0 {
		result.Err = errors.New("the reply is lost")
	}
	p.HandleCallResult(v.Now(), result)
}

// runStep fails if the key has signed a second header or model in a round.
func (v *interleaving) runStep() error {
	d := v.directories[v.random.IntN(len(v.directories))]
	switch p, draw := d.process, v.random.IntN(100); {
	case draw < 2:
		v.advanceNetwork()
	case draw < 3:
		v.addDirectory(&directory{record: []*Record{nil, v.newFirstRecord()}[v.random.IntN(2)]})
	case draw < 6:
		if v.copiesRunningNodes || d.process == nil {
			v.addDirectory(d)
		}
	case p == nil:
		d.process = &scheduledProcess{Signer: New(v.Now(), Options{Key: v.Keys[0], Head: v.head, Record: d.record, Random: v.random, LockID: d.lockID})}
		d.process.state, d.process.keyCheck.config = stateRunning, v.Config // Safety does not depend on the key check.
		d.process.Follow(v.Now(), v.head, catchup.StateCurrent)
		v.openRound(d)
	case draw < 8:
		if record := p.Close(); record != nil {
			d.record = record
		}
		d.process = nil
	case draw < 10:
		d.process = nil
	case draw < 11 && v.renewsSessions:
		p.RenewSession(v.Now())
	case draw < 40 && p.head.CertifiedRound < uint64(len(v.decisions)) && (p.head.Decision == nil || p.head.CertifiedRound < v.head.CertifiedRound):
		v.advanceProcess(d)
	case draw < 70 && len(p.calls) > 0:
		v.deliverCall(p)
	default:
		v.RunSteps(time.Second, time.Second, func() {})
		ready := machine.Advance(p, v.Now())
		if p.calls = append(p.calls, ready.Calls...); ready.Record != nil {
			d.record = ready.Record
		}
		if header, isSigned := p.SignHeader(signing.Hash{}, certificate.Claims{}); isSigned {
			if v.signed[header.Round] {
				return fmt.Errorf("the key has signed a second header in round %d", header.Round)
			}
			v.signed[header.Round], d.headers[header.Round] = true, &header
		}
		return v.signModel(d)
	}
	return nil
}

var interleavingSeedCount = flag.Uint64("interleaving-seeds", 1000, "number of seeds of each test of interleavings")

// runInterleavings returns the numbers of rounds, headers, models and inherited models over all seeds.
func runInterleavings(t *testing.T, copiesRunningNodes bool, edits ...func(*genesis.File)) (roundCount, headerCount, modelCount, inheritedCount int) {
	seedCount := *interleavingSeedCount
	if testing.Short() {
		seedCount = 200
	}
	for seed := range seedCount + seedCount/4 {
		// A full node with two processes counts against f.
		v := &interleaving{
			cluster: newCluster(t, 4+3*int(seed%2), 0, edits...), copiesRunningNodes: copiesRunningNodes, signed: map[uint64]bool{}, signedModels: map[uint64]bool{},
		}
		v.random, v.renewsSessions = rand.New(rand.NewPCG(seed, 0)), seed >= seedCount
		v.addDirectory(&directory{record: v.newFirstRecord()})
		for step := range 1200 {
			if err := v.runStep(); err != nil {
				t.Fatalf("seed %d, step %d: %v", seed, step, err)
			}
		}
		roundCount, headerCount = roundCount+len(v.decisions), headerCount+len(v.signed)
		modelCount, inheritedCount = modelCount+len(v.signedModels), inheritedCount+v.inheritedCount
	}
	t.Logf("%d headers and %d models, %d of them inherited, in %d rounds", headerCount, modelCount, inheritedCount, roundCount)
	return roundCount, headerCount, modelCount, inheritedCount
}

func TestNoInterleavingOfProcessesSignsTwoHeaders(t *testing.T) {
	t.Parallel()
	if roundCount, headerCount, _, _ := runInterleavings(t, true); 10*headerCount < roundCount {
		t.Errorf("expected a header in at least a tenth of the rounds")
	}
}

func TestNoInterleavingOfProcessesSignsTwoModels(t *testing.T) {
	t.Parallel()
	if roundCount, _, modelCount, inheritedCount := runInterleavings(t, false); 10*inheritedCount < roundCount || modelCount == inheritedCount {
		t.Errorf("expected an inherited model in at least a tenth of the rounds, and other models too")
	}
}

func TestNoInterleavingOfProcessesSignsTwiceWithoutSessions(t *testing.T) {
	t.Parallel()
	for _, copiesRunningNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("copiesRunningNodes=", copiesRunningNodes), func(t *testing.T) {
			t.Parallel()
			// A copy of a running node skips rounds as after a crash.
			roundsPerModel := map[bool]int{false: 10, true: 20}[copiesRunningNodes]
			if roundCount, _, modelCount, _ := runInterleavings(t, copiesRunningNodes, useVersionWithoutSessions); roundsPerModel*modelCount < roundCount {
				t.Errorf("expected a model in at least one of %d rounds", roundsPerModel)
			}
		})
	}
}

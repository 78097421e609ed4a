package signer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/signing"
)

// directory is a data directory of participant 0. headers is its WAL, by round.
type directory struct {
	record  *Record
	headers map[uint64]*certificate.Header
	lockID  string
	process *scheduledProcess
}

// scheduledProcess runs only when the schedule picks it, so it can be frozen at any step and for any number of rounds.
type scheduledProcess struct {
	*Signer
	calls []machine.Call
}

// interleaving is an adversary that controls the order of all steps, full node 6 if there is one, and which registration a round decides. No peer
// ever receives a header, and no process a message, so only the decisions and the replies can prevent a second header.
type interleaving struct {
	*cluster
	directories []*directory
	decisions   []certificate.Decision
	signed      map[uint64]bool
	// registrations holds all that have reached any peer in the open round.
	registrations []certificate.Registration
}

func (v *interleaving) addDirectory(record *Record, headers map[uint64]*certificate.Header) {
	d := &directory{record: record, headers: map[uint64]*certificate.Header{}, lockID: fmt.Sprint(v.random.Uint64())}
	for round, header := range headers {
		d.headers[round] = header
	}
	if v.directories = append(v.directories, d); len(v.directories) > 3 {
		index := v.random.IntN(3)
		v.directories = slices.Delete(v.directories, index, index+1)
	}
}

func (v *interleaving) openRound(d *directory) {
	round := d.process.head.CertifiedRound + 1
	d.process.OpenRound(Round{Number: round, OwnHeader: d.headers[round]})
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

// runStep reports false if the key has signed a second header in a round.
func (v *interleaving) runStep() bool {
	d := v.directories[v.random.IntN(len(v.directories))]
	switch p, draw := d.process, v.random.IntN(100); {
	case draw < 2:
		decision := v.decideRound()
		decision.Sessions[0] = v.head.Sessions.Get(0)
		if index := v.random.IntN(len(v.registrations) + 1); index < len(v.registrations) {
			decision.Sessions[0] = v.registrations[index].Session
		}
		v.decisions, v.registrations = append(v.decisions, decision), nil
		v.certifyRound(decision)
	case draw < 3:
		v.addDirectory([]*Record{nil, v.newFirstRecord()}[v.random.IntN(2)], nil)
	case draw < 6:
		v.addDirectory(d.record, d.headers)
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
	case draw < 25 && p.head.CertifiedRound < v.head.CertifiedRound:
		decision := v.decisions[p.head.CertifiedRound]
		p.HandleDecision(v.Config, decision)
		p.Follow(v.Now(), catchup.Head{Config: v.Config, CertifiedRound: decision.Statement.Round, Sessions: decision.Sessions}, catchup.StateCurrent)
		v.openRound(d)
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
				return false
			}
			v.signed[header.Round], d.headers[header.Round] = true, &header
		}
	}
	return true
}

func TestNoInterleavingOfProcessesSignsTwoHeaders(t *testing.T) {
	seedCount, roundCount, headerCount := uint64(1000), 0, 0
	if testing.Short() {
		seedCount = 200
	}
	for seed := range seedCount {
		// A full node with two processes counts against f.
		v := &interleaving{cluster: newCluster(t, 4+3*int(seed%2), 0), signed: map[uint64]bool{}}
		v.random = rand.New(rand.NewPCG(seed, 0))
		v.addDirectory(v.newFirstRecord(), nil)
		for step := range 600 {
			if !v.runStep() {
				t.Fatalf("seed %d, step %d: the key has signed a second header", seed, step)
			}
		}
		roundCount, headerCount = roundCount+len(v.decisions), headerCount+len(v.signed)
	}
	if t.Logf("%d headers in %d rounds", headerCount, roundCount); 10*headerCount < roundCount {
		t.Errorf("expected a header in at least a tenth of the rounds")
	}
}

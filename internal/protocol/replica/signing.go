package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// restoreSigner repeats the checks of stored decisions that a crash may have interrupted.
func (r *Replica) restoreSigner(state SignerState) error {
	r.initialWALRound = state.LastWALRound
	if state.Record != nil && state.Record.Participant != nil && r.roster.IsMember && !r.hasHadNumber(*state.Record.Participant) {
		return fmt.Errorf("the data directory belongs to participant %d, but the key is that of participant %d",
			*state.Record.Participant, r.roster.Self)
	}
	if r.options.Recovery == signer.RecoveryForceSigning {
		r.logger.Warn("the operator has ended the abstention; the node may contradict its earlier signatures")
	}
	r.signer = r.options.Factory.NewSigner(r.now, signer.Options{
		Key: r.options.Key, Head: r.head, Record: state.Record, LastWALRound: state.LastWALRound,
		Recovery: r.options.Recovery, LockID: r.options.LockID, ConfirmStart: r.options.ConfirmStart, Tuning: r.timing,
		Random: r.options.Random,
	})
	for round := min(state.LastWALRound, r.head.GetDecidedRound()); round <= r.head.GetDecidedRound(); round++ {
		if decision, err := r.storage.GetDecision(round); err == nil {
			r.signer.HandleDecision(r.storage.GetConfig(round), decision)
		}
	}
	return nil
}

// hasHadNumber reports whether the node's lab is or was participant. A lab that is removed and added again keeps its key
// but not its number, and one whose key is replaced keeps its number.
func (r *Replica) hasHadNumber(participant genesis.Participant) bool {
	if int(participant) >= len(r.head.Config.Members) && r.head.CertifiedRound+1 < r.initialWALRound {
		return true // The archive lacks the round that has assigned participant.
	}
	numbers := []genesis.Participant{r.roster.Self}
	for config := r.head.Config; !slices.Contains(numbers, participant); config = r.storage.GetConfig(config.FirstRound - 1) {
		// The entry of a removed member stays in the roster.
		for index, member := range config.Members {
			hasSameKey := func(number genesis.Participant) bool {
				return config.IsActive(number) && config.Members[number].PublicKey == member.PublicKey
			}
			if member.Removed && slices.ContainsFunc(numbers, hasSameKey) {
				numbers = append(numbers, genesis.Participant(index))
			}
		}
		if config.FirstRound <= 1 {
			break
		}
	}
	return slices.Contains(numbers, participant)
}

// advanceSigner holds the signer's output back until its record is durable, and meanwhile takes no further one.
func (r *Replica) advanceSigner() {
	r.signer.Follow(r.now, r.head, r.catchUp.GetState())
	// Also without a disk, or the process would keep taking the links of its replacement.
	if r.ready.Stop = r.signer.GetStopCause(); r.diskFailure != nil && r.unsavedSigner != nil {
		return
	}
	var ready signer.Ready
	if unsaved := machine.Take(&r.unsavedSigner); unsaved != nil {
		ready = *unsaved
	} else {
		ready = machine.Advance(r.signer, r.now)
	}
	if record := ready.Record; record != nil {
		if !r.checkWrite("store the signer record", r.head.CertifiedRound+1, r.storage.SaveSignerRecord(*record)) {
			r.unsavedSigner = new(ready)
			return
		}
	}
	r.addOutput(&ready.Output)
	r.links.mayDial = r.links.mayDial && !ready.SuspendDialing || ready.MayDialNeighbors
	if r.canRaisePermission() {
		r.raisePermission(r.signer.GetPermission())
	}
}

// raisePermission starts what permission adds to that of the open round.
func (r *Replica) raisePermission(permission signer.Permission) {
	round := r.round
	previous := round.permission
	// After an abstention, the signer's header may be that of another process.
	header := r.signer.GetOwnHeader()
	if permission == signer.PermitModel {
		header = nil
	}
	if previous == signer.PermitNothing && !r.openTransfer(header) {
		return
	}
	if round.permission = permission; permission == signer.PermitModel {
		round.consensus.InheritNotes()
	}
	if round.consensus != nil && previous < signer.PermitNotes {
		r.aggregation.SetSigning(r.now, round.Round, true)
		round.consensus.EnableNotes()
		if round.Round == 1 {
			r.publishNote(gossip.NoteOnline, nil)
		}
	}
	if round.consensus != nil && permission >= signer.PermitEvents {
		round.consensus.EnableSigning()
	}
	if header != nil && previous == signer.PermitNothing {
		r.releaseHeader(*header)
		r.DepositKey(r.now, round.Round)
	}
}

// releaseHeader takes a durable own header to the DAG: in an own event, or else through the neighbours.
func (r *Replica) releaseHeader(header certificate.Header) {
	round := r.round
	if round.consensus != nil {
		r.logIgnoredInput("own header", round.consensus.AddHeader(r.now, header))
	}
	if round.consensus == nil || round.permission < signer.PermitEvents {
		r.catchUp.DeliverHeader(r.now, header, r.getTimeToDeadline())
	}
}

// PrepareRegistrationSync must follow ServeCall on machine.ChannelSigner before any other call. Its result must succeed before
// the reply leaves, so that no power loss or failed write hides the caller's registration from a second process. The driver
// first takes the inputs that are waiting, which then share the fsync.
func (r *Replica) PrepareRegistrationSync() func(now time.Duration) error {
	servingRound := r.round
	return func(now time.Duration) error {
		if r.now = now; r.round != nil && r.round.gossip != nil {
			r.advanceGossip(r.round)
		}
		// A round that has reopened has only the records of its WAL, which may lack the registration.
		if r.diskFailure != nil || r.mustDropRounds() || servingRound != nil && servingRound != r.round {
			return errors.New("the node cannot store a registration now")
		}
		return nil
	}
}

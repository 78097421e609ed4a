package consensus

import (
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

// Author holds a full node's key for one round. It signs all of the node's events, notes and decision statements.
type Author interface {
	// SetEnabled switches signing on or off. It is off at first.
	SetEnabled(isEnabled bool)
	// Revoke switches signing off until Reinstate, regardless of SetEnabled.
	Revoke()
	Reinstate()
	MaySign() bool
	// The remaining methods require MaySign. AddEvent signs draft and admits it to graph.
	Sign(message signing.Message) signing.Signature
	NewTicket(context certificate.RoundContext, self genesis.Participant) certificate.Ticket
	AddEvent(graph *dag.Graph, draft dag.Draft)
}

type keyAuthor struct {
	key                  *signing.PrivateKey
	isEnabled, isRevoked bool
}

// NewAuthor returns the Author that signs with key.
func NewAuthor(key *signing.PrivateKey) Author { return &keyAuthor{key: key} }

func (a *keyAuthor) SetEnabled(isEnabled bool) { a.isEnabled = isEnabled }

func (a *keyAuthor) Revoke() { a.isRevoked = true }

func (a *keyAuthor) Reinstate() { a.isRevoked = false }

func (a *keyAuthor) MaySign() bool { return a.isEnabled && !a.isRevoked }

func (a *keyAuthor) Sign(message signing.Message) signing.Signature { return a.key.Sign(message) }

func (a *keyAuthor) NewTicket(context certificate.RoundContext, self genesis.Participant) certificate.Ticket {
	return context.NewTicket(self, a.key)
}

func (a *keyAuthor) AddEvent(graph *dag.Graph, draft dag.Draft) {
	event, err := graph.AddTrusted(graph.Sign(draft, a.key))
	if err != nil || !event.FirstBranch {
		panic(fmt.Sprintf("own event %d in round %d does not extend the own chain: %v", draft.SelfParent.GetHeight()+1, graph.Round, err))
	}
}

// GetAuthor returns the holder of the node's key.
func (r *Round) GetAuthor() Author { return r.author }

// EnableSigning lets the Round sign.
func (r *Round) EnableSigning() {
	r.author.SetEnabled(true)
	r.isWithholdingEvents, r.hasInput = false, true
}

// EnableNotes lets the Round sign notes, but no events until EnableSigning.
func (r *Round) EnableNotes() {
	r.author.SetEnabled(true)
	r.isWithholdingEvents = true
}

// InheritNotes is EnableNotes for a process that the round's certified decision names in place of its predecessor. The
// events and notes of that one then revoke nothing, and the Round continues its streams.
func (r *Round) InheritNotes() {
	r.inheritsNotes = true
	r.author.Reinstate()
	r.EnableNotes()
}

func (r *Round) mayEmit() bool { return r.author.MaySign() && !r.isWithholdingEvents }

// DisableSigning makes the Round only observe, until EnableSigning.
func (r *Round) DisableSigning() { r.author.SetEnabled(false) }

// ReportUnknownOwnNote is ReportUnknownOwnMessage for a durable note. Notes are no evidence, so the override adopts
// them at any time.
func (r *Round) ReportUnknownOwnNote() {
	if !r.options.AdoptOwnEvents {
		r.ReportUnknownOwnMessage()
	}
}

// ReportUnknownOwnMessage says that a peer has an event or note by this node's key that the WAL lacks.
func (r *Round) ReportUnknownOwnMessage() {
	isAdopting := r.options.AdoptOwnEvents && !r.author.MaySign()
	if r.hasUnknownOwnEvent || isAdopting || r.inheritsNotes {
		return
	}
	r.hasUnknownOwnEvent = true
	r.author.Revoke()
	r.appendRecord([]byte{recordUnknownOwnEvent})
}

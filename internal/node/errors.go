package node

import (
	"errors"

	"github.com/jinhollow/jinhollow/internal/modelstore"
)

// Errors of the query and publish methods. They are returned wrapped, with the
// round and the cause in the message.
var (
	// ErrNotFound: the round has no certified decision or model yet.
	ErrNotFound = errors.New("not certified yet")
	// ErrPruned: retention has deleted the model.
	ErrPruned = modelstore.ErrPruned
	// ErrModelUnavailable: the model is certified, but the node is still fetching it or no peer has replaced a damaged file.
	ErrModelUnavailable = modelstore.ErrUnavailable
	// ErrRecoveryRefused: the round is not stalled in a way that the operator's command may safely end.
	ErrRecoveryRefused = errors.New("recovery refused")
	// ErrLate: the deadline of the round has passed.
	ErrLate = errors.New("update is late")
	// ErrRoundNotOpen: the round is later than the open round, or the node does
	// not hold its base model yet.
	ErrRoundNotOpen = errors.New("round is not open")
	// ErrAlreadyPublished: the node has signed a different update for the round.
	ErrAlreadyPublished = errors.New("a different update is already published")
	// ErrNotSigning: the node abstains, has a failed disk, or is not a member.
	ErrNotSigning = errors.New("node is not signing")
	// ErrBanned: the lab is banned in the round.
	ErrBanned = errors.New("update refused")
	// ErrNotCurrent: the answer needs the latest state, and the node has not confirmed that it has that.
	ErrNotCurrent = errors.New("the node is not current")
	// ErrInvalidUpdate: the body is not a valid update of the model's tensors.
	// The error also wraps the error of the reader or decoder.
	ErrInvalidUpdate = errors.New("invalid update")
	// ErrInvalidChange: a proposal or approval does not apply to the current configuration, or the node is not a full node.
	ErrInvalidChange = errors.New("invalid change")
	// ErrClosed: the node has shut down.
	ErrClosed = errors.New("node is closed")
)

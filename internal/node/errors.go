package node

import (
	"errors"

	"github.com/jinhollow/jinhollow/internal/modelstore"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// Errors of the query and publish methods. They are returned wrapped, with the
// round and the cause in the message.
var (
	// ErrNotFound: the round has no certified decision or model yet, or the node is still fetching it.
	ErrNotFound = errors.New("not available yet")
	// ErrPruned: retention has deleted the model.
	ErrPruned = modelstore.ErrPruned
	// ErrModelUnavailable: the model is certified, but no peer has replaced a damaged file.
	ErrModelUnavailable = modelstore.ErrUnavailable
	// ErrInvalidCheckpoint: a file is not the certified checkpoint of its round.
	ErrInvalidCheckpoint = modelstore.ErrInvalidCheckpoint
	// ErrRecoveryRefused: the round is not stalled in a way that the operator's command may safely end.
	ErrRecoveryRefused = errors.New("recovery refused")
	// The causes for which package replica refuses an update.
	ErrLate             = replica.ErrLate
	ErrRoundNotOpen     = replica.ErrRoundNotOpen
	ErrAlreadyPublished = replica.ErrAlreadyPublished
	ErrNotSigning       = replica.ErrNotSigning
	ErrBanned           = replica.ErrBanned
	// ErrNotCurrent: the answer needs the latest state, and the node has not confirmed that it has that.
	ErrNotCurrent = errors.New("the node is not current")
	// ErrInvalidUpdate: the body is not a valid update of the model's tensors.
	// The error also wraps the error of the reader or decoder.
	ErrInvalidUpdate = errors.New("invalid update")
	// ErrInvalidChange: a proposal or approval does not apply to the current configuration, or the node is not a full node.
	ErrInvalidChange = errors.New("invalid change")
	// ErrProposalsUnreadable: a read error may hide pending proposals.
	ErrProposalsUnreadable = errors.New("the node may have stored proposals")
	// ErrClosed: the node has shut down.
	ErrClosed = errors.New("node is closed")
)

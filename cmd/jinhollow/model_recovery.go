package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/signing"
)

// catchUpTimeout bounds the wait for a node that is behind, and so may not know the last rollback.
const catchUpTimeout = 10 * time.Second

type modelListCommand struct {
	clientFlags
	outputFlags
}

func (c *modelListCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	var models api.Models
	if err := client.GetJSON(ctx, "/v1/models", &models); err != nil {
		return err
	}
	return c.printResult(models, fmt.Sprintf("rounds whose model this node keeps: %v\n", models.Rounds))
}

type modelRollbackCommand struct {
	Round uint64 `arg:"" help:"The round to whose model the run returns. model list shows the choices."`
	Again bool   `help:"Propose the rollback although the last one was to the same round."`
	clientFlags
	outputFlags
}

func (c *modelRollbackCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	hash, err := getModelHash(ctx, client, c.Round)
	if err != nil {
		return err
	}
	text, err := genesis.Amendment{Rollback: &genesis.Rollback{Round: c.Round, ModelHash: hash}}.Encode()
	if err != nil {
		return err
	}
	proposal, err := c.approveRollback(ctx, client, string(text))
	if err != nil {
		return err
	}
	return c.printResult(proposal, formatProposal(proposal))
}

// approveRollback keeps a command that comes after the quorum's from proposing the same rollback once more.
func (c *modelRollbackCommand) approveRollback(ctx context.Context, client *api.Client, amendment string) (api.Proposal, error) {
	proposals, err := client.ListProposals(ctx)
	// If the node cannot read its proposals, Propose approves a pending rollback too.
	if err != nil && api.GetErrorCode(err) != api.CodeUnavailable {
		return api.Proposal{}, err
	}
	for _, proposal := range proposals {
		// Unlike Propose, this fails if the proposal has taken effect meanwhile.
		if proposal.Amendment == amendment {
			return client.Approve(ctx, proposal.Digest)
		}
	}
	status, err := client.WaitForStatus(ctx, 1, catchUpTimeout)
	if err != nil {
		return api.Proposal{}, err
	}
	if !status.Current {
		return api.Proposal{}, fmt.Errorf("the node is not current, and may lack a rollback after round %d; repeat the command", status.DecidedRound)
	}
	if status.LastRollbackUnknown && !c.Again {
		return api.Proposal{}, fmt.Errorf("the node cannot read its archive, which may have a rollback to round %d; repeat the command", c.Round)
	}
	if last := status.LastRollback; last != nil && last.TargetRound == c.Round && !c.Again {
		return api.Proposal{}, inputErrorf("round %d has already rolled the model back to round %d; --again proposes to discard the training since then too",
			last.AgreedRound, last.TargetRound)
	}
	return client.Propose(ctx, amendment)
}

func getModelHash(ctx context.Context, client *api.Client, round uint64) (signing.Hash, error) {
	if round == 0 {
		network, err := client.GetNetwork(ctx)
		return network.Model.InitialHash, err
	}
	document, err := client.GetRound(ctx, round, 0)
	if err != nil {
		return signing.Hash{}, err
	}
	if document.ModelHash == nil {
		return signing.Hash{}, fmt.Errorf("the model of round %d is not certified yet", round)
	}
	return *document.ModelHash, nil
}

// recoveryFlags are those of the commands that end the stall of a decided round.
type recoveryFlags struct {
	Round uint64 `arg:"" help:"The stalled round, as status shows it."`
	clientFlags
	outputFlags
}

func (f *recoveryFlags) startRecovery(ctx context.Context, action, message string) error {
	client, err := f.newClient()
	if err != nil {
		return err
	}
	var result any
	if err := client.SendJSON(ctx, http.MethodPost, fmt.Sprintf("/v1/models/%d/%s", f.Round, action), nil, &result); err != nil {
		return err
	}
	return f.printResult(result, message)
}

type modelRecomputeCommand struct{ recoveryFlags }

func (c *modelRecomputeCommand) Run(ctx context.Context) error {
	return c.startRecovery(ctx, "recompute", fmt.Sprintf("the node computes the model of round %d again, and signs the result\n", c.Round))
}

type modelSkipCommand struct{ recoveryFlags }

func (c *modelSkipCommand) Run(ctx context.Context) error {
	return c.startRecovery(ctx, "skip", fmt.Sprintf("the node requests that round %d leave the model unchanged; that takes the requests of more than two-thirds of the full nodes\n", c.Round))
}

package chain

import (
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
)

// loadHead returns the end of the archived chain. The transition log and the bans file are shortcuts. If the
// last certificates do not confirm them, it replays the archive up to its first gap, and catch-up supplies the rest.
func loadHead(fileSystem store.FS, archive *store.Archive, genesisConfig *genesis.Config) (*Head, error) {
	head, err := loadLastCertifiedHead(fileSystem, archive, genesisConfig)
	if errors.Is(err, store.ErrNotFound) {
		head, err = newGenesisHead(genesisConfig), nil
	}
	if err != nil {
		return nil, err
	}
	loadedBans := head.Bans
	if head, err = replayArchive(archive, head); !errors.Is(err, store.ErrNotFound) {
		return nil, err
	}
	return head, saveChangedBans(fileSystem, loadedBans, head)
}

// loadLastCertifiedHead returns store.ErrNotFound if anything is missing that it needs.
func loadLastCertifiedHead(fileSystem store.FS, archive *store.Archive, genesisConfig *genesis.Config) (*Head, error) {
	head, round := newGenesisHead(genesisConfig), archive.GetLastModelRound()
	decision, err := archive.GetDecision(round)
	if err != nil {
		return nil, err
	}
	model, err := archive.GetModel(round)
	if err != nil {
		return nil, err
	}
	for _, transition := range archive.ListTransitions(round + 1) {
		if transition.Statement.ConfigDigest != head.Config.Digest {
			break
		}
		if head.Config, err = transition.Verify(head.Config); err != nil {
			return nil, fmt.Errorf("archived transition: %w", err)
		}
		head.configs = append(head.configs, head.Config)
	}
	statement := decision.Statement
	head.Bans = readBansFile(fileSystem)
	if head.Config.Digest != statement.NextConfigDigest || head.Bans.Digest(genesisConfig.NetworkID) != statement.BansDigest {
		return nil, fmt.Errorf("the config or the bans after round %d are %w", round, store.ErrNotFound)
	}
	head.CertifiedRound, head.ModelHash, head.Sessions = round, model.Statement.ModelHash, decision.Sessions
	head.PreviousDigest, head.Seed, head.PeriodState = statement.Digest(), statement.GetNextSeed(), statement.NextPeriodState.Value
	head.Activity = statement.Activity.Advance(head.GetConfig(round), head.Config)
	return head, nil
}

// replayArchive advances head until a read fails, and restores the transitions on the way.
func replayArchive(archive *store.Archive, head *Head) (*Head, error) {
	for {
		decision, err := archive.GetDecision(head.CertifiedRound + 1)
		if err != nil {
			return head, err
		}
		if err := head.checkExtendedBy(decision); err != nil {
			return head, fmt.Errorf("the archive is not that of network %s: %w", head.Config.NetworkID, err)
		}
		if decision.Amendment != "" {
			if err := decision.Verify(head.Config); err != nil {
				return head, fmt.Errorf("archived transition: %w", err)
			}
			if err := archive.PutTransition(decision.Transition()); err != nil {
				return head, err
			}
		}
		head.Decision = &decision
		model, err := archive.GetModel(decision.Statement.Round)
		if err != nil {
			return head, err
		}
		head = head.advance(model)
	}
}

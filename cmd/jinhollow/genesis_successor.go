package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/huggingface"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/node/addressbook"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

type genesisSuccessorCommand struct {
	Directory string                         `arg:"" help:"A new directory for this lab's node in the successor run."`
	Remove    []genesis.Participant          `placeholder:"PARTICIPANT" help:"Leave out a lab."`
	Promote   map[genesis.Participant]string `placeholder:"PARTICIPANT=HOST:PORT" help:"Make a lab a full node at this address."`
	Add       []string                       `placeholder:"ENTRY" sep:"none" help:"Add the lab of this public entry file. Repeatable."`
	Set       map[string]string              `placeholder:"KEY=VALUE" help:"Change a setting. Repeatable."`
	Round     *uint64                        `placeholder:"ROUND" help:"Start from the model after this round (default: the last one of a stalled or ended run)."`
	NetworkID signing.Hash                   `name:"network-id" placeholder:"HASH" help:"Fail unless the successor has this network id, which another survivor has printed."`
	Config    string                         `short:"c" required:"" env:"JINHOLLOW_CONFIG" placeholder:"FILE" help:"The node.toml of this lab's running node."`
	outputFlags
}

const (
	// joiningDirectoryName is the directory with the public entries of successor.joining.
	joiningDirectoryName = "joining"
	// successorTimeout covers the dial timeouts after which a node that has just started knows which full nodes are gone.
	successorTimeout      = 30 * time.Second
	successorPollInterval = 250 * time.Millisecond
)

// successor holds the inputs of a successor's genesis file. They are the same at every survivor.
type successor struct {
	predecessor api.Network
	round       uint64
	recipe      []byte
	// participants maps the predecessor's numbers to those in members.
	participants map[genesis.Participant]genesis.Participant
	members      []genesis.Member
	// joining holds the light nodes that did not count yet. As founders they would count at once, and could prevent every step.
	joining map[genesis.Participant]genesis.Member
}

// Run needs no quorum, and changes nothing in the running node.
func (c *genesisSuccessorCommand) Run(ctx context.Context) (err error) {
	previousConfig, err := node.LoadConfigFile(c.Config)
	if err != nil {
		return inputError{err}
	}
	client, err := clientFlags{Config: c.Config}.newClient()
	if err != nil {
		return err
	}
	next, err := c.readPredecessor(ctx, client)
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.Directory, 0o700); err != nil {
		return inputError{err}
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(c.Directory))
		}
	}()
	checkpointPath, recipePath := filepath.Join(c.Directory, "initial.checkpoint"), filepath.Join(c.Directory, "recipe")
	if err := cmp.Or(next.downloadCheckpoint(ctx, client, checkpointPath), createFile(recipePath, next.recipe, publicFileMode)); err != nil {
		return err
	}
	text, err := next.encodeGenesis(checkpointPath, parseSettingValues(c.Set))
	if err != nil {
		return err
	}
	config, err := genesis.Parse(text)
	if err != nil {
		return inputErrorf("the successor's roster or settings: %w", err)
	}
	if !c.NetworkID.IsZero() && c.NetworkID != config.NetworkID {
		return inputErrorf("the successor of round %d has network id %s, expected %s; all survivors need the same flags and --round", next.round, config.NetworkID, c.NetworkID)
	}
	nodeConfig, files, err := next.buildNodeFiles(*previousConfig, text)
	if err != nil {
		return err
	}
	if err := next.writeJoiningEntries(filepath.Join(c.Directory, joiningDirectoryName)); err != nil {
		return err
	}
	initializer := initCommand{Directory: c.Directory, Model: []string{checkpointPath}, Recipe: recipePath}
	if err := initializer.writeFiles(nodeConfig, files, config); err != nil {
		return err
	}
	if err := errors.Join(next.saveAddressHints(filepath.Join(c.Directory, nodeConfig.DataDirectory)), os.Remove(checkpointPath), os.Remove(recipePath)); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "The successor starts from the model after round %d. Compare its network id with the other survivors'. "+
		"Then stop the old node, and start: jinhollow node --config %s\n", next.round, filepath.Join(c.Directory, configFileName))
	return printGenesis(c.outputFlags, config)
}

func (c *genesisSuccessorCommand) readPredecessor(ctx context.Context, client *api.Client) (next successor, err error) {
	if c.Round != nil {
		next.round = *c.Round
	} else if next.round, err = c.findLastRound(ctx, client); err != nil {
		return next, err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return next, err
	}
	if next.predecessor, err = client.GetNetwork(ctx); err != nil {
		return next, err
	}
	if err := c.buildRoster(&next); err != nil {
		return next, err
	}
	self := *cmp.Or(status.Participant, new(genesis.Participant(genesis.MaxMembers)))
	_, isJoining := next.joining[self]
	if _, survives := next.participants[self]; !survives && !isJoining {
		return next, inputErrorf("this node's lab is not in the successor's roster")
	}
	if scheduled := next.predecessor.NextRecipe; scheduled != nil {
		fmt.Fprintf(os.Stderr, "warning: the recipe that is scheduled for round %d needs a new vote\n", scheduled.FirstRound)
	}
	if next.predecessor.Model.RecipeBytes > 0 {
		next.recipe, err = client.GetRecipe(ctx)
		if hash := signing.Sum(next.recipe); err == nil && hash != next.predecessor.RecipeHash {
			err = fmt.Errorf("the downloaded recipe has hash %s, expected %s", hash, next.predecessor.RecipeHash)
		}
	}
	return next, err
}

// findLastRound returns the last certified round of a stalled or ended run. A node that has just started looks stalled too, so
// it must hold that round's model, and another full node must confirm that no later round is certified.
func (c *genesisSuccessorCommand) findLastRound(ctx context.Context, client *api.Client) (uint64, error) {
	for startTime := time.Now(); ; {
		elapsed := time.Since(startTime)
		status, err := client.GetStatus(ctx)
		if err != nil {
			return 0, err
		}
		if status.Phase == string(node.PhaseEnded) {
			return status.FinalizedRound, nil
		} else if status.Membership != node.Member {
			return 0, inputErrorf("this node's lab is not in the successor's roster: %s", status.StallReason)
		} else if status.StallReason == "" {
			return 0, inputErrorf("the run is neither stalled nor ended, so the survivors could start from different rounds; pass --round %d", status.FinalizedRound)
		}
		isBehind, err := isBehindCertificates(ctx, client, status)
		if err != nil {
			return 0, err
		}
		network, err := client.GetNetwork(ctx)
		if err != nil {
			return 0, err
		}
		fullCount, survivorCount := c.countFullNodes(network.Members, *status.Participant)
		isStalled := status.Phase == string(node.PhaseStalled) || 3*len(status.WaitingFor) >= fullCount
		if !isBehind && survivorCount == 0 && c.NetworkID.IsZero() {
			return 0, inputErrorf("no other full node survives to confirm that round %d is the last; "+
				"compare the survivors' finalized rounds in `jinhollow status`, and pass --round", status.FinalizedRound)
		}
		// --network-id names the round.
		isConfirmed := status.SecondsSinceConfirmation < elapsed.Seconds() || !c.NetworkID.IsZero()
		if !isBehind && isStalled && isConfirmed {
			return status.FinalizedRound, nil
		}
		if elapsed > successorTimeout && isBehind {
			return 0, fmt.Errorf("the node is still catching up from round %d: %s", status.FinalizedRound, status.StallReason)
		} else if elapsed > successorTimeout {
			return 0, fmt.Errorf("no other full node has confirmed within %v that the run is stalled after round %d: %s; "+
				"the other survivors' old nodes are down or behind, so start them, or agree with them on --round", successorTimeout, status.FinalizedRound, status.StallReason)
		}
		if !parallel.Sleep(ctx, successorPollInterval) {
			return 0, ctx.Err()
		}
	}
}

// isBehindCertificates reports whether the node has the certificate of a later model than the one that it holds.
func isBehindCertificates(ctx context.Context, client *api.Client, status api.Status) (bool, error) {
	if status.DecidedRound != status.FinalizedRound+1 {
		return status.DecidedRound > status.FinalizedRound, nil
	}
	document, err := client.GetRound(ctx, status.DecidedRound, 0)
	return document.ModelHash != nil, err
}

// countFullNodes counts those of members, and those of them that the successor keeps besides self.
func (c *genesisSuccessorCommand) countFullNodes(members []genesis.Member, self genesis.Participant) (fullCount, survivorCount int) {
	for index, member := range members {
		if participant := genesis.Participant(index); member.Full && !member.Removed {
			if fullCount++; !slices.Contains(c.Remove, participant) && participant != self {
				survivorCount++
			}
		}
	}
	return fullCount, survivorCount
}

func (c *genesisSuccessorCommand) buildRoster(next *successor) error {
	members := slices.Clone(next.predecessor.Members)
	isMember := func(participant genesis.Participant) bool {
		return participant < genesis.Participant(len(members)) && !members[participant].Removed
	}
	for _, participant := range c.Remove {
		if !isMember(participant) {
			return inputErrorf("--remove: participant %d is not in the roster", participant)
		}
		members[participant].Removed = true
	}
	for participant, address := range c.Promote {
		if !isMember(participant) {
			return inputErrorf("--promote: participant %d is not in the successor's roster", participant)
		}
		members[participant].Full, members[participant].Address = true, address
	}
	next.participants, next.joining = map[genesis.Participant]genesis.Participant{}, map[genesis.Participant]genesis.Member{}
	var inactive []string
	for index, member := range members {
		switch lab := next.predecessor.Activity.Get(genesis.Participant(index)); {
		case member.Removed:
		case lab.IsJoining && !member.Full:
			next.joining[lab.Participant] = member
		default:
			next.participants[lab.Participant], next.members = genesis.Participant(len(next.members)), append(next.members, member)
			if lab.IsInactive && !member.Full {
				inactive = append(inactive, fmt.Sprint(index))
			}
		}
	}
	if len(inactive) > 0 {
		fmt.Fprintf(os.Stderr, "warning: inactive labs count in the successor's thresholds again; --remove %s leaves them out\n", strings.Join(inactive, ","))
	}
	added, err := loadEntries(c.Add)
	next.members = append(next.members, added...)
	return cmp.Or(err, checkWeightsDeclared(members, added))
}

func (s successor) writeJoiningEntries(directory string) error {
	if len(s.joining) == 0 {
		return nil
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	for participant, member := range s.joining {
		entry, err := toml.Marshal(member)
		if err := cmp.Or(err, createFile(filepath.Join(directory, fmt.Sprintf("%04d.toml", participant)), entry, publicFileMode)); err != nil {
			return err
		}
	}
	fmt.Fprintf(os.Stderr, "The %d joining labs are not founders. Add them to the running successor with: jinhollow roster propose --add %s\n", len(s.joining), directory)
	return nil
}

func (s successor) downloadCheckpoint(ctx context.Context, client *api.Client, path string) error {
	checkpoint, err := downloadModel(ctx, client, s.predecessor.Model, s.round, 0, model.CertifiedModel.CopyCheckpointFile)
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	_, err = replaceFile(path, checkpoint)
	return err
}

// encodeGenesis returns the text of the genesis file. Its first line names the predecessor, and so is part of the network id.
func (s successor) encodeGenesis(checkpointPath string, overrides map[string]any) ([]byte, error) {
	file := genesis.File{Name: s.predecessor.Name, Settings: s.predecessor.Settings, Members: s.members}
	file.Settings.State, file.Settings.ProtocolVersion = genesis.Running, genesis.ProtocolVersion
	file.Settings.HolderSampling, file.Settings.Audit.Version1Thresholds = false, genesis.Version1Thresholds{}
	if err := cmp.Or(file.Settings.Override(overrides), file.Settings.Validate()); err != nil {
		return nil, inputErrorf("--set: %w", err)
	}
	files, err := huggingface.OpenModel([]string{checkpointPath}, nil)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	options := model.ImportOptions{
		ProtocolVersion: genesis.ProtocolVersion, CountFragments: func([]genesis.Tensor, int) (int, error) { return file.Settings.GetFragmentCount(), nil },
	}
	imported, err := model.ImportInitialModel(showProgress(files.NewReader(), "read", 0), options)
	if err != nil {
		return nil, err
	}
	if file.Model, err = imported.Describe(genesis.ProtocolVersion, s.recipe); err != nil {
		return nil, err
	}
	text, err := file.Encode()
	return append(fmt.Appendf(nil, "# The successor of network %s after its round %d.\n", s.predecessor.NetworkID, s.round), text...), err
}

// buildNodeFiles is initCommand.buildFiles for a node that keeps the key, the addresses and the API credentials of config.
func (s successor) buildNodeFiles(config node.ConfigFile, genesisText []byte) (_ *node.ConfigFile, files map[string][]byte, err error) {
	config.GenesisFile, config.DataDirectory, config.BootstrapFile = "genesis.toml", "data", ""
	if config.KeyFile, err = filepath.Abs(config.KeyFile); err != nil {
		return nil, nil, err
	}
	files = map[string][]byte{config.GenesisFile: genesisText}
	for name, path := range map[string]*string{
		"api.token": &config.APITokenFile, node.DefaultReadTokenFile: &config.APIReadTokenFile, node.DefaultVoteTokenFile: &config.APIVoteTokenFile,
		"api.crt": &config.APICertificateFile, "api.key": &config.APIKeyFile,
	} {
		if *path == "" {
			continue
		}
		content, err := input.ReadFile(*path, input.MaxTextBytes)
		if err == nil {
			files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) || name != node.DefaultReadTokenFile && name != node.DefaultVoteTokenFile { // These two are optional.
			return nil, nil, inputError{err}
		}
		*path = name
	}
	config.PeerAddresses = s.selectPeerAddresses(config.PeerAddresses)
	return &config, files, nil
}

// selectPeerAddresses renumbers the operator's overrides.
func (s successor) selectPeerAddresses(overrides map[genesis.Participant]string) map[genesis.Participant]string {
	overridden := map[genesis.Participant]string{}
	for _, move := range s.listMoves(func(previous genesis.Participant) bool { return overrides[previous] != "" }) {
		overridden[move.Participant] = move.Address
	}
	return overridden
}

// listMoves returns, without signatures, the addresses of the selected survivors that differ from the roster's.
func (s successor) listMoves(isSelected func(previous genesis.Participant) bool) (moves []addressbook.Record) {
	for previous, address := range s.predecessor.Addresses {
		participant, survives := s.participants[previous]
		if rosterAddress := s.predecessor.Members[previous].Address; survives && isSelected(previous) && s.members[participant].Address == rosterAddress {
			moves = append(moves, addressbook.Record{Participant: participant, RosterAddress: rosterAddress, Address: address})
		}
	}
	return moves
}

// saveAddressHints lets the node reach the labs that have moved, until they sign their addresses for the successor. The genesis
// file cannot have those addresses, because they are not certified, and so can differ between the survivors.
func (s successor) saveAddressHints(dataDirectory string) error {
	fileSystem, err := store.NewOSFS(dataDirectory)
	if err != nil {
		return err
	}
	return addressbook.SaveHints(fileSystem, s.listMoves(func(genesis.Participant) bool { return true }))
}

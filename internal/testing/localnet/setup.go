package localnet

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
	"github.com/jinhollow/jinhollow/signing"
)

// The recomputation covers the first rounds whose updates have at most this
// many parameters in total. Records of several hosts must stay small.
const (
	recomputedParameterLimit          = 60_000_000
	multiHostRecomputedParameterLimit = 30_000_000
)

// buildPlan assigns nodes and ports.
func (l *launcher) buildPlan() (err error) {
	s := l.Scenario
	l.plan = worker.Plan{Scenario: s, LauncherToken: rand.Text(), IsTraced: l.IsTraced, IsSampled: l.IsSampled, ProfiledNodes: l.ProfiledNodes.ListBelow(s.Labs)}
	parameterLimit := multiHostRecomputedParameterLimit
	if l.Placement.isMultiHost() {
		if l.plan.LocalNodes, l.plan.Addresses, err = l.Placement.assignNodes(s); err != nil {
			return InputError{err}
		}
		l.ports, err = leasePorts(l.Ports, len(l.plan.LocalNodes)+1, l.plan.Addresses...)
	} else {
		parameterLimit = recomputedParameterLimit
		l.plan.LocalNodes, l.plan.Addresses = new(scenario.Set).ListBelow(s.Labs), make([]string, s.Labs)
		l.ports, err = leasePorts(l.Ports, 2*s.Labs+1)
		for index := 0; index < s.Labs && err == nil; index++ {
			if s.IsEverFull(index) {
				l.plan.Addresses[index] = l.ports.takeAddress()
			}
		}
	}
	if err != nil {
		return err
	}
	if l.listener, err = net.Listen("tcp", l.ports.takeAddress()); err != nil {
		return err
	}
	l.plan.LauncherAddress = l.listener.Addr().String()
	l.plan.RecordedRounds = uint64(parameterLimit * s.Genesis.GetFragmentCount() / (s.Labs * l.initial.ParameterCount()))
	// Idle threads spin, which costs more than they gain once processes outnumber cores.
	threadCount, _ := strconv.Atoi(os.Getenv("GOMAXPROCS"))
	l.plan.ThreadCount = cmp.Or(max(threadCount, 0), min(runtime.NumCPU(), max(1, 4*runtime.NumCPU()/len(l.plan.LocalNodes))))
	return nil
}

// writeFiles writes the genesis file, the plan and each local node's directory.
// Existing data directories are kept.
func (l *launcher) writeFiles() (err error) {
	file := l.Scenario.BuildGenesisFile(l.initial.Model, l.plan.Addresses)
	if l.genesisText, err = file.Encode(); err != nil {
		return err
	}
	if l.genesis, err = genesis.Parse(l.genesisText); err != nil {
		return InputError{err}
	}
	if err := l.Scenario.ResolveNodes(l.genesis); err != nil {
		return InputError{err}
	}
	if err := l.openRecord(); err != nil {
		return err
	}
	planText, err := json.Marshal(l.plan)
	if err != nil {
		return err
	}
	if err := errors.Join(
		os.WriteFile(filepath.Join(l.Directory, worker.GenesisFileName), l.genesisText, 0o644),
		os.WriteFile(filepath.Join(l.Directory, worker.PlanFileName), planText, 0o600),
	); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, index := range l.plan.LocalNodes {
		n := &localNode{index: index, directory: worker.GetNodeDirectory(l.Directory, index), token: rand.Text(), apiAddress: l.ports.takeAddress()}
		l.nodes[index], l.localNodes = n, append(l.localNodes, n)
		group.Go(func() error { return l.writeNodeFiles(n) })
	}
	return group.Wait()
}

func (l *launcher) writeNodeFiles(n *localNode) (err error) {
	if n.client, err = api.NewClient(api.ClientOptions{URL: n.getAPIURL(), Token: n.token}); err != nil {
		return err
	}
	config := node.ConfigFile{
		GenesisFile: filepath.Join("..", worker.GenesisFileName), KeyFile: "lab.key", DataDirectory: worker.DataDirectoryName,
		APIAddress: n.apiAddress, APITokenFile: "api.token", LogLevel: l.LogLevel,
	}
	if address := l.plan.Addresses[n.index]; address != "" && l.Scenario.GetNodeSettings(n.index).Inbound {
		config.ListenAddress = getListenAddress(address)
	}
	configText, err := config.Marshal()
	if err != nil {
		return err
	}
	keyPath := filepath.Join(n.directory, config.KeyFile)
	if err := errors.Join(
		os.MkdirAll(n.directory, 0o700),
		os.RemoveAll(keyPath),
		signing.WriteKeyFile(keyPath, l.Scenario.DeriveKey(n.index)),
		os.WriteFile(filepath.Join(n.directory, config.APITokenFile), []byte(n.token), 0o600),
		os.WriteFile(filepath.Join(n.directory, worker.ConfigFileName), configText, 0o600),
	); err != nil {
		return err
	}
	if _, err := os.Stat(n.getDataDirectory()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(l.record.earlierEntries) > 0 {
		// The host has lost its disk, so the node must not claim a first start.
		n.isRolledBack = true
		return nil
	}
	fileSystem, err := store.NewOSFS(n.getDataDirectory())
	if err != nil {
		return err
	}
	if n.index >= len(l.genesis.Members) {
		// A lab that joins later gets the model from its peers.
		return node.InitDataDirectory(fileSystem, l.genesis, nil, nil)
	}
	return node.InitDataDirectory(fileSystem, l.genesis, l.initial.newReader(), l.initial.recipe)
}

// NodeInfo is an element of nodes.json.
type NodeInfo struct {
	Index         int      `json:"index"`
	Full          bool     `json:"full"`
	PID           int      `json:"pid"`
	APIURL        string   `json:"api_url"`
	APIToken      string   `json:"api_token"`
	DataDirectory string   `json:"data_directory"`
	Command       []string `json:"command"`
}

// NodesFileName is the file in the run's directory that lists the local nodes.
const NodesFileName = "nodes.json"

func (l *launcher) writeNodesFile() error {
	var infos []NodeInfo
	for _, n := range l.localNodes {
		if n.lastPID == 0 {
			continue // A change has yet to add the lab.
		}
		infos = append(infos, NodeInfo{n.index, n.index < l.Scenario.FullNodes, n.lastPID, n.getAPIURL(), n.token, n.getDataDirectory(), l.buildCommand(n)})
	}
	text, err := json.MarshalIndent(infos, "", " ")
	if err != nil {
		return err
	}
	path := filepath.Join(l.Directory, NodesFileName)
	if err := os.WriteFile(path+".tmp", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

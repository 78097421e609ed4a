package localnet

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
)

const workerArgument = "worker"

// TestMain lets the test binary be its own worker.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != workerArgument {
		os.Exit(m.Run())
	}
	var options worker.Options
	flags := flag.NewFlagSet(workerArgument, flag.ExitOnError)
	flags.StringVar(&options.Directory, "directory", "", "")
	flags.IntVar(&options.Node, "index", 0, "")
	flags.BoolVar(&options.IsTwin, "twin", false, "")
	_ = flags.Parse(os.Args[2:])
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := worker.Run(ctx, options); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func newOptions(t *testing.T, s *scenario.Scenario, err error) Options {
	t.Helper()
	executable, executableError := os.Executable()
	if err != nil || executableError != nil {
		t.Fatal(err, executableError)
	}
	return Options{Scenario: s, Directory: t.TempDir(), WorkerCommand: []string{executable, workerArgument}, Progress: t.Output()}
}

func parseOptions(t *testing.T, scenarioText string) Options {
	t.Helper()
	s, err := scenario.Parse([]byte(scenarioText), scenario.Overrides{})
	return newOptions(t, s, err)
}

func readNodesFile(directory string) ([]NodeInfo, error) {
	text, err := os.ReadFile(filepath.Join(directory, NodesFileName))
	if err != nil {
		return nil, err
	}
	var infos []NodeInfo
	return infos, json.Unmarshal(text, &infos)
}

// runAndCheck requires a run without violations that leaves no process behind.
func runAndCheck(ctx context.Context, t *testing.T, options Options) *history.Report {
	report, err := Run(ctx, options)
	if err != nil {
		t.Errorf("Run returned %v", err)
		return &history.Report{}
	}
	if report != nil && len(report.Violations) > 0 {
		t.Errorf("violations: %v", report.Violations)
	}
	infos, err := readNodesFile(options.Directory)
	if err != nil {
		t.Error(err)
	}
	for _, info := range infos {
		// A process that the test started is its zombie child for a moment.
		waitUntil(t, fmt.Sprintf("node %d has exited", info.Index), func() bool { return syscall.Kill(info.PID, 0) != nil })
	}
	return report
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Errorf("timeout until %s", description)
			return
		}
	}
}

func TestShortScenarios(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	paths, _ := filepath.Glob("../../../scenarios/short/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenario found")
	}
	t.Parallel()
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(path, scenario.Overrides{})
			runAndCheck(t.Context(), t, newOptions(t, s, err))
		})
	}
}

func TestDefaultRunLearnsAndExcludesCheaters(t *testing.T) {
	t.Parallel()
	s, err := scenario.NewDefault(scenario.Overrides{Rounds: new(uint64(6)), Settings: map[string]any{"round_period": "1m"}})
	report := runAndCheck(t.Context(), t, newOptions(t, s, err))
	if len(report.Rounds) != 6 || report.RecomputedRounds != 6 {
		t.Fatalf("the report has %d rounds, %d of them recomputed; expected 6", len(report.Rounds), report.RecomputedRounds)
	}
	first, last := report.Rounds[0], report.Rounds[5]
	if *last.ValidationLoss >= *first.ValidationLoss {
		t.Errorf("the loss went from %v to %v", *first.ValidationLoss, *last.ValidationLoss)
	}
	var reasons []string
	for _, decision := range last.Decisions {
		reasons = append(reasons, decision.Reason)
	}
	if expected := []string{"", "", "", "", "", "", "", "", "rejected", "banned"}; !slices.Equal(reasons, expected) || last.Standings.Get(7).IsPaid() {
		t.Errorf("round 6 has the reasons %q and the standings %v, expected %q and no credit for lab 7", reasons, last.Standings.List(), expected)
	}
}

func TestNodeKilledFromOutsideRestartsWithItsCommand(t *testing.T) {
	t.Parallel()
	options := parseOptions(t, "labs = 4\nrounds = 0\n[genesis]\nround_period = '3s'\n[model]\ntrainer = 'synthetic'\n[[publish]]\nmedian = '300ms'")
	ctx, interrupt := context.WithCancel(t.Context())
	var report *history.Report
	var run sync.WaitGroup
	run.Go(func() { report = runAndCheck(ctx, t, options) })
	defer run.Wait()
	defer interrupt()

	var infos []NodeInfo
	waitUntil(t, "nodes.json exists", func() bool {
		infos, _ = readNodesFile(options.Directory)
		return infos != nil
	})
	victim := infos[1]
	client, err := api.NewClient(api.ClientOptions{URL: victim.APIURL, Token: victim.APIToken})
	if err != nil {
		t.Fatal(err)
	}
	waitForPublish := func(round uint64) {
		waitUntil(t, fmt.Sprintf("the node has published in round %d or later", round), func() bool {
			status, err := client.GetStatus(ctx)
			return err == nil && status.Round >= round && status.Published
		})
	}
	waitForPublish(2)
	before, err := client.GetRound(ctx, 1, 0)
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command(victim.Command[0], victim.Command[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), "in use by another process") {
		t.Errorf("a second process for the node returned %v and %q, expected a refusal", err, output)
	}
	if err := syscall.Kill(victim.PID, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the node has exited", func() bool { return syscall.Kill(victim.PID, 0) != nil })
	run.Go(func() {
		if output, err := exec.Command(victim.Command[0], victim.Command[1:]...).CombinedOutput(); err != nil {
			t.Errorf("the restarted node returned %v: %s", err, output)
		}
	})
	waitForPublish(5)
	if after, err := client.GetRound(ctx, 1, 0); err != nil || !reflect.DeepEqual(before, after) {
		t.Errorf("round 1 is %+v with error %v, expected %+v", after, err, before)
	}
	if evidence, err := client.ListEvidence(ctx); err != nil || len(evidence) > 0 {
		t.Errorf("the evidence is %+v with error %v, expected none", evidence, err)
	}
	interrupt()
	run.Wait()
	if len(report.Faults) != 1 || report.Faults[0].Kind != "external_kill" || report.Faults[0].RecoverySeconds == nil {
		t.Errorf("the faults are %+v, expected one external kill with a recovery", report.Faults)
	}
}

func TestRecordsOfSeveralHostsMerge(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	const scenarioText = "labs = 6\nfull_nodes = 4\nrounds = 3\n[model]\ntrainer = 'synthetic'\n[[link]]\nround_trip = '10ms'"
	lease, err := leasePorts(PortRange{}, 4)
	if err != nil {
		t.Fatal(err)
	}
	defer lease.release()
	var hosts sync.WaitGroup
	var recordPaths []string
	for index := range 5 {
		options := parseOptions(t, scenarioText)
		options.Placement = Placement{Hosts: lease.addresses, LightHosts: []string{"127.0.0.1"}, Index: index}
		options.RecordPath, options.Linger = filepath.Join(options.Directory, "record"), 5*time.Second
		recordPaths = append(recordPaths, options.RecordPath)
		hosts.Go(func() { runAndCheck(t.Context(), t, options) })
	}
	hosts.Wait()
	report, err := Merge(recordPaths, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Violations) > 0 || report.RecomputedRounds != 3 || report.Rounds[2].MeasuredNodeCount != 6 {
		t.Errorf("the report is %+v, expected 3 recomputed rounds at 6 nodes and no violation", report)
	}
	if report, err := Merge(recordPaths[:2], nil); err != nil || len(report.Violations) == 0 {
		t.Errorf("merging two of five records returned %+v and %v, expected a violation", report, err)
	}
}

func TestHostEndsWhenFaultsHaveKilledAllItsNodes(t *testing.T) {
	t.Parallel()
	lease, err := leasePorts(PortRange{}, 4)
	if err != nil {
		t.Fatal(err)
	}
	defer lease.release()
	var hosts sync.WaitGroup
	for index := range 4 {
		options := parseOptions(t, `labs = 4
			rounds = 2
			genesis = {round_period = "3s"}
			model = {trainer = "synthetic"}
			fault = [{kind = "kill", nodes = "3", round = 2}]`)
		options.Placement, options.Linger = Placement{Hosts: lease.addresses, Index: index}, 2*time.Second
		hosts.Go(func() { runAndCheck(t.Context(), t, options) })
	}
	hosts.Wait()
}

func TestPlacementSpreadsNodes(t *testing.T) {
	s := parseOptions(t, "labs = 9\nfull_nodes = 4").Scenario
	for _, test := range []struct {
		placement Placement
		expected  []int
	}{
		{Placement{Hosts: []string{"a", "b:9000"}, Index: 1}, []int{2, 3, 7, 8}},
		{Placement{Hosts: []string{"a", "b:9000"}, LightHosts: []string{"c", "d"}, Index: 1}, []int{2, 3}},
		{Placement{Hosts: []string{"a", "b:9000"}, LightHosts: []string{"c", "d"}, Index: 2}, []int{4, 5, 6}},
	} {
		nodes, addresses, err := test.placement.assignNodes(s)
		if err != nil || !slices.Equal(nodes, test.expected) || !slices.Equal(addresses[:5], []string{"a:7000", "a:7001", "b:9000", "b:9001", ""}) {
			t.Errorf("%+v gives nodes %v, addresses %q and error %v; expected nodes %v", test.placement, nodes, addresses, err, test.expected)
		}
	}
	for expected, placement := range map[string]Placement{
		"--host-index is 2":   {Hosts: []string{"a", "b"}, Index: 2},
		"would both listen":   {Hosts: []string{"a", "a:7001"}},
		"must be host:port":   {Hosts: []string{"a:port"}},
		"needs --hosts":       {LightHosts: []string{"a"}},
		"host 7 gets no node": {Hosts: strings.Split("a,b,c,d,e,f,g,h", ","), Index: 7},
	} {
		if _, _, err := placement.assignNodes(s); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v gives %v, expected an error with %q", placement, err, expected)
		}
	}
}

func TestPortLeasesAreDisjoint(t *testing.T) {
	var addresses []string
	for range 3 {
		lease, err := leasePorts(PortRange{}, 40)
		if err != nil {
			t.Fatal(err)
		}
		defer lease.release()
		addresses = append(addresses, lease.addresses...)
	}
	slices.Sort(addresses)
	if count := len(slices.Compact(addresses)); count != 120 {
		t.Errorf("three leases of 40 ports have %d distinct ports", count)
	}
}

func TestPortLeaseAvoidsThePortsOfNodes(t *testing.T) {
	// The first port is that of a block's guard.
	peerAddresses := []string{"alpha:10000", "alpha:10001", "alpha:10033"}
	lease, err := leasePorts(PortRange{}, 40, peerAddresses...)
	if err != nil {
		t.Fatal(err)
	}
	defer lease.release()
	addresses := slices.Clone(lease.addresses)
	for _, guard := range lease.guards {
		addresses = append(addresses, guard.Addr().String())
	}
	for _, peerAddress := range peerAddresses {
		if slices.Contains(addresses, strings.Replace(peerAddress, "alpha", "127.0.0.1", 1)) {
			t.Errorf("the lease has the port of %s", peerAddress)
		}
	}
}

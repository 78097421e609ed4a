package blackbox

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// process is a running jinhollow command.
type process struct {
	*os.Process
	isStopping atomic.Bool
	exited     chan struct{}
}

// startProcess fails the test if the command exits before stopProcess.
func startProcess(t *testing.T, logPath string, arguments ...string) *process {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	mustSucceed(t, err)
	defer log.Close()
	command := exec.Command(binaryPath, arguments...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	mustSucceed(t, command.Start())
	p := &process{Process: command.Process, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		if err := command.Wait(); !p.isStopping.Load() {
			t.Errorf("unexpected exit: %v; see %s", err, logPath)
		}
	}()
	return p
}

func (p *process) stopProcess(signal os.Signal) {
	p.isStopping.Store(true)
	_ = p.Signal(signal) // The process may have exited.
	<-p.exited
}

// network is a set of nodes as operators run them. All their traffic passes through proxies.
type network struct {
	*workload
	directory string
	// host is a loopback address that no other socket has, so a port stays free while its node is down.
	host string
	// addresses holds those of the roster, and listenAddresses those to which the proxies connect.
	addresses       []string
	listenAddresses sync.Map
	// nodeDirectories holds the directory of each lab's newest host.
	nodeDirectories []string
	processes       []*process
	fullLabs        []int
	// sideMask has the bits of the labs on one side of a partition.
	sideMask atomic.Uint64
	// isResetting makes a partition close connections instead of delaying their data.
	isResetting atomic.Bool
}

func (n *network) getPath(lab int, name string) string {
	return filepath.Join(n.nodeDirectories[lab], name)
}

func (n *network) runCommand(arguments ...string) ([]byte, error) {
	command := exec.Command(binaryPath, arguments...)
	command.Dir = n.directory
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("jinhollow %v: %w: %s", arguments, err, output)
	}
	return output, err
}

func (n *network) runClientCommand(lab int, arguments ...string) ([]byte, error) {
	target := n.clients[lab].endpoint.Load()
	// The one token of a localnet node votes. Otherwise the command finds the voting token through node.toml.
	if n.nodeDirectories != nil {
		arguments = append(arguments, "--config="+n.getPath(lab, "node.toml"))
	}
	return n.runCommand(append(arguments, "--api-url="+target.APIURL, "--api-token="+target.APIToken)...)
}

func (n *network) mustRunCommand(arguments ...string) {
	_, err := n.runCommand(arguments...)
	mustSucceed(n.t, err)
}

func (n *network) reservePort() net.Listener {
	listener, err := net.Listen("tcp", n.host+":0")
	mustSucceed(n.t, err)
	n.t.Cleanup(func() { listener.Close() })
	return listener
}

// startNetwork founds a network with the given KEY=VALUE settings. Its last lab is a full node that is not in the roster yet.
func startNetwork(w *workload, directory string, fullCount, lightCount int, settings ...string) *network {
	t, n := w.t, &network{workload: w, directory: directory}
	n.host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 2+rand.IntN(250))
	var reservations []net.Listener
	joiner := fullCount + lightCount
	genesisArguments := []string{
		"genesis", "create", "--model", "model.safetensors", "--set=audit.behavior_checks=false", "--set=ban_rounds=2",
		fmt.Sprint("--set=fragment_count=", *fragmentCount), "--set=update_bits=3", "--set=result_bits=4",
	}
	for _, setting := range settings {
		genesisArguments = append(genesisArguments, "--set="+setting)
	}
	for lab := range joiner + 1 {
		reservations = append(reservations, n.reservePort(), n.reservePort())
		n.addresses = append(n.addresses, reservations[2*lab].Addr().String())
		n.listenAddresses.Store(lab, n.addresses[lab])
		n.nodeDirectories = append(n.nodeDirectories, filepath.Join(directory, fmt.Sprint("lab-", lab)))
		arguments := []string{
			"keygen", "--name", fmt.Sprint("lab", lab), "--key", fmt.Sprint(lab, ".key"), "--entry", fmt.Sprint(lab, ".toml"),
		}
		if lab < fullCount || lab == joiner {
			arguments = append(arguments, "--address", n.addresses[lab])
		}
		if lab < fullCount {
			n.fullLabs = append(n.fullLabs, lab)
		}
		if lab != joiner {
			genesisArguments = append(genesisArguments, fmt.Sprint(lab, ".toml"))
		}
		n.mustRunCommand(arguments...)
	}
	n.mustRunCommand(genesisArguments...)
	for lab := range n.addresses {
		apiAddress := reservations[2*lab+1].Addr().String()
		arguments := []string{"init", n.getPath(lab, ""), "--key", fmt.Sprint(lab, ".key"), "--api-address", apiAddress}
		if lab == joiner {
			arguments = append(arguments, "--joining")
		} else if lab == 0 {
			arguments = append(arguments, "--model", "model.safetensors")
		}
		n.mustRunCommand(arguments...)
		token, err := os.ReadFile(n.getPath(lab, "api.token"))
		mustSucceed(t, err)
		w.addClient(endpoint{"http://" + apiAddress, strings.TrimSpace(string(token))})
		text, err := os.ReadFile(n.getPath(lab, "node.toml"))
		mustSucceed(t, err)
		text = append(text, "\n[peer_addresses]\n"...)
		for peer := range n.addresses {
			listener := n.reservePort()
			go n.serveProxy(listener, lab, peer)
			text = fmt.Appendf(text, "%d = %q\n", peer, listener.Addr())
		}
		mustSucceed(t, os.WriteFile(n.getPath(lab, "node.toml"), text, 0o600))
	}
	for _, listener := range reservations {
		listener.Close()
	}
	w.clients[joiner].isRetired.Store(true)
	n.processes = make([]*process, len(w.clients))
	t.Cleanup(func() {
		n.sideMask.Store(0)
		for _, p := range n.processes {
			p.stopProcess(syscall.SIGKILL)
		}
	})
	for lab := range w.clients {
		n.startNode(lab)
	}
	return n
}

func (n *network) startNode(lab int, flags ...string) {
	n.record.resumptions = append(n.record.resumptions, resumption{lab, time.Now()})
	n.processes[lab] = startProcess(n.t, n.getPath(lab, "node.log"),
		append([]string{"node", "-c", n.getPath(lab, "node.toml")}, flags...)...)
}

// linkWriter passes data between two labs unless a partition separates them.
type linkWriter struct {
	*network
	net.Conn
	from, to int
}

func (l linkWriter) Write(data []byte) (int, error) {
	for mask := l.sideMask.Load(); mask>>l.from&1 != mask>>l.to&1; mask = l.sideMask.Load() {
		if l.isResetting.Load() {
			return 0, net.ErrClosed
		}
		time.Sleep(20 * time.Millisecond)
	}
	return l.Conn.Write(data)
}

func (n *network) serveProxy(listener net.Listener, from, to int) {
	for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
		go func() {
			defer inbound.Close()
			address, _ := n.listenAddresses.Load(to)
			outbound, err := net.Dial("tcp", address.(string))
			if err != nil {
				return
			}
			var directions sync.WaitGroup
			for source, target := range map[net.Conn]net.Conn{inbound: outbound, outbound: inbound} {
				directions.Go(func() {
					_, _ = io.Copy(struct{ io.Writer }{linkWriter{n, target, from, to}}, source)
					target.Close()
				})
			}
			directions.Wait()
		}()
	}
}

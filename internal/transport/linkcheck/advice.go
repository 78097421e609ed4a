package linkcheck

import (
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

const (
	// minOpenFileLimit leaves a quarter for the subflows to full nodes and to about 200 light nodes.
	minOpenFileLimit = 16384
	// maxRetransmittedPercent exceeds the loss that saturating a link with a short queue causes.
	maxRetransmittedPercent = 5
)

// Host is what the operating system allows this process.
type Host struct {
	// BBRError is why a socket cannot select BBR. It is empty if it can.
	BBRError      string `json:"bbr_error,omitempty"`
	OpenFileLimit uint64 `json:"open_file_limit"`
}

func inspectHost() Host {
	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	host := Host{OpenFileLimit: limit.Cur}
	if err := trySelectingBBR(); err != nil {
		host.BBRError = err.Error()
	}
	return host
}

func trySelectingBBR() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer socket.Close()
	return tcp.SetCongestionControl(tcp.WrapSocket(socket), "bbr")
}

// roundDown keeps two significant digits of a rate of at least 10, and one decimal of a lower one.
func roundDown(mbit float64) float64 {
	if mbit < 10 {
		return math.Floor(mbit*10) / 10
	}
	unit := math.Pow10(int(math.Log10(mbit)) - 1)
	return math.Floor(mbit/unit) * unit
}

// addAdvice sets CapacityMbit and Advice from the other fields.
func (r *Report) addAdvice(isFull bool) {
	r.Advice = []string{}
	advise := func(format string, args ...any) { r.Advice = append(r.Advice, fmt.Sprintf(format, args...)) }
	advisePeers := func(format string, isAffected func(Peer) bool) {
		var names []string
		for _, peer := range r.Peers {
			if isAffected(peer) {
				names = append(names, fmt.Sprintf("%q", peer.Name))
			}
		}
		if len(names) > 0 {
			advise(format, strings.Join(names, ", "))
		}
	}
	r.CapacityMbit = roundDown(r.DownloadMbit)
	// A peer whose upload test failed counts only in DownloadMbit, so the totals are not comparable.
	hasDownloadOnlyPeer := slices.ContainsFunc(r.Peers, func(p Peer) bool { return p.DownloadMbit > 0 && p.Error != "" })
	if isFull && !hasDownloadOnlyPeer && r.UploadMbit > 0 && r.UploadMbit < r.DownloadMbit/2 {
		advise("The upload is less than half of the download. A full node should send about as much as it receives: get a faster uplink, or run a light node.")
	}
	isRateLimited := func(p Peer) bool {
		return strings.Contains(p.Error, transport.ErrRateTestPostponed.Error()) || strings.Contains(p.Error, transport.ErrRateTestRefused.Error())
	}
	advisePeers("Not measured, because rate tests have reached their limits: %s. Repeat the command later.", isRateLimited)
	advisePeers("Not measured: %s. Each must run this command with your entry, or its node, and accept TCP connections at its address.",
		func(p Peer) bool { return p.Error != "" && !isRateLimited(p) })
	advisePeers("Only some parallel connections to %s opened. Remove limits on connections per address from the firewalls, and raise the open file limit, at both ends.",
		func(p Peer) bool { return p.SubflowCount < p.ExpectedSubflowCount })
	advisePeers("Over 5%% of the packets to %s were retransmitted. If that is so for all peers, look for a rate policer, a short queue or a faulty link at your site.",
		func(p Peer) bool { return p.RetransmittedPercent > maxRetransmittedPercent })
	if r.Host.BBRError != "" {
		advise("This process cannot select BBR (%s). Parallel connections make up for that up to about 0.1%% loss. On Linux, run as root: "+
			"modprobe tcp_bbr; echo tcp_bbr > /etc/modules-load.d/bbr.conf. If net.ipv4.tcp_allowed_congestion_control then lacks bbr, add it.", r.Host.BBRError)
	}
	if isFull && r.Host.OpenFileLimit < minOpenFileLimit {
		advise("The open file limit is %d. Raise it to at least %d, with LimitNOFILE or ulimit -n.", r.Host.OpenFileLimit, minOpenFileLimit)
	}
}

package linkcheck

import (
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/internal/transport"
)

func TestAdviceNamesEachProblemAlone(t *testing.T) {
	for expected, edit := range map[string]func(*Report){
		"":                    func(*Report) {},
		"faster uplink":       func(r *Report) { r.UploadMbit = 100 },
		`Not measured: "b"`:   func(r *Report) { r.Peers[0].Error = "timeout" },
		`their limits: "b"`:   func(r *Report) { r.Peers[0].Error = transport.ErrRateTestPostponed.Error() },
		`connections to "b"`:  func(r *Report) { r.Peers[0].SubflowCount = 4 },
		`packets to "b"`:      func(r *Report) { r.Peers[0].RetransmittedPercent = 8 },
		"modprobe tcp_bbr":    func(r *Report) { r.Host.BBRError = "no such file or directory" },
		"file limit is 1024.": func(r *Report) { r.Host.OpenFileLimit = 1024 },
	} {
		report := Report{
			DownloadMbit: 938.5, UploadMbit: 900, Host: Host{OpenFileLimit: 1 << 19},
			Peers: []Peer{{Name: "b", SubflowCount: 64, ExpectedSubflowCount: 64}},
		}
		edit(&report)
		report.addAdvice(true)
		if len(report.Advice) != min(len(expected), 1) || !strings.Contains(strings.Join(report.Advice, ""), expected) || report.CapacityMbit != 930 {
			t.Errorf("capacity %v and advice %q, expected 930 and %q", report.CapacityMbit, report.Advice, expected)
		}
	}
}

func TestUplinkAdviceRequiresUploadToEveryDownloadPeer(t *testing.T) {
	for downloadMbit, isAdviceExpected := range map[float64]bool{0: true, 78: false} {
		report := Report{DownloadMbit: 117, UploadMbit: 38, Peers: []Peer{
			{Name: "b", DownloadMbit: 117 - downloadMbit, UploadMbit: 38},
			{Name: "c", DownloadMbit: downloadMbit, Error: transport.ErrRateTestPostponed.Error()},
		}}
		report.addAdvice(true)
		if hasAdvice := strings.Contains(strings.Join(report.Advice, ""), "faster uplink"); hasAdvice != isAdviceExpected {
			t.Errorf("failed peer with DownloadMbit %v: advice %q, expected uplink advice: %v", downloadMbit, report.Advice, isAdviceExpected)
		}
	}
}

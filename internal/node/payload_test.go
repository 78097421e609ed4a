package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func requireAccept(t *testing.T, observer, lab *nodetest.Lab, round uint64) {
	t.Helper()
	if kind := nodetest.Must(observer.GetRound(round)).Decision.Table[lab.Index].Kind; kind != certificate.Accept {
		t.Fatalf("the update of lab %d in round %d is %v, expected an accept", lab.Index, round, kind)
	}
}

func TestLabThatReachesOneFullNodeIsAcceptedAndSaysSo(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := nodetest.Options{Labs: 11, FullNodes: 10, Period: 30 * time.Second, Timeout: 10 * time.Minute}
	options.EditGenesis = func(file *genesis.File) { file.Settings.Stripes = 8 }
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		lab := w.Labs[10]
		base := dispersal.ListBaseNeighbors(w.Config, availability.NewLayout(w.Config), 10)
		relay := slices.IndexFunc(w.Config.FullNodes, func(id genesis.Participant) bool { return !slices.Contains(base, id) })
		w.StartAll()
		w.RunRound(1)
		lab.Stop()
		// The signer needs a quorum once, so the firewall closes after the start.
		firewall, closeFirewall := context.WithCancel(w.Context)
		lab.Start(func(options *node.Options) {
			dial := options.Dial
			options.Dial = func(ctx context.Context, peer genesis.Participant, address string) (net.Conn, error) {
				if int(peer) != relay && firewall.Err() != nil {
					return nil, errors.New("blocked")
				}
				connection, err := dial(ctx, peer, address)
				if int(peer) != relay && err == nil {
					context.AfterFunc(firewall, func() { connection.Close() })
				}
				return connection, err
			}
		})
		w.RunRound(2)
		closeFirewall()
		time.Sleep(10 * time.Second)
		for round := uint64(3); round <= 5; round++ {
			lab.MustPublish(round)
			if problem := lab.GetStatus().UploadProblem; !strings.Contains(problem, "reaches 0 of its 5 assigned full nodes and 1 others") {
				t.Errorf("the upload problem in round %d is %q", round, problem)
			}
			w.RunRound(round)
			requireAccept(t, w.Labs[0], lab, round)
		}
	})
}

func TestUpdateStaysSealedUntilClosingAndARestartedLabRevealsIt(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.RunRound(1)
		restarted := w.Labs[3:]
		for _, lab := range restarted {
			lab.MustPublish(2)
			time.Sleep(5 * time.Second)
			pieces := nodetest.Must(lab.EncodeUpdate(2, lab.BuildUpdate(2, 0)))
			payload := nodetest.Must(lab.SealUpdate(2, pieces))
			stored := nodetest.Must(store.ReadFile(w.Labs[0].Disk, fmt.Sprintf("%s/2", node.PayloadDirectory)))
			if !bytes.Contains(stored, payload.Frames[0]) || bytes.Contains(stored, pieces[0][:64]) {
				t.Fatalf("a holder lacks the ciphertext of lab %d, or has its plaintext", lab.Index)
			}
			_ = lab.Kill()
			lab.Start()
		}
		for _, lab := range w.Labs[:3] {
			lab.MustPublish(2)
		}
		w.WaitForRound(2)
		for _, lab := range restarted {
			requireAccept(t, w.Labs[0], lab, 2)
		}
	})
}

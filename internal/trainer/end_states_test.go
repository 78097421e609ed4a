package trainer

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

// scriptedNode answers each status request with the next element of statuses, and every update with 503.
type scriptedNode struct {
	mutex    sync.Mutex
	statuses []api.Status
	updates  []string
}

func (n *scriptedNode) start(t *testing.T, recipe Recipe) (context.Context, *api.Client) {
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		switch {
		case request.Method == http.MethodPut:
			body, _ := io.ReadAll(request.Body)
			n.updates = append(n.updates, string(body))
			writer.WriteHeader(http.StatusServiceUnavailable)
		case request.URL.Path != "/v1/status":
			safetensors.Write(writer, recipe.ListTensors(), recipe.BuildInitialWeights())
		case len(n.statuses) == 0:
			t.Error("the trainer has continued after the last status")
			cancel()
		default:
			json.NewEncoder(writer).Encode(n.statuses[0])
			n.statuses = n.statuses[1:]
		}
	}))
	t.Cleanup(server.Close)
	return ctx, must(api.NewClient(api.ClientOptions{URL: server.URL}))
}

func TestTrainerStopsInEveryEndState(t *testing.T) {
	paused, stale := api.Status{Round: 1, Phase: "paused", Current: true}, api.Status{Round: 2, Phase: "stalled"}
	for _, test := range []struct {
		status              api.Status
		runError, waitError error
	}{
		{api.Status{Round: 2, Phase: "ended"}, nil, ErrRunEnded},
		{api.Status{Round: 2, Phase: "removed", Membership: node.Removed}, ErrRemoved, ErrRemoved},
		{api.Status{Round: 2, Phase: "stalled", KeyRefused: true}, ErrRemoved, ErrRemoved},
		{api.Status{Round: 2, Phase: "open", Current: true, Membership: node.Member, Weight: 0}, ErrVotingOnly, ErrVotingOnly},
	} {
		scripted := &scriptedNode{statuses: []api.Status{paused, stale, test.status, test.status}}
		ctx, client := scripted.start(t, DefaultRecipe())
		if err := Run(ctx, client, Options{Recipe: DefaultRecipe()}); !errors.Is(err, test.runError) || len(scripted.updates) > 0 {
			t.Errorf("phase %s: Run returned %v after %d updates, expected %v and none", test.status.Phase, err, len(scripted.updates), test.runError)
		}
		if _, _, err := WaitForNode(ctx, client, slog.New(slog.DiscardHandler)); !errors.Is(err, test.waitError) {
			t.Errorf("phase %s: WaitForNode returned %v, expected %v", test.status.Phase, err, test.waitError)
		}
	}
}

func TestFailedUploadIsRepeatedWithSameBytes(t *testing.T) {
	recipe := DefaultRecipe()
	recipe.StepCount = 1
	// The second status gives the publish time.
	scripted := &scriptedNode{statuses: append(slices.Repeat([]api.Status{{Round: 1, Phase: "open", Current: true, FragmentHashes: testHashes}}, 3), api.Status{Phase: "ended"})}
	ctx, client := scripted.start(t, recipe)
	err := Run(ctx, client, Options{Recipe: recipe})
	if err != nil || len(scripted.updates) != 2 || scripted.updates[0] != scripted.updates[1] {
		t.Errorf("Run returned %v after %d updates, expected two equal ones", err, len(scripted.updates))
	}
}

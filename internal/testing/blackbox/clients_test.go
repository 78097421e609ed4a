package blackbox

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unique"
)

type status struct {
	Round            int
	Phase            string
	Current          bool
	FinalizedRound   int      `json:"finalized_round"`
	ModelHash        hexBytes `json:"model_hash"`
	NotSigningReason string   `json:"not_signing_reason"`
}

// Request paths. Each also identifies the kind of an exchange.
const (
	statusPath          = "/v1/status"
	confirmedStatusPath = "/v1/status?confirm=true"
	evidencePath        = "/v1/evidence"
	roundPath           = "/v1/rounds/%d"
	modelPath           = "/v1/models/%d"
	updatePath          = "/v1/rounds/%d/update"
)

// exchange is one request and its response.
type exchange struct {
	updateID
	path       string
	start, end time.Time
	// diskGeneration counts the replacements of the lab's disk. It is -1 if one overlapped the request.
	diskGeneration int
	// isToReplacedHost says that another process had taken the lab's key and endpoint.
	isToReplacedHost bool
	// statusCode is 0 without a response.
	statusCode int
	// body is the response, or the hash of a model's weights.
	body string
}

// isolation is an interval in which labs could not reach a quorum. It began in or before round.
type isolation struct {
	labs  []int
	round int
	end   time.Time
}

// record is all that the checks see of a run.
type record struct {
	genesis config
	// privateKeys is indexed by the public key in hex. The payload hashes depend on them.
	privateKeys map[string]ed25519.PrivateKey
	exchanges   []exchange
	isolations  []isolation
	// restorations holds the times at which a fault ended.
	restorations []time.Time
	resumptions  []resumption
	// unreliableLabs are adversaries, which may contradict themselves. selfSigningLabs also bypass their node's refusals.
	unreliableLabs  map[int]bool
	selfSigningLabs []int
	// undeclaredCopies lists the labs that started from a crashed node's old disk without --restored. They may fork their events.
	undeclaredCopies []int
}

type endpoint struct {
	APIURL   string `json:"api_url"`
	APIToken string `json:"api_token"`
}

type client struct {
	endpoint       atomic.Pointer[endpoint]
	diskGeneration atomic.Int64
	isRetired      atomic.Bool
	lastStatus     atomic.Pointer[status]
}

// workload acts as the trainer of every lab, and records every exchange.
type workload struct {
	t       *testing.T
	seed    uint64
	clients []*client
	mutex   sync.Mutex
	record  record
}

func (w *workload) addClient(target endpoint) {
	c := new(client)
	c.endpoint.Store(&target)
	c.lastStatus.Store(new(status))
	w.clients = append(w.clients, c)
}

var httpClient = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 8}}

func (w *workload) sendRequest(path string, id updateID) exchange {
	return w.sendRequestTo(w.clients[id.lab].endpoint.Load(), path, id)
}

func (w *workload) sendRequestTo(target *endpoint, path string, id updateID) exchange {
	c, method, url := w.clients[id.lab], http.MethodGet, path
	var body []byte
	if strings.Contains(path, "%d") {
		url = fmt.Sprintf(path, id.round)
	}
	if path == updatePath {
		method, body = http.MethodPut, id.encodeBody()
	}
	e := exchange{updateID: id, path: path, start: time.Now(), diskGeneration: int(c.diskGeneration.Load())}
	e.isToReplacedHost = target != c.endpoint.Load()
	request, _ := http.NewRequest(method, target.APIURL+url, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+target.APIToken)
	if response, err := httpClient.Do(request); err == nil {
		if body, err = io.ReadAll(response.Body); err == nil {
			if e.statusCode = response.StatusCode; path == modelPath && e.statusCode == http.StatusOK {
				body = []byte(hashFields(body[max(len(body)-256**blockCount**fragmentCount, 0):]))
			}
			e.body = unique.Make(string(body)).Value()
		}
		response.Body.Close()
	}
	if e.end = time.Now(); e.diskGeneration != int(c.diskGeneration.Load()) {
		e.diskGeneration = -1
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record.exchanges = append(w.record.exchanges, e)
	return e
}

// getStatus returns the zero status if the node does not answer.
func (w *workload) getStatus(lab int) (s status) {
	if e := w.sendRequest(statusPath, updateID{lab: lab}); e.statusCode == http.StatusOK {
		if err := json.Unmarshal([]byte(e.body), &s); err != nil {
			w.t.Errorf("status of lab %d: %v", lab, err)
		}
	}
	w.clients[lab].lastStatus.Store(&s)
	return s
}

// runPublisher publishes in each round: once, twice at the same time with different values, with
// too large a norm, or after the decision. It repeats and contradicts its updates, always after a restart.
func (w *workload) runPublisher(ctx context.Context, lab int) {
	random := rand.New(rand.NewPCG(w.seed, uint64(lab)))
	var last updateID
	var isAnswered, wasDown bool
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		round := w.getStatus(lab).Round
		if round == 0 {
			wasDown = true
			continue
		}
		if last.round > 0 && (wasDown || isAnswered && random.IntN(10) == 0) {
			for _, variant := range random.Perm(2) {
				w.sendRequest(updatePath, updateID{lab, last.round, last.variant ^ variant})
			}
		}
		if wasDown = false; round > last.round {
			last, isAnswered = updateID{lab, round, 0}, false
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
			switch choice := random.IntN(40); {
			case choice == 0:
				for ctx.Err() == nil && w.sendRequest(roundPath, last).statusCode != http.StatusOK {
					time.Sleep(50 * time.Millisecond)
				}
			case choice < 3:
				last.variant = oversizedVariant
			case choice < 12:
				var requests sync.WaitGroup
				for variant := range 2 {
					requests.Go(func() { w.sendRequest(updatePath, updateID{lab, round, variant}) })
				}
				requests.Wait()
			}
		}
		if !isAnswered {
			e := w.sendRequest(updatePath, last)
			isAnswered = e.statusCode == http.StatusAccepted || e.isRefusal()
		}
	}
}

// runReader follows the rounds, and reads the newest one again first after every failed connection.
func (w *workload) runReader(ctx context.Context, lab int) {
	random := rand.New(rand.NewPCG(w.seed, uint64(1000+lab)))
	for newest := 0; ctx.Err() == nil; {
		switch w.sendRequest(roundPath, updateID{lab: lab, round: newest + 1}).statusCode {
		case http.StatusOK:
			w.sendRequest(modelPath, updateID{lab: lab, round: newest})
			newest++
			continue
		case 0:
			for ctx.Err() == nil && w.sendRequest(roundPath, updateID{lab: lab, round: max(newest, 1)}).statusCode == 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}
		if random.IntN(8) == 0 {
			w.sendRequest([]string{roundPath, modelPath}[random.IntN(2)], updateID{lab: lab, round: random.IntN(newest+1) + 1})
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// runConfirmer requests confirmed statuses.
func (w *workload) runConfirmer(ctx context.Context, lab int) {
	for c := w.clients[lab]; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if !c.isRetired.Load() {
			w.sendRequest(confirmedStatusPath, updateID{lab: lab})
		}
	}
}

// startClients returns a function that stops the clients and returns the record.
func (w *workload) startClients() func() record {
	ctx, cancel := context.WithCancel(w.t.Context())
	var group sync.WaitGroup
	for lab := range w.clients {
		group.Go(func() { w.runPublisher(ctx, lab) })
		group.Go(func() { w.runReader(ctx, lab) })
		group.Go(func() { w.runConfirmer(ctx, lab) })
	}
	w.t.Cleanup(group.Wait)
	return func() record {
		cancel()
		group.Wait()
		lastRound := w.getFinalizedRound()
		for lab, c := range w.clients {
			for round := 1; round <= lastRound && !c.isRetired.Load(); round++ {
				w.sendRequest(roundPath, updateID{lab: lab, round: round})
			}
			w.sendRequest(evidencePath, updateID{lab: lab})
		}
		return w.record
	}
}

func (w *workload) getFinalizedRound() (round int) {
	for _, c := range w.clients {
		round = max(round, c.lastStatus.Load().FinalizedRound)
	}
	return round
}

// waitUntil fails the test after twice the promised time for a round.
func (w *workload) waitUntil(description string, condition func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(2 * finalizationLimit); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			for lab := range w.clients {
				w.t.Logf("lab %d: %s", lab, w.sendRequest(statusPath, updateID{lab: lab}).body)
			}
			w.t.Fatalf("timeout: expected %s", description)
		}
	}
}

// waitForRecovery returns once every node has finalized round and signs.
func (w *workload) waitForRecovery(round int) {
	w.t.Helper()
	for lab, c := range w.clients {
		w.waitUntil(fmt.Sprintf("lab %d to finalize round %d and sign", lab, round), func() bool {
			s := c.lastStatus.Load()
			return c.isRetired.Load() || s.FinalizedRound >= round && s.NotSigningReason == ""
		})
	}
}

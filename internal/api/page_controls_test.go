package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/signing"
)

const refusalDetail = "its norm is 31.4 times the reference norm of the stripe, and the limit is 4 times"

// fakeNode serves the page with states that real nodes reach only after many rounds or in an outage.
type fakeNode struct {
	url      string
	mutex    sync.Mutex
	overview overview
	// hasPeers says whether explanations have a source.
	hasPeers bool
	// faults replace the handlers of the routes with these patterns.
	faults map[string]http.HandlerFunc
}

// startFakeNode describes round 101 of 600 labs, in which the node's own lab 1 keeps being rejected.
func startFakeNode(t *testing.T) *fakeNode {
	f := &fakeNode{faults: map[string]http.HandlerFunc{}, overview: overview{
		Status:      Status{Round: 101, Phase: "open", Current: true, FinalizedRound: 100, DecidedRound: 100, Full: true, Alerts: []string{}},
		NetworkName: "test",
		Neighbors:   []node.Neighbor{{Participant: 2, Purposes: []string{"gossip"}}},
		Evidence:    []evidenceEntry{{Participant: 7, Round: 42}},
		Graph: &node.RoundView{
			Creators: []genesis.Participant{0, 1}, Events: []node.EventView{{Kind: "ordinary"}, {Creator: 1, Kind: "cut", Parents: []int{0}}},
		},
	}}
	o := &f.overview
	o.Status.Participant, o.Status.Membership = new(genesis.Participant(1)), node.Member
	for participant := range genesis.Participant(600) {
		o.Members = append(o.Members, memberSummary{Name: fmt.Sprintf("lab-%d", participant), Activity: "active"})
		value := certificate.Value{Kind: certificate.Accept, PayloadHash: signing.Hash{1}}
		o.Decisions = append(o.Decisions, certificate.NewDecisionEntry(participant, value))
	}
	o.Decisions[1] = certificate.NewDecisionEntry(1, certificate.Value{Kind: certificate.Rejected})
	for round := uint64(1); round <= 100; round++ {
		o.Timelines = append(o.Timelines, timelineEntry{Round: round, Steps: map[string]float64{"decision": 8, "model": 9}})
		o.History = append(o.History, historyEntry{RoundLoss: RoundLoss{Round: round}, roundTimes: roundTimes{SyncSeconds: new(2.0)}})
	}
	o.History[97].SyncSeconds = new(900.0)
	o.Status.RecentRounds = []RecentRound{{Round: 99, Lab: 1, Outcome: "accept"}, {Round: 100, Lab: 1, Outcome: "exclude", Reason: "rejected"}}

	mux := http.NewServeMux()
	mux.Handle("/", NewServer(nil, Tokens{Vote: testToken}))
	mux.HandleFunc(overviewPattern, f.injectFaults(f.serveOverview))
	mux.HandleFunc(explanationPattern, f.injectFaults(f.serveExplanation))
	mux.HandleFunc("/v1/evidence", func(w http.ResponseWriter, _ *http.Request) { writeError(w, convertError(node.ErrClosed)) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	f.url = server.URL
	return f
}

func (f *fakeNode) editState(edit func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edit()
}

// setFault restores the route's own handler if handler is nil.
func (f *fakeNode) setFault(pattern string, handler http.HandlerFunc) {
	f.editState(func() { f.faults[pattern] = handler })
}

func (f *fakeNode) injectFaults(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		selected := handler
		f.editState(func() {
			if fault := f.faults[r.Pattern]; fault != nil {
				selected = fault
			}
		})
		selected(w, r)
	}
}

func (f *fakeNode) serveOverview(w http.ResponseWriter, r *http.Request) {
	f.editState(func() {
		f.overview.Round = f.overview.Status.DecidedRound
		_, _ = fmt.Sscan(r.URL.Query().Get("round"), &f.overview.Round)
		_ = writeJSON(w, f.overview)
	})
}

func (f *fakeNode) serveExplanation(w http.ResponseWriter, r *http.Request) {
	report := jsonObject{"outcome": "exclude", "summary": fmt.Sprintf("Round %s, lab %s.", r.PathValue("round"), r.PathValue("participant"))}
	f.editState(func() {
		if f.hasPeers {
			report["source"], report["summary"] = 0, refusalDetail
			report["refusals"] = []jsonObject{{"refusers": []int{0, 2}, "detail": refusalDetail}}
		}
	})
	_ = writeJSON(w, report)
}

func TestPageControls(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runInEveryBrowser(t, func(t *testing.T, b browser) {
		for _, width := range []int{1400, 390} {
			b.setViewport(width, 800)
			checkKeyboardControls(b, startFakeNode(t))
		}
		checkPhoneLayout(b, startFakeNode(t))
		checkStateNames(b, startFakeNode(t))
	})
}

// checkKeyboardControls visits every control in the order of the page.
func checkKeyboardControls(b browser, f *fakeNode) {
	b.navigate(f.url)
	b.waitUntil(`$("#token") === document.activeElement`)
	b.pressKeys(testToken + keyEnter)
	b.waitForText("#own-updates", "100: rejected")

	b.tabTo("#own-updates button")
	b.pressKeys(keyDown + keyEnter)
	b.waitForText("#explanation", "Round 99, lab 1.")
	b.locateOnScreen("#explanation")

	b.tabTo("#timeline g")
	b.pressKeys(keyDown + keyDown + " ")
	b.waitForText("#decisions-title", "round 98")
	// A refresh that moves the focused round down leaves the focus on it.
	f.editState(func() {
		f.overview.Timelines = append(f.overview.Timelines, timelineEntry{Round: 101, Steps: map[string]float64{}})
	})
	b.waitUntil(`$("#timeline g").dataset.round === "101" && document.activeElement.dataset.round === "98"`)

	b.tabTo("#sync-chart")
	b.pressKeys(keyLeft + keyLeft)
	b.waitForText("#sync-chart", "in round 98: 900.0 s")
	b.waitUntil(`$$("#sync-chart text[text-anchor=end]").at(-1).textContent === "2" && $("#sync-chart circle.outlier")`)

	b.tabTo("#round")
	b.pressKeys(keyEnd + keyBackspace + keyBackspace + "17" + keyEnter)
	b.waitForText("#decisions-title", "round 17")
	// An empty field follows the latest round, also while it has the focus.
	b.pressKeys(keyEnd + keyBackspace + keyBackspace + keyEnter)
	b.waitUntil(`$("#follow").checked && $("#round").value === "100"`)
	b.tabTo("#follow")
	b.pressKeys(" ")
	b.waitUntil(`!$("#follow").checked`)

	b.tabTo("#search")
	b.pressKeys("lab-59")
	b.waitUntil(`$$("#lab-rows tr").length === 11`)
	b.tabTo("#lab-rows tr")
	b.pressKeys(keyEnd + keyEnter)
	b.waitForText("#explanation", "Round 100, lab 599.")
	b.waitUntil(`document.activeElement.matches("tr.selected")`)

	b.tabTo("#graph circle")
	b.pressKeys(keyDown)
	b.waitUntil(`$("#graph .highlighted[d^=M]")`)
	b.tabTo("#neighbors")
	b.tabTo("#download")
	b.pressKeys(keyEnter)
	b.waitForText("#download-error", "The download failed")
	b.locateOnScreen("#download-error")
	b.tabTo("#evidence-rows tr")
	b.pressKeys(keyEnter)
	b.waitForText("#explanation", "Round 42, lab 7.")
	b.locateOnScreen("#explanation")
}

func checkPhoneLayout(b browser, f *fakeNode) {
	b.navigate(FormatPageURL(f.url, testToken))
	b.clickElement("#own-updates button")
	b.waitForText("#explanation", "Round 100, lab 1.")
	// An explanation from an outage is replaced once full nodes answer.
	f.editState(func() { f.hasPeers = true })
	b.waitForText("#explanation", refusalDetail)
	b.waitForText("#lab-rows tr", refusalDetail)
	b.waitUntil(`$$("html, .scroll, td").every((element) => element.scrollWidth <= element.clientWidth)`)
	b.saveScreenshot("phone")
	b.clickElement("#sync-chart svg")
	b.waitUntil(`/in round 4\d: 2.00 s/.test($("#sync-chart").textContent)`)
	b.clickElement("#lab-rows [data-participant='3']")
	b.waitForText("#explanation", "#3 lab-3")
}

func checkStateNames(b browser, f *fakeNode) {
	f.editState(func() {
		o := &f.overview
		o.Status.Full, o.Status.DecidedRound = false, o.Status.Round
		o.Decisions, o.Graph = nil, nil
	})
	b.navigate(FormatPageURL(f.url, testToken))
	b.waitForText("#identity", "light node #1")
	b.waitUntil(`!/No header seen|Sync time/.test($("main").textContent)`)
	f.editState(func() { f.overview.Status.Participant, f.overview.Status.Membership = nil, node.Joining })
	b.waitForText("#identity", "not in the roster yet")
}

package api

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

const (
	overviewPattern    = "/page/overview"
	explanationPattern = "/v1/rounds/{round}/origins/{participant}/explanation"
)

// blockRequest behaves as a stopped process, which accepts a connection and never answers.
func blockRequest(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func abortRequest(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestPageDuringOutages(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	t.Parallel()
	runInEveryBrowser(t, func(t *testing.T, b browser) {
		b.setViewport(1400, 900)
		for name, check := range map[string]func(browser, *fakeNode){
			"slow explanations":   checkPollsOutrunExplanations,
			"changed explanation": checkExplanationIsReloaded,
			"stopped node":        checkStoppedNodeIsMarked,
			"hidden tab":          checkHiddenTabUpdatesTitle,
			"unreachable node":    checkSelectionWithoutNode,
			"invalid token":       checkInvalidTokens,
		} {
			t.Run(name, func(t *testing.T) {
				f := startFakeNode(t)
				defer b.navigate("about:blank") // It ends the blocked requests.
				check(browser{b.driver, t}, f)
			})
		}
	})
}

func logInToPage(b browser, f *fakeNode) {
	b.navigate(FormatPageURL(f.url, testToken))
	b.waitUntil(`document.title === "Round 101, open · Jinhollow"`)
}

func checkPollsOutrunExplanations(b browser, f *fakeNode) {
	var endedCount atomic.Int32
	f.setFault(explanationPattern, func(w http.ResponseWriter, r *http.Request) {
		blockRequest(w, r)
		endedCount.Add(1)
	})
	f.editState(func() {
		for participant := range genesis.Participant(20) {
			f.overview.Decisions[participant] = certificate.NewDecisionEntry(participant, certificate.Value{Kind: certificate.Rejected})
		}
	})
	logInToPage(b, f)
	f.editState(func() { f.overview.Status.Phase = "stalled" })
	b.waitForText("#summary", "stalled")
	if count := endedCount.Load(); count > 0 {
		b.t.Errorf("the page polled only after %d requests for explanations had timed out", count)
	}

	// The rest of the table loads once the node answers.
	f.setFault(explanationPattern, nil)
	f.editState(func() { f.hasPeers, f.overview.Status.DecidedRound = true, 99 })
	b.waitUntil(`$$("#lab-rows tr").filter((row) => row.textContent.includes(%q)).length === 20`, refusalDetail)
}

func checkExplanationIsReloaded(b browser, f *fakeNode) {
	setSummary := func(summary string) {
		f.setFault(explanationPattern, func(w http.ResponseWriter, _ *http.Request) {
			_ = writeJSON(w, jsonObject{"outcome": "accept", "source": 0, "summary": summary})
		})
	}
	setSummary("Round 100 is undone.")
	logInToPage(b, f)
	b.clickElement("#own-updates button")
	b.waitForText("#explanation", "is undone")

	setSummary("Round 100 is restored.")
	f.editState(func() { f.overview.Status.DecidedRound, f.overview.Status.FinalizedRound = 101, 101 })
	b.waitForText("#explanation", "is restored")

	b.clickElement("#lab-rows [data-participant='1']")
	b.waitUntil(`$("#explanation").hidden`)
	setSummary("The ban has ended.")
	b.clickElement("#lab-rows [data-participant='1']")
	b.waitForText("#explanation", "The ban has ended")
}

func checkStoppedNodeIsMarked(b browser, f *fakeNode) {
	logInToPage(b, f)
	f.setFault(overviewPattern, blockRequest)
	// The mark precedes the timeout of the request, whose message is another.
	b.waitUntil(`$("main.stale") && document.title === "(!) No answer · Jinhollow" && $("#alerts").textContent.includes("no response within 3 s")`)
	f.setFault(overviewPattern, nil)
	b.clickElement("#own-updates button")
	b.waitUntil(`!$("main.stale") && document.title === "Round 101, open · Jinhollow" && $("#alerts").textContent === ""`)
}

func checkHiddenTabUpdatesTitle(b browser, f *fakeNode) {
	logInToPage(b, f)
	f.editState(func() { f.overview.Status.Round = 102 })
	b.waitUntil(`(Object.defineProperty(document, "hidden", {value: true}), document.dispatchEvent(new Event("visibilitychange")))`)
	b.waitUntil(`document.title.startsWith("Round 102")`)
	f.setFault(overviewPattern, abortRequest)
	b.waitUntil(`document.title === "(!) No answer · Jinhollow"`)
}

func checkSelectionWithoutNode(b browser, f *fakeNode) {
	logInToPage(b, f)
	f.setFault(overviewPattern, abortRequest)
	b.waitUntil(`$("main.stale")`)
	b.clickElement("#download")
	b.waitForText("#download-error", "The download failed")
	b.clickElement("#evidence-rows tr")
	b.waitForText("#explanation", "Loading round 42")
	b.waitUntil(`$("#decisions-title").textContent.includes("round 100") && document.title === "(!) No answer · Jinhollow"`)

	f.setFault(overviewPattern, nil)
	b.waitForText("#explanation", "Round 42, lab 7.")
	b.waitUntil(`$("#decisions-title").textContent.includes("round 42") && $("#download-error").textContent === ""`)
}

func checkInvalidTokens(b browser, f *fakeNode) {
	const showsForm = `!$("#login").hidden && $("main").hidden && $("#alerts").textContent.includes("not printable ASCII")`
	b.navigate(FormatPageURL(f.url, testToken+"\u201d"))
	b.waitUntil(showsForm)
	b.navigate("about:blank")
	b.navigate(f.url)
	b.waitUntil(`$("#token") === document.activeElement && $("#alerts").textContent === ""`)
	b.pressKeys("  " + keyEnter)
	b.waitUntil(showsForm)
	b.pressKeys(testToken + keyEnter)
	b.waitForText("#own-updates", "100: rejected")
}

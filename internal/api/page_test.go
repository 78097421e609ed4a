package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/signing"
)

// markupNames are the names of the first members. Each would set window.injected or add an element if it were parsed.
var markupNames = []string{
	`<img src=x onerror="window.injected=1">`,
	`</td><script>window.injected=1</script>`,
	`"><svg id=injected onload=window.injected=1>`,
	"\u202eright-to-left &amp; " + strings.Repeat("W", 40),
	`</title><b id="injected">`,
}

// finalizeMixedRound runs rounds until one accepts the four running labs and has a header of lab 5 without a payload.
// Lab 4 equivocates in round 1.
func finalizeMixedRound(t *testing.T, labs []testLab) uint64 {
	ctx, first := t.Context(), labs[0].server.node
	for range 20 {
		status := first.GetStatus()
		for index, lab := range labs {
			// The round may end first on a loaded machine, and is then repeated.
			_, _ = lab.client.WaitForStatus(ctx, status.Round, testTimeout)
			_, _ = lab.client.PublishUpdate(ctx, status.Round, encodeTensors(t, testTensors, generateUpdate(10*int(status.Round)+index)))
		}
		for index, participant := range []genesis.Participant{4, 4, 5} {
			header := certificate.Header{Participant: participant, Round: status.Round, BaseModelHash: status.ModelHash, PayloadHash: signing.Hash{byte(1 + index)}}
			labs[0].headers.Add(header.Sign(first.GetGenesis().NetworkID, testnetwork.NewKey(int(participant))))
		}
		first.WakeLoop()
		_, err := labs[0].client.WaitForStatus(ctx, status.Round+1, testTimeout)
		requireNoError(t, err)
		record, err := first.GetRound(status.Round)
		requireNoError(t, err)
		if table := record.Decision.Table; len(table.Accepted()) == len(labs) && table[4].Kind >= certificate.Equivocation && table[5].Kind == certificate.Rejected {
			requireNoError(t, labs[0].client.ReportLoss(ctx, status.Round, LossReport{ValidationLoss: new(3.25)}))
			return status.Round
		}
	}
	t.Fatal("no round had the expected decisions")
	return 0
}

func TestStatusPageInBrowser(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	tab := startChromium(t)
	b := browser{tab, t}
	labs := startTestNetwork(t, func(file *genesis.File) {
		file.Name, file.Settings.RoundPeriod = markupNames[0], genesis.Duration(4*time.Second)
		for index := len(file.Members); index < 600; index++ {
			file.Members = append(file.Members, genesis.Member{Name: fmt.Sprintf("lab-%d", index), PublicKey: testnetwork.NewKey(index).Public()})
		}
		for index, name := range markupNames {
			file.Members[index].Name = name
		}
	})
	round := finalizeMixedRound(t, labs)
	server := httptest.NewServer(labs[0].server)
	defer server.Close()

	// The link logs in and leaves no token in the address bar or in a cookie.
	b.setViewport(1400, 900)
	b.navigate(FormatPageURL(server.URL, testToken))
	b.waitUntil(`$$("#lab-grid span").length === 600 && location.hash === "" && document.cookie === ""`)
	b.clickElement(fmt.Sprintf("#timeline [data-round='%d'] text", round))
	b.waitUntil(`$("#graph-title").textContent === "DAG of round %d" && !$("#follow").checked`, round)
	b.waitUntil(`$$("#lab-grid .accept").length === 4 && $$("#lab-grid .rejected").length === 1 && $$("#lab-grid .missing").length === 594`)
	b.waitUntil(`$("#lab-rows [data-participant='5']").rowIndex <= 2 && $$("#graph circle.cut").length >= 3 && $$("#graph path[d^=M]").length > 0`)
	b.waitUntil(`$$("#neighbor-rows bdi").length === 3 && $("#sync-chart circle") && $("#loss-chart").textContent.includes("3.250")`)
	b.clickElement("#lab-rows [data-participant='5']")
	explanation, err := labs[0].client.GetExplanation(t.Context(), round, 5)
	requireNoError(t, err)
	quotedSummary, _ := json.Marshal("#5 lab-5\n" + explanation.Summary)
	b.waitUntil(`$("#explanation").textContent === %s`, quotedSummary)
	for _, refusal := range explanation.Refusals {
		b.waitUntil(`$("#lab-rows [data-participant='5']").textContent.includes(%q)`, refusal.Detail)
	}

	// Names are text everywhere.
	for index, name := range markupNames {
		quoted, _ := json.Marshal(name)
		b.waitUntil(`$("#lab-rows [data-participant='%d'] bdi").textContent === %s`, index, quoted)
	}
	b.waitUntil(`$("#evidence-rows").textContent.includes("</title>") && $("#identity").textContent.includes("<img")`)
	b.waitUntil(`!window.injected && !$("#injected") && $$("img").length === 1 && $$("script").length === 1`)

	// 600 labs fit two screens, and a phone does not scroll sideways.
	b.waitUntil(`document.documentElement.scrollHeight < 1700 && document.documentElement.scrollWidth <= 1400`)
	b.saveScreenshot("desktop")
	b.setViewport(390, 800)
	b.waitUntil(`document.documentElement.scrollWidth <= 390`)
	b.clickElement("#search")
	b.pressKeys("lab-599")
	b.waitUntil(`$$("#lab-rows tr").length === 1 && $$("#lab-grid .filtered").length === 599`)
	b.saveScreenshot("phone")

	tab.mutex.Lock()
	if len(tab.consoleErrors) > 0 || len(tab.requestedURLs) == 0 {
		t.Errorf("%d requests; console errors: %q", len(tab.requestedURLs), tab.consoleErrors)
	}
	for _, url := range tab.requestedURLs {
		if !strings.HasPrefix(url, server.URL+"/") || strings.Contains(url, testToken) {
			t.Errorf("the page requested %s", url)
		}
	}
	tab.mutex.Unlock()

	// A wrong token shows the form and no state.
	b.navigate("about:blank")
	b.navigate(FormatPageURL(server.URL, "wrong"))
	b.waitUntil(`$("#alerts").textContent.includes("refused the token") && $("main").hidden && !$("#login").hidden`)
	b.saveScreenshot("login")
	b.pressKeys(testToken)
	b.clickElement("#login button")
	b.waitUntil(`$$("#lab-grid span").length === 600`)

	// The page says why the node is stalled, and that it is unreachable.
	for _, lab := range labs[1:] {
		requireNoError(t, lab.server.node.Close())
	}
	b.waitUntil(`$("#alerts").textContent.includes("is not advancing")`)
	server.Close()
	b.waitUntil(`$("#alerts").textContent.includes("does not answer") && $("main.stale")`)
}

func TestAnotherOriginCannotPublish(t *testing.T) {
	tab := startChromium(t)
	b, lab := browser{tab, t}, startTestNetwork(t)[0]
	server := httptest.NewServer(lab.server)
	defer server.Close()
	update := encodeTensors(t, testTensors, generateUpdate(0)).Bytes()
	otherSite := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/update" {
			_, _ = w.Write(update)
		} else {
			fmt.Fprint(w, "<!doctype html><title>Another site</title>")
		}
	}))
	defer otherSite.Close()

	// The operator is logged in, and then visits the other site in the same tab.
	b.navigate(FormatPageURL(server.URL, testToken))
	b.waitUntil(`$$("#lab-grid span").length === 4`)
	b.navigate(otherSite.URL)
	statuses, err := chromedp.Run(tab.ctx, chromedp.Evaluate[[]int](fmt.Sprintf(`(async () => {
		const body = await (await fetch("/update")).arrayBuffer();
		return Promise.all([
			{method: "PUT"},
			{method: "PUT", credentials: "include"},
			{method: "PUT", headers: {Authorization: "Bearer %s"}},
			{method: "POST", mode: "no-cors", credentials: "include"},
		].map((options) => fetch("%s/v1/rounds/1/update", {...options, body}).then((response) => response.status, () => 0)));
	})()`, testToken, server.URL), chromedp.EvalAwaitPromise))
	requireNoError(t, err)
	if fmt.Sprint(statuses) != "[0 0 0 0]" || lab.server.buildStatus(t.Context()).Published {
		t.Fatalf("the other site read the statuses %v; node status: %+v", statuses, lab.server.buildStatus(t.Context()))
	}
	// The refusals were not due to the body or the round.
	_, err = lab.client.PublishUpdate(t.Context(), 1, strings.NewReader(string(update)))
	requireNoError(t, err)
}

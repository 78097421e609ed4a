package api

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// publishWithReport makes lab p report 1000 * (p+1) tokens, and the loss 10 + p - round.
func publishWithReport(w *nodetest.Network, lab *nodetest.Lab, round uint64) {
	report := certificate.Report{TokenCount: 1000 * uint64(lab.Index+1), TrainingLoss: float64(10+lab.Index) - float64(round)}
	_, values, err := safetensors.Read(lab.BuildUpdate(round, 0), nodetest.Tensors)
	w.Require(err)
	var body bytes.Buffer
	w.Require(safetensors.WriteUpdate(&body, nodetest.Tensors, values, safetensors.UpdateMetadata{Report: report}))
	w.WaitUntil("the node takes the update", func() bool {
		_, err := lab.Publish(w.Context, round, bytes.NewReader(body.Bytes()))
		return err == nil
	})
}

// recordRun returns the overviews, by the query parameter lab, of light node 5, which starts after round 3. Lab 4 leaves in that round,
// which also adds the labs 6 and 7.
func recordRun(t *testing.T) map[string]string {
	overviews := map[string]string{}
	options := nodetest.Options{Labs: 6, FullNodes: 4, Period: 10 * time.Second, Timeout: 10 * time.Minute}
	options.EditGenesis = func(file *genesis.File) { file.Members[1].Weight = new(2) }
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.Labs[5].Stop()
		for round := uint64(1); round <= 3; round++ {
			if round == 3 {
				nodetest.Must(w.Labs[4].SendDeparture(w.Context))
				added := []genesis.Member{{Name: "added", PublicKey: testnetwork.NewKey(6).Public()}, {Name: "other", PublicKey: testnetwork.NewKey(7).Public()}}
				stateRecorder{Network: w}.proposeChange(w.Labs[:3], genesis.Amendment{Add: added})
				time.Sleep(time.Second)
			}
			for _, lab := range w.Labs[:5-round/3] {
				publishWithReport(w, lab, round)
			}
			w.WaitUntil("the round is finalized", func() bool { return w.Labs[0].GetStatus().FinalizedRound >= round })
		}
		w.Labs[5].Start()
		w.WaitForRound(3)
		for _, lab := range []string{"", "4"} {
			overviews[lab] = getDocument(t, w.Labs[5], "/page/overview?lab="+lab)
		}
	})
	return overviews
}

func TestPageOfALightNodeShowsTheWholeRun(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	overviews, mux := recordRun(t), http.NewServeMux()
	mux.Handle("/", NewServer(nil, Tokens{}))
	mux.HandleFunc(overviewPattern, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, overviews[r.URL.Query().Get("lab")]) })
	mux.HandleFunc(explanationPattern, http.NotFound)
	server := httptest.NewServer(mux)
	defer server.Close()
	runInEveryBrowser(t, func(_ *testing.T, b browser) {
		b.setViewport(1400, 900)
		b.navigate(FormatPageURL(server.URL, testToken))
		waitForCells := func(selector, expected string) {
			b.t.Helper()
			b.waitUntil(`$$(%q).map((cell) => cell.textContent).join("|") === %q`, selector, expected)
		}
		waitForCells("#run th", "#|Lab|Activity|Accepted|Loss (unverified)|Tokens (unverified)|Reputation|Credit")
		waitForCells("#run-rows [data-participant='1'] td", "1|lab-1|active|3 of 3|8.000|6.0 k|100%|6")
		waitForCells("#run-rows [data-participant='4'] td", "4|lab-4|inactive|2 of 3|12.00 in round 2|10.0 k|100%|2")
		waitForCells("#run-rows [data-participant='5'] td", "5|lab-5|active|0 of 3|–|–|100%|0")
		waitForCells("#run-rows [data-participant='6'] td", "6|added|joining|0 of 0|–|–|–|0")
		waitForCells("#run-title, #run-totals", "Whole run|5 active labs · tokens (unverified) 40.0 k · credit 17")
		b.clickElement("#run-rows [data-participant='4']")
		b.locateOnScreen("#explanation")
		waitForCells("#run-chart .legend > span", "median in round 3: 9.000|#4 in round 2: 12.00")
		b.waitUntil(`($("#run-order").focus(), true)`)
		b.pressKeys("most t")
		waitForCells("#run-rows td:first-child", "3|4|2|1|0|5|6|7")
		b.saveScreenshot("run")
		for _, width := range []int{320, 390, 700, 768, 1024, 1180} {
			b.setViewport(width, 800)
			b.waitUntil(`innerWidth === %d && $$("#run .scroll, #run td.amount").every((element) => element.scrollWidth <= element.clientWidth)`, width)
		}
	})
}

package dispersal

import (
	"fmt"
	"github.com/jinhollow/jinhollow/genesis"
	"os"
	"time"
)

var isTracing = os.Getenv("TRACE") != ""

func (r *Round) trace(now time.Duration) {
	if !isTracing || now/time.Second == (now-r.timing.TransferPoll())/time.Second || r.storedSegmentCount == 0 {
		return
	}
	h, d := r.holders, r.downloads
	lag, missing, offered, sub, sent, sentLag, over := []int{}, 0, 0, 0, 0, 0, 0
	for c, l := range h.isLagging {
		if l {
			lag = append(lag, int(r.Config.FullNodes[c]))
		}
	}
	for i := range r.entries {
		missing += d.missing[i].Count()
		offered += (d.missing[i] &^ r.removeOffered(genesis.Participant(i), d.missing[i])).Count()
		sub += r.entries[i].substituted.Count()
	}
	extra := 0
	for i := range r.entries {
		extra += (r.entries[i].stored &^ h.activeChunks).Count()
	}
	relay, audit, got := 0, 0, 0
	var per [64]int
	for i := range r.entries {
		x := r.entries[i].stored &^ h.activeChunks
		relay += (x & h.relayed[i]).Count()
		audit += (x & h.auditChunks).Count()
		for c := range x.All() {
			per[c/r.Geometry.ChunksPerPiece]++
		}
	}
	var ex []int
	for _, c := range per {
		if c*20 > r.labCount*r.Geometry.ChunksPerPiece {
			ex = append(ex, c*100/r.labCount/r.Geometry.ChunksPerPiece)
		}
	}
	for _, p := range r.peers {
		got += p.deliveredCount
	}
	for _, p := range r.fullPeers {
		sent += p.sentCount
		if c, _ := r.Config.CreatorIndex(p.id); h.isLagging[c] {
			sentLag += p.sentCount
		} else if r.uploads.getQuotaUse(p) >= 1 {
			over++
		}
	}
	un := ""
	if u := r.getUnresolved(); u.Count() < 6 {
		for s := range u.All() {
			un += fmt.Sprint(s, ":", r.deliveries.waits.GetState(genesis.Participant(s)), ",")
		}
	}
	if len(lag) > 16 {
		lag = []int{-len(lag)}
	}
	un += fmt.Sprint(" relay=", relay, " audit=", audit, " got=", got, " ex=", ex)
	var need int
	if h.demand != nil {
		need = (h.demand.needed&h.demand.unattested).Count()*100 + h.demand.unattested.Count()
	}
	fmt.Printf("T r%d t=%d n=%d act=%d def=%d seg=%d miss=%d off=%d sub=%d extra=%d sent=%d sentLag=%d over=%d pend=%d unres=%d need=%d sp=%v lag=%v %s\n", r.Round, now/time.Second, r.Self, h.activeChunks.Count(), h.deferredChunks.Count(), r.storedSegmentCount, missing, offered, sub, extra, sent, sentLag, over,
		d.holderRequests.GetTotalPendingBytes()/r.Geometry.SegmentBytes, r.getUnresolved().Count(), need, h.speeds[h.creator], lag, un)
}

var knobs = func() (k [128]bool) {
	for _, c := range os.Getenv("TAG") {
		k[c] = true
	}
	return
}()
var oracle = []int{124, 124, 124, 79, 79, 79, 110, 110, 110, 124, 124, 124, 69, 69, 69, 49, 49, 49, 110, 110, 110, 93, 93, 93, 49, 49, 49, 59, 59, 59, 93, 93, 93, 124, 124, 124, 110, 110, 110, 124, 124, 124, 69, 69, 69, 124, 124, 124, 110, 110, 110, 59, 59, 59, 93, 93, 93, 69, 69, 69, 27, 27, 27, 93, 93, 93, 79, 79, 79, 79, 79, 79, 49, 49, 49, 27, 27, 27, 49, 49, 49, 59, 59, 59, 79, 79, 79, 27, 27, 27, 69, 69, 69, 110, 110, 110, 27, 27, 27, 27, 27, 27, 79, 79, 79, 49, 49, 49, 79, 79, 79, 59, 59, 59, 49, 49, 49, 110, 110, 110, 59, 59, 59, 59, 59, 59, 124, 124, 124, 69, 69, 69, 110, 110, 110, 110, 110, 110, 49, 49, 49, 69, 69, 69, 93, 93, 93, 93, 93, 93, 27, 27, 27, 59, 59, 59, 124, 124, 124, 59, 59, 59, 49, 49, 49, 49, 49, 49, 27, 27, 27, 69, 69, 69, 124, 124, 124, 79, 79, 79, 93, 93, 93, 27, 27, 27, 93, 93, 93, 59, 59, 59, 69, 69, 69, 27, 27, 27, 79, 79, 79}

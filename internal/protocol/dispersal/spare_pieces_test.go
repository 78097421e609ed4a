package dispersal

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
)

// The first lead overlaps the primary pieces. In the last roster the events take a fifth of the time after a failure.
func TestLeadAndSparePiecesOfSixHundredFullNodes(t *testing.T) {
	for name, test := range map[string]struct {
		parameterCount, missingCount int
		capacities                   []float64
		period, minLead, maxLead     time.Duration
		needsSparePieces             bool
	}{
		"uneven": {40e6, 0, []float64{400, 720, 820, 890, 960, 1040, 1120, 1220, 1360, 1640}, 2 * time.Minute, 3 * time.Second, 4 * time.Second, false},
		"absent": {40e6, 120, []float64{1000}, 2 * time.Minute, 2 * time.Second, 3 * time.Second, false},
		"small":  {625e3, 0, []float64{16}, time.Minute, 15 * time.Second, 20 * time.Second, true},
	} {
		config := testnetwork.New(600, 600, func(file *genesis.File) {
			file.Model.Tensors[0].Shape, file.Settings.RoundPeriod = []int{test.parameterCount}, genesis.Duration(test.period)
			for index := range file.Members {
				file.Members[index].CapacityMbit = test.capacities[index%len(test.capacities)]
			}
		}).Config
		table := make(certificate.Table, 600)
		for index := test.missingCount; index < len(table); index++ {
			table[index].Kind = certificate.Accept
		}
		options := RoundOptions{
			Config: config, Round: 100, Geometry: update.NewGeometry(availability.GetCodecLayout(config, 100)),
			Layout: availability.NewReferencedLayout(certificate.RoundContext{Config: config, Round: 100}, availability.Reference{Config: config, Table: table}),
		}
		lead := EstimatePublishLead(options, Measurements{Leads: [8]time.Duration{2 * time.Second}})
		if lead < test.minLead || lead > test.maxLead || NeedsSparePieces(options) != test.needsSparePieces {
			t.Errorf("%s: the lead is %v, and NeedsSparePieces is %t; expected %+v", name, lead, NeedsSparePieces(options), test)
		}
	}
}

func TestSparePiecesWaitForTheMedianHolder(t *testing.T) {
	f := newMeasuredFixture(t, true, 5)
	clear(f.dag.pieceCounts[:])
	f.addHeaders(f.order...)
	f.storeChunks(primaryChunks, f.order...)
	if f.advance(time.Second); f.holders.spareChunks == 0 || f.holders.selectSpareChunks() != 0 {
		t.Errorf("the node selects %#x of the spare chunks %#x before any other holder has noted progress", f.holders.selectSpareChunks(), f.holders.spareChunks)
	}
	for _, holder := range f.Config.FullNodes {
		f.AddProgressNote(f.now, holder, []byte{0, labCount, 0})
	}
	if f.advance(3 * time.Second); f.holders.selectSpareChunks() == 0 {
		t.Error("the node selects no spare chunk after all holders have their pieces")
	}
}

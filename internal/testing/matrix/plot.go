package matrix

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
)

// Dimensions of a plot, in pixels.
const (
	panelWidth, panelHeight = 250, 170
	axisMargin, titleMargin = 44, 24
	legendHeight            = 44
	panelsPerRow            = 5
)

var defenseColors = map[Defense]string{DefenseOff: "#d55e00", DefenseBasic: "#cc79a7", DefenseFull: "#0072b2"}

// RenderPlots returns one SVG file per combination of data and phase, by file name. Each has one
// panel per attack, with the held-out loss by round under each audit, averaged over the seeds.
func (r *Report) RenderPlots() map[string][]byte {
	plots := map[string][]byte{}
	for _, data := range r.Options.Data {
		for _, phase := range r.Options.Phases {
			plots[fmt.Sprintf("loss-%s-%s.svg", data, phase)] = r.renderPlot(data, phase)
		}
	}
	return plots
}

// computeMeanLosses returns the mean loss curve of a case over the seeds, and its first round.
func (r *Report) computeMeanLosses(selected Case) (losses []float64, firstRound uint64) {
	losses = make([]float64, r.Options.RoundCount)
	for _, result := range r.selectResults(func(c Case) bool { c.Seed = 0; return c == selected }) {
		for index, loss := range result.Losses {
			losses[index] += loss / float64(len(r.Options.Seeds))
		}
		firstRound = result.FirstRound
	}
	return losses, firstRound
}

func (r *Report) renderPlot(data Data, phase Phase) []byte {
	var svg bytes.Buffer
	rowCount := (len(r.Options.Attacks) + panelsPerRow - 1) / panelsPerRow
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11">`+"\n",
		panelsPerRow*panelWidth, legendHeight+rowCount*panelHeight)
	fmt.Fprintf(&svg, `<rect width="100%%" height="100%%" fill="white"/><text x="%d" y="16" font-size="13">`+
		`Held-out loss (nats) by round: %d of %d labs attack, %s data, %s phase</text>`+"\n"+
		`<text x="%[1]d" y="34" font-size="13"><tspan>- - honest labs alone</tspan>`,
		axisMargin, r.Options.countAttackers(), r.Options.LabCount, data, phase)
	for _, defense := range r.Options.Defenses {
		fmt.Fprintf(&svg, `<tspan dx="20" fill="%s">— audit %s</tspan>`, defenseColors[defense], defense)
	}
	svg.WriteString("</text>\n")

	baseline, firstRound := r.computeMeanLosses(Case{Attack: attackAbsent, Defense: DefenseOff, Data: data, Phase: phase})
	// All panels share one scale, which curves that diverge leave at the top.
	lowest := slices.Min(baseline) - 0.02
	highest := max(slices.Max(baseline), lowest+0.2)
	const width, height = panelWidth - axisMargin - 10, panelHeight - 2*titleMargin
	drawCurve := func(losses []float64, style string) {
		svg.WriteString(`<polyline fill="none" stroke-width="1.5" ` + style + ` points="`)
		for index, loss := range losses {
			fmt.Fprintf(&svg, "%.0f,%.1f ", width*float64(index)/math.Max(float64(len(losses)-1), 1),
				height*max((highest-loss)/(highest-lowest), 0))
		}
		svg.WriteString("\"/>\n")
	}
	for index, attack := range r.Options.Attacks {
		fmt.Fprintf(&svg, `<g transform="translate(%d,%d)"><text y="-6" font-weight="bold">%s</text>`+
			`<rect width="%d" height="%d" fill="none" stroke="#bbb"/>`,
			index%panelsPerRow*panelWidth+axisMargin, legendHeight+index/panelsPerRow*panelHeight+titleMargin,
			html.EscapeString(attack), width, height)
		fmt.Fprintf(&svg, `<g text-anchor="end"><text x="-4" y="9">%.2f</text><text x="-4" y="%d">%.2f</text>`+
			`<text x="%d" y="%d">%d</text></g><text y="%[5]d">%[7]d</text>`+"\n",
			highest, height, lowest, width, height+13, firstRound+uint64(len(baseline))-1, firstRound)
		for _, defense := range r.Options.Defenses {
			losses, _ := r.computeMeanLosses(Case{Attack: attack, Defense: defense, Data: data, Phase: phase})
			drawCurve(losses, `stroke="`+defenseColors[defense]+`"`)
		}
		drawCurve(baseline, `stroke="black" stroke-dasharray="3 3"`)
		svg.WriteString("</g>\n")
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

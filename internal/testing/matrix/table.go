package matrix

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// selectResults returns the results for which matches is true.
func (r *Report) selectResults(matches func(Case) bool) []Result {
	return slices.DeleteFunc(slices.Clone(r.Results), func(result Result) bool { return !matches(result.Case) })
}

// summarize returns the mean of getValue over the seeds for each combination of data and phase.
func (r *Report) summarize(attack string, defense Defense, getValue func(Result) float64) (means []float64) {
	for _, data := range r.Options.Data {
		for _, phase := range r.Options.Phases {
			var values []float64
			for _, result := range r.selectResults(func(c Case) bool { return c == Case{attack, defense, data, phase, c.Seed} }) {
				values = append(values, getValue(result))
			}
			means = append(means, computeMean(values))
		}
	}
	return means
}

func formatValues(format string, values []float64) string {
	var texts []string
	for _, value := range values {
		texts = append(texts, fmt.Sprintf(format, value))
	}
	return strings.Join(texts, " / ")
}

// FormatTable returns a Markdown table with one row per attack.
func (r *Report) FormatTable() string {
	var conditions []string
	for _, data := range r.Options.Data {
		for _, phase := range r.Options.Phases {
			conditions = append(conditions, fmt.Sprintf("%s %s", data, phase))
		}
	}
	audited := r.Options.Defenses[len(r.Options.Defenses)-1]
	var table strings.Builder
	fmt.Fprintf(&table, "Several values in a cell are for %s, each a mean over the seeds %v. "+
		"Unless a column says otherwise, the audit is %q.\n\n| Attack |",
		strings.Join(conditions, " / "), r.Options.Seeds, audited)
	for _, defense := range r.Options.Defenses[:len(r.Options.Defenses)-1] {
		fmt.Fprintf(&table, " Largest excess loss, audit %s |", defense)
	}
	table.WriteString(" Excess loss | Forged updates paid from round 5, % | Honest accepted, % (worst lab paid) | Main reason |\n")
	table.WriteString(strings.Repeat("|---", len(r.Options.Defenses)+4) + "|\n")
	getExcessLoss := func(result Result) float64 { return result.ExcessLoss }
	for _, attack := range r.Options.Attacks {
		fmt.Fprintf(&table, "| `%s` |", attack)
		for _, defense := range r.Options.Defenses[:len(r.Options.Defenses)-1] {
			fmt.Fprintf(&table, " %+.3f |", slices.Max(r.summarize(attack, defense, getExcessLoss)))
		}
		worstLab, reasonCounts := 1.0, map[string]int{"": 0}
		for _, result := range r.selectResults(func(c Case) bool { return c.Attack == attack && c.Defense == audited }) {
			worstLab = min(worstLab, result.WorstLabPaid)
			for reason, count := range result.ForgedRefusals {
				reasonCounts[reason] += count
			}
		}
		// Honest shares are rounded down, so that 100 means every update.
		fmt.Fprintf(&table, " %s | %s | %.2f (%.0f) | %s |\n",
			formatValues("%+.3f", r.summarize(attack, audited, getExcessLoss)),
			formatValues("%.3g", r.summarize(attack, audited, func(result Result) float64 { return 100 * result.ForgedPaid })),
			math.Floor(1e4*computeMean(r.summarize(attack, audited, func(result Result) float64 { return result.HonestAccepted })))/100,
			math.Floor(100*worstLab),
			slices.MaxFunc(slices.Sorted(maps.Keys(reasonCounts)), func(a, b string) int {
				return cmp.Compare(reasonCounts[a], reasonCounts[b])
			}))
	}
	return table.String()
}

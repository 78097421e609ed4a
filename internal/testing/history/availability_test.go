package history

import (
	"slices"
	"strings"
	"testing"
)

func TestNodeIsIsolatedUntilItsPartitionReleasesAnyNode(t *testing.T) {
	for releaseSeconds, isViolation := range map[float64]bool{6: false, 100: true} {
		run := newTestRun(t, strings.Replace(partitionScenario, "'3'", "'3,5'", 1), testEdits{})
		run.addFault(getTestTime(2, 5), getTestTime(2, 100), 3)
		run.addFault(getTestTime(2, 5), getTestTime(2, releaseSeconds), 5)
		violations := run.buildReport().Violations
		if slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "while cut off") }) != isViolation {
			t.Errorf("with node 5 released after %v s the violations are %v, expected one for a cut-off node: %t", releaseSeconds, violations, isViolation)
		}
	}
}

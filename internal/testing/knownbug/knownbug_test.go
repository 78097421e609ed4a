package knownbug

import (
	"strings"
	"testing"
)

func TestFailureAndPanicAreExpected(t *testing.T) {
	t.Run("failure (fatal)", func(t *testing.T) {
		ExpectFailure(t, "lost 1 update", func(t *testing.T) { t.Fatal("lost 1 update") })
	})
	t.Run("panic", func(t *testing.T) {
		ExpectFailure(t, "index 3", func(*testing.T) { panic("index 3") })
	})
}

func TestFixedBugAndOtherFailureAreErrors(t *testing.T) {
	for testName, expected := range map[string]string{
		"TestFailureAndPanicAreExpected/panic": "no output matches",
		"TestWithoutFailure":                   "passes",
	} {
		if _, err := runChild(testName, "lost 1 update"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v, expected %q", testName, err, expected)
		}
	}
}

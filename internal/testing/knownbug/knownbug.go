// Package knownbug runs the tests of open bugs, which are expected to fail. The README lists them under "Known issues".
package knownbug

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
)

const (
	// childVariable holds the name of the test that a child process runs.
	childVariable = "JINHOLLOW_KNOWN_BUG_TEST"
	// requestVariable enables the tests that call SkipUnlessRequested.
	requestVariable = "JINHOLLOW_KNOWN_BUGS"
)

// ExpectFailure runs test in a child process, and requires that it fails or panics with output that matches failurePattern.
// So t fails once the bug is fixed, and if test fails for another reason. It must be the only statement of a test or
// subtest, apart from t.Parallel and SkipUnlessRequested.
func ExpectFailure(t *testing.T, failurePattern string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		test(t)
		return
	}
	match, err := runChild(t.Name(), failurePattern)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("expected failure: %s", match)
}

// runChild returns the part of the failed test's output that matches failurePattern.
func runChild(testName, failurePattern string) (string, error) {
	timeout := "10m"
	if os.Getenv(requestVariable) != "" { // A slow test gets the -timeout of go test.
		timeout = flag.Lookup("test.timeout").Value.String()
	}
	command := exec.Command(os.Args[0], "-test.timeout="+timeout, "-test.run=^"+strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^")+"$")
	command.Env = append(os.Environ(), childVariable+"="+testName, fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	output, err := command.CombinedOutput()
	if err == nil {
		return "", fmt.Errorf("%s passes: remove ExpectFailure, and the README's known issue", testName)
	}
	match := regexp.MustCompile(failurePattern).Find(output)
	if match == nil {
		return "", fmt.Errorf("%s failed (%w), but no output matches %q:\n%s", testName, err, failurePattern, output)
	}
	return string(match), nil
}

// SkipUnlessRequested skips a test that is slow or depends on a race, unless JINHOLLOW_KNOWN_BUGS is set.
func SkipUnlessRequested(t *testing.T) {
	t.Helper()
	if os.Getenv(requestVariable) == "" {
		t.Skipf("set %s=1 to run this test", requestVariable)
	}
}

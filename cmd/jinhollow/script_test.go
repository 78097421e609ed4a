package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// scriptTimeout bounds one waiting command of a script.
const scriptTimeout = 90 * time.Second

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"jinhollow": main})
}

// TestScripts runs testdata/script/*.txtar. A script has the commands below, and the unused loopback addresses
// $ADDRESS0 to $ADDRESS13.
func TestScripts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	testscript.Run(t, testscript.Params{
		Dir: filepath.Join("testdata", "script"),
		Setup: func(env *testscript.Env) error {
			for index := range 14 {
				env.Setenv(fmt.Sprintf("ADDRESS%d", index), findUnusedAddress())
			}
			testdata, err := filepath.Abs("testdata")
			env.Setenv("TESTDATA", testdata)
			return err
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"exits":      checkExitCode,
			"wait-until": waitUntilOutputMatches,
			"listen":     occupyAddress,
			"connect":    openIdleConnections,
			"check-mode": checkFileMode,
			"capture":    captureOutput,
			"download":   downloadDocument,
			"replace":    replaceInFile,

			"train-poisoned": trainOnPoisonedData,
			"loss-exceeds":   compareLosses,
			"download-chain": downloadChain,
			"find-round":     findRound,
			"write-entries":  writeEntries,
		},
	})
}

var portOffset atomic.Uint32

func init() { portOffset.Store(rand.Uint32N(1 << 16)) }

// findUnusedAddress chooses a port below the ephemeral range, so that no outgoing connection takes it.
func findUnusedAddress() string {
	for {
		address := fmt.Sprintf("127.0.0.1:%d", 2000+portOffset.Add(1)%4000)
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
}

// checkExitCode implements "exits CODE COMMAND...".
func checkExitCode(script *testscript.TestScript, _ bool, args []string) {
	expected := "exit status " + args[0]
	if err := script.Exec(args[1], args[2:]...); err == nil || err.Error() != expected {
		script.Fatalf("command returned %v, expected %s", err, expected)
	}
}

// waitUntilOutputMatches implements "wait-until PATTERN COMMAND...".
func waitUntilOutputMatches(script *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[0])
	for deadline := time.Now().Add(scriptTimeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if script.Exec(args[1], args[2:]...) == nil && pattern.MatchString(script.ReadFile("stdout")) {
			return
		}
	}
	script.Fatalf("timeout: no output matched %q", pattern)
}

// occupyAddress implements "listen ADDRESS", which holds the port until the script ends.
func occupyAddress(script *testscript.TestScript, _ bool, args []string) {
	listener, err := net.Listen("tcp", args[0])
	script.Check(err)
	script.Defer(func() { listener.Close() })
}

// checkFileMode implements "check-mode OCTAL FILE".
func checkFileMode(script *testscript.TestScript, _ bool, args []string) {
	info, err := os.Stat(script.MkAbs(args[1]))
	script.Check(err)
	if mode := fmt.Sprintf("%o", info.Mode().Perm()); mode != args[0] {
		script.Fatalf("%s has mode %s, expected %s", args[1], mode, args[0])
	}
}

// replaceInFile implements "replace FILE PATTERN REPLACEMENT".
func replaceInFile(script *testscript.TestScript, _ bool, args []string) {
	pattern, content := regexp.MustCompile(args[1]), script.ReadFile(args[0])
	if !pattern.MatchString(content) {
		script.Fatalf("%s does not match %q", args[0], pattern)
	}
	script.Check(os.WriteFile(script.MkAbs(args[0]), []byte(pattern.ReplaceAllString(content, args[2])), 0o600))
}

// captureOutput implements "capture VARIABLE PATTERN", which stores the pattern's first group in the last standard output.
func captureOutput(script *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("the output does not match %q", args[1])
	}
	script.Setenv(args[0], match[1])
}

// downloadDocument implements "download API_ADDRESS TOKEN_FILE PATH FILE". With "!" the request must fail, and stderr has its error.
func downloadDocument(script *testscript.TestScript, isNegated bool, args []string) {
	client := newScriptClient(script, args[0], args[1])
	defer client.Close()
	var document json.RawMessage
	err := client.GetJSON(context.Background(), args[2], &document)
	if isNegated {
		if err == nil {
			script.Fatalf("GET %s returned %s, expected an error", args[2], document)
		}
		fmt.Fprintln(script.Stderr(), api.GetErrorCode(err), err)
		return
	}
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(args[3]), document, 0o600))
}

// findRound implements "find-round API_ADDRESS TOKEN_FILE PATTERN". It advances $ROUND to the first round whose document matches.
func findRound(script *testscript.TestScript, _ bool, args []string) {
	client, pattern := newScriptClient(script, args[0], args[1]), regexp.MustCompile(args[2])
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), scriptTimeout)
	defer cancel()
	round, err := strconv.Atoi(script.Getenv("ROUND"))
	script.Check(err)
	for ; ; round++ {
		var document json.RawMessage
		if script.Check(client.GetJSON(ctx, fmt.Sprintf("/v1/rounds/%d?wait=%.0fs", round, scriptTimeout.Seconds()), &document)); pattern.Match(document) {
			script.Setenv("ROUND", strconv.Itoa(round))
			return
		}
	}
}

// openIdleConnections implements "connect COUNT ADDRESS". The connections stay open until the script ends.
func openIdleConnections(script *testscript.TestScript, _ bool, args []string) {
	count, err := strconv.Atoi(args[0])
	script.Check(err)
	for range count {
		connection, err := net.Dial("tcp", args[1])
		script.Check(err)
		script.Defer(func() { connection.Close() })
	}
}

// writeEntries implements "write-entries COUNT DIRECTORY", which writes the public entries of light nodes.
func writeEntries(script *testscript.TestScript, _ bool, args []string) {
	count, err := strconv.Atoi(args[0])
	script.Check(err)
	script.Check(os.Mkdir(script.MkAbs(args[1]), 0o700))
	for index := range count {
		text := fmt.Appendf(nil, "name = 'added-%03d'\npublic_key = '%s'\nfull = false\n", index, testnetwork.NewKey(index).Public())
		script.Check(os.WriteFile(filepath.Join(script.MkAbs(args[1]), fmt.Sprintf("%03d.toml", index)), text, 0o600))
	}
}

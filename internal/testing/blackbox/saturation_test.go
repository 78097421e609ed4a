package blackbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// saturatedScenario has the publish times and stripes of scenarios/adversaries/network.toml.
const saturatedScenario = `
labs = 100
full_nodes = 100
rounds = 1
genesis = {round_period = "2m", holder_warmup_rounds = 0}
model = {parameters = 40_000_000, trainer = "synthetic"}
link = [
  {upload_mbit = 1000, download_mbit = 1000, round_trip = "100ms"},
  {nodes = "67% of all", round_trip = "175ms"},
  {nodes = "50% of 67% of all", round_trip = "250ms"},
]
publish = [{before_deadline = "4500ms", median = "1500ms", sigma = 0.4, max = "3s"}]
adversary = [{kind = "repeat_messages", nodes = "f of full"}]
`

func TestFloodOnSaturatedCoresBreaksNoPromise(t *testing.T) {
	knownbug.SkipUnlessRequested(t)
	if runtime.NumCPU() != 4 {
		t.Skip("the result depends on the cores; run this test under taskset with 4 of them")
	}
	directory := t.TempDir()
	scenarioPath := filepath.Join(directory, "scenario.toml")
	mustSucceed(t, os.WriteFile(scenarioPath, []byte(saturatedScenario), 0o600))
	command := exec.Command(binaryPath, "localnet", "--scenario", scenarioPath, "--scale", "64", "--directory", filepath.Join(directory, "run"))
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Errorf("localnet: %v\n%s", err, output)
	}
}

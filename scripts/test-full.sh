#!/usr/bin/env bash
# Runs every test, also under the race detector, and a share of the mutants. It is sized for 32 cores.
# The browser tests need chromium and firefox on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/stages.sh

# These packages run networks in real time, with periods of seconds.
real_time='/(cmd/jinhollow|api|trainer|localnet|blackbox|link|transport)$'
# The state machines have no goroutines, and the test packages run whole networks.
list_concurrent_packages() { go list ./internal/... | grep -Ev '/(protocol|testing)/|/node$'; }
# Tests in virtual time get only the CPU time that those in real time leave.
run_when_idle() { chrt --idle 0 "$@"; }
# With several threads, the race detector crashes under testing/synctest (golang/go#78156).
race_flags=(-race -cpu 1 -vet=off -timeout 75m)

test_real_time() {
  local parallel_count=$((($(nproc) + 15) / 16))
  go list ./... | grep -E "$real_time" | xargs go test -vet=off -p "$parallel_count"
  list_concurrent_packages | grep -E "$real_time" | xargs go test "${race_flags[@]}" -p "$parallel_count"
}

test_python() { python/test.sh; }
test_libraries() { python/test-libraries.sh; }

test_virtual_time() {
  go list ./... | grep -Ev "$real_time" | run_when_idle xargs go test -vet=off -timeout 75m
  run_when_idle go test -vet=off -tags purego ./internal/codec ./internal/model
}

test_races() {
  list_concurrent_packages | grep -Ev "$real_time" | run_when_idle xargs go test "${race_flags[@]}"
}

# The node's tests take about 10 minutes on one thread, so each runs in its own process.
test_node_races() {
  local node_tests=$stage_directory/node.test
  run_when_idle go test -race -c -o "$node_tests" ./internal/node
  cd internal/node
  "$node_tests" -test.list '^(Test|Fuzz)' |
    run_when_idle xargs -P "$(nproc)" -I{} "$node_tests" -test.cpu 1 -test.timeout 75m -test.run '^{}$' | sed '/^PASS$/d'
}

test_mutants() { run_when_idle scripts/run-mutants.sh 32; }

(source python/environment.sh) # Two stages use it.
for stage in test_real_time test_python test_libraries test_virtual_time test_races test_node_races test_mutants; do
  start_stage "$stage"
done
wait_for_stages

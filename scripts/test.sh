#!/usr/bin/env bash
# Runs every linter and test.
set -euo pipefail
cd "$(dirname "$0")/.."

unformatted=$(gofmt -l ./*/)
if [ -n "$unformatted" ]; then
  printf 'gofmt would change:\n%s\n' "$unformatted" >&2
  exit 1
fi
go vet ./...
go run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
# These packages run networks in real time, with periods of seconds. The others would saturate the CPU beside them.
real_time='/(cmd/jinhollow|api|trainer|localnet|blackbox|link|transport)$'
# Tests the packages on standard input with the flags in "$@", those of real_time last.
test_packages() {
  local packages
  packages=$(cat)
  grep -Ev "$real_time" <<<"$packages" | xargs go test "$@"
  grep -E "$real_time" <<<"$packages" | xargs go test "$@" -p "$((($(nproc) + 15) / 16))"
}
go list ./... | test_packages
# The state machines have no goroutines, and the test packages run whole networks in real time.
# With several threads, the race detector crashes under testing/synctest (golang/go#78156).
go list ./internal/... | grep -Ev "/(protocol|testing)/|/node$" | test_packages -race -cpu 1
# The node's tests take about 10 minutes on one thread, so each runs in its own process.
node_tests=$PWD/.tools/node.test
go test -race -c -o "$node_tests" ./internal/node
(cd internal/node && "$node_tests" -test.list '^(Test|Fuzz)' |
  xargs -P "$(nproc)" -I{} "$node_tests" -test.cpu 1 -test.timeout 20m -test.run '^{}$')
go test -tags purego ./internal/codec ./internal/model
python/test.sh

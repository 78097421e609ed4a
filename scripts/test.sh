#!/usr/bin/env bash
# Runs every linter and the quick tests. scripts/test-full.sh runs the other tests.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/stages.sh

lint_go() {
  diff /dev/null <(gofmt -l ./*/)
  go vet ./...
  go run honnef.co/go/tools/cmd/staticcheck@v0.8.2 ./...
}

lint_python() {
  cd python
  source ./environment.sh
  ruff format --check --quiet
  ruff check --quiet
  mypy
}

test_go() { go test -short -vet=off ./...; }
test_python() { python/test.sh -m quick; }

start_stage lint_go
start_stage lint_python
wait_for_stages
start_stage test_go
start_stage test_python
wait_for_stages

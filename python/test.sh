#!/usr/bin/env bash
# Runs the Python linters, and the tests against real nodes. Arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")"
source ./environment.sh

ruff format --check --quiet
ruff check --quiet
mypy
export JINHOLLOW_BINARY=$tools_directory/jinhollow
go build -o "$JINHOLLOW_BINARY" ../cmd/jinhollow
OMP_NUM_THREADS=1 pytest --quiet --numprocesses="$((($(nproc) + 7) / 8))" --dist=loadfile "$@"

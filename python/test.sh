#!/usr/bin/env bash
# Runs the Python tests against real nodes. Arguments go to pytest.
set -euo pipefail
cd "$(dirname "$0")"
source ./environment.sh

export JINHOLLOW_BINARY=$tools_directory/jinhollow
go build -o "$JINHOLLOW_BINARY" ../cmd/jinhollow
OMP_NUM_THREADS=1 pytest --quiet --numprocesses="$((($(nproc) + 2) / 3))" --dist=worksteal --max-worker-restart=0 "$@"

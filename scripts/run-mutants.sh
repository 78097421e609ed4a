#!/usr/bin/env bash
# Builds mutants of the protocol, and requires that the tests catch each.
# Usage: scripts/run-mutants.sh [SHARE_COUNT [SHARE_INDEX]]
# Without arguments it runs all mutants. Otherwise it runs one of SHARE_COUNT shares. SHARE_INDEX defaults to the number
# of commits, so a commit always runs the same share, and consecutive commits take turns.
set -euo pipefail
cd "$(dirname "$0")/.."
share_count=${1:-1}
share_index=${2:-$(git rev-list --count HEAD 2>/dev/null || echo 0)}
echo "mutants: share $((share_index % share_count)) of $share_count"
mapfile -t packages < <(go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/\[.*testing\/mutant/ { print $1 }')
go test "${packages[@]}" -p 1 -count 1 -timeout 0 -v -run Mutants -mutants -mutant-shares "$share_count" -mutant-share "$share_index" |
  grep -Ev '^=== |--- SKIP|the mutant applies'

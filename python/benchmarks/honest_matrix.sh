#!/usr/bin/env bash
# Creates the environment and the texts if they are missing, and runs honest_matrix.py.
set -euo pipefail
source "$(dirname "$0")/../environment.sh"
[ -d "$tools_directory/texts" ] || "$python_directory/benchmarks/fetch_texts.sh" "$tools_directory/texts"
exec python "$python_directory/benchmarks/honest_matrix.py" --texts "$tools_directory/texts/evaluation" "$@"

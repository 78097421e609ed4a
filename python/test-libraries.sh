#!/usr/bin/env bash
# Installs the packages of requirements-libraries.txt under ../.tools, and runs the tests that need them.
set -euo pipefail
cd "$(dirname "$0")"
source ./environment.sh

# Transformers imports these packages wherever it finds them, so they stay out of the other tests' environment.
# Without --no-deps, torchtitan would downgrade huggingface_hub.
uv pip install --quiet --no-deps --python "$environment_directory" --target "$tools_directory/libraries" --requirements requirements-libraries.txt
export JINHOLLOW_BINARY=$tools_directory/libraries/jinhollow
go build -o "$JINHOLLOW_BINARY" ../cmd/jinhollow
PYTHONPATH=$PYTHONPATH:$tools_directory/libraries OMP_NUM_THREADS=1 pytest --quiet ${JINHOLLOW_TEST_GPT2:+--hang-timeout=7200} tests/test_libraries.py "$@"

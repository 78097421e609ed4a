#!/usr/bin/env bash
# Writes the files of a release into the directory $1 (default: dist), which must not exist: for Linux on amd64 and arm64
# a wheel and a static binary, the source distribution, and SHA256SUMS. It needs Go and Python.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir "${1:-dist}"
cd "${1:-dist}"
version=$(cat "$repository/python/src/jinhollow/VERSION")

python=python3
if ! python3 -c 'import build, hatchling' 2>/dev/null; then
  environment_directory=$(mktemp -d)
  trap 'rm -rf "$environment_directory"' EXIT
  python3 -m venv "$environment_directory"
  python=$environment_directory/bin/python
  grep -E '^(build|hatchling)==' "$repository/python/requirements-test.txt" | xargs "$python" -m pip install --quiet
fi

go version # Without Go, a wheel would lack the command.
for architecture in amd64:x86_64 arm64:aarch64; do
  # This builds the wheel from the source distribution, which shows that the latter is complete.
  GOOS=linux GOARCH=${architecture%:*} "$python" -m build --no-isolation --outdir . "$repository"
  binary=jinhollow-$version-linux-${architecture%:*}
  "$python" -c 'import sys, zipfile; sys.stdout.buffer.write(zipfile.ZipFile(sys.argv[1]).read(sys.argv[2]))' \
    ./*"${architecture#*:}.whl" "jinhollow-$version.data/scripts/jinhollow" >"$binary"
  chmod +x "$binary"
done
sha256sum jinhollow-* | tee SHA256SUMS

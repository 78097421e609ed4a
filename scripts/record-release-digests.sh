#!/usr/bin/env bash
# Writes the expected digests of internal/testing/compatibility with the source of each release. It needs the git history.
set -euo pipefail
cd "$(dirname "$0")/.."
package_directory=$PWD/internal/testing/compatibility
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

for release in 1:64d0f80 2:5a2b924 3:dfec6be 4:f8fa8f6 5:cb0fefb; do
  version=${release%:*} commit=${release#*:}
  test_directory=$work_directory/$commit/internal/compatibility
  mkdir -p "$test_directory"
  git archive "$commit" | tar -x -C "$work_directory/$commit"
  cp "$package_directory/cases_test.go" "$test_directory"
  cp "$package_directory/testdata/$commit.go.txt" "$test_directory/adapter_test.go"
  cat >"$test_directory/record_test.go" <<GO
package compatibility

import ("os"; "strings"; "testing")

func TestRecordDigests(t *testing.T) {
	if err := os.WriteFile("digests", []byte(strings.Join(computeDigests($version), "\n")+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
}
GO
  (cd "$test_directory" && go test -trimpath -count=1 .)
  cp "$test_directory/digests" "$package_directory/testdata/$commit.digests"
done

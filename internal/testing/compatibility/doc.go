// Package compatibility tests that a round of an earlier protocol version gives the same bytes as in the release of that version.
//
// scripts/record-release-digests.sh runs cases_test.go in the source tree of each release, with testdata/COMMIT.go.txt in place of
// adapter_test.go, and writes testdata/COMMIT.digests. Never record these files with the current source.
package compatibility

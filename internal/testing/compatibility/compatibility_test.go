package compatibility

import (
	"os"
	"strings"
	"testing"
)

func TestRoundsOfEarlierVersionsEqualThoseOfTheirReleases(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for version, commit := range map[int]string{1: "64d0f80", 2: "5a2b924", 3: "dfec6be", 4: "f8fa8f6", 5: "cb0fefb"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			expected := strings.Split(strings.TrimSpace(string(must(os.ReadFile("testdata/"+commit+".digests")))), "\n")
			actual := computeDigests(version)
			if len(actual) != len(expected) {
				t.Fatalf("version %d has %d digests, expected %d", version, len(actual), len(expected))
			}
			for index, line := range actual {
				if line != expected[index] {
					t.Errorf("version %d gives %q, expected %q", version, line, expected[index])
				}
			}
		})
	}
}

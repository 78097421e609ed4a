package modelstore

import (
	"path"
	"testing"
)

func FuzzFileID(f *testing.F) {
	f.Add("checkpoint-8.255", uint64(8), uint8(255))
	f.Add("latest-08.256", uint64(0), uint8(0))
	f.Fuzz(func(t *testing.T, name string, round uint64, fragment uint8) {
		expected := fileID{Latest, round, fragment}
		if id, isValid := parseFileID(name); isValid && id == expected && name != path.Base(expected.String()) {
			t.Fatalf("%q is a second name of %s", name, expected)
		}
		if id, isValid := parseFileID(path.Base(expected.String())); !isValid || id != expected {
			t.Fatalf("%s parses to %+v, and isValid is %t", expected, id, isValid)
		}
	})
}

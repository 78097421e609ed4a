package main

import (
	"maps"
	"slices"
	"testing"
)

func TestEveryCommandIsInOneGroup(t *testing.T) {
	var names []string
	for _, group := range commandGroups {
		names = append(names, group.names...)
	}
	if expected := slices.Sorted(maps.Keys(commands)); !slices.Equal(slices.Sorted(slices.Values(names)), expected) {
		t.Errorf("the groups list %q, expected %q", names, expected)
	}
}

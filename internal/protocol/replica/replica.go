// Package replica moves one lab's node through the phases of its rounds.
package replica

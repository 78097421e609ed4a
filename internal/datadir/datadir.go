// Package datadir defines the layout of a node's data directory, and migrates that of an earlier release.
//
// Readers of local files know only the present format. Signed records, in the archive and the WAL, are never rewritten:
// package certificate reads all their layouts.
package datadir

import "slices"

// entries are the names at the top of a data directory.
var entries = []string{
	formatFileName,   // The number of migrations that the directory has had.
	"lock",           // Empty; locked by the running node (package store).
	"signer.json",    // Whether the directory holds all that the key has signed (package signerfiles).
	"wal",            // The events and own headers of the last two rounds (package wal).
	"archive",        // Certificates, transitions and evidence, never pruned (package chain).
	"replay",         // The fingerprints of all accepted updates, derived from the archive (package audit).
	"models",         // Checkpoints and aggregates (package modelstore).
	"payloads",       // The pieces of the open round (package chunkstore).
	"explanations",   // Endorsements and refusals of recent rounds (package explain).
	"addresses",      // Signed address records (package addressbook).
	"proposals",      // Pending changes and their approvals (package proposals).
	"delegation",     // The full node whose routine votes this one follows (package delegation).
	"later_rosters",  // The transitions after the node's removal (package laterrosters).
	"recipe",         // The run's recipe (package node).
	"published",      // The own headers of recent rounds (package node).
	"headers",        // All headers of recent rounds (package node).
	"links.json",     // The measurements behind the publish advice (package node).
	"timer",          // The time that was last left to the deadline (package node).
	"conflict.json",  // Two certificates of one round, if the node has seen any (package node).
	"disk-probe",     // Written to find out whether a failed disk works again (package node).
	"history.json",   // The charts of the status page (package api).
	"decision_times", // When each round was decided (package api).
}

// IsEntry reports whether the node owns the file or directory name at the top of its data directory.
func IsEntry(name string) bool { return slices.Contains(entries, name) }

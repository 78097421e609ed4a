package certificate

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// Kind is the class of a decision. The first four are in the order of the voting lattice.
type Kind uint8

// The kinds of decision. Banned is assigned without a vote.
const (
	Missing Kind = iota
	Rejected
	Accept
	Equivocation
	Banned
)

var kindNames = [...]string{"missing", "rejected", "accept", "equivocation", "banned"}

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kindNames[k]
}

// Value is the decision about one participant. The other fields are zero unless Kind is Accept.
type Value struct {
	Kind        Kind
	PayloadHash signing.Hash
	// IsRepeat marks an Accept that is applied, but earns no credit. See Claims.
	IsRepeat bool
	Report   Report
}

// repeatKind replaces Accept in the encoding of a Value with IsRepeat.
const repeatKind = Banned + 1

func (v Value) append(data []byte) []byte {
	kind := v.Kind
	if v.IsRepeat {
		kind = repeatKind
	}
	data = v.Report.appendAfter(data, uint8(kind))
	if v.Kind == Accept {
		data = append(data, v.PayloadHash[:]...)
	}
	return data
}

func (v Value) hashLeaf(participant genesis.Participant) signing.Hash {
	return merkle.HashLeaf(v.append(signing.Message(nil).Uint32(uint32(participant))))
}

// Table holds one round's decisions, indexed by participant. A removed member's entry is Missing.
type Table []Value

// Accepted returns the participants whose update counts, in ascending order.
func (t Table) Accepted() []genesis.Participant {
	var accepted []genesis.Participant
	for index, value := range t {
		if value.Kind == Accept {
			accepted = append(accepted, genesis.Participant(index))
		}
	}
	return accepted
}

// Root returns the RFC 6962 Merkle root of the table.
func (t Table) Root() signing.Hash { return t.buildTree().GetRoot() }

// Prove returns the RFC 6962 inclusion proof of participant's entry.
func (t Table) Prove(participant genesis.Participant) []signing.Hash {
	return t.buildTree().Prove(int(participant))
}

func (t Table) buildTree() *merkle.Tree {
	leaves := make([]signing.Hash, len(t))
	for index, value := range t {
		leaves[index] = value.hashLeaf(genesis.Participant(index))
	}
	return merkle.NewTree(leaves)
}

// Append appends the encoding of t to data.
func (t Table) Append(data []byte) []byte {
	data = signing.Message(data).Uint32(uint32(len(t)))
	for _, value := range t {
		data = value.append(data)
	}
	return data
}

// ReadTable decodes what Table.Append wrote.
func ReadTable(reader *wire.Reader) Table {
	count := reader.Count(1)
	if count > genesis.MaxMembers {
		reader.Fail("table has %d entries, the limit is %d", count, genesis.MaxMembers)
		return nil
	}
	table := make(Table, count)
	for index := range table {
		value := &table[index]
		code, report := readCodeAndReport(reader)
		if value.Kind, value.Report = Kind(code), report; value.Kind == Accept || value.Kind == repeatKind {
			value.Kind, value.IsRepeat = Accept, value.Kind == repeatKind
			reader.Fill(value.PayloadHash[:])
		} else if value.Kind > Banned {
			reader.Fail("table entry %d has unknown kind %d", index, value.Kind)
		} else if report != (Report{}) {
			reader.Fail("table entry %d has a report and the kind %s, expected accept", index, value.Kind)
		}
	}
	return table
}

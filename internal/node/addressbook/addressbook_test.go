package addressbook

import (
	"bytes"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestNewestValidRecordCounts(t *testing.T) {
	network, disk := testnetwork.New(4, 4), memoryfs.New()
	config := network.Config
	book, _ := Load(disk, config)
	build := func(sequence uint64, address string, signer int) Record {
		return Record{Participant: 1, Sequence: sequence, RosterAddress: config.Members[1].Address, Address: address}.Sign(config.NetworkID, network.Keys[signer])
	}
	if !book.Add(build(2, "new:1", 1)) || book.Add(build(1, "replayed:1", 1)) || book.Add(build(3, "forged:1", 2)) || book.Add(build(3, "no port", 1)) {
		t.Fatalf("the book holds %+v", book.List())
	}
	if err := book.Save(disk); err != nil {
		t.Fatal(err)
	}
	loaded, _ := Load(disk.CrashClone(nil), config)
	if record, _ := loaded.Find(1); record.Address != "new:1" {
		t.Errorf("the address is %q after a restart", record.Address)
	}
	next, err := config.Amend([]byte("[[promote]]\nparticipant = 1\naddress = 'voted:1'\n"), 5)
	if err != nil {
		t.Fatal(err)
	}
	loaded.SetConfig(next)
	if record, found := loaded.Find(1); found {
		t.Errorf("record %+v outlives a roster change of the address", record)
	}
}

func FuzzReadRecord(f *testing.F) {
	f.Add(Record{RosterAddress: "a:1", Address: "b:2"}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := certificate.Decode(data, ReadRecord); err == nil && !bytes.Equal(record.Append(nil), data) {
			t.Fatalf("record %+v has a second encoding", record)
		}
	})
}

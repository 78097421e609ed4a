package addressbook

import (
	"bytes"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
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

func TestLongAddressIsNeitherAddedNorLoaded(t *testing.T) {
	network, disk := testnetwork.New(4, 4), memoryfs.New()
	config := network.Config
	book, _ := Load(disk, config)
	for index, length := range []int{MaxAddressBytes, MaxAddressBytes + 1, 2 << 20} {
		participant, address := genesis.Participant(index), "a:"+strings.Repeat("0", length-3)+"1"
		record := Record{Participant: participant, Sequence: 1, RosterAddress: config.Members[index].Address, Address: address}.Sign(config.NetworkID, network.Keys[index])
		if isAdded := book.Add(record); isAdded != (length <= MaxAddressBytes) {
			t.Errorf("Add returns %v for an address of %d bytes", isAdded, length)
		}
		book.records[participant] = record // An earlier release stored it.
	}
	if err := book.Save(disk); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(disk, config); err != nil || len(loaded.List()) != 1 {
		t.Errorf("Load returns %d records and error %v, expected 1 record", len(loaded.List()), err)
	}
}

func TestSavedHintLastsUntilTheLabSignsARecord(t *testing.T) {
	network, disk := testnetwork.New(4, 4), memoryfs.New()
	record := Record{Participant: 1, RosterAddress: network.Config.Members[1].Address, Address: "moved:1"}
	saveError := SaveHints(disk, []Record{record})
	book, err := Load(disk, network.Config)
	if saveError != nil || err != nil {
		t.Fatal(saveError, err)
	}
	if address, found := book.FindHint(1, record.RosterAddress); !found || address != record.Address || len(book.List()) > 0 {
		t.Errorf("the hint is %q and the records are %v, expected only the hint %q", address, book.List(), record.Address)
	}
	record.Sequence, record.Address = 1, "moved:2"
	book.Add(record.Sign(network.Config.NetworkID, network.Keys[1]))
	if address, found := book.FindHint(1, record.RosterAddress); found {
		t.Errorf("the hint %q outlasts a record", address)
	}
}

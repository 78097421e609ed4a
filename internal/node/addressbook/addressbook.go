// Package addressbook holds the signed records by which a lab replaces its
// roster address without a vote.
package addressbook

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// FileName is the file that Save writes.
	FileName      = "addresses"
	formatVersion = 1
	minRecordSize = 1 + 4 + 8 + 4 + 4 + len(signing.Signature{})
)

// MaxAddressBytes bounds Record.Address. It fits the longest host in brackets, and a port without leading zeros.
const MaxAddressBytes = 253 + len("[]:65535")

// CheckAddressLength applies MaxAddressBytes.
func CheckAddressLength(address string) error {
	if len(address) > MaxAddressBytes {
		return fmt.Errorf("the address has %d bytes, expected at most %d", len(address), MaxAddressBytes)
	}
	return nil
}

// Record moves a lab to Address. Of a lab's records, the one with the highest Sequence counts.
type Record struct {
	Participant genesis.Participant
	Sequence    uint64
	// RosterAddress is the address that the record replaces. A roster change of
	// the lab's address or key therefore voids the record.
	RosterAddress string
	Address       string
	Signature     signing.Signature
}

func (r Record) appendFields(message signing.Message) signing.Message {
	return message.Uint32(uint32(r.Participant)).Uint64(r.Sequence).Bytes([]byte(r.RosterAddress)).Bytes([]byte(r.Address))
}

// Sign returns r with its signature set.
func (r Record) Sign(networkID signing.Hash, key *signing.PrivateKey) Record {
	r.Signature = key.Sign(r.appendFields(signing.NewMessage("address", networkID)))
	return r
}

// Verify checks r against the roster of config.
func (r Record) Verify(config *genesis.Config) error {
	if err := CheckAddressLength(r.Address); err != nil {
		return err
	}
	if !config.IsActive(r.Participant) || config.Members[r.Participant].Address != r.RosterAddress {
		return fmt.Errorf("the roster has no participant %d with address %.300q", r.Participant, r.RosterAddress)
	}
	if !config.Verifier(r.Participant).Verify(r.appendFields(signing.NewMessage("address", config.NetworkID)), r.Signature) {
		return fmt.Errorf("the address record of participant %d has an invalid signature", r.Participant)
	}
	return genesis.ValidateAddress(r.Address)
}

// Append appends the encoding of r to data:
//
//	version u8 | participant u32 | sequence u64 | roster address | address | signature (64)
//
// Each address is a u32 length followed by its bytes.
func (r Record) Append(data []byte) []byte {
	return append(r.appendFields(append(data, formatVersion)), r.Signature[:]...)
}

// ReadRecord decodes what Record.Append wrote.
func ReadRecord(reader *wire.Reader) Record {
	reader.Version(formatVersion)
	record := Record{Participant: genesis.Participant(reader.Uint32()), Sequence: reader.Uint64()}
	record.RosterAddress = string(reader.Bytes(reader.Count(1)))
	record.Address = string(reader.Bytes(reader.Count(1)))
	reader.Fill(record.Signature[:])
	return record
}

// Book holds each lab's newest valid record. It is safe for concurrent use.
type Book struct {
	mutex   sync.Mutex
	config  *genesis.Config
	records map[genesis.Participant]Record
	// hints holds the last void record of each lab without a valid one. They do not spread.
	hints map[genesis.Participant]Record
	// changed holds the participants whose record is newer than the last TakeChanges.
	changed map[genesis.Participant]bool
}

// Load returns the book that Save wrote, or an empty one.
func Load(fileSystem store.FS, config *genesis.Config) (*Book, error) {
	book := &Book{config: config, records: map[genesis.Participant]Record{}, hints: map[genesis.Participant]Record{}, changed: map[genesis.Participant]bool{}}
	if err := book.MergeFile(fileSystem); err != nil {
		return nil, err
	}
	clear(book.changed)
	return book, nil
}

// MergeFile adds the stored records. A read error is returned, because Save would replace the file.
func (b *Book) MergeFile(fileSystem store.FS) error {
	data, err := store.ReadWholeFile(fileSystem, FileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.mergeEncoded(data)
	return nil
}

func (b *Book) mergeEncoded(data []byte) {
	// Each record is signed, and peers resend them, so a damaged file only loses its tail.
	reader := wire.NewReader(data)
	for range reader.Count(minRecordSize) {
		if record := ReadRecord(reader); !b.Add(record) {
			b.mutex.Lock()
			if _, hasValidRecord := b.records[record.Participant]; !hasValidRecord {
				b.addHint(record)
			}
			b.mutex.Unlock()
		}
	}
}

// RestoreRetainedFiles is store.MergeFile for the book. It must not overlap with Save.
func (b *Book) RestoreRetainedFiles(fileSystem store.FS) (isIncomplete bool, err error) {
	return store.MergeFile(fileSystem, FileName, b.mergeEncoded, b.encodeRecords)
}

// Save durably writes the book. Calls must not overlap.
func (b *Book) Save(fileSystem store.FS) error {
	return store.WriteFileAtomic(fileSystem, FileName, b.encodeRecords())
}

func (b *Book) encodeRecords() []byte {
	b.mutex.Lock()
	records := slices.AppendSeq(slices.Collect(maps.Values(b.records)), maps.Values(b.hints))
	b.mutex.Unlock()
	return encodeList(records)
}

// SaveHints writes a book in which Load finds hints, which need neither a sequence nor a signature.
func SaveHints(fileSystem store.FS, hints []Record) error {
	return store.WriteFileAtomic(fileSystem, FileName, encodeList(hints))
}

func encodeList(records []Record) []byte {
	data := []byte(signing.Message(nil).Uint32(uint32(len(records))))
	for _, record := range records {
		data = record.Append(data)
	}
	return data
}

// SetConfig turns the records that config voids into hints.
func (b *Book) SetConfig(config *genesis.Config) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.config != config {
		b.config = config
		for participant, record := range b.records {
			if record.Verify(config) != nil {
				delete(b.records, participant)
				b.addHint(record)
			}
		}
	}
}

func (b *Book) addHint(record Record) {
	if int(record.Participant) < len(b.config.Members) && genesis.ValidateAddress(record.Address) == nil {
		b.hints[record.Participant] = record
	}
}

// FindHint returns the address at which participant was before a vote removed it or replaced its key, if it had moved
// from rosterAddress. Only the former key vouches for it.
func (b *Book) FindHint(participant genesis.Participant, rosterAddress string) (string, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hint, found := b.hints[participant]
	return hint.Address, found && hint.RosterAddress == rosterAddress
}

// Add keeps record, and returns true, if it is valid and newer than the known one.
func (b *Book) Add(record Record) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if record.Sequence <= b.records[record.Participant].Sequence || record.Verify(b.config) != nil {
		return false
	}
	b.records[record.Participant], b.changed[record.Participant] = record, true
	delete(b.hints, record.Participant)
	return true
}

// AddEncoded adds each record of list. It returns an error for a malformed one,
// but none for a record that only another configuration makes valid.
func (b *Book) AddEncoded(list [][]byte) error {
	if len(list) > genesis.MaxMembers {
		return fmt.Errorf("%d address records exceed the limit of %d", len(list), genesis.MaxMembers)
	}
	for _, data := range list {
		record, err := certificate.Decode(data, ReadRecord)
		if err != nil {
			return fmt.Errorf("address record: %w", err)
		}
		b.Add(record)
	}
	return nil
}

// Find returns participant's record.
func (b *Book) Find(participant genesis.Participant) (Record, bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	record, found := b.records[participant]
	return record, found
}

// List returns all records in participant order.
func (b *Book) List() []Record {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.selectRecords(slices.Sorted(maps.Keys(b.records)))
}

// TakeChanges returns the records that were added since the previous call.
func (b *Book) TakeChanges() []Record {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	defer clear(b.changed)
	return b.selectRecords(slices.Sorted(maps.Keys(b.changed)))
}

func (b *Book) selectRecords(participants []genesis.Participant) []Record {
	var records []Record
	for _, participant := range participants {
		if record, found := b.records[participant]; found {
			records = append(records, record)
		}
	}
	return records
}

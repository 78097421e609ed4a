// Package laterrosters tells a removed full node of the changes after its removal, so that it can serve its files and
// certificates to the keys that they add.
//
// The receiver sends the first round of the newest config that it knows. The sender answers with the transition that
// follows that config, and so on until the receiver has the sender's config. Integers are big-endian.
//
//	receiver: | first round u64 |
//	sender:   | length u32 | certificate.Transition |
package laterrosters

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/internal/wire"
)

// FileName is the file with the transitions that a Receiver has verified.
const FileName = "later_rosters"

// maxTransitionBytes covers the statement, the amendment and a signature of every member.
const maxTransitionBytes = 1024 + genesis.MaxAmendmentBytes + 80*genesis.MaxMembers

// Send returns nil once the receiver at stream has all of transitions, which are those from the genesis file on.
func Send(stream io.ReadWriter, transitions []certificate.Transition) error {
	for {
		var firstRound uint64
		if err := binary.Read(stream, binary.BigEndian, &firstRound); err != nil {
			return err
		}
		index := slices.IndexFunc(transitions, func(transition certificate.Transition) bool { return transition.Statement.Round >= firstRound })
		if index < 0 {
			return nil
		}
		data := transitions[index].Append(nil)
		if _, err := stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)); err != nil {
			return err
		}
		if transitions = transitions[index+1:]; len(transitions) == 0 {
			return binary.Read(stream, binary.BigEndian, &firstRound) // It follows the write of the file.
		}
	}
}

// Receiver holds the newest config that is known to follow that of the node's chain. It is safe for concurrent use.
type Receiver struct {
	FS store.FS
	// GetChainConfig returns the config of the node's chain. SetConfig is called with each later one, in order.
	GetChainConfig func() *genesis.Config
	SetConfig      func(*genesis.Config)

	mutex sync.Mutex
	// config may be nil, or precede that of the chain. encoded holds the transitions that have led to it.
	config  *genesis.Config
	encoded []byte
}

// Load reads the file. It skips the transitions that are damaged or that the chain has passed.
func (r *Receiver) Load() error {
	data, err := store.ReadFile(r.FS, FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for reader := wire.NewReader(data); reader.Remaining() > 0; {
		_ = r.addTransition(certificate.ReadTransition(reader), func([]byte) error { return nil })
	}
	return err
}

// Receive is the other side of Send. It ends with an error at the first invalid transition, or when the stream does.
func (r *Receiver) Receive(stream io.ReadWriter) error {
	for {
		r.mutex.Lock()
		firstRound := r.getNewestConfig().FirstRound
		r.mutex.Unlock()
		var length uint32
		if err := binary.Write(stream, binary.BigEndian, firstRound); err != nil {
			return err
		}
		if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
			return err
		}
		if length > maxTransitionBytes {
			return fmt.Errorf("a transition has %d bytes, expected at most %d", length, maxTransitionBytes)
		}
		data, err := io.ReadAll(io.LimitReader(stream, int64(length)))
		if err != nil {
			return err
		}
		transition, err := certificate.Decode(data, certificate.ReadTransition)
		if err == nil {
			err = r.addTransition(transition, func(encoded []byte) error { return store.WriteFileAtomic(r.FS, FileName, encoded) })
		}
		if err != nil {
			return err
		}
	}
}

func (r *Receiver) addTransition(transition certificate.Transition, save func(encoded []byte) error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	config := r.getNewestConfig()
	next, err := transition.Verify(config)
	if err != nil {
		return err
	}
	if next == config {
		return fmt.Errorf("the transition of round %d has no amendment", transition.Statement.Round)
	}
	encoded := transition.Append(slices.Clip(r.encoded))
	if err := save(encoded); err != nil {
		return err
	}
	r.config, r.encoded = next, encoded
	r.SetConfig(next)
	return nil
}

// getNewestConfig requires r.mutex.
func (r *Receiver) getNewestConfig() *genesis.Config {
	if config := r.GetChainConfig(); r.config == nil || r.config.FirstRound <= config.FirstRound {
		return config
	}
	return r.config
}

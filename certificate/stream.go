package certificate

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"github.com/jinhollow/jinhollow/genesis"
)

// MaxDocumentBytes bounds a file of documents. Verified transitions with an amendment do not count: only the run's
// length bounds their number, and none is valid twice in one document.
const MaxDocumentBytes = 64 << 20

// limitedReader fails once it has returned remainingBytes.
type limitedReader struct {
	io.Reader
	remainingBytes int64
}

func (r *limitedReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes <= 0 {
		return 0, fmt.Errorf("the input exceeds %d bytes beside its verified transitions", MaxDocumentBytes)
	}
	count, err := r.Reader.Read(buffer[:min(int64(len(buffer)), r.remainingBytes)])
	r.remainingBytes -= int64(count)
	return count, err
}

// documentDecoder reads JSON documents, and verifies each transition before it reads the next.
type documentDecoder struct {
	*json.Decoder
	input         *limitedReader
	genesisConfig *genesis.Config
}

// reducedDocument is a document whose transitions have been verified.
type reducedDocument struct {
	// data has only the last transition, which has the highest format version, and baseConfig governs that one.
	data        []byte
	baseConfig  *genesis.Config
	transitions []Transition
	// unverifiedPaths is the set of the transitions' fields that no signature covers.
	unverifiedPaths map[string]bool
}

func newDocumentDecoder(genesisConfig *genesis.Config, reader io.Reader) documentDecoder {
	const byteOrderMark = "\ufeff"
	buffered := bufio.NewReader(reader)
	if prefix, _ := buffered.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = buffered.Discard(len(prefix)) // The bytes are buffered.
	}
	input := &limitedReader{buffered, MaxDocumentBytes + 1}
	return documentDecoder{json.NewDecoder(input), input, genesisConfig}
}

func wrapReadError(err error) error {
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotDocument, err)
	}
	return nil
}

func (d documentDecoder) readToken() (json.Token, error) {
	token, err := d.Token()
	return token, wrapReadError(err)
}

func (d documentDecoder) readValue() (value json.RawMessage, err error) {
	err = d.Decode(&value)
	return value, wrapReadError(err)
}

// readDocuments calls visit for the input's only document, or for each of its non-empty list.
func (d documentDecoder) readDocuments(visit func(reducedDocument) error) error {
	token, err := d.readToken()
	if err == nil && token == json.Delim('[') {
		err = d.readList(visit)
	} else if err == nil {
		err = d.readDocument(token, visit)
	}
	if err != nil {
		return err
	}
	if _, err = d.Token(); err == nil {
		return fmt.Errorf("%w: data follows the JSON value", ErrNotDocument)
	} else if err != io.EOF {
		return wrapReadError(err)
	}
	return nil
}

func (d documentDecoder) readList(visit func(reducedDocument) error) error {
	for index := 0; ; index++ {
		token, err := d.readToken()
		if token == json.Delim(']') && index == 0 {
			return fmt.Errorf("%w: the list is empty", ErrNotDocument)
		} else if token == json.Delim(']') {
			return nil
		}
		if err == nil {
			err = d.readDocument(token, visit)
		}
		if err != nil {
			return fmt.Errorf("document %d: %w", index, err)
		}
	}
}

// readDocument reads the rest of the value that starts with firstToken. It keeps repeated keys, which the caller may refuse.
func (d documentDecoder) readDocument(firstToken json.Token, visit func(reducedDocument) error) error {
	if firstToken != json.Delim('{') {
		return fmt.Errorf("%w: expected a JSON object", ErrNotDocument)
	}
	document := reducedDocument{data: []byte("{"), baseConfig: d.genesisConfig, unverifiedPaths: map[string]bool{}}
	for {
		key, err := d.readToken()
		var value []byte
		switch {
		case err != nil:
		case key == json.Delim('}'):
			document.data = append(bytes.TrimSuffix(document.data, []byte(",")), '}')
			return visit(document)
		case key == "transitions" && document.transitions == nil:
			value, err = d.readTransitions(&document)
		default:
			value, err = d.readValue()
		}
		if err != nil {
			return err
		}
		document.data = fmt.Appendf(document.data, "%s:%s,", must(json.Marshal(key)), value)
	}
}

// readTransitions verifies a list of transitions, and returns the JSON list of only the last one.
func (d documentDecoder) readTransitions(document *reducedDocument) ([]byte, error) {
	if token, err := d.readToken(); err != nil || token == nil {
		return []byte("null"), err
	} else if token != json.Delim('[') {
		return nil, fmt.Errorf("transitions starts with %.40q, expected a list", fmt.Sprint(token))
	}
	var data []byte
	for config := d.genesisConfig; d.More(); {
		startOffset := d.InputOffset()
		var err error
		if data, err = d.readValue(); err != nil {
			return nil, err
		}
		var transition Transition
		if err = checkUniqueKeys(json.NewDecoder(bytes.NewReader(data)), 2); err == nil {
			err = decodeAndCompare(data, &transition, document.unverifiedPaths, "transitions[]")
		}
		if document.baseConfig = config; err == nil {
			config, err = transition.Verify(config)
		}
		if err != nil {
			return nil, fmt.Errorf("transition %d: %w", len(document.transitions), err)
		}
		if document.transitions = append(document.transitions, transition); transition.Amendment != "" {
			d.input.remainingBytes += d.InputOffset() - startOffset
		}
	}
	_, err := d.readToken()
	return fmt.Appendf(nil, "[%s]", data), err
}

// ReadLastConfig returns the Config to which the transitions of the last document in reader lead, and then its own amendment.
// It checks no other field.
func ReadLastConfig(genesisConfig *genesis.Config, reader io.Reader) (config *genesis.Config, err error) {
	err = newDocumentDecoder(genesisConfig, reader).readDocuments(func(document reducedDocument) (err error) {
		var round struct {
			DecisionStatement
			Amendment   string      `json:"amendment"`
			Certificate Certificate `json:"certificate"`
			Chain
		}
		if err = json.Unmarshal(document.data, &round); err != nil {
			return err
		}
		if round.Amendment != "" {
			round.Transitions = append(round.Transitions, Transition{round.DecisionStatement, round.Amendment, round.Certificate})
		}
		config, err = FollowTransitions(document.baseConfig, round.Transitions)
		return err
	})
	return config, err
}

package certificate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// maxDocumentDepth bounds JSON nesting. The deepest field of a valid document is at depth 7.
const maxDocumentDepth = 32

// Result describes a document that verified.
type Result struct {
	// Kind is "round", "origin" or "evidence".
	Kind  string `json:"kind"`
	Round uint64 `json:"round"`
	// Participant is nil for a round document.
	Participant *genesis.Participant `json:"participant,omitempty"`
	// ModelCertified is set for a round document that certifies its model hash.
	ModelCertified bool `json:"model_certified,omitempty"`
	// ModelHash is that hash, or nil.
	ModelHash *signing.Hash `json:"model_hash,omitempty"`
	// UnverifiedFields are the paths of the input's fields that no signature covers.
	UnverifiedFields []string `json:"unverified_fields"`
	// ConfigDigest identifies the Config under which the document verified.
	ConfigDigest signing.Hash `json:"config_digest"`

	earlierConfigDigests []signing.Hash
}

// RequireConfig returns an error unless the Config with digest is the document's own or precedes it. Without that check,
// a key that was replaced, or a former quorum, can sign a document that verifies under its old Config.
func (r Result) RequireConfig(digest signing.Hash) error {
	if digest != r.ConfigDigest && !slices.Contains(r.earlierConfigDigests, digest) {
		return fmt.Errorf("the %s document of round %d has config %s, which neither is nor follows config %s", r.Kind, r.Round, r.ConfigDigest, digest)
	}
	return nil
}

// ErrNotDocument marks input that is not a JSON document of a known kind, as opposed to one that fails verification.
var ErrNotDocument = errors.New("not a round, origin or evidence document")

// CheckDocuments is CheckStream for the JSON in data.
func CheckDocuments(genesisConfig *genesis.Config, data []byte) ([]Result, error) {
	return CheckStream(genesisConfig, bytes.NewReader(data), nil)
}

// CheckStream verifies one JSON document, or a non-empty list of them, against the Config of the genesis file. Unless
// visitRound is nil, it gets each round document that has verified.
func CheckStream(genesisConfig *genesis.Config, reader io.Reader, visitRound func(RoundDocument)) ([]Result, error) {
	var results []Result
	err := newDocumentDecoder(genesisConfig, reader).readDocuments(func(document reducedDocument) error {
		result, err := checkDocument(document, visitRound)
		result.ConfigDigest = genesisConfig.Digest
		for _, transition := range document.transitions {
			result.earlierConfigDigests = append(result.earlierConfigDigests, result.ConfigDigest)
			result.ConfigDigest = transition.Statement.NextConfigDigest
		}
		results = append(results, result)
		return err
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

func checkDocument(input reducedDocument, visitRound func(RoundDocument)) (Result, error) {
	if err := checkUniqueKeys(json.NewDecoder(bytes.NewReader(input.data)), 0); err != nil {
		return Result{}, err
	}
	var fields map[string]any
	if err := json.Unmarshal(input.data, &fields); err != nil {
		return Result{}, fmt.Errorf("%w: expected a JSON object", ErrNotDocument)
	}
	switch {
	case fields["decisions"] != nil:
		document, unverified, err := verifyAs[RoundDocument](input)
		if input.transitions != nil {
			document.Transitions = input.transitions
		}
		if err == nil && visitRound != nil {
			visitRound(document)
		}
		return Result{
			Kind: "round", Round: document.Round, ModelCertified: document.ModelHash != nil, ModelHash: document.ModelHash,
			UnverifiedFields: unverified,
		}, err
	case fields["proof"] != nil:
		document, unverified, err := verifyAs[OriginDocument](input)
		return Result{Kind: "origin", Round: document.Round, Participant: &document.Participant, UnverifiedFields: unverified}, err
	case fields["headers"] != nil || fields["events"] != nil:
		document, unverified, err := verifyAs[EvidenceDocument](input)
		return Result{Kind: "evidence", Round: document.Round, Participant: &document.Participant, UnverifiedFields: unverified}, err
	}
	return Result{}, fmt.Errorf("%w: it has none of the keys decisions, proof, headers and events", ErrNotDocument)
}

// verifyAs decodes and verifies a document.
func verifyAs[T interface{ Verify(*genesis.Config) error }](input reducedDocument) (document T, unverified []string, err error) {
	if err := decodeAndCompare(input.data, &document, input.unverifiedPaths, ""); err != nil {
		return document, nil, err
	}
	return document, append([]string{}, slices.Sorted(maps.Keys(input.unverifiedPaths))...), document.Verify(input.baseConfig)
}

// decodeAndCompare decodes data, the value at path, into target. It adds to unverifiedPaths each field that encoding
// target does not reproduce, and that verifying target therefore does not cover.
func decodeAndCompare(data []byte, target any, unverifiedPaths map[string]bool, path string) error {
	var fields, verifiedFields any
	if err := cmp.Or(json.Unmarshal(data, target), json.Unmarshal(data, &fields)); err != nil {
		return err
	}
	if err := json.Unmarshal(must(json.Marshal(target)), &verifiedFields); err != nil {
		return err
	}
	collectDifferences(unverifiedPaths, path, fields, verifiedFields)
	return nil
}

func collectDifferences(paths map[string]bool, path string, actual, verified any) {
	actualObject, isObject := actual.(map[string]any)
	verifiedObject, isVerifiedObject := verified.(map[string]any)
	actualList, isList := actual.([]any)
	verifiedList, _ := verified.([]any)
	switch {
	case isObject && isVerifiedObject:
		for key, value := range actualObject {
			if verifiedValue, found := verifiedObject[key]; found {
				collectDifferences(paths, path+"."+key, value, verifiedValue)
			} else {
				paths[strings.TrimPrefix(path+"."+key, ".")] = true
			}
		}
	case isList && len(actualList) == len(verifiedList):
		for index, value := range actualList {
			collectDifferences(paths, path+"[]", value, verifiedList[index])
		}
	case !reflect.DeepEqual(actual, verified):
		paths[strings.TrimPrefix(path, ".")] = true
	}
}

// checkUniqueKeys refuses an object with a repeated key. JSON parsers disagree
// on which value wins, so a reader could see a value other than the verified one.
func checkUniqueKeys(decoder *json.Decoder, depth int) error {
	if depth > maxDocumentDepth {
		return fmt.Errorf("%w: nesting exceeds %d levels", ErrNotDocument, maxDocumentDepth)
	}
	token, err := decoder.Token()
	if _, isContainer := token.(json.Delim); err != nil || !isContainer {
		return err
	}
	keys := map[string]bool{}
	for decoder.More() {
		if token == json.Delim('{') {
			key, err := decoder.Token()
			if err != nil {
				return err
			}
			// encoding/json matches keys under Unicode case folding.
			folded := strings.ToLower(strings.ToUpper(fmt.Sprint(key)))
			if keys[folded] {
				return fmt.Errorf("key %q is repeated in one object", key)
			}
			keys[folded] = true
		}
		if err := checkUniqueKeys(decoder, depth+1); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

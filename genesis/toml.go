package genesis

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// NormalizeText undoes what editors change on saving: it drops a byte order
// mark, converts CRLF to LF and ends the text with exactly one LF.
func NormalizeText(text []byte) []byte {
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	return append(bytes.TrimRight(text, " \t\r\n"), '\n')
}

// DecodeTOML decodes text over the values already in target. Its error names
// the line of a bad value and every unknown key.
func DecodeTOML(text []byte, target any) error {
	return decodeTOML(NormalizeText(text), target, func(line int) string { return fmt.Sprintf("line %d: ", line) })
}

func decodeTOML(text []byte, target any, formatLine func(line int) string) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var keyErrors []error
		for _, keyError := range unknown.Errors {
			line, _ := keyError.Position()
			keyErrors = append(keyErrors, fmt.Errorf("%sunknown key %q", formatLine(line), strings.Join(keyError.Key(), ".")))
		}
		return errors.Join(keyErrors...)
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		if key := strings.Join(invalid.Key(), "."); key != "" {
			return fmt.Errorf("%skey %q: %s", formatLine(line), key, describeDecodeError(text, invalid))
		}
		return fmt.Errorf("%s%s", formatLine(line), describeDecodeError(text, invalid))
	}
	return err
}

var (
	typeMismatch = regexp.MustCompile(`cannot decode TOML (.+) into .*?(\[\]|map\[|int|float|string|bool|Participant|$)[^ ]*$`)
	valueKinds   = map[string]string{
		"[]": "an array", "map[": "a table", "int": "an integer", "Participant": "an integer", "float": "a number",
		"string": "a string", "bool": "true or false", "": "another type",
	}
	// firstByte matches the decoder's description of the first byte of a multi-byte character.
	firstByte = regexp.MustCompile(`U\+00[C-F][0-9A-F] '.'`)
)

// describeDecodeError replaces Go types by TOML's, and a character's first byte by the character.
func describeDecodeError(text []byte, invalid *toml.DecodeError) string {
	if match := typeMismatch.FindStringSubmatch(invalid.Error()); match != nil {
		return fmt.Sprintf("the value has type %s, expected %s", match[1], valueKinds[match[2]])
	}
	line, column := invalid.Position()
	lineText := bytes.Split(text, []byte("\n"))[line-1]
	character, _ := utf8.DecodeRune(lineText[min(column-1, len(lineText)):])
	return firstByte.ReplaceAllLiteralString(invalid.Error(), fmt.Sprintf("%#U", character))
}

// maxUnknownKeyCount bounds the unknown keys that an error of DecodeTOML names in a peer's text. Each costs a pass over the text.
const maxUnknownKeyCount = 32

// checkUnknownKeyCount applies maxUnknownKeyCount to the text of a T. It refuses invalid TOML, whose keys cannot be counted.
func checkUnknownKeyCount[T any](text []byte) error {
	var document map[string]any
	if err := DecodeTOML(text, &document); err != nil {
		return err
	}
	if count := countUnknownKeys(document, reflect.TypeFor[T]()); count > maxUnknownKeyCount {
		return fmt.Errorf("the text has %d unknown keys and values", count)
	}
	return nil
}

// countUnknownKeys matches keys as the decoder does, without regard to case.
func countUnknownKeys(value any, expected reflect.Type) (count int) {
	for expected.Kind() == reflect.Pointer || expected.Kind() == reflect.Slice {
		expected = expected.Elem()
	}
	if expected.Kind() != reflect.Struct {
		return 0
	}
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			count += countUnknownKeys(element, expected)
		}
	case map[string]any:
		fields := reflect.VisibleFields(expected)
		for key, child := range value {
			index := slices.IndexFunc(fields, func(field reflect.StructField) bool {
				name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
				return name != "" && name != "-" && name == strings.ToLower(key)
			})
			if index < 0 {
				count += countValues(child)
			} else {
				count += countUnknownKeys(child, fields[index].Type)
			}
		}
	}
	return count
}

// countValues includes value itself. The decoder reports an unknown key once for each table or value below it.
func countValues(value any) int {
	count := 1
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			count += countValues(element)
		}
	case map[string]any:
		for _, child := range value {
			count += countValues(child)
		}
	}
	return count
}

// checkUnambiguous refuses text that DecodeTOML accepts for a T, but that a TOML 1.0
// parser with case-sensitive keys would refuse or read differently.
func checkUnambiguous[T any](text []byte) error {
	text = NormalizeText(text)
	var document map[string]any
	if err := toml.Unmarshal(text, &document); err != nil {
		return err
	}
	return errors.Join(checkSyntaxVersion(text), checkShape("", document, reflect.TypeFor[T]()))
}

// checkShape requires exact key names, the keys that are tagged required, and the declared nesting.
func checkShape(path string, value any, expected reflect.Type) error {
	switch {
	case reflect.PointerTo(expected).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		if _, isString := value.(string); !isString {
			return fmt.Errorf("key %q must be a string", path)
		}
	case expected.Kind() == reflect.Pointer:
		return checkShape(path, value, expected.Elem())
	case expected.Kind() == reflect.Slice:
		elements, isArray := value.([]any)
		if !isArray {
			return fmt.Errorf("key %q must be an array", path)
		}
		for _, element := range elements {
			if err := checkShape(path, element, expected.Elem()); err != nil {
				return err
			}
		}
	case expected.Kind() == reflect.Map || expected.Kind() == reflect.Struct:
		table, isTable := value.(map[string]any)
		if !isTable {
			return fmt.Errorf("key %q must be a table", path)
		}
		if expected.Kind() == reflect.Struct {
			return checkTableKeys(path, table, expected)
		}
	}
	return nil
}

func checkTableKeys(path string, table map[string]any, expected reflect.Type) error {
	unknown, prefix := maps.Clone(table), strings.TrimPrefix(path+".", ".")
	for _, field := range reflect.VisibleFields(expected) {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if value, found := table[key]; found {
			delete(unknown, key)
			if err := checkShape(prefix+key, value, field.Type); err != nil {
				return err
			}
		} else if field.Tag.Get("required") != "" {
			return fmt.Errorf("key %q is missing", prefix+key)
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("unknown key %q: keys are case-sensitive", prefix+slices.Min(slices.Collect(maps.Keys(unknown))))
	}
	return nil
}

var (
	// tomlToken matches a string, a comment, a brace with any comma before it, or a line end.
	tomlToken  = regexp.MustCompile(`(?s)"""(?:\\.|[^\\])*?"{3,5}|'''.*?'{3,5}|"(?:\\.|[^"\\])*"|'[^']*'|#[^\r\n]*|,[ \t]*}|[{}\r\n]`)
	tomlEscape = regexp.MustCompile(`(?s)\\.`)
)

// checkSyntaxVersion refuses what TOML 1.1 added. text is valid TOML.
func checkSyntaxVersion(text []byte) error {
	line, inlineTableDepth := 1, 0
	for _, token := range tomlToken.FindAllString(string(text), -1) {
		switch token[0] {
		case '{':
			inlineTableDepth++
		case '}':
			inlineTableDepth--
		case ',', '\n':
			if inlineTableDepth > 0 {
				return fmt.Errorf("line %d: an inline table must be on one line and have no trailing comma", line)
			}
		case '\r':
			return fmt.Errorf("line %d: stray carriage return", line)
		case '"':
			if escapes := tomlEscape.FindAllString(token, -1); slices.Contains(escapes, `\e`) || slices.Contains(escapes, `\x`) {
				return fmt.Errorf(`line %d: TOML 1.0 has neither the escape \e nor \x`, line)
			}
		}
		line += strings.Count(token, "\n")
	}
	return nil
}

package ledger

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/jinhollow/jinhollow/signing"
)

// Row is an Entry or a Total.
type Row interface {
	listColumns() []string
	listCells() []string
}

func (e Entry) listColumns() []string { return e.listColumnsWith() }
func (e Entry) listCells() []string   { return e.listCellsWith() }

// listColumnsWith puts details before the column tokens, so that they keep the indexes of earlier releases.
func (Entry) listColumnsWith(details ...string) []string {
	return slices.Concat([]string{"round", "participant", "name", "public_key", "outcome", "reason", "payload_hash", "credit"}, details, []string{"tokens"})
}

func (e Entry) listCellsWith(details ...string) []string {
	payloadHash := ""
	if e.PayloadHash != (signing.Hash{}) {
		payloadHash = e.PayloadHash.String()
	}
	cells := []string{fmt.Sprint(e.Round), fmt.Sprint(e.Participant), escapeName(e.Name), e.PublicKey.String(), e.Outcome, e.Reason, payloadHash, fmt.Sprint(e.Credit)}
	return slices.Concat(cells, details, []string{fmt.Sprint(e.TokenCount)})
}

func (Total) listColumns() []string {
	return []string{"participant", "name", "public_key", "round_count", "credit", "tokens"}
}

func (t Total) listCells() []string {
	return []string{fmt.Sprint(t.Participant), escapeName(t.Name), t.PublicKey.String(), fmt.Sprint(t.RoundCount), fmt.Sprint(t.Credit), fmt.Sprint(t.TokenCount)}
}

// escapeName keeps a spreadsheet from evaluating a lab's name. It puts an apostrophe before a name
// that does not start with a letter or a digit, and after every semicolon and tab, at which some
// spreadsheets start a new cell.
func escapeName(name string) string {
	var escaped []byte
	isCellStart := true
	for _, character := range name {
		if isCellStart && !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			escaped = append(escaped, '\'')
		}
		escaped, isCellStart = utf8.AppendRune(escaped, character), character == ';' || unicode.IsControl(character)
	}
	return string(escaped)
}

// WriteCSV writes a header line and the rows. It stops at the first error of rows.
func WriteCSV[T Row](writer io.Writer, rows iter.Seq2[T, error]) error {
	encoder := csv.NewWriter(writer)
	var header T
	if err := encoder.Write(header.listColumns()); err != nil {
		return err
	}
	for row, err := range rows {
		if err == nil {
			err = encoder.Write(row.listCells())
		}
		if err != nil {
			return err
		}
	}
	encoder.Flush()
	return encoder.Error()
}

// WriteJSON writes the rows as a JSON array, one per line. It stops at the first error of rows.
func WriteJSON[T Row](writer io.Writer, rows iter.Seq2[T, error]) error {
	buffered, separator := bufio.NewWriter(writer), "\n"
	buffered.WriteString("[")
	for row, err := range rows {
		var encoded []byte
		if err == nil {
			encoded, err = json.Marshal(row)
		}
		if err == nil {
			_, err = fmt.Fprintf(buffered, "%s%s", separator, encoded)
		}
		if err != nil {
			return err
		}
		separator = ",\n"
	}
	buffered.WriteString("\n]\n")
	return buffered.Flush()
}

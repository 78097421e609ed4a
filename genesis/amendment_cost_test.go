package genesis_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// The allocated bytes stand for the parser's time, because they do not depend on the machine's load.
const (
	maxParseAllocationBytes = 64 << 20
	maxParseErrorBytes      = 64 << 10
)

// repeatToLimit returns prefix, as many numbered copies of format as fit in an amendment, and suffix.
func repeatToLimit(prefix, format, suffix string) string {
	text := prefix
	for index := int64(0); ; index++ {
		part := strings.ReplaceAll(format, "N", fmt.Sprintf("%x", index))
		if len(text)+len(part)+len(suffix) > genesis.MaxAmendmentBytes {
			return text + suffix
		}
		text += part
	}
}

func buildCostlyAmendments() map[string]string {
	longName := strings.Repeat("n", 5400)
	texts := map[string]string{
		"table header":            repeatToLimit("[settings", ".a", "]"),
		"keys of a long table":    repeatToLimit("[settings."+longName+"]\n", "N={}\n", ""),
		"keys of a long array":    repeatToLimit("[settings]\n"+longName+"=[", "{},", "]"),
		"keys of a deep table":    repeatToLimit("[settings"+strings.Repeat(".a", 2000)+"]\n", "N=1\n", ""),
		"unknown tables":          repeatToLimit("", "[N]\n", ""),
		"one unknown array":       repeatToLimit("", "[[x]]\n", ""),
		"invalid unknown value":   repeatToLimit("y=99999999999999999999\n", "[[x]]\n", ""),
		"one unknown table":       repeatToLimit("", "[x.N]\n", ""),
		"one unknown prefix":      repeatToLimit("add=[{", "x.N=1,", "y=1}]"),
		"syntax error at the end": repeatToLimit("", "N=1\n", "="),
		"redefinition at the end": repeatToLimit("", "N=1\n", "a=2"),
		"members":                 repeatToLimit("", "[[add]]\n", ""),
		"absent participants":     repeatToLimit("remove=[", "9,", "]"),
		"unknown keys of inline":  repeatToLimit("add=[", "{a=1},", "]"),
	}
	for _, table := range []string{"", "[settings]\n", "[settings.audit]\n", "[[add]]\n", "[rollback]\n"} {
		texts[table+"dotted key"] = repeatToLimit(table, "a.", "a=1")
		texts[table+"keys"] = repeatToLimit(table, "N=1\n", "")
		texts[table+"nested arrays"] = table + "a=" + strings.Repeat("[", 8000) + strings.Repeat("]", 8000)
		texts[table+"nested tables"] = table + "a=" + strings.Repeat("{a=", 4000) + "1" + strings.Repeat("}", 4000)
	}
	return texts
}

func requireCheapPreview(t *testing.T, config *genesis.Config, text string) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := config.Preview(text)
	runtime.ReadMemStats(&after)
	if allocated, errorBytes := after.TotalAlloc-before.TotalAlloc, len(fmt.Sprint(err)); allocated > maxParseAllocationBytes || errorBytes > maxParseErrorBytes {
		t.Errorf("Preview allocates %d bytes and has an error of %d bytes, expected at most %d and %d",
			allocated, errorBytes, maxParseAllocationBytes, maxParseErrorBytes)
	}
}

func TestAmendmentOfAnyShapeIsCheapToRefuse(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	config := testnetwork.New(4, 4).Config
	for name, text := range buildCostlyAmendments() {
		t.Run(name, func(t *testing.T) { requireCheapPreview(t, config, text) })
	}
}

// The fuzzer does not find long repetitions by itself, so its input is the parts of one.
func FuzzAmendmentCost(f *testing.F) {
	f.Add("[settings]\n", "a.", "a=1")
	f.Add("[settings.audit]\n", "N={}\n", "")
	f.Add("add=[", "{name='N'},", "]")
	config := testnetwork.New(4, 4).Config
	f.Fuzz(func(t *testing.T, prefix, format, suffix string) {
		if format != "" {
			requireCheapPreview(t, config, repeatToLimit(prefix, format, suffix))
		}
	})
}

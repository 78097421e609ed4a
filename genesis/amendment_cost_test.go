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

// repeatToSize returns prefix, as many numbered copies of format as fit in size bytes, and suffix.
func repeatToSize(size int, prefix, format, suffix string) string {
	var text strings.Builder
	text.WriteString(prefix)
	for index := int64(0); ; index++ {
		part := strings.ReplaceAll(format, "N", fmt.Sprintf("%x", index))
		if text.Len()+len(part)+len(suffix) > size {
			return text.String() + suffix
		}
		text.WriteString(part)
	}
}

func buildCostlyAmendments(size int) map[string]string {
	repeatToLimit := func(prefix, format, suffix string) string { return repeatToSize(size, prefix, format, suffix) }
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
		"empty members":           repeatToLimit("add=[", "{},", "]"),
		"repeated known keys":     repeatToLimit("", "[[add]]\nname='N'\nfull=true\n", ""),
		"members":                 repeatToLimit("", "[[add]]\n", ""),
		"absent participants":     repeatToLimit("remove=[", "9,", "]"),
		"unknown keys of inline":  repeatToLimit("add=[", "{a=1},", "]"),
	}
	for _, table := range []string{"", "[settings]\n", "[settings.audit]\n", "[[add]]\n", "[rollback]\n"} {
		texts[table+"dotted key"] = repeatToLimit(table, "a.", "a=1")
		texts[table+"keys"] = repeatToLimit(table, "N=1\n", "")
		texts[table+"nested arrays"] = table + "a=" + strings.Repeat("[", 8000) + strings.Repeat("]", 8000)
		texts[table+"longest nested arrays"] = repeatToLimit(table+"a=", "[", "")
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
	for _, size := range []int{genesis.ShortAmendmentBytes, genesis.MaxAmendmentBytes} {
		for name, text := range buildCostlyAmendments(size) {
			t.Run(fmt.Sprint(size, name), func(t *testing.T) { requireCheapPreview(t, config, text) })
		}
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
			requireCheapPreview(t, config, repeatToSize(genesis.ShortAmendmentBytes, prefix, format, suffix))
			requireCheapPreview(t, config, repeatToSize(genesis.MaxAmendmentBytes, prefix, format, suffix))
		}
	})
}

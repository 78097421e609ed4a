package genesis

import (
	"fmt"

	"github.com/pelletier/go-toml/v2/unstable"
)

// These limits are above what a valid Amendment has. The decoder's time is quadratic in the number of different key
// paths, and it allocates kilobytes for each table.
const (
	maxKeyPathCount   = 256
	maxContainerCount = MaxMembers + maxKeyPathCount
)

// keyPath is a key with the number of the path that precedes it. That of the document is 0.
type keyPath struct {
	parent int
	key    string
}

// textStructure counts the parts of a TOML text.
type textStructure struct {
	// paths numbers the different key paths. All elements of an array have one path.
	paths map[keyPath]int
	// containerCount counts the tables and arrays.
	containerCount int
}

// checkStructureSize applies maxKeyPathCount and maxContainerCount to text in linear time.
func checkStructureSize(text []byte) error {
	var parser unstable.Parser
	parser.Reset(NormalizeText(text))
	structure, table := textStructure{paths: map[keyPath]int{}}, 0
	for structure.isWithinLimits() && parser.NextExpression() { // The decoder reports a syntax error.
		if expression := parser.Expression(); expression.Kind == unstable.KeyValue {
			structure.addValue(table, expression)
		} else {
			table = structure.addKey(0, expression)
			structure.containerCount++
		}
	}
	if !structure.isWithinLimits() {
		return fmt.Errorf("the text has over %d different keys, or over %d tables and arrays", maxKeyPathCount, maxContainerCount)
	}
	return nil
}

func (s *textStructure) isWithinLimits() bool {
	return len(s.paths) <= maxKeyPathCount && s.containerCount <= maxContainerCount
}

// addKey returns the number of the path that the dotted key of node gives below parent.
func (s *textStructure) addKey(parent int, node *unstable.Node) int {
	for parts := node.Key(); s.isWithinLimits() && parts.Next(); {
		path := keyPath{parent, string(parts.Node().Data)}
		if s.paths[path] == 0 {
			s.paths[path] = len(s.paths) + 1
		}
		parent = s.paths[path]
	}
	return parent
}

func (s *textStructure) addValue(parent int, node *unstable.Node) {
	if node.Kind == unstable.KeyValue {
		parent, node = s.addKey(parent, node), node.Value()
	}
	if node.Kind == unstable.Array || node.Kind == unstable.InlineTable {
		s.containerCount++
	}
	for children := node.Children(); s.isWithinLimits() && children.Next(); {
		s.addValue(parent, children.Node())
	}
}

package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jinhollow/jinhollow/signing"
)

// isSelection reports whether the text of a Set depends on the roster or the seed.
func isSelection(text string) bool {
	return text == "full" || text == "light" || strings.HasPrefix(text, "not ") || strings.Contains(text, " of ")
}

// selectNodes returns the ascending nodes of a selection:
//
//	selection = "full" | "light" | ranges | "not " selection | amount ["#" label] " of " selection
//	amount    = count | percentage "%" | "f"
//
// A draw depends only on the seed and on its text, so equal texts select equal nodes.
func (s *Scenario) selectNodes(text string) ([]int, error) {
	allNodes := new(Set).ListBelow(s.Labs)
	if !isSelection(text) {
		var set Set
		if err := set.UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
		return set.ListBelow(s.Labs), set.checkBelow("the set", s.Labs)
	}
	if text == "full" || text == "light" {
		return slices.DeleteFunc(allNodes, func(node int) bool { return (node < s.FullNodes) != (text == "full") }), nil
	}
	if operand, isComplement := strings.CutPrefix(text, "not "); isComplement {
		excluded, err := s.selectNodes(operand)
		return slices.DeleteFunc(allNodes, func(node int) bool { return slices.Contains(excluded, node) }), err
	}
	amount, operand, _ := strings.Cut(text, " of ")
	nodes, err := s.selectNodes(operand)
	if err != nil {
		return nil, err
	}
	amount, _, _ = strings.Cut(amount, "#")
	count, err := parseAmount(amount, len(nodes))
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewChaCha8(signing.Sum(fmt.Appendf(nil, "%d %s", s.Seed, text))))
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return slices.Sorted(slices.Values(nodes[:count])), nil
}

// parseAmount returns how many of nodeCount nodes amount names.
func parseAmount(amount string, nodeCount int) (int, error) {
	if amount == "f" {
		return max(nodeCount-1, 0) / 3, nil
	}
	if number, isPercentage := strings.CutSuffix(amount, "%"); isPercentage {
		if percent, err := strconv.ParseFloat(number, 64); err == nil && percent >= 0 && percent <= 100 {
			return int(math.Round(percent * float64(nodeCount) / 100)), nil
		}
	} else if count, err := strconv.Atoi(amount); err == nil && count >= 0 && count <= nodeCount {
		return count, nil
	}
	return 0, fmt.Errorf(`amount is %q, expected 0 to %d, a percentage or "f"`, amount, nodeCount)
}

// resolveSelections replaces each selection by its nodes.
func (s *Scenario) resolveSelections() error {
	nodeSets := []*Set{s.Model.ExternalLabs}
	var roundSets []Set
	for index, entry := range s.Publishes {
		nodeSets, roundSets = append(nodeSets, &s.Publishes[index].Nodes), append(roundSets, entry.Rounds)
	}
	for index := range s.Links {
		nodeSets = append(nodeSets, &s.Links[index].Nodes)
	}
	for index, entry := range s.Hosts {
		nodeSets = append(nodeSets, &s.Hosts[index].Nodes, entry.Neighbors)
	}
	for index, entry := range s.Adversaries {
		nodeSets, roundSets = append(nodeSets, &s.Adversaries[index].Nodes, entry.Victims), append(roundSets, entry.Rounds)
	}
	for index := range s.Faults {
		nodeSets = append(nodeSets, &s.Faults[index].Nodes)
	}
	for _, entry := range s.Changes {
		nodeSets = append(nodeSets, entry.Add, entry.Remove, entry.Promote, entry.Demote)
	}
	for index, entry := range s.Expectations {
		nodeSets, roundSets = append(nodeSets, &s.Expectations[index].Nodes), append(roundSets, entry.Rounds)
	}
	for _, set := range roundSets {
		if set.selection != "" {
			return fmt.Errorf(`rounds is %q, expected "all" or ranges such as "1-4,9"`, set.selection)
		}
	}
	for _, set := range nodeSets {
		if set == nil || set.selection == "" {
			continue
		}
		nodes, err := s.selectNodes(set.selection)
		if err != nil {
			return fmt.Errorf("set %q: %w", set.selection, err)
		}
		*set = NewSetOf(nodes...)
	}
	return nil
}

// drawRateFactor returns the log-normal factor of node's rates in the link entry with that index.
func (s *Scenario) drawRateFactor(index, node int) float64 {
	// The high bit separates these streams from those of the publish times.
	random := rand.New(rand.NewPCG(s.Seed, 1<<63|uint64(index)<<32|uint64(node)))
	return math.Exp(s.Links[index].Sigma * random.NormFloat64())
}

// applyRates applies the rates of the link entry with that index to node.
func (s *Scenario) applyRates(settings *NodeSettings, index, node int) {
	link := &s.Links[index]
	overrideValue(&settings.UploadMbit, link.UploadMbit)
	overrideValue(&settings.DownloadMbit, link.DownloadMbit)
	if link.Sigma != 0 {
		factor := s.drawRateFactor(index, node)
		settings.UploadMbit, settings.DownloadMbit = settings.UploadMbit*factor, settings.DownloadMbit*factor
	}
	if link.UploadRatio != 0 {
		settings.UploadMbit = link.UploadRatio * settings.DownloadMbit
	}
}

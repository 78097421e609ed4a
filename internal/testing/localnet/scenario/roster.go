package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// DeriveKey returns the key of a node. Keys follow from the seed, so that all hosts build one genesis file without
// talking. They protect nothing.
func (s *Scenario) DeriveKey(node int) *signing.PrivateKey {
	return signing.NewKeyFromSeed(signing.Sum(fmt.Appendf(nil, "jinhollow localnet key %d %d", s.Seed, node)))
}

func (s *Scenario) buildMember(node int, isFull bool, addresses []string) genesis.Member {
	member := genesis.Member{Name: fmt.Sprintf("lab-%d", node), PublicKey: s.DeriveKey(node).Public()}
	settings := s.GetNodeSettings(node)
	member.Weight = settings.Weight
	if s.IsEverFull(node) {
		member.CapacityMbit = cmp.Or(settings.CapacityMbit, settings.DownloadMbit)
	}
	if isFull {
		member.Full, member.Address = true, addresses[node]
	}
	return member
}

// BuildGenesisFile returns the genesis file of the run. addresses is indexed by node.
func (s *Scenario) BuildGenesisFile(model genesis.Model, addresses []string) genesis.File {
	file := genesis.File{Name: "localnet", Settings: s.Genesis, Model: model}
	for node := range s.CountFounders() {
		file.Members = append(file.Members, s.buildMember(node, node < s.FullNodes, addresses))
	}
	return file
}

// BuildAmendment returns the amendment of change. addresses is indexed by node.
func (s *Scenario) BuildAmendment(change *Change, addresses []string) genesis.Amendment {
	amendment := genesis.Amendment{Remove: s.ListParticipants(change.Remove), Demote: s.ListParticipants(change.Demote), Settings: change.Settings}
	added, promoted := change.Add.ListBelow(s.Labs), change.Promote.ListBelow(s.Labs)
	for _, node := range added {
		amendment.Add = append(amendment.Add, s.buildMember(node, slices.Contains(promoted, node), addresses))
	}
	for _, node := range promoted {
		if !slices.Contains(added, node) {
			amendment.Promote = append(amendment.Promote, genesis.Promotion{Participant: genesis.Participant(node), Address: addresses[node]})
		}
	}
	return amendment
}

// ListParticipants returns the labs in set, which may be nil.
func (s *Scenario) ListParticipants(set *Set) (participants []genesis.Participant) {
	for _, node := range set.ListBelow(s.Labs) {
		participants = append(participants, genesis.Participant(node))
	}
	return participants
}

// ResolveNodes sets the adversaries' nodes that depend on the genesis file: holder ranks, and the neighbours of a surrounded lab.
func (s *Scenario) ResolveNodes(config *genesis.Config) error {
	layout := availability.NewRoundLayout(certificate.NewFirstRoundContext(config))
	s.ResolveHolderRanks(layout.GetOrder(0))
	for index := range s.Adversaries {
		adversary := &s.Adversaries[index]
		if adversary.Surround == nil {
			continue
		}
		lab := *adversary.Surround
		var nodes []int
		for _, neighbor := range dispersal.ListBaseNeighbors(config, layout, genesis.Participant(lab)) {
			nodes = append(nodes, int(neighbor))
		}
		if lab < s.FullNodes {
			// In the genesis file, creator indexes equal node indexes.
			for _, neighbor := range gossip.NewTopology(config).GetNeighbors(genesis.Creator(lab)) {
				nodes = append(nodes, int(neighbor))
			}
		}
		slices.Sort(nodes)
		if nodes = slices.Compact(nodes); len(nodes) > config.FaultBound() {
			return fmt.Errorf("[[adversary]] entry %d: lab %d has %d neighbours, but the fault bound is %d",
				index+1, lab, len(nodes), config.FaultBound())
		}
		adversary.Nodes = NewSetOf(nodes...)
		s.Hosts = append(s.Hosts, Host{Nodes: NewSet(lab, lab), Neighbors: new(adversary.Nodes)})
	}
	return nil
}

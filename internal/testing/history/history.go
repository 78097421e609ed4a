package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/signing"
)

// History is an index of the entries of a run. It is not safe for concurrent use.
type History struct {
	scenario *scenario.Scenario
	genesis  *genesis.Config
	// configs holds the genesis Config and those of the documents' amendments, in order.
	configs []*genesis.Config

	rounds map[uint64]*roundHistory
	nodes  []nodeHistory
	// finalizedRound is the highest round whose model a correct node has reported.
	finalizedRound uint64
	lastTime       Time
	isInterrupted  bool

	// quorumOutages are the times in which no quorum of correct full nodes was connected.
	quorumOutages intervals
	faults        []*faultOccurrence
	attackCounts  map[int]int
	evidence      []Entry
	// failures are the entries that are violations by themselves.
	failures []Entry
}

// roundHistory holds the steps of all nodes in one round.
type roundHistory struct {
	number   uint64
	nodes    map[int]*nodeRound
	document *certificate.RoundDocument
	loss     *float64
}

// nodeRound holds the first time of each step of one node, and every distinct value that it reported.
type nodeRound struct {
	open, trained, deadline, expiry, cut, decision, model Time

	// stepTimes holds the time of each kind in timelineKinds.
	stepTimes map[Kind]Time

	publishes       []Entry
	hasAdvice       bool
	refusalCode     string
	decisionDigests []signing.Hash
	modelHashes     []signing.Hash
	eventCount      int
	usage           *Usage
}

// New returns an empty history of a run of s. config is the genesis Config.
func New(s *scenario.Scenario, config *genesis.Config) *History {
	return &History{
		scenario:     s,
		genesis:      config,
		configs:      []*genesis.Config{config},
		rounds:       map[uint64]*roundHistory{},
		nodes:        make([]nodeHistory, s.Labs),
		attackCounts: map[int]int{},
	}
}

// Add indexes entry. Entries must be added in approximately the order of their times.
func (h *History) Add(entry Entry) error {
	if err := h.validateEntry(entry); err != nil {
		return fmt.Errorf("%s entry of node %d: %w", entry.Kind, entry.Node, err)
	}
	h.lastTime = max(h.lastTime, entry.Time)
	switch entry.Kind {
	case KindRun, KindEnd, KindStart, KindExit, KindSuspend, KindResume, KindFaultStart, KindFaultEnd:
		h.addProcessEntry(entry)
	case KindWaiting, KindTraining:
		h.nodes[entry.Node].trainerWaits.update(entry.Time, entry.Kind == KindWaiting)
	case KindAttack:
		h.attackCounts[entry.Index]++
	case KindEvidence:
		h.evidence = append(h.evidence, entry)
	case KindTrace:
		h.nodes[entry.Node].trace = entry.Trace
	case KindSample:
		h.nodes[entry.Node].samples = append(h.nodes[entry.Node].samples, entry)
	case KindForgotten:
		h.failures = append(h.failures, entry)
	case KindLoss:
		h.getRound(entry.Round).loss = &entry.Loss
	case KindDocument:
		h.addDocument(entry)
	default:
		h.addStep(entry)
	}
	return nil
}

func (h *History) validateEntry(entry Entry) error {
	isNode := func(node int) bool { return node >= 0 && node < len(h.nodes) }
	switch {
	case !isNode(entry.Node) || entry.Round > scenario.LastPossibleRound:
		return fmt.Errorf("node or round %d is outside the run", entry.Round)
	case entry.Kind == KindRun && entry.Run == nil, entry.Kind == KindDocument && entry.Document == nil,
		entry.Kind == KindEvidence && entry.Evidence == nil, entry.Kind == KindSample && entry.Sample == nil:
		return fmt.Errorf("field %q is missing", entry.Kind)
	case entry.Kind == KindRun && entry.Run.Version != RecordVersion:
		return fmt.Errorf("record version is %d, expected %d", entry.Run.Version, RecordVersion)
	case entry.Kind == KindRun && entry.Run.NetworkID != h.genesis.NetworkID:
		return fmt.Errorf("record is of network %s, expected %s", entry.Run.NetworkID, h.genesis.NetworkID)
	case entry.Kind == KindRun && slices.ContainsFunc(entry.Run.Nodes, func(node int) bool { return !isNode(node) }):
		return fmt.Errorf("nodes %v are outside the run", entry.Run.Nodes)
	case (entry.Kind == KindFaultStart || entry.Kind == KindFaultEnd) && (entry.Index < 0 || entry.Index >= len(h.scenario.Faults)):
		return fmt.Errorf("the scenario has no fault %d", entry.Index)
	}
	return nil
}

func (h *History) getRound(number uint64) *roundHistory {
	if h.rounds[number] == nil {
		h.rounds[number] = &roundHistory{number: number, nodes: map[int]*nodeRound{}}
	}
	return h.rounds[number]
}

func (h *History) addDocument(entry Entry) {
	round := h.getRound(entry.Round)
	if round.document != nil && round.document.ModelHash != nil {
		return
	}
	round.document = entry.Document
	if last := h.configs[len(h.configs)-1]; entry.Document.Amendment != "" && entry.Document.ConfigDigest == last.Digest {
		// checkDocuments reports an amendment that does not apply.
		if next, err := last.Amend([]byte(entry.Document.Amendment), entry.Round+1); err == nil {
			h.configs = append(h.configs, next)
			h.updateAvailability(entry.Time)
		}
	}
}

func (h *History) addStep(entry Entry) {
	if entry.Kind == KindAnswer && entry.Error != "" {
		h.failures = append(h.failures, entry)
		return
	}
	round := h.getRound(entry.Round)
	steps := round.nodes[entry.Node]
	if steps == nil {
		steps = &nodeRound{}
		round.nodes[entry.Node] = steps
	}
	steps.addStepTime(entry)
	setFirstTime := func(target *Time) {
		if *target == 0 {
			*target = entry.Time
		}
	}
	switch entry.Kind {
	case KindOpen:
		setFirstTime(&steps.open)
		setFirstTime(&h.nodes[entry.Node].firstOpening)
	case KindTrained:
		setFirstTime(&steps.trained)
	case KindAdvice:
		steps.hasAdvice = true
	case KindPublish:
		if !slices.ContainsFunc(steps.publishes, func(other Entry) bool { return other.PayloadHash == entry.PayloadHash }) {
			steps.publishes = append(steps.publishes, entry)
		}
	case KindRefusal:
		steps.refusalCode = entry.Error
	case KindDeadline:
		setFirstTime(&steps.deadline)
		steps.expiry = cmp.Or(steps.expiry, entry.Time.add(entry.TimeLeft))
	case KindCut:
		setFirstTime(&steps.cut)
	case KindDecision:
		setFirstTime(&steps.decision)
		steps.eventCount = max(steps.eventCount, entry.EventCount)
	case KindModel:
		if steps.model == 0 {
			steps.model, steps.usage = entry.Time, entry.Usage
		}
		h.addProgress(entry)
	}
	steps.decisionDigests = appendDistinct(steps.decisionDigests, entry.DecisionDigest)
	steps.modelHashes = appendDistinct(steps.modelHashes, entry.ModelHash)
}

func appendDistinct(hashes []signing.Hash, hash signing.Hash) []signing.Hash {
	if hash == (signing.Hash{}) || slices.Contains(hashes, hash) {
		return hashes
	}
	return append(hashes, hash)
}

// GetConfig returns the Config in force in round, as far as the documents show.
func (h *History) GetConfig(round uint64) *genesis.Config {
	for _, config := range slices.Backward(h.configs) {
		if config.FirstRound <= round {
			return config
		}
	}
	return h.genesis
}

// CountChanges returns the number of changes that the documents certify.
func (h *History) CountChanges() int { return len(h.configs) - 1 }

// GetScenario returns the scenario of the run.
func (h *History) GetScenario() *scenario.Scenario { return h.scenario }

// GetFinalizedRound returns the highest round whose model a correct node has reported.
func (h *History) GetFinalizedRound() uint64 { return h.finalizedRound }

// getLastRound returns the last round that the report covers.
func (h *History) getLastRound() uint64 {
	if h.scenario.Rounds == 0 {
		return h.finalizedRound
	}
	return min(h.finalizedRound, h.scenario.Rounds)
}

// getFirstTime returns the earliest time of a step at a correct node, or 0.
func (h *History) getFirstTime(round *roundHistory, getStep func(*nodeRound) Time) Time {
	var first Time
	for node, steps := range round.nodes {
		if time := getStep(steps); time != 0 && (first == 0 || time < first) && !h.scenario.IsByzantine(node, round.number) {
			first = time
		}
	}
	return first
}

// milestones holds the earliest time of each step of a round at a correct node.
type milestones struct {
	open, cut, decision, model Time
	// deadline is that of the full nodes. A cut counts as a deadline.
	deadline Time
	// expiry is that of their timers, which is later if the round closes early, or else deadline.
	expiry Time
}

func (h *History) getMilestones(round *roundHistory) milestones {
	m := milestones{
		open:     h.getFirstTime(round, func(steps *nodeRound) Time { return steps.open }),
		cut:      h.getFirstTime(round, func(steps *nodeRound) Time { return steps.cut }),
		decision: h.getFirstTime(round, func(steps *nodeRound) Time { return steps.decision }),
		model:    h.getFirstTime(round, func(steps *nodeRound) Time { return steps.model }),
	}
	m.deadline = m.cut
	config := h.GetConfig(round.number)
	for node, steps := range round.nodes {
		if steps.deadline != 0 && config.IsFull(genesis.Participant(node)) && !h.scenario.IsByzantine(node, round.number) {
			m.deadline, m.expiry = getEarlierTime(m.deadline, steps.deadline), getEarlierTime(m.expiry, steps.expiry)
		}
	}
	m.expiry = cmp.Or(m.expiry, m.deadline)
	return m
}

// getEarlierTime ignores a time of 0.
func getEarlierTime(a, b Time) Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// getOutcome returns "accept" or the reason of the exclusion.
func getOutcome(entry certificate.DecisionEntry) string {
	if entry.Outcome == certificate.OutcomeAccept {
		return entry.Outcome
	}
	return entry.Reason
}

// listDecisions returns the entries of the round's document, or nil if it has none.
func (h *History) listDecisions(number uint64) []certificate.DecisionEntry {
	if round := h.rounds[number]; round != nil && round.document != nil {
		return round.document.Decisions
	}
	return nil
}

// findOutcome returns the outcome of node in a round, or "" if it is not known.
func (h *History) findOutcome(number uint64, node int) string {
	decisions := h.listDecisions(number)
	index, found := slices.BinarySearchFunc(decisions, node, func(entry certificate.DecisionEntry, node int) int {
		return int(entry.Participant) - node
	})
	if !found {
		return ""
	}
	return getOutcome(decisions[index])
}

package matrix

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/audit"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/testing/attack"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/internal/weighted"
	"github.com/jinhollow/jinhollow/signing"
)

// minDrawnStripeCount is the smallest stripe count at which 600 full nodes draw their holders.
const minDrawnStripeCount = 5

// networkOptions configures newNetwork.
type networkOptions struct {
	Tensors []genesis.Tensor `json:"-"`
	// Weights is the parameter vector of round 0.
	Weights  []float32 `json:"-"`
	LabCount int       `json:"labs"`
	// LabWeights holds each lab's roster weight. Nil gives each 1.
	LabWeights []int `json:"lab_weights"`
	// FullNodeCount, if above LabCount, has a roster of that many full nodes audit the labs' updates. The same share of
	// them is faulty as of the labs' weight. The bounds of the aggregate still count LabCount members.
	FullNodeCount int `json:"full_nodes"`
	// Seed selects the holder orders and the attackers' noise.
	Seed uint64 `json:"seed"`
	// Settings overrides the default genesis settings.
	Settings map[string]any `json:"-"`
	// AttackerCount is the number of labs, at the end of the roster, that attack. Faulty full nodes endorse and approve without auditing.
	AttackerCount int `json:"attackers"`
	// Censor has them do so only for forged updates.
	Censor  bool    `json:"censor"`
	Defense Defense `json:"audit"`
	Scoring Scoring `json:"scoring"`
	// Directions is that of the attackers.
	Directions attack.Directions `json:"-"`
}

// network is the product's codec, audit, accept rule, aggregate and outer step in one process.
type network struct {
	options networkOptions
	// config has the labs as its members, and holderConfig the full nodes.
	config, holderConfig *genesis.Config
	fragments            []*fragment
	round                uint64 // The last completed round.
	tables               map[uint64]certificate.Table
	// standings and contributions are those of the last round.
	standings     certificate.Standings
	contributions []model.Contribution
	// auditors holds one auditor per honest node, or none if the audit is disabled.
	auditors []*audit.Auditor
}

// outcome is the decision on one lab's update.
type outcome struct {
	Accepted     bool               `json:"accepted"`
	Paid         bool               `json:"paid"`
	Forged       bool               `json:"forged"`
	Contribution model.Contribution `json:"contribution,omitzero"`
	// Refusals counts the refusals of the honest full nodes, by reason.
	Refusals map[string]int `json:"refusals,omitempty"`
}

// submission is one published update.
type submission struct {
	header   certificate.Header
	pieces   [][]byte
	isForged bool
	// verdicts holds the union of each honest node's verdicts.
	verdicts []audit.Verdict
}

// newNetwork returns a network at round 0.
func newNetwork(options networkOptions) (*network, error) {
	n := &network{options: options, tables: map[uint64]certificate.Table{}}
	settings := genesis.DefaultSettings()
	settings.HolderWarmupRounds = 0
	settings.Audit.BehaviorChecks = options.Defense != DefenseBasic
	if err := errors.Join(settings.Override(options.Settings), settings.Validate()); err != nil {
		return nil, err
	}
	nodeCount := max(options.FullNodeCount, options.LabCount)
	if nodeCount > options.LabCount && settings.Stripes == 0 {
		settings.Stripes = max(availability.GetStripeCount(options.buildConfig(nodeCount, settings)), minDrawnStripeCount)
	}
	n.config, n.holderConfig = options.buildConfig(options.LabCount, settings), options.buildConfig(nodeCount, settings)
	for index, part := range n.config.Fragments() {
		f := &fragment{Fragment: part, layout: availability.GetCodecLayout(n.config, uint64(index))}
		var err error
		if f.state, err = model.NewState(genesis.ProtocolVersion, part.Tensors, f.selectValues(options.Weights)); err != nil {
			return nil, err
		}
		n.fragments = append(n.fragments, f)
	}
	if options.Defense != DefenseOff {
		attackerWeight := weighted.Sum(model.NewRoster(n.config)[options.LabCount-options.AttackerCount:])
		n.auditors = make([]*audit.Auditor, nodeCount-attackerWeight*nodeCount/n.config.TotalWeight())
	}
	for node := range n.auditors {
		n.auditors[node] = audit.New(audit.Options{GetTable: func(round uint64) (certificate.Table, error) { return n.tables[round], nil }})
	}
	return n, nil
}

func (o networkOptions) buildConfig(memberCount int, settings genesis.Settings) *genesis.Config {
	return testnetwork.New(memberCount, memberCount, func(file *genesis.File) {
		file.Name = fmt.Sprint("matrix-", o.Seed)
		file.Model.Tensors, file.Settings = o.Tensors, settings
		for lab := range o.LabWeights {
			file.Members[lab].Weight = &o.LabWeights[lab]
		}
	}).Config
}

func (n *network) getFragment(round uint64) *fragment {
	return n.fragments[n.config.FragmentIndex(round)]
}

// getCycle returns the number of rounds up to round that carry its fragment.
func (n *network) getCycle(round uint64) uint64 { return (round-1)/uint64(len(n.fragments)) + 1 }

// getWeights returns the parameter vector of the whole model.
func (n *network) getWeights() []float32 {
	weights := make([]float32, len(n.options.Weights))
	for _, f := range n.fragments {
		f.addValues(weights, f.state.GetWeights(), 1)
	}
	return weights
}

// getBaseHash stands for the model hash and the seed of round, which is open or the next one.
func (n *network) getBaseHash(round uint64) signing.Hash { return n.getFragment(round).state.GetHash() }

// buildHolderLayout returns the holders of round n.round.
func (n *network) buildHolderLayout() *availability.Layout {
	return availability.NewRoundLayout(certificate.RoundContext{Config: n.holderConfig, Round: n.round, Seed: n.getBaseHash(n.round)})
}

func (n *network) encodeUpdates(updates [][]float32, scores [][]byte) ([]*submission, error) {
	submissions, errs := make([]*submission, len(updates)), make([]error, len(updates))
	parallel.ForEach(len(updates), func(lab int) {
		if updates[lab] != nil {
			submissions[lab], errs[lab] = n.encodeUpdate(genesis.Participant(lab), updates[lab], scores[lab])
		}
	})
	return slices.DeleteFunc(submissions, func(update *submission) bool { return update == nil }), errors.Join(errs...)
}

func (n *network) encodeUpdate(participant genesis.Participant, values []float32, scores []byte) (*submission, error) {
	layout := n.getFragment(n.round + 1).layout
	encoder := codec.NewEncoder(layout)
	encoder.Scores = scores
	rangeError := encoder.EncodeRange(0, values)
	pieces, err := encoder.Finish()
	if err = cmp.Or(rangeError, err); err != nil {
		return nil, fmt.Errorf("encode the update of participant %d in round %d: %w", participant, n.round+1, err)
	}
	format := update.Format{Geometry: update.NewGeometry(layout), NetworkID: n.config.NetworkID, Round: n.round + 1}
	payload, err := format.Seal(participant, update.SealKey{}, pieces)
	if err != nil {
		return nil, err
	}
	header := certificate.Header{Participant: participant, Round: n.round + 1, BaseModelHash: n.getBaseHash(n.round + 1), PayloadHash: payload.PayloadHash}
	header.ValueDigest = payload.ValueDigest
	return &submission{header: header, pieces: pieces, verdicts: make([]audit.Verdict, len(n.auditors))}, nil
}

func (n *network) runSubmissions(submissions []*submission) ([]outcome, error) {
	n.round++
	table := n.decideRound(submissions)
	n.tables[n.round] = table
	if err := n.applyRound(table, submissions); err != nil {
		return nil, err
	}
	outcomes := make([]outcome, len(table))
	for _, contribution := range n.contributions {
		outcomes[contribution.Participant].Contribution = contribution
	}
	for _, update := range submissions {
		result := &outcomes[update.header.Participant]
		result.Accepted = table[update.header.Participant].Kind == certificate.Accept
		result.Paid = result.Accepted && n.standings.Get(update.header.Participant).IsPaid()
		result.Forged, result.Refusals = update.isForged, map[string]int{}
		for _, verdict := range update.verdicts {
			if verdict.Refusal != nil {
				result.Refusals[verdict.Refusal.Reason.String()]++
			}
		}
	}
	return outcomes, nil
}

// applyRound aggregates the accepted submissions and takes the outer step.
func (n *network) applyRound(table certificate.Table, submissions []*submission) (err error) {
	f := n.getFragment(n.round)
	results, rules := make([][]byte, f.layout.StripeCount), model.NewRules(n.config, n.round, f.layout.StripeCount)
	for index := range results {
		var pieces []model.Piece
		for _, update := range submissions {
			if table[update.header.Participant].Kind == certificate.Accept {
				pieces = append(pieces, model.Piece{Participant: update.header.Participant, ReaderAt: bytes.NewReader(update.pieces[index])})
			}
		}
		if results[index], err = rules.AggregateStripe(index, pieces, n.standings); err != nil {
			return err
		}
	}
	aggregate := bytes.NewReader(slices.Concat(results...))
	standings, err := rules.ReadStandings(aggregate)
	if standings.IsPresent {
		n.standings = standings.Value
	}
	sketches, sketchError := rules.ReadSketches(aggregate)
	signatures, signatureError := rules.ReadSignatures(aggregate)
	if err := errors.Join(err, sketchError, signatureError, f.state.Apply(results, model.NewStep(n.config, table))); err != nil {
		return err
	}
	f.addScoredRound(scoredRound{sketches, signatures, submissions})
	n.contributions, err = rules.ReadContributions(aggregate)
	return err
}

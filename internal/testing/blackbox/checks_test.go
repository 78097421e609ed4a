package blackbox

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// finalizationLimit is promise 4's time from a deadline or a restoration to the round's end.
const finalizationLimit = 60 * time.Second

type decision struct {
	Participant int
	Reason      string
	PayloadHash hexBytes `json:"payload_hash"`
}

type roundDocument struct {
	PreviousDigest   hexBytes                           `json:"previous_digest"`
	BansDigest       hexBytes                           `json:"bans_digest"`
	SessionsDigest   hexBytes                           `json:"sessions_digest"`
	NextSeed         hexBytes                           `json:"next_seed"`
	NextPeriodState  struct{ Exponent, Cooldown uint8 } `json:"next_period_state"`
	Activity         []labActivity
	Amendment        string
	Decisions        []decision
	Certificate      signatureList
	ModelHash        hexBytes      `json:"model_hash"`
	AggregateRoot    hexBytes      `json:"aggregate_root"`
	ModelCertificate signatureList `json:"model_certificate"`
}

type signedClaim struct {
	Signature, BaseModelHash, PayloadHash, ValueDigest, ContentHash hexBytes
	Repeat                                                          bool
	Sequence                                                        uint32
}

// finalRound is the first report of a round, and what follows from it.
type finalRound struct {
	roundDocument
	config     config
	change     amendment
	digest     hexBytes
	reportTime time.Time
	// accepted holds the updates in the record whose payload hash the table accepts.
	accepted map[updateID]bool
	// The model and these hashes are recomputed. They are empty from the first unknown accepted payload on.
	model                                 *modelState
	modelHash, weightsHash, aggregateRoot hexBytes
}

type checker struct {
	record
	// rounds is indexed by round number.
	rounds []finalRound
	// violations holds the messages by name of the check.
	violations map[string][]string
}

func (e exchange) isRefusal() bool {
	return strings.Contains(e.body, `"late"`) || strings.Contains(e.body, `"already_published"`)
}

func checkRecord(r record) *checker {
	c := &checker{record: r, violations: map[string][]string{}}
	c.buildRounds()
	c.checkDocuments()
	c.checkResponses()
	c.checkUpdates()
	c.checkPunishments()
	c.checkProgress()
	c.checkSeeds()
	c.checkFreshness()
	return c
}

func (c *checker) reportf(check, format string, arguments ...any) {
	c.violations[check] = append(c.violations[check], fmt.Sprintf(format, arguments...))
}

func (c *checker) selectExchanges(path string, statusCodes ...int) []exchange {
	return slices.DeleteFunc(slices.Clone(c.exchanges), func(e exchange) bool {
		return e.path != path || len(statusCodes) > 0 && !slices.Contains(statusCodes, e.statusCode)
	})
}

func (c *checker) decodeBody(e exchange, target any) {
	if err := json.Unmarshal([]byte(e.body), target); err != nil {
		c.reportf("response", "lab %d, %s, round %d: %v", e.lab, e.path, e.round, err)
	}
}

// encodeStatement returns the signed bytes that follow from a document's decisions and amendment.
func (c *checker) encodeStatement(round int, document roundDocument, current config) ([]byte, config) {
	next, err := current.applyAmendment(round, document.Amendment)
	if err != nil {
		c.reportf("certificate", "amendment of round %d: %v", round, err)
	}
	var leaves [][]byte
	for participant := range current.Members {
		entry := decision{Reason: "missing"}
		if index := slices.IndexFunc(document.Decisions, func(d decision) bool { return d.Participant == participant }); index >= 0 {
			entry = document.Decisions[index]
		}
		kind := slices.Index([]string{"missing", "rejected", "", "equivocation", "banned"}, entry.Reason)
		leaves = append(leaves, encodeFields(binary.BigEndian, uint32(participant), uint8(kind), entry.PayloadHash))
	}
	return current.encodeMessage("decision-v3", uint64(round), c.rounds[round-1].digest, computeMerkleRoot(leaves),
		document.BansDigest, current.digest, next.digest, document.NextSeed, document.SessionsDigest,
		document.NextPeriodState.Exponent, document.NextPeriodState.Cooldown, encodeActivity(document.Activity)), next
}

// buildRounds recomputes every model from the bodies that the clients sent (promises 2 and 3).
func (c *checker) buildRounds() {
	model, current := newInitialModel(), c.genesis
	addRound := func(round finalRound) {
		if round.model = model; model != nil {
			round.modelHash, round.weightsHash = model.computeHash(), hashFields(encodeFields(binary.LittleEndian, model.weights))
		}
		c.rounds = append(c.rounds, round)
	}
	addRound(finalRound{digest: current.networkID})
	sent := map[updateID]bool{}
	for _, e := range c.selectExchanges(updatePath) {
		sent[e.updateID] = true
	}
	for _, e := range c.selectExchanges(roundPath, http.StatusOK) {
		if e.round != len(c.rounds) {
			continue
		}
		round := finalRound{config: current, reportTime: e.end, accepted: map[updateID]bool{}}
		c.decodeBody(e, &round.roundDocument)
		var updates []updateID
		for _, entry := range round.Decisions {
			isKnown, key := entry.Reason != "", c.privateKeys[current.Members[entry.Participant].PublicKey]
			for id := (updateID{entry.Participant, e.round, 0}); !isKnown && id.variant < 2*oversizedVariant; id.variant++ {
				if isKnown = sent[id] && current.computePayloadHash(id, key) == entry.PayloadHash; isKnown {
					round.accepted[id], updates = true, append(updates, id)
				}
			}
			if !isKnown {
				if model = nil; !c.unreliableLabs[entry.Participant] {
					c.reportf("origin", "round %d accepts payload %v, which lab %d never sent",
						e.round, entry.PayloadHash, entry.Participant)
				}
			}
		}
		updates, countedCount := current.selectCounted(updates, round.Decisions)
		round.change, _ = parseAmendment(round.Amendment) // encodeStatement reports the error.
		if rollback := round.change.Rollback; rollback != nil {
			model, round.aggregateRoot = c.rounds[rollback.Round].model, zeroHash
		} else if model != nil {
			var results [][]byte
			model, results = model.applyRound(current, e.round, updates, countedCount)
			round.aggregateRoot = current.computeAggregateRoot(e.round, results)
		}
		statement, next := c.encodeStatement(e.round, round.roundDocument, current)
		round.digest, current = hashFields(statement), next
		addRound(round)
	}
}

// checkDocuments checks that every report is certified and equals the first (promises 1 and 3).
func (c *checker) checkDocuments() {
	checked := map[string]bool{}
	for _, e := range c.selectExchanges(roundPath, http.StatusOK) {
		if checked[e.body] || e.round >= len(c.rounds) {
			continue
		}
		checked[e.body] = true
		round, document := c.rounds[e.round], roundDocument{}
		c.decodeBody(e, &document)
		statement, _ := c.encodeStatement(e.round, document, round.config)
		if err := round.config.verifyCertificate(statement, document.Certificate); err != nil {
			c.reportf("certificate", "lab %d, decision of round %d: %v", e.lab, e.round, err)
		}
		if !slices.Equal(document.Decisions, round.Decisions) || hashFields(statement) != round.digest {
			c.reportf("finality", "lab %d reports %v for round %d, which was %v", e.lab, document.Decisions, e.round, round.Decisions)
		}
		if document.ModelHash != "" {
			message := round.config.encodeMessage("model", uint64(e.round), round.digest, document.ModelHash, document.AggregateRoot)
			if err := round.config.verifyCertificate(message, document.ModelCertificate); err != nil {
				c.reportf("certificate", "lab %d, model of round %d: %v", e.lab, e.round, err)
			}
			c.checkModel(e.lab, e.round, document.ModelHash, "")
			if round.aggregateRoot != "" && document.AggregateRoot != round.aggregateRoot {
				c.reportf("model", "lab %d has aggregate root %v in round %d, expected %v",
					e.lab, document.AggregateRoot, e.round, round.aggregateRoot)
			}
		}
	}
}

// checkModel compares each hash that is not empty with the recomputed one, or else with the first reported.
func (c *checker) checkModel(lab, round int, modelHash, weightsHash hexBytes) {
	if round >= len(c.rounds) {
		return
	}
	for expected, actual := range map[*hexBytes]hexBytes{&c.rounds[round].modelHash: modelHash, &c.rounds[round].weightsHash: weightsHash} {
		if *expected == "" {
			*expected = actual
		} else if actual != "" && actual != *expected {
			c.reportf("model", "lab %d has hash %v in round %d, expected %v", lab, actual, round, *expected)
		}
	}
}

// checkResponses checks models, and that a node with its disk never withdraws a report (promises 1 and 3).
func (c *checker) checkResponses() {
	type diskRound struct{ lab, diskGeneration, round int }
	reportTimes := map[diskRound]time.Time{}
	for _, e := range c.exchanges {
		key := diskRound{e.lab, e.diskGeneration, e.round}
		reportTime, isReported := reportTimes[key]
		isReported = isReported && e.diskGeneration >= 0 && reportTime.Before(e.start)
		switch {
		case e.statusCode == http.StatusInternalServerError || e.statusCode == http.StatusBadRequest:
			c.reportf("response", "lab %d, %s, round %d: %s", e.lab, e.path, e.round, e.body)
		case e.path == roundPath && e.statusCode == http.StatusNotFound && isReported:
			c.reportf("durability", "lab %d no longer has round %d", e.lab, e.round)
		case e.statusCode != http.StatusOK:
		case e.path == roundPath && !isReported:
			reportTimes[key] = e.end
		case e.path == modelPath:
			c.checkModel(e.lab, e.round, "", hexBytes(e.body))
		case e.path == statusPath || e.path == confirmedStatusPath:
			var s status
			if c.decodeBody(e, &s); strings.Trim(string(s.ModelHash), "\x00") != "" {
				c.checkModel(e.lab, s.FinalizedRound, s.ModelHash, "")
			}
		}
	}
}

// checkUpdates compares the responses to PUT with each other and with the tables (promises 2 and 4).
func (c *checker) checkUpdates() {
	acknowledged, decisionTimes := map[updateID]int{}, map[updateID]time.Time{}
	firstSendTimes := map[updateID]time.Time{}
	for _, e := range slices.Backward(c.selectExchanges(roundPath, http.StatusOK)) {
		decisionTimes[updateID{lab: e.lab, round: e.round}] = e.end
	}
	for _, e := range c.selectExchanges(updatePath) {
		if first, found := firstSendTimes[e.updateID]; !found || e.start.Before(first) {
			firstSendTimes[e.updateID] = e.start
		}
	}
	for _, e := range c.selectExchanges(updatePath) {
		slot := updateID{lab: e.lab, round: e.round}
		if c.unreliableLabs[e.lab] {
			continue
		}
		if e.isRefusal() && e.round < len(c.rounds) && c.rounds[e.round].accepted[e.updateID] {
			c.reportf("refusal", "update %+v is accepted, but a PUT of it got %s", e.updateID, e.body)
		}
		if e.statusCode != http.StatusAccepted {
			continue
		}
		if variant, found := acknowledged[slot]; found && variant != e.variant {
			c.reportf("single update", "lab %d got 202 for variants %d and %d in round %d", e.lab, variant, e.variant, e.round)
		}
		acknowledged[slot] = e.variant
		// A replaced process that wakes has yet to learn the rounds that its replacement has reported.
		if decisionTime, found := decisionTimes[slot]; found && !e.isToReplacedHost && firstSendTimes[e.updateID].After(decisionTime) {
			c.reportf("late update", "update %+v got 202 after its node had reported the round", e.updateID)
		}
	}
}

// checkPunishments checks evidence and bans, and that no honest lab is punished (promise 2).
func (c *checker) checkPunishments() {
	final, provenRounds := c.rounds[len(c.rounds)-1].config, map[int][]int{}
	for _, e := range c.selectExchanges(evidencePath, http.StatusOK) {
		var list []struct {
			Participant, Round int
			Headers, Events    []signedClaim
		}
		e.body = strings.ReplaceAll(e.body, "_", "") // Matches the keys to the names of signedClaim's fields.
		c.decodeBody(e, &list)
		for _, evidence := range list {
			messages := map[string]bool{}
			for _, claim := range slices.Concat(evidence.Headers, evidence.Events) {
				message := final.encodeMessage("header-v2", uint32(evidence.Participant), uint64(evidence.Round),
					claim.BaseModelHash, claim.PayloadHash, claim.ValueDigest, claim.Repeat)
				if len(evidence.Events) > 0 {
					message = final.encodeMessage("event", uint32(evidence.Participant), uint64(evidence.Round),
						evidence.Events[0].Sequence, claim.ContentHash)
				}
				if final.isSignedBy(evidence.Participant, message, claim.Signature) {
					messages[string(message)] = true
				}
			}
			mayFork := len(evidence.Events) > 0 && slices.Contains(c.undeclaredCopies, evidence.Participant)
			if len(messages) != 2 || !c.unreliableLabs[evidence.Participant] && !mayFork {
				c.reportf("evidence", "lab %d serves evidence with %d distinct signed messages against lab %d in round %d",
					e.lab, len(messages), evidence.Participant, evidence.Round)
			}
			provenRounds[evidence.Participant] = append(provenRounds[evidence.Participant], evidence.Round)
		}
	}
	bans := map[int]ban{}
	for number, round := range c.rounds {
		for _, entry := range round.Decisions {
			punished := bans[entry.Participant].punishedRound
			if isBanned := number <= bans[entry.Participant].lastRound; isBanned != (entry.Reason == "banned") {
				c.reportf("ban", "lab %d, last punished in round %d, has reason %q in round %d",
					entry.Participant, punished, entry.Reason, number)
			}
			if entry.Reason != "equivocation" {
				continue
			}
			bans[entry.Participant] = bans[entry.Participant].escalate(number, final.Settings.BanRounds)
			isCounted := func(proven int) bool { return punished < proven && proven <= number }
			if !slices.ContainsFunc(provenRounds[entry.Participant], isCounted) {
				c.reportf("evidence", "no node serves evidence for the punishment of lab %d in round %d", entry.Participant, number)
			}
		}
		for _, participant := range round.change.Unban {
			if _, isPunished := bans[participant]; isPunished {
				bans[participant] = ban{number, number}
			}
		}
		if number > 0 && round.BansDigest != final.computeBansDigest(bans) {
			c.reportf("ban", "the bans digest of round %d is not that of %+v", number, bans)
		}
	}
	for _, e := range c.selectExchanges(updatePath, http.StatusAccepted) {
		isBanned := e.round < len(c.rounds) && slices.Contains(c.rounds[e.round].Decisions, decision{Participant: e.lab, Reason: "banned"})
		if isBanned && !slices.Contains(c.selfSigningLabs, e.lab) {
			c.reportf("ban", "update %+v of a banned lab got 202", e.updateID)
		}
	}
}

// checkSeeds checks that each next seed follows from a ticket that only nodes outside a quorum, or unreliable ones, beat.
func (c *checker) checkSeeds() {
	seed := c.genesis.networkID
	for number := 1; number < len(c.rounds); number++ {
		round := c.rounds[number]
		outputs, fullCount := round.config.listTicketOutputs(number, seed, c.privateKeys)
		rank := slices.IndexFunc(append(outputs, zeroHash), func(output hexBytes) bool {
			return round.NextSeed == hashFields(round.config.encodeMessage("seed", uint64(number), seed, output))
		})
		if faultBound := (fullCount - 1) / 3; rank < 0 || rank > faultBound+min(faultBound, len(c.unreliableLabs)+len(c.undeclaredCopies)) {
			c.reportf("seed", "the next seed of round %d follows from the ticket of rank %d among %d", number, rank, len(outputs))
		}
		seed = round.NextSeed
	}
}

// checkProgress checks that a minority stops, and that a restored network does not (promise 4).
func (c *checker) checkProgress() {
	for _, e := range c.selectExchanges(roundPath, http.StatusOK) {
		for _, i := range c.isolations {
			// Messages in socket buffers can finish the round that was in progress, and no later one.
			if slices.Contains(i.labs, e.lab) && e.end.Before(i.end) && e.round > i.round {
				c.reportf("minority", "lab %d, cut off since round %d, reports round %d", e.lab, i.round, e.round)
			}
		}
	}
	for number := 2; number < len(c.rounds); number++ {
		start, end := c.rounds[number-1].reportTime.Add(roundPeriod), c.rounds[number].reportTime
		for _, restoration := range c.restorations {
			if restoration.After(start) && restoration.Before(end) {
				start = restoration
			}
		}
		if end.Sub(start) > finalizationLimit {
			c.reportf("liveness", "round %d took %v from its deadline or the last restoration", number, end.Sub(start))
		}
	}
}

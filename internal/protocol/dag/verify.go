package dag

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// SignatureCache remembers signatures that were found valid, so that the nodes
// of one simulation verify, and parse, each only once. It cannot make an invalid signature
// pass. It is unbounded and not safe for concurrent use; a real node has none.
type SignatureCache struct {
	// Work counts what the nodes would have computed without the cache, so that the simulation can charge its CPU time.
	Work struct{ SignatureCount, EventCount int }

	valid map[signing.Signature]cachedSignature
	// verified replaces Graph.verified.
	verified map[signing.Hash]struct{}
	// candidates holds Graph.sharedCandidates by the previous decision digest, which determines the round's Parameters.
	candidates map[signing.Hash]map[string]*candidate
}

type cachedSignature struct {
	key     signing.PublicKey
	message string
}

// NewSignatureCache returns an empty cache.
func NewSignatureCache() *SignatureCache {
	return &SignatureCache{
		valid: map[signing.Signature]cachedSignature{}, verified: map[signing.Hash]struct{}{}, candidates: map[signing.Hash]map[string]*candidate{},
	}
}

func (c *SignatureCache) getCandidates(round certificate.RoundContext) map[string]*candidate {
	if c.candidates[round.PreviousDigest] == nil {
		c.candidates[round.PreviousDigest] = map[string]*candidate{}
	}
	return c.candidates[round.PreviousDigest]
}

// Check is one signature to verify. Signer is an active participant.
type Check struct {
	Signer    genesis.Participant
	Message   signing.Message
	Signature signing.Signature
}

// VerifyAll verifies checks in one batch and returns each one's result. A nil cache verifies all of them.
func (c *SignatureCache) VerifyAll(config *genesis.Config, checks []Check) []bool {
	var batch signing.Batch
	var uncached []int
	results := make([]bool, len(checks))
	for index, check := range checks {
		if c != nil {
			c.Work.SignatureCount++
			cached := c.valid[check.Signature]
			results[index] = cached.key == config.Members[check.Signer].PublicKey && cached.message == string(check.Message)
		}
		if !results[index] {
			uncached = append(uncached, index)
			batch.Add(config.Verifier(check.Signer), check.Message, check.Signature)
		}
	}
	_, valid := batch.Verify()
	for batchIndex, index := range uncached {
		if results[index] = valid[batchIndex]; results[index] && c != nil {
			check := checks[index]
			c.valid[check.Signature] = cachedSignature{config.Members[check.Signer].PublicKey, string(check.Message)}
		}
	}
	return results
}

// VerifyAll is SignatureCache.VerifyAll with the Graph's cache and config.
func (g *Graph) VerifyAll(checks []Check) []bool { return g.SignatureCache.VerifyAll(g.Config, checks) }

// newCheck returns the Check of a candidate's own signature.
func (g *Graph) newCheck(c *candidate) Check {
	claim := g.newClaim(c.ID, c.envelope)
	return Check{claim.Creator, claim.Message(g.Config.NetworkID), claim.Signature}
}

// verifyCandidates checks every signature that decides a candidate's validity, and returns each one's result.
//
// Every event's own signature is checked, although a signed descendant already
// authenticates it: a forker could otherwise leave the signatures at equal
// sequences invalid, and no evidence against it would exist.
func (g *Graph) verifyCandidates(candidates []*candidate) []bool {
	var checks []Check
	var owners []int
	for index, c := range candidates {
		checks, owners = append(checks, g.newCheck(c)), append(owners, index)
		for _, header := range c.Headers {
			// The comparison includes the signature, so that validity does not depend on which copy came first.
			if !slices.Contains(g.headers[header.Participant], header) {
				checks = append(checks, Check{header.Participant, header.Message(g.Config.NetworkID), header.Signature})
				owners = append(owners, index)
			}
		}
		for _, r := range c.Registrations {
			if !slices.Contains(g.registrations[r.Participant], r) {
				checks, owners = append(checks, Check{r.Participant, r.Message(g.Config.NetworkID), r.Signature}), append(owners, index)
			}
		}
	}
	results := slices.Repeat([]bool{true}, len(candidates))
	for index, valid := range g.VerifyAll(checks) {
		results[owners[index]] = results[owners[index]] && valid
	}
	for index, c := range candidates {
		for _, evidence := range c.Evidence {
			results[index] = results[index] && g.verifyEvidence(evidence) == nil
		}
		if c.Change != nil {
			results[index] = results[index] && g.verifyChange(*c.Change) == nil
		}
		if c.Ticket != nil {
			results[index] = results[index] && c.Ticket.Participant == g.Config.FullNodes[c.Creator] && g.verifyTicket(*c.Ticket) == nil
		}
	}
	return results
}

// verifyOnce calls verify unless it has already succeeded for an equal encoding.
func (g *Graph) verifyOnce(encoding []byte, verify func(*genesis.Config) error) error {
	digest := signing.Message(encoding).Hash(g.Config.Digest).Uint64(g.Round).Hash(g.Seed).Digest()
	if _, isVerified := g.verified[digest]; isVerified {
		return nil
	}
	if err := verify(g.Config); err != nil {
		return err
	}
	if len(g.verified) >= 8*len(g.Config.Members) {
		clear(g.verified)
	}
	g.verified[digest] = struct{}{}
	return nil
}

func (g *Graph) verifyEvidence(evidence certificate.Evidence) error {
	if len(evidence.Headers)+len(evidence.Events) != 2 || len(evidence.Headers) == 1 {
		return evidence.Verify(g.Config)
	}
	// Evidence.Append omits Participant and Round, which a decoder derives.
	encoding := signing.Message{tagEvidence}.Uint32(uint32(evidence.Participant)).Uint64(evidence.Round)
	return g.verifyOnce(evidence.Append(encoding), evidence.Verify)
}

func (g *Graph) verifyTicket(ticket certificate.Ticket) error {
	return g.verifyOnce(ticket.Append([]byte{tagTicket}), func(*genesis.Config) error { return ticket.Verify(g.RoundContext) })
}

func (g *Graph) verifyChange(change certificate.Change) error {
	return g.verifyOnce(change.Append([]byte{tagChange}), func(config *genesis.Config) error {
		index := slices.IndexFunc(g.changes, func(known registeredChange) bool {
			return known.ConfigDigest == change.ConfigDigest && known.Amendment == change.Amendment
		})
		if index < 0 {
			return change.Verify(config)
		}
		return verifyOtherApprovals(config, change, g.changes[index].Approvals)
	})
}

// verifyOtherApprovals has the result of change.Verify, given the approvals of a verified copy.
// Each carrier of a change has another quorum of approvals, of which most are in that copy.
func verifyOtherApprovals(config *genesis.Config, change certificate.Change, verified certificate.Certificate) error {
	isVerified, signers := map[certificate.Signature]bool{}, map[genesis.Participant]bool{}
	for _, signature := range verified.Signatures {
		isVerified[signature] = true
	}
	var unverified certificate.Certificate
	for _, signature := range change.Approvals.Signatures {
		if signers[signature.Signer] = true; !isVerified[signature] {
			unverified.Signatures = append(unverified.Signatures, signature)
		}
	}
	if len(signers) < max(len(change.Approvals.Signatures), config.Quorum()) {
		return change.Verify(config)
	}
	return unverified.VerifySignatures(config, change.Message(config.NetworkID))
}

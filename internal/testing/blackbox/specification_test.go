package blackbox

// The files *specification_test.go implement docs/internals/protocol.md, with none of the product's code.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
	"github.com/pelletier/go-toml/v2"
)

// hexBytes holds raw bytes whose text form is hex.
type hexBytes string

var zeroHash = hexBytes(make([]byte, sha256.Size))

func (h *hexBytes) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	*h = hexBytes(data)
	return err
}

func (h hexBytes) String() string { return hex.EncodeToString([]byte(h)) }

// encodeFields concatenates strings and fixed-size integers.
func encodeFields(order binary.ByteOrder, fields ...any) (data []byte) {
	for _, field := range fields {
		switch field := field.(type) {
		case string:
			data = append(data, field...)
		case hexBytes:
			data = append(data, field...)
		default:
			var err error
			if data, err = binary.Append(data, order, field); err != nil {
				panic(err)
			}
		}
	}
	return data
}

func hashFields(fields ...any) hexBytes {
	sum := sha256.Sum256(encodeFields(binary.BigEndian, fields...))
	return hexBytes(sum[:])
}

func computeMerkleRoot(leaves [][]byte) hexBytes {
	if len(leaves) == 1 {
		return hashFields("\x00", leaves[0])
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hashFields("\x01", computeMerkleRoot(leaves[:split]), computeMerkleRoot(leaves[split:]))
}

func computeBlobRoot(context, blob []byte) hexBytes {
	var leaves [][]byte
	for chunk := range slices.Chunk(blob, 262144) {
		leaves = append(leaves, encodeFields(binary.BigEndian, context, uint64(len(blob)), uint64(len(leaves)), chunk))
	}
	return computeMerkleRoot(leaves)
}

type member struct {
	PublicKey string `toml:"public_key"`
	Full      bool
	// firstTicketRound is 0 for a founder.
	firstTicketRound int
	isJoining        bool
}

type config struct {
	Members  []member `toml:"member"`
	Settings struct {
		Stripes      int
		BanRounds    int     `toml:"ban_rounds"`
		Rate         float64 `toml:"outer_rate"`
		Momentum     float64 `toml:"outer_momentum"`
		WarmupRounds int     `toml:"holder_warmup_rounds"`
	}
	networkID, digest hexBytes
}

func parseGenesis(text []byte) (c config, err error) {
	c.networkID, c.digest = hashFields(text), hashFields(text)
	return c, toml.Unmarshal(text, &c)
}

func (c config) encodeMessage(domain string, fields ...any) []byte {
	return encodeFields(binary.BigEndian, append([]any{"jinhollow/" + domain + "\x00\x01", c.networkID}, fields...)...)
}

type amendment struct {
	Remove, Demote, Unban []int
	Promote               []struct{ Participant int }
	Add                   []member
	Rollback              *struct{ Round int }
	Settings              struct{ Stripes *int }
}

func parseAmendment(text string) (a amendment, err error) {
	err = toml.Unmarshal([]byte(text), &a)
	return a, err
}

// applyAmendment returns the config that follows round, which agreed on text.
func (c config) applyAmendment(round int, text string) (config, error) {
	amendment, err := parseAmendment(text)
	if text == "" || err != nil {
		return c, err
	}
	firstTicketRound := round + 1 + c.Settings.WarmupRounds
	for index := range amendment.Add {
		amendment.Add[index].firstTicketRound, amendment.Add[index].isJoining = firstTicketRound, true
	}
	c.Members = slices.Concat(c.Members, amendment.Add)
	if slices.ContainsFunc(amendment.Remove, func(participant int) bool { return !c.Members[participant].isJoining }) {
		c.admitJoining()
	}
	for _, participant := range slices.Concat(amendment.Remove, amendment.Demote) {
		c.Members[participant].Full = false
	}
	for _, promotion := range amendment.Promote {
		c.Members[promotion.Participant].Full, c.Members[promotion.Participant].firstTicketRound = true, firstTicketRound
	}
	if stripes := amendment.Settings.Stripes; stripes != nil {
		c.Settings.Stripes = *stripes
	}
	c.digest = hashFields(c.encodeMessage("config", c.digest, uint64(round+1), uint32(len(text)), text))
	return c, nil
}

func (c *config) admitJoining() {
	c.Members = slices.Clone(c.Members)
	for index := range c.Members {
		c.Members[index].isJoining = false
	}
}

// selectCounted admits the joining labs if decisions allow it. It returns the updates and the number of the labs that are not joining.
func (c *config) selectCounted(updates []updateID, decisions []decision) (_ []updateID, labCount int) {
	acceptedCount := len(slices.DeleteFunc(slices.Clone(decisions), func(entry decision) bool { return entry.Reason != "" }))
	if acceptedCount >= 3 && 2*acceptedCount >= len(decisions) {
		joining := slices.DeleteFunc(slices.Clone(decisions), func(entry decision) bool { return !c.Members[entry.Participant].isJoining })
		if started := slices.DeleteFunc(slices.Clone(joining), func(entry decision) bool { return entry.Reason != "" }); 2*len(started) >= len(joining) {
			c.admitJoining()
		}
		return updates, len(decisions)
	}
	for _, entry := range decisions {
		if !c.Members[entry.Participant].isJoining {
			labCount++
		}
	}
	return slices.DeleteFunc(updates, func(id updateID) bool { return c.Members[id.lab].isJoining }), labCount
}

type labActivity struct {
	Participant                    int
	Joining, Provisional, Inactive bool
	MissingRounds                  uint8 `json:"missing_rounds"`
}

func encodeActivity(labs []labActivity) []byte {
	var codes []byte
	for _, lab := range labs {
		code := lab.MissingRounds | map[bool]uint8{true: 32}[lab.Inactive] | map[bool]uint8{true: 64}[lab.Joining] | map[bool]uint8{true: 128}[lab.Provisional]
		codes = append(append(codes, make([]byte, lab.Participant-len(codes))...), code)
	}
	return encodeFields(binary.BigEndian, uint32(len(codes)), codes)
}

func (c config) isSignedBy(participant int, message []byte, signature hexBytes) bool {
	key, err := hex.DecodeString(c.Members[participant].PublicKey)
	return err == nil && ed25519.Verify(key, message, []byte(signature))
}

type signatureList struct {
	Signatures []struct {
		Signer    int
		Signature hexBytes
	}
}

func (c config) verifyCertificate(message []byte, certificate signatureList) error {
	signers, fullCount := map[int]bool{}, 0
	for _, entry := range certificate.Signatures {
		if !c.isSignedBy(entry.Signer, message, entry.Signature) || !c.Members[entry.Signer].Full {
			return fmt.Errorf("signer %d is not a full node or its signature is invalid", entry.Signer)
		}
		signers[entry.Signer] = true
	}
	for _, member := range c.Members {
		if member.Full {
			fullCount++
		}
	}
	if 3*len(signers) <= 2*fullCount {
		return fmt.Errorf("%d distinct signers of %d full nodes are no quorum", len(signers), fullCount)
	}
	return nil
}

// ban is a lab's latest punishment.
type ban struct{ punishedRound, lastRound int }

// escalate returns the ban that follows b after an equivocation in the table of round.
func (b ban) escalate(round, maxLength int) ban {
	length := b.lastRound - b.punishedRound
	if round-b.lastRound > maxLength {
		length = 0
	}
	return ban{round, round + min(max(4**fragmentCount, 8*length), maxLength)}
}

func (c config) computeBansDigest(bans map[int]ban) hexBytes {
	fields := []any{uint32(len(bans))}
	for _, participant := range slices.Sorted(maps.Keys(bans)) {
		fields = append(fields, uint32(participant), uint64(bans[participant].punishedRound), uint64(bans[participant].lastRound))
	}
	return hashFields(c.encodeMessage("bans", fields...))
}

// listTicketOutputs returns the outputs of all tickets of round in ascending order, and the number of full nodes.
func (c config) listTicketOutputs(round int, seed hexBytes, keys map[string]ed25519.PrivateKey) (outputs []hexBytes, fullCount int) {
	for _, member := range c.Members {
		if !member.Full {
			continue
		}
		if fullCount++; round >= member.firstTicketRound {
			output, _ := ecvrf.ProofToHash(ecvrf.Prove([]byte(keys[member.PublicKey]), c.encodeMessage("ticket", uint64(round), seed)))
			outputs = append(outputs, hexBytes(output[:32]))
		}
	}
	slices.Sort(outputs)
	return outputs, fullCount
}

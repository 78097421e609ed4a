package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	signerFileName    = "signer.json"
	signerFileVersion = 1
)

// signerMode says whether the data directory is known to hold all that the key has signed.
type signerMode string

const (
	// modeFirstStart is written by InitDataDirectory: the key has signed nothing.
	modeFirstStart signerMode = "first_start"
	// modeRecovering: signatures may be missing, and it is not yet known through which round.
	modeRecovering signerMode = "recovering"
	// modeActive: no signature is missing for a round after AbstainThrough.
	modeActive signerMode = "active"
)

// signerRecord is the durable part of a signer.
type signerRecord struct {
	Version   int          `json:"version"`
	NetworkID signing.Hash `json:"network_id"`
	Mode      signerMode   `json:"mode"`
	// Participant is the lab that signed with this directory, or nil.
	Participant    *genesis.Participant `json:"participant,omitempty"`
	AbstainThrough uint64               `json:"abstain_through,omitempty"`
	// Cause says why the node recovers or abstains.
	Cause string `json:"cause,omitempty"`
}

// signer decides whether the node may sign, so that it never contradicts a
// signature that its disk has lost.
type signer struct {
	signerRecord
	// lastSigningRound is the last round whose own messages the disk accounts for.
	lastSigningRound uint64
	// isSynced is true once enough peers have shown no unknown own message. Later rounds need no sync.
	isSynced bool
	// isQuerying is true while a quorum is being asked for the certified round.
	isQuerying bool
	// isForced is the operator's override. It covers the rounds through forcedRound,
	// the first that this process signs.
	isForced    bool
	forcedRound uint64
}

// isOverridden reports whether the operator's override covers own messages of round.
func (s *signer) isOverridden(round uint64) bool {
	return s.isForced && (s.forcedRound == 0 || round <= s.forcedRound)
}

func writeSignerRecord(fileSystem store.FS, record signerRecord) error {
	record.Version = signerFileVersion
	data, err := json.MarshalIndent(record, "", "  ")
	if err == nil {
		err = store.WriteFileAtomic(fileSystem, signerFileName, append(data, '\n'))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", signerFileName, err)
	}
	return nil
}

func parseSignerRecord(data []byte, networkID signing.Hash) (record signerRecord, err error) {
	if err := json.Unmarshal(data, &record); err != nil {
		return record, fmt.Errorf("%s: %w: %w", signerFileName, store.ErrCorrupt, err)
	}
	if record.Version != signerFileVersion || !slices.Contains([]signerMode{modeFirstStart, modeRecovering, modeActive}, record.Mode) {
		return record, fmt.Errorf("%s has version %d and mode %q, which this program does not support", signerFileName, record.Version, record.Mode)
	}
	if record.NetworkID != networkID {
		return record, fmt.Errorf("the data directory belongs to network %s, but the genesis file has network id %s", record.NetworkID, networkID)
	}
	return record, nil
}

func (n *Node) loadSigner() error {
	s, networkID := &n.signer, n.options.Genesis.NetworkID
	data, err := store.ReadFile(n.options.FS, signerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		s.signerRecord = signerRecord{NetworkID: networkID, Mode: modeRecovering, Cause: "the data directory was empty"}
	} else if err != nil {
		return err
	} else if s.signerRecord, err = parseSignerRecord(data, networkID); err != nil {
		return err
	}
	rounds, err := listWALRounds(n.options.FS)
	if err != nil {
		return err
	}
	if len(rounds) > 0 {
		s.lastSigningRound = rounds[len(rounds)-1]
	}
	switch n.options.Recovery {
	case RecoveryRestored:
		s.Mode, s.Cause = modeRecovering, "the data directory was restored from a backup"
	case RecoveryForceSigning:
		s.Mode, s.AbstainThrough, s.Cause, s.isForced = modeActive, 0, "", true
		n.logger.Warn("the operator has ended the abstention; the node may contradict its earlier signatures")
	default:
		if data != nil {
			return nil
		}
	}
	return writeSignerRecord(n.options.FS, s.signerRecord)
}

// checkArchivedSignatures repeats the checks that a crash may have interrupted.
func (n *Node) checkArchivedSignatures() error {
	s := &n.signer
	if s.Participant != nil && n.identity.isMember && *s.Participant != n.identity.participant {
		return fmt.Errorf("the data directory belongs to participant %d, but the key is that of participant %d", *s.Participant, n.identity.participant)
	}
	for number := s.lastSigningRound + 1; number <= n.head.DecidedRound() && s.Mode != modeRecovering; number++ {
		decision, err := n.getDecision(n.head, number)
		if err != nil {
			return fmt.Errorf("read the decision of round %d: %w", number, err)
		}
		n.checkDecisionForOwnSignatures(decision)
	}
	return nil
}

// checkDecisionForOwnSignatures detects an old disk, and an untrue first-start marker, from a certified round.
func (n *Node) checkDecisionForOwnSignatures(decision certificate.Decision) {
	number := decision.Statement.Round
	self, isMember := n.head.GetConfig(number).FindParticipant(n.options.Key.Public())
	if !isMember {
		return
	}
	if n.signer.Mode == modeFirstStart {
		n.startRecovery(fmt.Sprintf("round %d was certified before this node first took part", number))
		return
	}
	if number <= n.signer.lastSigningRound {
		return
	}
	hasHeader := decision.Table[self].Kind == certificate.Accept || decision.Table[self].Kind == certificate.Rejected
	hasSignature := slices.ContainsFunc(decision.Certificate.Signatures, func(s certificate.Signature) bool { return s.Signer == self })
	if hasHeader || hasSignature {
		n.handleUnknownOwnMessage(number, "a header or decision signature")
	}
}

// checkOwnHeader handles a validly signed own header of round r that a peer holds.
func (n *Node) checkOwnHeader(r *round, header certificate.Header) {
	if slices.ContainsFunc(r.ownHeaders, header.SameContent) || n.options.Hooks.Publish != nil && len(r.ownHeaders) > 0 {
		return
	}
	// Recording it prevents a second header even after an operator's override.
	r.ownHeaders, n.headers.lastOwn = append(r.ownHeaders, header), header
	n.handleUnknownOwnMessage(r.number, "a header")
}

// handleUnknownOwnMessage reacts to proof that the key signed something in round
// that the disk lacks: the disk is stale, or a second process uses the key.
func (n *Node) handleUnknownOwnMessage(round uint64, description string) {
	s := &n.signer
	switch {
	case s.Mode == modeRecovering || round < s.AbstainThrough || n.options.Hooks.IgnoreSecondProcess:
	case s.isOverridden(round):
	case round == s.AbstainThrough:
		// Only a whole round without such a message ends the abstention, so the
		// second of two running processes never signs.
		n.abstainThrough(round+1, fmt.Sprintf("another process signed %s with this key in round %d; stop one of the two", description, round))
	default:
		n.startRecovery(fmt.Sprintf("peers hold %s of round %d that this key signed and the data directory lacks: "+
			"the directory is old, or another process uses the key", description, round))
	}
}

// startRecovery stops signing until a quorum has bounded the rounds in which the key may have signed.
func (n *Node) startRecovery(cause string) {
	n.logger.Warn("signing suspended", "cause", cause)
	n.signer.Mode, n.signer.Cause = modeRecovering, cause
	n.saveSigner()
}

func (n *Node) abstainThrough(round uint64, cause string) {
	s := &n.signer
	s.Mode, s.AbstainThrough, s.Cause = modeActive, max(s.AbstainThrough, round), cause
	n.logger.Warn("abstaining", "through_round", s.AbstainThrough, "cause", cause)
	n.saveSigner()
}

// saveSigner makes the record durable, and withdraws the open round if it may no longer sign.
func (n *Node) saveSigner() {
	if r := n.round; r != nil && r.isSigning && n.getAbstention(r.number) != "" {
		n.dropRounds() // The round opens again, as an observer.
		n.wakeLoop()
	}
	if err := writeSignerRecord(n.options.FS, n.signer.signerRecord); err != nil {
		n.handleDiskFailure(err)
	}
}

// getAbstention returns why the node must not sign in round, or "".
func (n *Node) getAbstention(round uint64) string {
	s := &n.signer
	switch {
	case n.diskFailure != nil:
		return "a disk operation failed: " + n.diskFailure.Error()
	case !n.identity.isMember:
		return "the key is not in the roster"
	case s.Mode == modeRecovering:
		return s.Cause + "; waiting for a quorum of other full nodes to report the certified round"
	case round <= s.AbstainThrough:
		return fmt.Sprintf("abstaining through round %d: %s", s.AbstainThrough, s.Cause)
	}
	return ""
}

// updateSigning starts to sign in r once that is safe.
func (n *Node) updateSigning(r *round) {
	s := &n.signer
	if r.isSigning || !r.isSynced || n.head.CertifiedRound >= r.number {
		return
	}
	if s.Mode == modeRecovering {
		n.startQuorumQuery()
	}
	if s.Mode == modeRecovering || r.number <= s.AbstainThrough {
		return
	}
	// After an override the node continues the chain of events that its peers hold.
	if r.ownHeightAtPeers > 0 {
		if _, found := getEventClaim(r, n.identity.participant, r.ownHeightAtPeers); !found {
			return
		}
	}
	if s.Mode == modeFirstStart || s.Participant == nil || s.Cause != "" {
		s.Mode, s.Participant, s.Cause = modeActive, new(n.identity.participant), ""
		if n.saveSigner(); n.round != r {
			return
		}
		n.logger.Info("signing enabled", "round", r.number)
	}
	isOpen, err := n.openDataPlane(r)
	if err != nil {
		n.handleDiskFailure(err)
	}
	if !isOpen {
		return
	}
	r.isSigning, s.lastSigningRound = true, r.number
	if s.forcedRound == 0 {
		s.forcedRound = r.number
	}
	if r.protocol != nil {
		r.protocol.Consensus().EnableSigning()
		if r.number == 1 {
			n.publishNote(r, gossip.NoteOnline, nil)
		}
	}
	for _, header := range r.ownHeaders {
		n.releaseHeader(r, header, Publication{})
	}
}

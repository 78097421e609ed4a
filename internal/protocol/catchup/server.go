package catchup

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// Limits on one message, call or reply.
const (
	// MaxMessageBytes bounds each of them.
	MaxMessageBytes = genesis.MaxRecipeBytes + 1<<10
	// MaxAddressRecords bounds the signature checks of one message.
	MaxAddressRecords = 1024
	// maxAddressBatchBytes keeps a message below transport.MaxMessageBytes, however long the roster's addresses are.
	maxAddressBatchBytes = 640 << 10
	maxSubmittedHeaders  = 256
	maxEvidencePerReply  = 1024
	// maxEvidencePerParticipant bounds the disk writes that the evidence for one punishment causes.
	maxEvidencePerParticipant = 4
	// SignatureCost is the Input.Cost of one signature check.
	SignatureCost = 8 << 10
)

// Server does the work on a peer's message that needs no state but the Store: decoding, signature checks and disk
// access. It is safe for concurrent use, so a node runs it on the peer's goroutine, where it delays only that peer.
type Server struct {
	Store Store
}

// Input is a message, call or reply that a Server has verified and whose certificates it has stored.
type Input struct {
	Peer genesis.Participant
	// Cost is the work that the Server did, in bytes read or sent. The driver limits each peer's cost per second.
	Cost int
	// HasChanges says that the Store was given proposals.
	HasChanges bool

	progress *nodepb.Progress
	// isForeign says that progress names another decision than the Store has for that round.
	isForeign bool
	conflict  *Conflict
	headers   []certificate.Header
	evidence  []certificate.Evidence
	// headerConfig is the configuration under which headers were verified.
	headerConfig *genesis.Config
	// answer is the encoded Message that answers a message, and reply the partial answer to a call.
	answer     []byte
	reply      *nodepb.Reply
	hadHeaders bool
	hasRecipe  bool
	// isPromptSample says that the Machine has taken the reply for a sample of the deadline, within SlowCallAge.
	isPromptSample bool
}

// ReadMessage takes a neighbour's message, for Machine.Receive. An error means that peer is faulty.
func (s Server) ReadMessage(peer genesis.Participant, data []byte) (*Input, error) {
	message, input := new(nodepb.Message), &Input{Peer: peer}
	if err := nodepb.Decode(data, message); err != nil {
		return nil, err
	}
	errs := []error{s.readAddressRecords(input, message.AddressRecords)}
	if s.Store.GetHead().Config.IsFull(peer) {
		input.HasChanges = len(message.Changes) > 0
		errs = append(errs, s.readCertificates(input, message.Certificates), s.Store.AddChanges(message.Changes))
		s.readProgress(input, message.Progress)
	}
	if len(message.Header) > 0 {
		errs = append(errs, s.readHeaders(input, [][]byte{message.Header}))
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	if !message.RequestCertificates {
		return input, nil
	}
	if batch := s.listCertificates(input, message.Progress, maxBatchRounds); len(batch) > 0 {
		input.answer = nodepb.Encode(&nodepb.Message{Certificates: batch})
	}
	return input, nil
}

// ReadRequest takes a call of any roster member, for Machine.ServeCall. An error means that peer is faulty.
func (s Server) ReadRequest(peer genesis.Participant, data []byte) (*Input, error) {
	request, reply := new(nodepb.Request), new(nodepb.Reply)
	input := &Input{Peer: peer, reply: reply}
	if err := nodepb.Decode(data, request); err != nil {
		return nil, err
	}
	switch kind := request.Kind.(type) {
	case *nodepb.Request_Certificates:
		maxRounds := int(min(kind.Certificates.GetMaxRounds(), maxBatchRounds))
		reply.Certificates = s.listCertificates(input, kind.Certificates.GetProgress(), maxRounds)
	case *nodepb.Request_Headers:
		return input, s.readHeaders(input, kind.Headers.GetHeaders())
	case *nodepb.Request_Evidence:
		reply.Evidence = s.listEvidence(input, kind.Evidence)
	case *nodepb.Request_Addresses:
		records := s.Store.ListAddressRecords()
		reply.AddressRecords = LimitAddressRecords(records)
		for _, record := range records {
			input.Cost += len(record)
		}
	case *nodepb.Request_Recipe:
		reply.Recipe = s.Store.GetRecipe()
		input.Cost += len(reply.Recipe)
	default:
		return nil, errors.New("the request has no known kind")
	}
	return input, nil
}

// ReadReply takes the response to a call of the Machine, for Machine.HandleReply. It returns nil with an error.
func (s Server) ReadReply(peer genesis.Participant, data []byte) (*Input, error) {
	if len(data) > MaxMessageBytes {
		return nil, fmt.Errorf("the reply has %d bytes, expected at most %d", len(data), MaxMessageBytes)
	}
	reply := new(nodepb.Reply)
	if err := nodepb.Decode(data, reply); err != nil {
		return nil, err
	}
	input := &Input{Peer: peer, hadHeaders: reply.HadHeaders, hasRecipe: len(reply.Recipe) > 0}
	err := errors.Join(s.readCertificates(input, reply.Certificates), s.readAddressRecords(input, reply.AddressRecords))
	if input.hasRecipe {
		err = errors.Join(err, s.Store.AddRecipe(reply.Recipe))
	}
	if err != nil {
		return nil, err
	}
	s.readProgress(input, reply.Progress)
	s.readEvidence(input, reply.Evidence)
	return input, nil
}

// LimitAddressRecords returns the prefix of records that one message or reply carries. It is empty only if records is.
func LimitAddressRecords(records [][]byte) [][]byte {
	count, byteCount := 0, 0
	for ; count < min(len(records), MaxAddressRecords); count++ {
		if byteCount += len(records[count]); byteCount > maxAddressBatchBytes && count > 0 {
			break
		}
	}
	return records[:count]
}

func (s Server) readAddressRecords(input *Input, records [][]byte) error {
	if len(records) > MaxAddressRecords {
		return fmt.Errorf("%d address records exceed the limit of %d", len(records), MaxAddressRecords)
	}
	input.Cost += len(records) * SignatureCost
	return s.Store.AddAddressRecords(records)
}

// readHeaders verifies headers of one round, and compares them with those that the Store has of it.
func (s Server) readHeaders(input *Input, list [][]byte) error {
	if len(list) > maxSubmittedHeaders {
		return fmt.Errorf("%d headers exceed the limit of %d", len(list), maxSubmittedHeaders)
	}
	input.Cost += len(list) * SignatureCost
	head := s.Store.GetHead()
	for _, data := range list {
		header, err := certificate.Decode(data, certificate.ReadHeader)
		if err != nil {
			return fmt.Errorf("header: %w", err)
		}
		if len(input.headers) == 0 {
			input.headerConfig = s.Store.GetConfig(header.Round)
		} else if header.Round != input.headers[0].Round {
			return fmt.Errorf("the headers are of rounds %d and %d", input.headers[0].Round, header.Round)
		}
		// The key of a later header may have changed in a round that this node lacks.
		if err := header.Verify(input.headerConfig); err == nil {
			input.headers = append(input.headers, header)
		} else if header.Round <= head.CertifiedRound+1 {
			return err
		}
	}
	if len(input.headers) > 0 && input.headers[0].Round <= head.CertifiedRound {
		s.compareWithStoredHeaders(input)
	}
	return nil
}

func (s Server) compareWithStoredHeaders(input *Input) {
	round := input.headers[0].Round
	stored := map[genesis.Participant]certificate.Header{}
	for _, header := range s.Store.ListHeaders(round) {
		stored[header.Participant] = header
		input.Cost += certificate.HeaderSize
	}
	for _, header := range input.headers {
		known, found := stored[header.Participant]
		// The disk may have damaged the stored header.
		if found && !known.SameContent(header) && known.Verify(s.Store.GetConfig(round)) == nil {
			input.evidence = append(input.evidence, certificate.NewHeaderEvidence(known, header))
		}
	}
}

// listEvidence returns the newest encoded evidence for each entry of request.
func (s Server) listEvidence(input *Input, request *nodepb.EvidenceRequest) (list [][]byte) {
	archived := map[genesis.Participant][]certificate.Evidence{}
	for _, evidence := range s.Store.ListEvidence() {
		input.Cost += 2 * certificate.HeaderSize
		archived[evidence.Participant] = append(archived[evidence.Participant], evidence)
	}
	for index, participant := range request.GetParticipants() {
		candidates := archived[genesis.Participant(participant)]
		end := len(candidates)
		if lastRounds := request.GetLastRounds(); index < len(lastRounds) {
			end = sort.Search(end, func(other int) bool { return candidates[other].Round > lastRounds[index] })
		}
		for _, evidence := range slices.Backward(candidates[max(end-maxEvidencePerParticipant, 0):end]) {
			if len(list) == maxEvidencePerReply {
				return list
			}
			input.Cost += 2 * certificate.HeaderSize
			list = append(list, evidence.Append(nil))
		}
	}
	return list
}

// readEvidence keeps the evidence in list, up to the first invalid one, that is not of a future round.
func (s Server) readEvidence(input *Input, list [][]byte) {
	for _, data := range list[:min(len(list), maxEvidencePerReply)] {
		evidence, err := certificate.Decode(data, certificate.ReadEvidence)
		if err == nil && evidence.Round > s.Store.GetHead().CertifiedRound+1 {
			continue
		}
		if err != nil || s.FindEvidenceRound(evidence) == 0 {
			return
		}
		input.evidence = append(input.evidence, evidence)
	}
}

// FindEvidenceRound returns a round under whose configuration evidence verifies, or 0.
func (s Server) FindEvidenceRound(evidence certificate.Evidence) uint64 {
	for config := s.Store.GetHead().Config; ; config = s.Store.GetConfig(config.FirstRound - 1) {
		if evidence.Verify(config) == nil {
			return config.FirstRound
		}
		if config.FirstRound <= max(evidence.Round, 1) {
			return 0
		}
	}
}

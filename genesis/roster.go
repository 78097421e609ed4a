package genesis

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/jinhollow/jinhollow/signing"
)

// Limits of a roster.
const (
	// MaxMembers includes removed members, whose numbers are never reused.
	MaxMembers   = 4096
	MinFullNodes = 4
	MaxNameBytes = 128
)

// Participant is a lab's index in the roster.
type Participant uint32

// Creator is a full node's index in Config.FullNodes. It equals the Participant only while no light node precedes it.
type Creator int

// Member is a lab's public entry.
type Member struct {
	// Name is untrusted display text.
	Name      string            `toml:"name" json:"name"`
	PublicKey signing.PublicKey `toml:"public_key" json:"public_key"`
	// Address is the host:port at which a full node listens.
	Address string `toml:"address,omitempty" json:"address,omitempty"`
	Full    bool   `toml:"full" json:"full"`
	Resources
	// Removed is set by a roster change. A removed member can neither sign nor connect.
	Removed bool `toml:"-" json:"removed,omitempty"`
}

// Validate checks the entry without reference to a roster.
func (m Member) Validate() error {
	_, err := signing.NewVerifier(m.PublicKey)
	if err := errors.Join(err, m.validateText(), m.Resources.Validate()); err != nil || m.Address == "" {
		return err
	}
	return ValidateDialAddress(m.Address)
}

func (m Member) validateText() error {
	if m.Name == "" || len(m.Name) > MaxNameBytes || !utf8.ValidString(m.Name) || strings.ContainsFunc(m.Name, unicode.IsControl) {
		return fmt.Errorf("name %.200q must be 1 to %d bytes of UTF-8 without control characters", m.Name, MaxNameBytes)
	}
	if m.Address != "" {
		return ValidateAddress(m.Address)
	}
	if m.Full {
		return errors.New("a full node needs an address")
	}
	return nil
}

// ValidateAddress checks that address has the form host:port.
func ValidateAddress(address string) error {
	host, portText, splitError := net.SplitHostPort(address)
	port, portError := strconv.ParseUint(portText, 10, 16)
	isInvalid := func(character rune) bool { return character <= ' ' || character > '~' }
	if splitError != nil || portError != nil || port == 0 || host == "" || len(host) > 253 || strings.ContainsFunc(host, isInvalid) {
		return fmt.Errorf("address %.300q must be host:port with a port from 1 to 65535", address)
	}
	return nil
}

// hostName matches a DNS name whose last label is not a number.
var hostName = regexp.MustCompile(`^([\w-]{1,63}\.)*\d*[a-z_-][\w-]*$`)

// ValidateDialAddress is ValidateAddress, and also refuses a host that no peer can dial, such as 0.0.0.0.
func ValidateDialAddress(address string) error {
	if err := ValidateAddress(address); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(normalizeAddress(address))
	ip, _ := netip.ParseAddr(host)
	if !ip.IsGlobalUnicast() && !ip.IsLoopback() && !ip.IsLinkLocalUnicast() && !hostName.MatchString(host) {
		return fmt.Errorf("address %q cannot be dialed: its host must be a DNS name or a unicast IP address", address)
	}
	return nil
}

// normalizeAddress returns one spelling for all spellings of a valid address.
func normalizeAddress(address string) string {
	host, port, _ := net.SplitHostPort(strings.ToLower(address))
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.TrimSuffix(host, "."), strings.TrimLeft(port, "0"))
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// checkNewMembers requires that each name and address that previous lacks is unique, and that the address can be dialed.
// Unchanged entries are exempt, so that a flaw in a roster of version 1 blocks no amendment.
func checkNewMembers(previous, members []Member) error {
	indexesByName, indexesByAddress := map[string][]int{}, map[string][]int{}
	for index, member := range members {
		if name := normalizeName(member.Name); !member.Removed {
			indexesByName[name] = append(indexesByName[name], index)
		}
		if address := normalizeAddress(member.Address); member.Full {
			indexesByAddress[address] = append(indexesByAddress[address], index)
		}
	}
	for index, member := range members {
		var before Member
		if index < len(previous) {
			before = previous[index]
		}
		if indexes := indexesByName[normalizeName(member.Name)]; member.Name != before.Name && len(indexes) > 1 {
			return fmt.Errorf("members %d and %d have the same name %q", indexes[0], indexes[1], member.Name)
		}
		isPromoted := member.Full && !before.Full
		if isNewAddress := isPromoted || member.Address != before.Address; !isNewAddress {
			continue
		}
		if err := ValidateDialAddress(member.Address); err != nil {
			return fmt.Errorf("member %d: %w", index, err)
		}
		if indexes := indexesByAddress[normalizeAddress(member.Address)]; len(indexes) > 1 {
			return fmt.Errorf("members %d and %d have the same address %q", indexes[0], indexes[1], member.Address)
		}
	}
	return nil
}

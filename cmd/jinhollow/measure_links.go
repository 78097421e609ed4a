package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/transport"
	"github.com/jinhollow/jinhollow/internal/transport/linkcheck"
	"github.com/jinhollow/jinhollow/signing"
)

func init() {
	registerCommand("measure-links", "Measure this lab's links to the other members, and say which capacity_mbit to declare.", &measureLinksCommand{})
}

type measureLinksCommand struct {
	Entries  []string      `arg:"" optional:"" help:"The labs' public entry files, this lab's included. With --genesis, those of later members and of changed addresses."`
	Genesis  string        `placeholder:"FILE" help:"Measure against the running nodes of this network. Without it, the other labs must run this command too."`
	Key      string        `default:"lab.key" placeholder:"FILE" help:"The lab's private key (default: ${default})."`
	Listen   string        `placeholder:"HOST:PORT" help:"Address that accepts the other labs' tests (default: the port in the lab's entry)."`
	Peers    int           `default:"8" placeholder:"N" help:"Number of members to measure at once (default: ${default})."`
	Duration time.Duration `default:"6s" help:"Length of the transfer in each direction, at most 6s."`
	Wait     time.Duration `default:"5m" help:"Without --genesis: how long to wait for the other labs, and to answer them after the result."`
	outputFlags
}

func (c *measureLinksCommand) Run(ctx context.Context) error {
	if c.Peers < 1 || c.Duration <= 0 || c.Duration > linkcheck.MaxDuration {
		return inputErrorf("--peers is %d and --duration %s, expected at least 1 and up to %s", c.Peers, c.Duration, linkcheck.MaxDuration)
	}
	key, err := signing.ReadKeyFile(c.Key)
	if err != nil {
		return inputError{err}
	}
	roster, err := c.loadRoster()
	if err != nil {
		return inputError{err}
	}
	self, isMember := roster.FindParticipant(key.Public())
	if !isMember {
		return inputErrorf("%s has public key %s, which is in none of the given files; pass this lab's entry too", c.Key, key.Public())
	}
	hostOptions := transport.Options{Config: roster, Key: key, ServesOnlyRateTests: true}
	options := linkcheck.Options{Roster: roster, Self: self, PeerCount: c.Peers, Duration: c.Duration}
	if c.Genesis == "" {
		options.Wait = c.Wait
		fmt.Fprintf(os.Stderr, "waiting up to %s for the other labs to run this command\n", c.Wait)
		listener := newPeerListener(&node.ConfigFile{ListenAddress: c.Listen})
		if err := listener.bind(roster.Members[self].Address); err != nil {
			return err
		}
		if listener.listener != nil {
			hostOptions.Listener = listener
		}
	}
	host, err := transport.NewHost(hostOptions)
	if err != nil {
		return err
	}
	defer host.Close()
	host.Start()
	report, err := linkcheck.Measure(ctx, host, options)
	if err != nil {
		return err
	}
	if err := c.printResult(report, formatLinkReport(report, roster.IsFull(self))); err != nil {
		return err
	}
	if report.CapacityMbit == 0 {
		return errors.New("no member could be measured")
	}
	if hostOptions.Listener != nil {
		fmt.Fprintf(os.Stderr, "answering the other labs for %s; Ctrl-C stops\n", c.Wait)
		select {
		case <-time.After(c.Wait):
		case <-ctx.Done():
		}
	}
	return nil
}

// loadRoster returns the founders, if any, with the entries. Without a genesis file the network id is zero.
func (c *measureLinksCommand) loadRoster() (*genesis.Config, error) {
	founded := &genesis.Config{}
	entries, err := loadEntries(c.Entries)
	if err == nil && c.Genesis != "" {
		founded, err = genesis.Load(c.Genesis)
	}
	if err != nil {
		return nil, err
	}
	members := slices.Clone(founded.Members)
	for _, entry := range entries {
		if participant, isFounder := founded.FindParticipant(entry.PublicKey); isFounder {
			members[participant] = entry
		} else {
			members = append(members, entry)
		}
	}
	return genesis.NewRoster(founded.NetworkID, members)
}

func formatLinkReport(report *linkcheck.Report, isFull bool) string {
	var text, failures strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "peer\tround trip\tdownload\tupload\tretransmitted\tconnections")
	for _, peer := range report.Peers {
		if peer.Error != "" {
			fmt.Fprintf(&failures, "%q: %s\n", peer.Name, peer.Error)
			continue
		}
		fmt.Fprintf(table, "%q\t%.0f ms\t%.1f Mbit/s\t%.1f Mbit/s\t%.2f%%\t%d\n",
			peer.Name, 1000*peer.RoundTripSeconds, peer.DownloadMbit, peer.UploadMbit, peer.RetransmittedPercent, peer.SubflowCount)
	}
	fmt.Fprintf(table, "total\t\t%.1f Mbit/s\t%.1f Mbit/s\n", report.DownloadMbit, report.UploadMbit)
	table.Flush()
	text.WriteString(failures.String() + "\n")
	if isFull && report.CapacityMbit > 0 {
		fmt.Fprintf(&text, "Declare capacity_mbit = %v, in the lab's entry or with roster propose --capacity-mbit.\n", report.CapacityMbit)
	}
	for _, advice := range report.Advice {
		fmt.Fprintln(&text, advice)
	}
	return text.String()
}

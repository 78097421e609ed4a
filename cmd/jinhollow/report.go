package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/jinhollow/jinhollow/internal/testing/history"
)

type reportFlags struct {
	Report string `placeholder:"FILE" help:"Write the report to FILE as JSON."`
	outputFlags
}

// printReport writes the report and its verdict, and returns an error if it has violations.
func (f reportFlags) printReport(report *history.Report, progress io.Writer) error {
	if f.Report != "" {
		if err := checkOutputPath(f.Report); err != nil {
			return err
		}
		text, err := json.MarshalIndent(report, "", " ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(f.Report, append(text, '\n'), 0o644); err != nil {
			return err
		}
	}
	var verdict strings.Builder
	for _, violation := range report.Violations {
		fmt.Fprintln(&verdict, violation)
	}
	switch {
	case len(report.Violations) > 0:
	case !report.HasAcceptedUpdate():
		fmt.Fprintf(&verdict, "no update was accepted in %d rounds\n", len(report.Rounds))
	case !report.HasModelMoved():
		fmt.Fprintf(&verdict, "the model did not move in %d rounds, because too few updates were accepted; no promise violated\n", len(report.Rounds))
	default:
		fmt.Fprintf(&verdict, "ok: %d rounds, no promise violated, %d models recomputed independently\n", len(report.Rounds), report.RecomputedRounds)
	}
	fmt.Fprint(progress, verdict.String())
	if err := f.printResult(report, ""); err != nil || len(report.Violations) == 0 {
		return err
	}
	return fmt.Errorf("the run has %d violations", len(report.Violations))
}

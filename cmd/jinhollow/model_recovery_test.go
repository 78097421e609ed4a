package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jinhollow/jinhollow/internal/api"
)

func TestRollbackIsProposedOnlyIfTheLastOneIsKnown(t *testing.T) {
	for name, test := range map[string]struct {
		status              api.Status
		isAgain             bool
		isProposalListError bool
		// expectedError is empty if the command must propose the rollback.
		expectedError string
	}{
		"no earlier rollback":   {status: api.Status{Current: true}},
		"not current":           {expectedError: "not current"},
		"unknown":               {status: api.Status{Current: true, LastRollbackUnknown: true}, expectedError: "cannot read its archive"},
		"unknown, with --again": {status: api.Status{Current: true, LastRollbackUnknown: true}, isAgain: true},
		"unreadable proposals":  {status: api.Status{Current: true}, isProposalListError: true},
	} {
		t.Run(name, func(t *testing.T) {
			var isProposed atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var response any = struct{}{}
				switch r.Method + " " + r.URL.Path {
				case "GET /v1/status":
					response = test.status
				case "GET /v1/proposals":
					if response = []api.Proposal{}; test.isProposalListError {
						w.WriteHeader(http.StatusServiceUnavailable)
						response = api.Error{Code: api.CodeUnavailable}
					}
				case "POST /v1/proposals":
					isProposed.Store(true)
				}
				json.NewEncoder(w).Encode(response)
			}))
			defer server.Close()
			arguments := []string{"model", "rollback", "0", "--api-url", server.URL, "--api-token", "token"}
			if test.isAgain {
				arguments = append(arguments, "--again")
			}
			err, isRefusalExpected := runCommand(arguments), test.expectedError != ""
			if isProposed.Load() == isRefusalExpected || (err != nil) != isRefusalExpected {
				t.Fatalf("isProposed is %t and the error is %v, expected the error %q", isProposed.Load(), err, test.expectedError)
			}
			if isRefusalExpected && (!strings.Contains(err.Error(), test.expectedError) || getExitCode(err) != 1) {
				t.Errorf("the error is %q with exit code %d, expected %q with 1", err, getExitCode(err), test.expectedError)
			}
		})
	}
}

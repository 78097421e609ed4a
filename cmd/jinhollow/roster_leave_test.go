package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestLeaveRepeatsItsNoticeAfterARestartOfTheNode(t *testing.T) {
	var noticeCount atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/departure", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"round": %d}`, noticeCount.Add(1)) })
	mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"participant": 0}`) })
	mux.HandleFunc("GET /v1/rounds/1", func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	mux.HandleFunc("GET /v1/rounds/2", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"activity": [{"participant": 0, "missing_rounds": 30}]}`)
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	command := rosterLeaveCommand{clientFlags: clientFlags{APIURL: server.URL, APIToken: "token"}}
	if err := command.Run(t.Context()); err != nil || noticeCount.Load() != 2 {
		t.Errorf("Run returned %v after %d notices, expected nil after 2", err, noticeCount.Load())
	}
}

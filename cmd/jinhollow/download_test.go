package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
	"github.com/jinhollow/jinhollow/signing"
)

// The server sends no Content-Length and ends each response in order, as a proxy does whose HTTP/1.0 upstream has crashed.
func TestExportReplacesAFileOnlyWithTheCertifiedModel(t *testing.T) {
	tensors := []genesis.Tensor{{Name: "weight", Shape: []int{3, 40_000}}}
	encodeFiles := func(version int, value float32) (checkpoint, weights []byte, hash signing.Hash) {
		state := nodetest.Must(model.NewState(version, tensors, slices.Repeat([]float32{value}, 120_000)))
		checkpointFile := nodetest.Must(model.NewCheckpointFile(tensors, genesis.NewFragmentHashes(state.GetHash()), state.NewReader()))
		weightsFile := nodetest.Must(model.NewWeightsFile(tensors, state.NewReader()))
		return nodetest.Must(io.ReadAll(checkpointFile)), nodetest.Must(io.ReadAll(weightsFile)), state.GetHash()
	}
	for _, version := range []int{1, genesis.ProtocolVersion} {
		checkpoint, weights, hash := encodeFiles(version, 0.5)
		otherCheckpoint, otherWeights, _ := encodeFiles(version, 0.25)
		for name, damage := range map[string]func(file, otherFile []byte) []byte{
			"intact":        func(file, _ []byte) []byte { return file },
			"empty":         func([]byte, []byte) []byte { return nil },
			"truncated":     func(file, _ []byte) []byte { return file[:len(file)-4] },
			"extended":      func(file, _ []byte) []byte { return append(file, 0) },
			"flipped bit":   func(file, _ []byte) []byte { file[len(file)/4] ^= 1; return file },
			"other model":   func(_, otherFile []byte) []byte { return otherFile },
			"other tensors": func(file, _ []byte) []byte { return bytes.Replace(file, []byte("weight"), []byte("height"), 1) },
		} {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch w.(http.Flusher).Flush(); r.URL.Path {
				case "/v1/network":
					json.NewEncoder(w).Encode(api.Network{Model: genesis.Model{Tensors: tensors}})
				case "/v1/rounds/2":
					json.NewEncoder(w).Encode(certificate.RoundDocument{DecisionStatement: certificate.DecisionStatement{Round: 2}, ModelHash: &hash})
				case "/v1/checkpoints/2":
					w.Write(damage(slices.Clone(checkpoint), otherCheckpoint))
				case "/v1/models/2":
					w.Write(damage(slices.Clone(weights), otherWeights))
				}
			}))
			defer server.Close()
			for isCheckpoint, expected := range map[bool][]byte{true: checkpoint, false: weights} {
				directory, earlier := t.TempDir(), []byte("an earlier export")
				path := filepath.Join(directory, "model")
				nodetest.Must(0, os.WriteFile(path, earlier, publicFileMode))
				err := runCommand([]string{"model", "export", "--round=2", fmt.Sprint("--checkpoint=", isCheckpoint), "-o", path, "--api-url", server.URL, "--api-token", "token"})
				if name != "intact" {
					expected = earlier
				}
				if (err == nil) != (name == "intact") || !bytes.Equal(nodetest.Must(os.ReadFile(path)), expected) || len(nodetest.Must(os.ReadDir(directory))) != 1 {
					t.Errorf("version %d, %s, isCheckpoint %t: the command gives error %v, or leaves other files than expected", version, name, isCheckpoint, err)
				}
			}
		}
	}
}

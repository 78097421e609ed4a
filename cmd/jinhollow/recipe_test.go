package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/signing"
)

func TestTemplateIsCheckedWhileNodeLacksRecipe(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "config.json"), []byte("{}"), privateFileMode); err != nil {
		t.Fatal(err)
	}
	ownRecipe, err := deriveRecipe([]string{directory}, "")
	if err != nil {
		t.Fatal(err)
	}
	for recipe, isAccepted := range map[string]bool{string(ownRecipe): true, "": true, "another recipe": false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/network" {
				json.NewEncoder(writer).Encode(api.Network{Model: genesis.Model{RecipeHash: signing.Sum([]byte(recipe)), RecipeBytes: len(recipe)}})
				return
			}
			writer.WriteHeader(http.StatusNotFound)
			io.WriteString(writer, `{"code": "not_found"}`)
		}))
		defer server.Close()
		client, err := api.NewClient(api.ClientOptions{URL: server.URL})
		if err != nil {
			t.Fatal(err)
		}
		if err := checkTemplate(t.Context(), client, directory, 1); (err == nil) != isAccepted {
			t.Errorf("recipe %q: error is %v, expected acceptance to be %t", recipe, err, isAccepted)
		}
	}
}

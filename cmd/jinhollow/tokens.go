package main

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"

	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/input"
	"github.com/jinhollow/jinhollow/internal/node"
)

const minTokenLength = 16

func generateToken() []byte { return []byte(rand.Text() + "\n") }

// loadTokens returns the node's tokens. It creates the file of a missing reading or voting token, as after an upgrade
// from a release with one token. If that fails, the node runs without the token.
func loadTokens(config *node.ConfigFile, logger *slog.Logger) (tokens api.Tokens, err error) {
	if tokens.Train, err = readToken(config.APITokenFile); err != nil {
		return tokens, err
	}
	for path, token := range map[string]*string{config.APIReadTokenFile: &tokens.Read, config.APIVoteTokenFile: &tokens.Vote} {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			if err := createFile(path, generateToken(), privateFileMode); err != nil {
				logger.Warn("cannot create a token file; set api_read_token_file and api_vote_token_file", "error", err)
				continue
			}
			logger.Info("created an API token; api_token_file permits only reading and training", "file", path)
		}
		if *token, err = readToken(path); err != nil {
			return tokens, err
		}
	}
	if tokens.Train == tokens.Read || tokens.Train == tokens.Vote || tokens.Read == tokens.Vote && tokens.Read != "" ||
		config.APIReadTokenFile == config.APIVoteTokenFile {
		return tokens, inputErrorf("%s, %s and %s must hold different tokens", config.APIReadTokenFile, config.APITokenFile, config.APIVoteTokenFile)
	}
	return tokens, nil
}

func readToken(path string) (string, error) {
	content, err := input.ReadFile(path, input.MaxTextBytes)
	if err != nil {
		return "", inputErrorf("read API token: %w", err)
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if len(token) < minTokenLength || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", inputErrorf("token file %s must hold at least %d printable ASCII characters without spaces", path, minTokenLength)
	}
	return token, nil
}

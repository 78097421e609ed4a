package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/jinhollow/jinhollow/internal/huggingface"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

const (
	publicDirectoryMode = 0o755
	// maxShardBytes is far below the size of file that the Hugging Face Hub takes.
	maxShardBytes = 5_000_000_000
)

var privateKeyPattern = regexp.MustCompile(`-----BEGIN [A-Z ]*PRIVATE KEY-----\r?\n`)

// writeModelDirectory creates a copy of the template directory that holds weights, and returns the size of its weight files.
func (c *modelExportCommand) writeModelDirectory(outputDirectory string, weights io.Reader) (byteCount int64, err error) {
	weightName, err := safetensors.FindWeightFile(c.Template)
	if err != nil {
		return 0, inputErrorf("--template: %w", err)
	}
	if err := os.Mkdir(outputDirectory, publicDirectoryMode); err != nil {
		return 0, inputError{err}
	}
	byteCount, err = c.writeMergedWeights(filepath.Join(outputDirectory, weightName), weights)
	if err == nil {
		err = copyAuxiliaryFiles(c.Template, outputDirectory)
	}
	if err == nil {
		err = declareFloat32(outputDirectory)
	}
	if err != nil {
		return 0, errors.Join(err, os.RemoveAll(outputDirectory))
	}
	return byteCount, nil
}

func (c *modelExportCommand) writeMergedWeights(path string, weights io.Reader) (int64, error) {
	template, err := huggingface.OpenModel([]string{c.Template}, nil)
	if err != nil {
		return 0, inputErrorf("--template: %w", err)
	}
	defer template.Close()
	return writeEditedWeights(path, weights, func(exported *safetensors.Files) ([]safetensors.OutputFile, error) {
		merged, err := template.ReplaceWeights(exported)
		if err != nil {
			return nil, inputErrorf("--template %s: %w", c.Template, err)
		}
		return merged.EncodeShards(filepath.Base(path), maxShardBytes), nil
	})
}

// copyAuxiliaryFiles copies the configuration, the tokenizer and the code.
func copyAuxiliaryFiles(templateDirectory, outputDirectory string) error {
	names, err := huggingface.ListAuxiliaryFiles(templateDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		outputPath := filepath.Join(outputDirectory, name)
		if err := os.MkdirAll(filepath.Dir(outputPath), publicDirectoryMode); err != nil {
			return err
		}
		if err := copyUnlessSecret(filepath.Join(templateDirectory, name), outputPath); err != nil {
			return err
		}
	}
	return nil
}

// declareFloat32 edits the exported config.json, by whose dtype from_pretrained would round the certified weights.
func declareFloat32(outputDirectory string) error {
	path := filepath.Join(outputDirectory, "config.json")
	config, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) { // An adapter has none.
		return nil
	}
	if err == nil {
		_, err = replaceFile(path, bytes.NewReader(huggingface.DeclareFloat32(config)))
	}
	return err
}

// copyUnlessSecret skips a private key or an API token, because an export is meant to be shared.
func copyUnlessSecret(sourcePath, outputPath string) error {
	file, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer file.Close()
	source := bufio.NewReader(file)
	prefix, _ := source.Peek(source.Size()) // A read error recurs in the copy.
	if filepath.Ext(sourcePath) == ".token" || privateKeyPattern.Match(prefix) {
		fmt.Fprintf(os.Stderr, "%s is not copied, because it is a private key or a token\n", sourcePath)
		return nil
	}
	_, err = replaceFile(outputPath, source)
	return err
}

package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/jinhollow/jinhollow/internal/huggingface"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

const publicDirectoryMode = 0o755

// weightFilePattern matches the files of a Hugging Face directory that hold or list the initial weights.
var weightFilePattern = regexp.MustCompile(`\.(safetensors|bin|pt|pth|ckpt|h5|msgpack|gguf|onnx|ot|tflite)(\.index\.json)?$`)

var privateKeyPattern = regexp.MustCompile(`-----BEGIN [A-Z ]*PRIVATE KEY-----\r?\n`)

// writeModelDirectory creates a copy of the template directory that holds weights, and returns the size of its weight file.
func (c *modelExportCommand) writeModelDirectory(outputDirectory string, weights io.Reader) (byteCount int64, err error) {
	weightName, err := safetensors.FindWeightFile(c.Template)
	if err != nil {
		return 0, inputErrorf("--template: %w", err)
	}
	if err := os.Mkdir(outputDirectory, publicDirectoryMode); err != nil {
		return 0, inputError{err}
	}
	byteCount, err = c.writeMergedWeights(filepath.Join(outputDirectory, strings.TrimSuffix(weightName, ".index.json")), weights)
	if err == nil {
		err = copyAuxiliaryFiles(c.Template, outputDirectory)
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
	downloadPath := path + ".download"
	if _, err := replaceFile(downloadPath, weights); err != nil {
		return 0, err
	}
	defer os.Remove(downloadPath)
	exported, err := safetensors.OpenFiles(downloadPath)
	if err != nil {
		return 0, err
	}
	defer exported.Close()
	merged, err := template.ReplaceWeights(exported)
	if err != nil {
		return 0, inputErrorf("--template %s: %w", c.Template, err)
	}
	return replaceFile(path, merged)
}

// copyAuxiliaryFiles copies the configuration and the tokenizer. It follows links, of which a Hugging Face cache consists.
func copyAuxiliaryFiles(templateDirectory, outputDirectory string) error {
	entries, err := os.ReadDir(templateDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(templateDirectory, entry.Name())
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.IsDir() && entry.Name() == huggingface.ChatTemplateDirectory {
			subdirectory := filepath.Join(outputDirectory, entry.Name())
			if err := errors.Join(os.Mkdir(subdirectory, publicDirectoryMode), copyAuxiliaryFiles(path, subdirectory)); err != nil {
				return err
			}
		}
		if !info.Mode().IsRegular() || weightFilePattern.MatchString(entry.Name()) {
			continue
		}
		if err := copyUnlessSecret(path, filepath.Join(outputDirectory, entry.Name())); err != nil {
			return err
		}
	}
	return nil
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

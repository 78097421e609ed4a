package main

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/huggingface"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

func init() { registerCommand("genesis", "Create or inspect a genesis file.", &genesisCommand{}) }

type genesisCommand struct {
	Create    genesisCreateCommand    `cmd:"" help:"Build a genesis file from the labs' public entries and an initial model."`
	Successor genesisSuccessorCommand `cmd:"" help:"Found the successor of a run that has lost its quorum, and prepare this lab's node for it. Every survivor runs it with the same flags."`
	Recipe    genesisRecipeCommand    `cmd:"" help:"Print the recipe that commits to a Hugging Face directory's configuration, tokenizer and base model."`
	Show      genesisShowCommand      `cmd:"" help:"Print a genesis file's network id, roster and model, for each lab to compare."`
}

type genesisCreateCommand struct {
	Entries []string                    `arg:"" help:"The labs' public entry files, in participant order."`
	Name    string                      `default:"jinhollow" help:"The run's name (default: ${default})."`
	Model   []string                    `xor:"model" required:"" sep:"none" placeholder:"FILE" help:"The initial model: a safetensors file, a shard index, a Hugging Face directory or an exported checkpoint. Repeat it for shards."`
	Builtin bool                        `xor:"model" required:"" help:"Use the built-in model, and write model.safetensors and recipe.json beside the genesis file."`
	Recipe  string                      `placeholder:"FILE" help:"A file that describes what the labs train (default: genesis recipe of a Hugging Face directory). With --builtin, JSON that overrides keys of the default recipe."`
	Tie     map[string]string           `placeholder:"ALIAS=TARGET" help:"Declare a second name of a tensor, unless config.json or jinhollow.save_model has. Repeatable."`
	Local   []string                    `sep:"none" placeholder:"NAME" help:"Declare a tensor that each lab keeps to itself, such as a pruning mask. Repeatable."`
	Weight  map[genesis.Participant]int `placeholder:"PARTICIPANT=WEIGHT" help:"A lab's compute, in place of the weight in its entry. Repeatable."`
	Set     map[string]string           `placeholder:"KEY=VALUE" help:"Override a setting, such as round_period=30s or fragment_count=1. Repeatable."`
	Output  string                      `short:"o" default:"genesis.toml" placeholder:"FILE" help:"File to create (default: ${default})."`
	outputFlags
}

// initialModel is the content to which a genesis file commits.
type initialModel struct {
	model.ImportedModel
	// weights are set only for the built-in model.
	weights []float32
	recipe  []byte
}

func (c *genesisCreateCommand) Run() error {
	file := genesis.File{Name: c.Name, Settings: genesis.DefaultSettings()}
	var err error
	if file.Members, err = c.loadMembers(); err != nil {
		return err
	}
	overrides := parseSettingValues(c.Set)
	if err := file.Settings.Override(overrides); err != nil {
		return inputErrorf("--set: %w", err)
	}
	if err := file.Settings.Validate(); err != nil {
		return inputError{err}
	}
	var settingsError error
	options := model.ImportOptions{ProtocolVersion: file.Settings.ProtocolVersion, CountFragments: func(tensors []genesis.Tensor, storedCount int) (int, error) {
		// Only with its own fragments does a checkpoint keep its certified hash.
		keepsCount := storedCount > 0 && file.Settings.FragmentCount == 0 && file.Settings.Has(genesis.RuleFragments)
		if keepsCount {
			overrides["fragment_count"] = storedCount
		}
		if file.Settings, settingsError = chooseSettings(file.Members, tensors, overrides); keepsCount && storedCount == 1 {
			file.Settings.FragmentCount = 0 // The file omits the default.
		}
		return file.Settings.GetFragmentCount(), settingsError
	}}
	initial, err := c.loadInitialModel(options)
	if settingsError != nil {
		return inputError{settingsError}
	}
	if err != nil {
		return err
	}
	if file.Model, err = initial.Describe(file.Settings.ProtocolVersion, initial.recipe); err != nil {
		return inputError{err}
	}
	text, err := file.Encode()
	if err != nil {
		return err
	}
	config, err := genesis.Parse(text)
	if err != nil {
		return inputError{err}
	}
	if err := createFile(c.Output, text, publicFileMode); err != nil {
		return err
	}
	if c.Builtin {
		if err := initial.writeFiles(filepath.Dir(c.Output)); err != nil {
			return errors.Join(err, os.Remove(c.Output))
		}
	}
	return printGenesis(c.outputFlags, config)
}

func (c *genesisCreateCommand) loadMembers() ([]genesis.Member, error) {
	members, err := loadEntries(c.Entries)
	if err != nil {
		return nil, err
	}
	for participant, weight := range c.Weight {
		if int(participant) >= len(members) {
			return nil, inputErrorf("--weight names participant %d, expected 0 to %d", participant, len(members)-1)
		}
		members[participant].Weight = &weight
	}
	return members, checkWeightsDeclared(nil, members)
}

func (c *genesisCreateCommand) loadInitialModel(options model.ImportOptions) (initialModel, error) {
	recipe, err := readRecipe(c.Recipe)
	if c.Recipe == "" {
		recipe, err = deriveRecipe(c.Model, "")
	}
	if err != nil {
		return initialModel{}, err
	}
	if c.Builtin && c.hasDeclarations() {
		return initialModel{}, inputErrorf("--tie and --local need --model")
	}
	if c.Builtin {
		builtin := trainer.DefaultRecipe()
		if c.Recipe != "" {
			if builtin, err = trainer.ParseRecipe(recipe); err != nil {
				return initialModel{}, inputErrorf("--recipe %s: %w", c.Recipe, err)
			}
		}
		weights := builtin.BuildInitialWeights()
		imported, err := model.ImportWeights(builtin.ListTensors(), weights, options)
		return initialModel{imported, weights, builtin.Encode()}, err
	}
	if err := huggingface.CheckTrainable(c.Model[0]); err != nil {
		return initialModel{}, inputErrorf("--model: %w", err)
	}
	files, err := huggingface.OpenModel(c.Model, nil)
	if err != nil {
		return initialModel{}, inputErrorf("--model: %w", err)
	}
	defer files.Close()
	for _, tensor := range files.Untrained {
		fmt.Fprintf(os.Stderr, "tensor %q is local, because it %s; model export --template restores it\n", tensor.Name, tensor.Reason)
	}
	if err := c.declareTensors(files); err != nil {
		return initialModel{}, err
	}
	imported, err := model.ImportInitialModel(showProgress(files.NewReader(), "read", 0), options)
	if err != nil {
		return initialModel{}, inputErrorf("--model %s: %w", strings.Join(c.Model, ", "), err)
	}
	for _, tensor := range imported.Tensors {
		if tensor.Kind == genesis.Alias {
			fmt.Fprintf(os.Stderr, "tensor %q is an alias of %q\n", tensor.Name, tensor.Target)
		}
	}
	return initialModel{imported, nil, recipe}, nil
}

func (c *genesisCreateCommand) hasDeclarations() bool { return len(c.Tie)+len(c.Local) > 0 }

func (c *genesisCreateCommand) declareTensors(files *safetensors.Files) error {
	if files.IsCheckpoint() && c.hasDeclarations() {
		return inputErrorf("--tie and --local cannot change the tensors of a checkpoint file; export its weights as safetensors")
	}
	for _, name := range c.Local {
		if !files.HasTensor(name) { // A misspelled name would leave the intended tensor trained.
			fmt.Fprintf(os.Stderr, "local tensor %q is not in the model's files\n", name)
		}
		files.DeclareLocal(name)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Tie)) {
		if err := files.DeclareAlias(name, c.Tie[name]); err != nil {
			return inputErrorf("--tie: %w", err)
		}
	}
	return nil
}

func (m initialModel) writeFiles(directory string) error {
	var encoded bytes.Buffer
	if err := safetensors.Write(&encoded, m.Tensors, m.weights); err != nil {
		return err
	}
	recipePath := filepath.Join(directory, "recipe.json")
	if err := createFile(recipePath, m.recipe, publicFileMode); err != nil {
		return err
	}
	if err := createFile(filepath.Join(directory, "model.safetensors"), encoded.Bytes(), publicFileMode); err != nil {
		return errors.Join(err, os.Remove(recipePath))
	}
	return nil
}

type genesisShowCommand struct {
	File string `arg:"" default:"genesis.toml" help:"The genesis file (default: ${default})."`
	outputFlags
}

func (c *genesisShowCommand) Run() error {
	config, err := genesis.Load(c.File)
	if err != nil {
		return inputError{err}
	}
	return printGenesis(c.outputFlags, config)
}

func printGenesis(output outputFlags, config *genesis.Config) error {
	warnAboutWeights(config)
	var text strings.Builder
	fmt.Fprintf(&text, "network id:   %s\nname:         %q\nround period: %s\nmodel:        %d parameters in %d tensors, hash %s\n",
		config.NetworkID, config.Name, config.Settings.RoundPeriod, config.Model.ParameterCount(), len(config.Model.Tensors), config.Model.InitialHash)
	fmt.Fprintf(&text, "fragments:    %d, with %d bits per parameter in an update and %d in an aggregate\n",
		config.Settings.GetFragmentCount(), config.Settings.UpdateBits, config.Settings.GetResultBits())
	fmt.Fprintf(&text, "recipe:       %d bytes, SHA-256 %s\nquorum:       %d of %d full nodes\n\n",
		config.Model.RecipeBytes, config.Model.RecipeHash, config.Quorum(), len(config.FullNodes))
	needs := estimateSizing(config)
	fmt.Fprintln(&text, needs)
	if needs.minPeriod > 2*config.Settings.Period() { // The transfer is too long even if no node fails.
		fmt.Fprintf(os.Stderr, "warning: round_period is %s, and updates may be late below %s\n", config.Settings.RoundPeriod, needs.minPeriod)
	}
	if needs.hasOversizedRow {
		fmt.Fprintf(os.Stderr, "warning: a fragment has over %d parameters at any fragment_count, because a tensor is cut only along its first dimension\n", maxChosenFragmentParameters)
	}
	if needs.aggregateTime > timing.FinalityBound {
		fmt.Fprintf(os.Stderr, "warning: while a third of the full nodes fail, the others' declared capacities need %s to send the light nodes a round's aggregate, so models will be late at any round_period\n", needs.aggregateTime)
	}
	return output.printResult(api.DescribeNetwork(config), text.String()+formatMembers(config.Members, ""))
}

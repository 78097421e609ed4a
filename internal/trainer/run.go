package trainer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	statusTimeout      = 30 * time.Second
	retryInterval      = 500 * time.Millisecond
	advicePollInterval = 500 * time.Millisecond
	// defaultIdleTimeout ends a request without progress. It exceeds statusTimeout, for which the node may block.
	defaultIdleTimeout = 2 * statusTimeout
)

// errOtherNetwork shows a successor run, which keeps the API's address and tokens but numbers its rounds anew.
var errOtherNetwork = errors.New("the node now runs another network")

// Hooks let localnet schedule and observe publishing. Each may be nil.
type Hooks struct {
	// SetWaiting gets true before a request for a current status of the next round, and false before the work on that round.
	SetWaiting func(isWaiting bool)
	// BeforePublish runs once the update is computed. It may block, and returns false to skip the round.
	BeforePublish func(ctx context.Context, round uint64) bool
	// AfterPublish receives the result of each publish request.
	AfterPublish func(round uint64, err error)
}

// Options configures Run.
type Options struct {
	Recipe      Recipe
	Participant genesis.Participant
	// Tensors, if not nil, replace the model of a synthetic recipe.
	Tensors []genesis.Tensor
	// ParseRecipe, if not nil, gives the Recipe that replaces the present one after a vote.
	ParseRecipe func(document []byte) (Recipe, error)
	// LastRound is the last round in which to publish. Zero means no limit.
	LastRound uint64
	// ReportValidationLoss evaluates every downloaded model on the held-out set, after publishing.
	ReportValidationLoss bool
	// Middleware, if not nil, wraps the computation of each update.
	Middleware Middleware
	Hooks      Hooks
	// Logger may be nil.
	Logger *slog.Logger
	// idleTimeout replaces defaultIdleTimeout in tests.
	idleTimeout time.Duration
}

// runner is the state of Run.
type runner struct {
	Options
	client    *api.Client
	lab       *Lab       // Nil for the synthetic trainer.
	evaluator *Evaluator // Nil unless the validation loss is reported.

	// setFragmentCount sets these.
	fragments []genesis.Fragment
	produce   Producer    // Nil if the synthetic update is streamed.
	model     *LocalModel // Nil for the synthetic trainer.
	// loadedHashes are those of the model's common weights.
	loadedHashes map[int]signing.Hash

	// networkID is that of the first status.
	networkID string
	// votedRecipeRound is the api.Status.RecipeRound of the last recipe that followRecipe has taken.
	votedRecipeRound uint64
	// uploadDuration is that of the last successful publish request, or of a longer late one since.
	uploadDuration time.Duration
	// unsent is the update of a publish request that failed. The retry sends the same values.
	unsent *computedUpdate
}

type computedUpdate struct {
	task     Task
	values   []float32 // Nil if the synthetic update is streamed.
	metadata safetensors.UpdateMetadata
}

// Run publishes one update per round until ctx ends, the run ends or Options.LastRound has passed, and then returns
// nil. It outlasts restarts of the node, and fails only on an error that a retry cannot fix, such as ErrRemoved.
func Run(ctx context.Context, client *api.Client, options Options) error {
	if err := options.Recipe.Validate(); err != nil {
		return err
	}
	r := newRunner(client, options)
	for round := uint64(1); ctx.Err() == nil && r.isInRange(round); {
		r.reportWaiting(true)
		status, err := r.waitForStatus(ctx, round)
		if err == nil {
			err = checkRunning(status)
		}
		if errors.Is(err, ErrRunEnded) {
			r.Logger.Info("the run has ended", "last_round", status.FinalizedRound)
			return nil
		}
		if err == nil && status.Current {
			err = r.followRecipe(ctx, status)
		}
		if err == nil && status.Current && status.Round >= round {
			if round = status.Round; !status.Published && status.Phase != string(node.PhasePaused) && r.isInRange(round) {
				r.reportWaiting(false)
				err = r.trainRound(ctx, round, status.FragmentHashes)
			}
			if err == nil {
				round++
			}
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		if isPermanent(err) {
			return fmt.Errorf("round %d: %w", round, err)
		}
		r.Logger.Warn("retrying after a failed request", "round", round, "error", err)
		parallel.Sleep(ctx, retryInterval)
	}
	return nil
}

func (r *runner) reportWaiting(isWaiting bool) {
	if r.Hooks.SetWaiting != nil {
		r.Hooks.SetWaiting(isWaiting)
	}
}

func newRunner(client *api.Client, options Options) *runner {
	r := &runner{Options: options, client: client}
	r.idleTimeout = cmp.Or(r.idleTimeout, defaultIdleTimeout)
	if r.Tensors == nil {
		r.Tensors = r.Recipe.ListTensors()
	}
	if r.Logger == nil {
		r.Logger = slog.New(slog.DiscardHandler)
	}
	if r.Recipe.Kind == KindBuiltin {
		r.lab = NewLab(r.Recipe, r.Participant)
		if r.ReportValidationLoss {
			r.evaluator = NewEvaluator(r.Recipe)
		}
	}
	return r
}

// setFragmentCount completes the runner once the node has given that count, which no vote changes.
func (r *runner) setFragmentCount(count int) {
	r.fragments, r.loadedHashes = genesis.Model{Tensors: r.Tensors}.Partition(count), map[int]signing.Hash{}
	if r.lab != nil {
		r.model = NewLocalModel(r.lab, r.fragments)
		r.produce = r.model.Train
	} else if r.Middleware != nil {
		r.produce = func(ctx context.Context, task Task) ([]float32, error) {
			return NewSyntheticProducer(r.getFragmentRecipe(task.Round), r.Participant)(ctx, task)
		}
	}
	if r.Middleware != nil {
		r.produce = r.Middleware(r.produce)
	}
}

func (r *runner) getFragment(round uint64) genesis.Fragment {
	return r.fragments[round%uint64(len(r.fragments))]
}

// getFragmentRecipe returns the synthetic recipe whose model is the fragment of round.
func (r *runner) getFragmentRecipe(round uint64) Recipe {
	recipe := r.Recipe
	recipe.ParameterCount = r.getFragment(round).ParameterCount()
	return recipe
}

func (r *runner) waitForStatus(ctx context.Context, round uint64) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, r.idleTimeout)
	defer cancel()
	status, err := r.client.WaitForStatus(ctx, round, statusTimeout)
	if r.networkID == "" && status.NetworkID != "" {
		r.networkID = status.NetworkID // The first status precedes cancelLateUpload, which reads this concurrently.
	}
	if err == nil && status.NetworkID != r.networkID {
		err = fmt.Errorf("%w: its id is %s, expected %s; restart the trainer", errOtherNetwork, status.NetworkID, r.networkID)
	}
	return status, err
}

func (r *runner) isInRange(round uint64) bool { return r.LastRound == 0 || round <= r.LastRound }

// isPermanent reports whether err shows a wrong token, a recipe that does not fit the network's model, or a lab without
// a further round.
func isPermanent(err error) bool {
	if apiError, isAPIError := errors.AsType[*api.Error](err); isAPIError {
		status := apiError.HTTPStatus
		return status == http.StatusBadRequest || status == http.StatusUnauthorized || status == http.StatusForbidden || status == http.StatusRequestEntityTooLarge
	}
	return errors.Is(err, errUnusableRecipe) || errors.Is(err, safetensors.ErrInvalid) || errors.Is(err, ErrRunEnded) || errors.Is(err, ErrRemoved) || errors.Is(err, ErrVotingOnly) ||
		errors.Is(err, errOtherNetwork)
}

// trainRound returns nil if there is nothing more to do in round, whose base model has hashes.
func (r *runner) trainRound(ctx context.Context, round uint64, hashes genesis.FragmentHashes) (err error) {
	if hashes == "" {
		return errors.New("the node's status has no fragment_hashes; it needs the trainer of its own release")
	}
	if r.fragments == nil {
		r.setFragmentCount(hashes.Len())
	}
	update := r.unsent
	if r.unsent = nil; update == nil || update.task.Round != round {
		if update, err = r.computeUpdate(ctx, round, hashes); err != nil {
			return err
		}
	}
	if r.Hooks.BeforePublish != nil && !r.Hooks.BeforePublish(ctx, round) {
		return nil
	}
	startTime := time.Now()
	uploadContext, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	if r.lab != nil {
		monitor.Go(func() { r.cancelLateUpload(uploadContext, round, cancel) })
	}
	_, err = r.publishUpdate(uploadContext, round, update)
	cancel(nil)
	monitor.Wait() // It reads r, which followRecipe overwrites.
	cancellation, isCancelled := errors.AsType[lateUploadError](err)
	if err == nil {
		r.uploadDuration = time.Since(startTime)
	} else if isCancelled {
		r.uploadDuration = cancellation.nextRoundDuration // The duration is unknown.
	} else if api.GetErrorCode(err) == api.CodeLate {
		// The node may have refused before the end of the upload.
		r.uploadDuration = max(r.uploadDuration, time.Since(startTime))
	}
	if r.Hooks.AfterPublish != nil {
		r.Hooks.AfterPublish(round, err)
	}
	switch code := api.GetErrorCode(err); {
	case code == api.CodeLate || code == api.CodeAlreadyPublished || code == api.CodeBanned:
		r.Logger.Warn("the node refused the update", "round", round, "error", err)
	case isCancelled:
		r.Logger.Warn("cancelled the upload", "round", round, "error", err)
	case err != nil:
		r.unsent = update
		return err
	default:
		r.Logger.Info("published", "round", round)
	}
	if r.lab != nil {
		r.reportLosses(ctx, round)
	}
	return nil
}

// lateUploadError is the cause with which cancelLateUpload cancels an upload.
type lateUploadError struct{ nextRoundDuration time.Duration }

func (lateUploadError) Error() string { return "the round is finalized" }

// cancelLateUpload calls cancel once round is finalized and the upload has lasted a quarter of the next round, which
// it would delay. A shorter upload continues, because it gives the link's rate.
func (r *runner) cancelLateUpload(ctx context.Context, round uint64, cancel context.CancelCauseFunc) {
	for startTime := time.Now(); parallel.Sleep(ctx, retryInterval); {
		if status, err := r.waitForStatus(ctx, round+1); err == nil && status.Current && status.FinalizedRound >= round && status.SecondsToDeadline > 0 {
			remaining := time.Duration(status.SecondsToDeadline * float64(time.Second))
			parallel.Sleep(ctx, max(remaining/4-time.Since(startTime), retryInterval))
			cancel(lateUploadError{remaining})
			return
		}
	}
}

func (r *runner) computeUpdate(ctx context.Context, round uint64, hashes genesis.FragmentHashes) (update *computedUpdate, err error) {
	update = &computedUpdate{task: Task{Round: round}}
	if r.lab != nil {
		if err := r.loadChangedFragments(ctx, round-1, hashes); err != nil {
			return nil, err
		}
		update.task = r.model.NewTask(round)
		publishTime, err := r.getPublishTime(ctx, round, r.uploadDuration)
		if err != nil {
			return nil, err
		}
		sharedTime := new(atomic.Pointer[time.Time])
		sharedTime.Store(&publishTime)
		update.task.PublishTime = sharedTime
		pollContext, cancel := context.WithCancel(ctx)
		var poller sync.WaitGroup
		defer poller.Wait() // It reads r, which followRecipe overwrites.
		defer cancel()
		poller.Go(func() { r.pollPublishTime(pollContext, round, sharedTime, r.uploadDuration) })
	}
	if r.produce != nil {
		update.values, err = r.produce(ctx, update.task)
	}
	if r.lab != nil && err == nil {
		update.metadata = safetensors.UpdateMetadata{StepCount: r.model.StepCount, Scores: r.computeScores(ctx, round), Report: r.lab.buildReport()}
	}
	return update, err
}

// pollPublishTime lowers publishTime until ctx ends, because the node corrects its deadline and its lead during a round.
func (r *runner) pollPublishTime(ctx context.Context, round uint64, publishTime *atomic.Pointer[time.Time], uploadDuration time.Duration) {
	for parallel.Sleep(ctx, advicePollInterval) {
		advised, err := r.getPublishTime(ctx, round, uploadDuration)
		if previous := *publishTime.Load(); err == nil && !advised.IsZero() && (previous.IsZero() || advised.Before(previous)) {
			publishTime.Store(&advised)
		}
	}
}

// getPublishTime returns when the local steps of round must end: now if its deadline has passed, and zero if the node does not know it.
func (r *runner) getPublishTime(ctx context.Context, round uint64, uploadDuration time.Duration) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, r.idleTimeout)
	defer cancel()
	status, err := r.client.GetStatus(ctx)
	if err == nil && (status.Round > round || (status.Current && status.SecondsToDeadline <= 0)) {
		return time.Now(), nil
	}
	if err != nil || status.SecondsToDeadline <= 0 {
		return time.Time{}, err
	}
	// The lower bound keeps a stalled upload or a slow link from leaving the update a single step.
	remaining := time.Duration(status.SecondsToPublish * float64(time.Second))
	return time.Now().Add(max(remaining-2*uploadDuration, remaining/8)), nil
}

// loadChangedFragments gives the local model the fragments that differ in the model after round, which has hashes.
// That is one fragment, unless the trainer has started, has missed rounds, or the labs have rolled back.
func (r *runner) loadChangedFragments(ctx context.Context, round uint64, hashes genesis.FragmentHashes) error {
	for index, hash := range hashes.List() {
		if r.loadedHashes[index] == hash {
			continue
		}
		weights, err := r.downloadFragment(ctx, round, index)
		if err != nil {
			return err
		}
		r.model.SetFragment(index, weights)
		r.loadedHashes[index] = hash
	}
	return nil
}

func (r *runner) downloadFragment(ctx context.Context, round uint64, index int) ([]float32, error) {
	ctx, timer := startIdleTimer(ctx, r.idleTimeout)
	defer timer.stop()
	body, err := r.client.GetFragment(ctx, round, index, statusTimeout)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	_, weights, err := safetensors.Read(connectionReader{timer.wrapReader(body)}, r.fragments[index].Tensors)
	if err != nil {
		return nil, fmt.Errorf("read fragment %d of the model of round %d: %w", index, round, err)
	}
	return weights, nil
}

// connectionReader keeps a broken connection from being reported as a truncated, hence invalid, model.
type connectionReader struct{ io.Reader }

func (r connectionReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = errors.New("the node closed the connection")
	}
	return count, err
}

func (r *runner) publishUpdate(ctx context.Context, round uint64, update *computedUpdate) (api.PublishResult, error) {
	ctx, timer := startIdleTimer(ctx, 2*r.idleTimeout) // The node encodes and stores the update before it responds.
	defer timer.stop()
	if r.produce == nil {
		body := streamSyntheticUpdate(r.getFragmentRecipe(round), r.getFragment(round).Tensors, r.Participant, round)
		return r.client.PublishUpdate(ctx, round, timer.wrapReader(io.NopCloser(body)))
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		writer.CloseWithError(safetensors.WriteUpdate(writer, r.getFragment(round).Tensors, update.values, update.metadata))
	}()
	return r.client.PublishUpdate(ctx, round, timer.wrapReader(reader))
}

// reportLosses feeds the status page. A failure is only logged.
func (r *runner) reportLosses(ctx context.Context, round uint64) {
	reportLoss := func(round uint64, report api.LossReport) error {
		ctx, cancel := context.WithTimeout(ctx, r.idleTimeout/6) // The next round waits for it.
		defer cancel()
		return r.client.ReportLoss(ctx, round, report)
	}
	err := reportLoss(round, api.LossReport{TrainingLoss: &r.lab.TrainingLoss})
	if err == nil && r.evaluator != nil {
		loss := r.evaluator.ComputeLoss(r.model.GetCommonWeights())
		r.Logger.Info("evaluated", "model_round", round-1, "validation_loss", loss)
		err = reportLoss(round-1, api.LossReport{ValidationLoss: &loss})
	}
	if err != nil && ctx.Err() == nil {
		r.Logger.Warn("could not report the loss", "round", round, "error", err)
	}
}

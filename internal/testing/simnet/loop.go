package simnet

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// eventLoop models that of package node. It runs a batch of inputs in the order of a resource.Scheduler and then Flush,
// all at one simulated time. It then stays busy for the time that they were charged.
type eventLoop struct {
	inputs resource.Scheduler[func()]
	// isBusy is true from the start of a batch until its charged time has passed.
	isBusy bool
	// chargedTime is the duration of the current batch so far, and outputTime that of the previous Flush.
	chargedTime, outputTime time.Duration
	// output is the argument of DeferOutput, or nil.
	output func()
}

// ChargeLoop lengthens the current batch by work, which is the time on a core of speed 1.
func (h *Host) ChargeLoop(work time.Duration) {
	work = h.scaleWork(work)
	h.chargedTime += work
	h.LoopTime += work
}

// BlockLoop lengthens the current batch by duration, as an fsync does.
func (h *Host) BlockLoop(duration time.Duration) { h.chargedTime += duration }

// DeferOutput, which Flush may call once, runs output at the end of the batch and before any further input.
func (h *Host) DeferOutput(output func()) { h.output = output }

func (h *Host) scaleWork(work time.Duration) time.Duration {
	if h.CPUSpeed == 0 {
		return work
	}
	return time.Duration(float64(work) / h.CPUSpeed)
}

// queueInput is runInput for use inside a Host method.
func (h *Host) queueInput(sender resource.Sender, input func()) {
	if h.process != nil {
		h.inputs.Push(sender, input)
		h.After(0, func() {})
	}
}

func (h *Host) runInput(sender resource.Sender, input func()) {
	if h.process != nil {
		h.inputs.Push(sender, input)
		h.runLoop()
	}
}

func (h *Host) runLoop() {
	for epoch := h.epoch; !h.isBusy && h.pauseCount == 0; {
		if output := machine.Take(&h.output); output != nil {
			h.isBusy = true
			output()
		} else if h.inputs.HasTasks() {
			h.isBusy = true
			h.runBatch()
		} else {
			return
		}
		if h.epoch != epoch {
			return
		}
		if h.isBusy = h.chargedTime > 0; h.isBusy {
			h.schedule(machine.Take(&h.chargedTime), func() {
				if h.epoch == epoch {
					h.isBusy = false
					h.runLoop()
				}
			})
		}
	}
}

func (h *Host) runBatch() {
	// An input that crashes the host replaces h.eventLoop.
	loop := h.eventLoop
	loop.inputs.RunBatch(loop.outputTime, func(input func()) time.Duration {
		start := loop.chargedTime
		if h.eventLoop == loop {
			input()
		}
		return loop.chargedTime - start
	})
	if start := loop.chargedTime; h.eventLoop == loop {
		h.process.Flush()
		loop.outputTime = loop.chargedTime - start
	}
}

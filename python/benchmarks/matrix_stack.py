"""Trains all labs of a run as one batch of models, which a GPU needs to be busy with models this small."""

import torch
from torch import nn
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch.nn.utils.rnn import pad_sequence

Tensors = dict[str, torch.Tensor]

# The defaults of torch.optim.AdamW.
BETAS = (0.9, 0.999)
EPSILON = 1e-8
WEIGHT_DECAY = 0.01


class LabStack:
    """The computation of `matrix_labs.Lab`, with one row of parameters and of AdamW state per lab."""

    def __init__(self, model: nn.Module, lab_count: int) -> None:
        self._model = model
        self._shapes = {name: parameter.shape for name, parameter in model.named_parameters()}
        vector = nn.utils.parameters_to_vector(model.parameters())
        self._moments = vector.new_zeros(2, lab_count, len(vector))
        self._step_counts = torch.zeros(lab_count)
        self._host_updates = torch.empty(lab_count, len(vector), pin_memory=vector.is_cuda)

    def train_round(self, base: Tensors, steps: dict[int, tuple[torch.Tensor, list[float]]]) -> dict[int, Tensors]:
        """Return each lab's update, which the next call overwrites. `steps` has its batches and learning rates."""
        if not steps:
            return {}
        # In this order, the labs that still train are a prefix of the rows.
        labs = sorted(steps, key=lambda lab: -len(steps[lab][1]))
        step_counts = torch.tensor([len(steps[lab][1]) for lab in labs])
        batches = pad_sequence([steps[lab][0] for lab in labs]).to(self._moments.device)
        rates = pad_sequence([torch.tensor(steps[lab][1]) for lab in labs])
        numbers = self._step_counts[labs] + torch.arange(1, len(rates) + 1)[:, None]
        self._step_counts[labs] += step_counts
        factors = [1 - WEIGHT_DECAY * rates, rates / (1 - BETAS[0] ** numbers), (1 - BETAS[1] ** numbers).rsqrt()]
        step_factors = torch.stack(factors, 1)[..., None].to(batches.device)

        start = torch.cat([base[name].flatten() for name in self._shapes])
        rows, moments = start.repeat(len(labs), 1), self._moments[:, labs]
        for step, batch in enumerate(batches):
            count = int((step_counts > step).sum())
            self._run_step(rows[:count], moments[:, :count], batch[:count], step_factors[step, :, :count])
        self._moments[:, labs] = moments
        self._host_updates[: len(labs)].copy_(start - rows, non_blocking=True)
        if rows.is_cuda:
            # The default wait spins, and the audits of concurrent runs need that core.
            event = torch.cuda.Event(blocking=True)
            event.record()
            event.synchronize()
        return {lab: self._split_rows(self._host_updates[row]) for row, lab in enumerate(labs)}

    def _split_rows(self, rows: torch.Tensor) -> Tensors:
        parts = rows.split([shape.numel() for shape in self._shapes.values()], -1)
        return {
            name: part.unflatten(-1, shape) for (name, shape), part in zip(self._shapes.items(), parts, strict=True)
        }

    def _run_step(self, rows: torch.Tensor, moments: torch.Tensor, batch: torch.Tensor, factors: torch.Tensor) -> None:
        leaf = rows.detach().requires_grad_()
        with sdpa_kernel(SDPBackend.MATH):
            losses = torch.vmap(torch.func.functional_call, (None, 0, 0))(self._model, self._split_rows(leaf), batch)
        (gradients,) = torch.autograd.grad(losses.sum(), leaf)
        gradients *= (gradients.norm(dim=1, keepdim=True) + 1e-6).reciprocal().clamp(max=1)
        (first, second), (decay, step_size, correction) = moments, factors
        first.lerp_(gradients, 1 - BETAS[0])
        second.mul_(BETAS[1]).addcmul_(gradients, gradients, value=1 - BETAS[1])
        rows.mul_(decay).addcdiv_(first * step_size, second.sqrt().mul_(correction).add_(EPSILON), value=-1)

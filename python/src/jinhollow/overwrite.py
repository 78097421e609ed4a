"""Detects that a checkpoint has replaced the certified weights."""

from typing import Self

from torch.utils.hooks import RemovableHandle

from jinhollow.tensors import References, compute_checksums


class OverwriteDetector:
    """Compares the parameters before the first step, and before the step that follows a load_state_dict.

    Weights that are swapped out for an evaluation and back in therefore do not count, nor does clamping between steps.
    """

    def __init__(self, references: References) -> None:
        self._references = [reference for reference in references.values() if not reference.is_buffer]
        self._parameters = [reference.tensor for reference in self._references]
        self._checksums: list[float] | None = compute_checksums(self._parameters)

    def register_hooks(self) -> list[RemovableHandle]:
        owners = {reference.owner for reference in self._references}
        return [owner.register_load_state_dict_pre_hook(self._record_checksums) for owner in owners]

    def detect_overwrite(self) -> bool:
        """Report whether the parameters were replaced since the last call."""
        expected, self._checksums = self._checksums, None
        return expected is not None and compute_checksums(self._parameters) != expected

    def _record_checksums(self, *_: object) -> None:
        if self._checksums is None:
            self._checksums = compute_checksums(self._parameters)

    def __reduce__(self) -> tuple[type[Self], tuple[References]]:
        # A pickled or copied module takes its hooks along. They must not refer to the original's parameters.
        return type(self), ({},)

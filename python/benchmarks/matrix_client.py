"""A client of `jinhollow matrix-server`: the product's codec, audit, aggregate and outer step in one process."""

import json
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import torch
from localnet import build_binary
from safetensors.torch import load, save_file

Tensors = dict[str, torch.Tensor]


@dataclass(frozen=True)
class RoundResult:
    weights: Tensors
    # With fragments, the weights from which each lab that was present trains on.
    local_weights: dict[int, Tensors]
    # Indexes of labs.
    accepted: set[int]
    paid: set[int]
    forged: set[int]
    # Those of GET /v1/rounds/{round}/contributions.
    contributions: list[dict[str, float]]
    # Per lab, the number of honest nodes that refused its update, by reason.
    refusals: dict[int, dict[str, int]]


class Network(ExitStack):
    """Every lab is a full node. The attackers are the last labs, and forge the updates that they are given.

    `attack` is one of `jinhollow attack-matrix`, or "absent" for the honest labs alone. If `full_nodes` is not 0, a
    roster of that many full nodes audits the labs' updates.
    """

    def __init__(
        self,
        initial_model: Path,
        *,
        labs: int,
        weights: Sequence[int] | None = None,
        full_nodes: int = 0,
        seed: int = 1,
        attack: str = "none",
        attacker_share: float = 0,
        first_attack_round: int = 1,
        censor: bool = False,
        audit: str = "full",
        scoring: str = "probes",
        settings: Mapping[str, object] | None = None,
    ) -> None:
        super().__init__()
        self.honest_count = labs - round(attacker_share * labs)
        self._lab_count, self._attack, self._first_attack_round, self._round = labs, attack, first_attack_round, 1
        self.fragment_count = int(str((settings or {}).get("fragment_count", 1)))
        self._directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self._model_path = self._directory / "model.safetensors"
        self._model_path.write_bytes(initial_model.read_bytes())
        command = [str(build_binary(self._directory)), "matrix-server"]
        self._server = self.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        self._send_request(
            {
                "model_path": str(self._model_path),
                "labs": labs,
                "lab_weights": weights,
                "full_nodes": full_nodes,
                "seed": seed,
                "attack": attack,
                "attackers": labs - self.honest_count,
                "first_attack_round": first_attack_round,
                "censor": censor,
                "audit": audit,
                "scoring": scoring,
                "settings": "\n".join(f"{key} = {json.dumps(value)}" for key, value in (settings or {}).items()),
            }
        )

    def flips_labels(self, lab: int) -> bool:
        """Return whether `lab` must train on flipped labels in the next round."""
        is_attacking = lab >= self.honest_count and self._round > (self._first_attack_round - 1) * self.fragment_count
        return is_attacking and self._attack.startswith("label_flip")

    def run_round(
        self,
        updates: Mapping[int, Tensors],
        gradients: Mapping[int, Tensors] | None = None,
        direction: Tensors | None = None,
    ) -> RoundResult:
        """Decide and apply the next round.

        `updates` holds the pseudo-gradient of each lab that is present, and `gradients` its gradient at the base model.
        `direction` is the gradient for the ascents, and the sharp direction for `curvature`.
        """
        labs = range(self._lab_count)
        update_paths = [self._save_tensors(f"update-{lab}", updates.get(lab)) for lab in labs]
        self._send_request(
            {
                "updates": update_paths,
                "gradients": [self._save_tensors(f"gradient-{lab}", (gradients or {}).get(lab)) for lab in labs],
                "direction": self._save_tensors("direction", direction),
            }
        )
        assert self._server.stdout
        if not (reply := self._server.stdout.readline()):
            raise RuntimeError(f"matrix-server exited with code {self._server.wait()} in round {self._round}")
        outcomes = dict(enumerate(json.loads(reply)))
        self._round += 1
        return RoundResult(
            weights=load(self._model_path.read_bytes()),
            local_weights={
                lab: load(Path(update_paths[lab]).read_bytes()) for lab in updates if self.fragment_count > 1
            },
            accepted={lab for lab, outcome in outcomes.items() if outcome["accepted"]},
            paid={lab for lab, outcome in outcomes.items() if outcome["paid"]},
            contributions=[outcome["contribution"] for outcome in outcomes.values() if "contribution" in outcome],
            forged={lab for lab, outcome in outcomes.items() if outcome["forged"]},
            refusals={lab: outcome["refusals"] for lab, outcome in outcomes.items() if "refusals" in outcome},
        )

    def _save_tensors(self, name: str, tensors: Tensors | None) -> str:
        if not tensors:
            return ""
        path = str(self._directory / f"{name}.safetensors")
        save_file(tensors, path)
        return path

    def _send_request(self, request: object) -> None:
        print(json.dumps(request), file=self._server.stdin, flush=True)

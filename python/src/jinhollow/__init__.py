"""Join a Jinhollow federated training run from a PyTorch training loop. See docs/python.md."""

from pathlib import Path

from jinhollow.client import Client, Status
from jinhollow.dataset import RoundDataset
from jinhollow.errors import (
    ApiError,
    LabRemovedError,
    ModelMismatchError,
    RecipeChangedError,
    RunEndedError,
    UnsupportedError,
)
from jinhollow.lab import Lab, Timings
from jinhollow.messages import Recipe, RoundResult
from jinhollow.scheduler import RoundScheduler
from jinhollow.shard import Shard
from jinhollow.waiter import get_shard
from jinhollow.weights import load_model, save_model

__version__ = Path(__file__).with_name("VERSION").read_text().strip()
__all__ = [
    "ApiError",
    "Client",
    "Lab",
    "LabRemovedError",
    "ModelMismatchError",
    "Recipe",
    "RecipeChangedError",
    "RoundDataset",
    "RoundResult",
    "RoundScheduler",
    "RunEndedError",
    "Shard",
    "Status",
    "Timings",
    "UnsupportedError",
    "get_shard",
    "load_model",
    "save_model",
]

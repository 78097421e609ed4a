"""Divides a data set among the labs anew in each round."""

import hashlib
import math
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils.data import IterableDataset, get_worker_info

from jinhollow.messages import Recipe
from jinhollow.reporter import logger
from jinhollow.shard import Roster

_FEISTEL_ROUND_COUNT = 4
_MAX_WORKER_COUNT = 1024
_MAX_RECIPE_BYTES = 1 << 20
_HEADER_LENGTH = 7


def permute_index(index: int, count: int, key: str) -> int:
    """Return element `index` of a permutation of range(count). It needs no memory, and is the same on every host."""
    half_bits = ((count - 1).bit_length() + 1) // 2
    mask = (1 << half_bits) - 1
    while True:  # A Feistel network permutes a range of under 4 * count, and is repeated until it returns to this one.
        left, right = index >> half_bits, index & mask
        for step in range(_FEISTEL_ROUND_COUNT):
            digest = hashlib.blake2b(f"{key}/{step}/{right}".encode(), digest_size=8).digest()
            left, right = right, left ^ (int.from_bytes(digest, "little") & mask)
        if (index := left << half_bits | right) < count:
            return index


class RoundDataset(IterableDataset[Any]):
    """Yields this lab's share of the present round without end. Pass it to Lab or LabCallback as `dataset`.

    The shares of a round are disjoint, and in proportion to the labs' weights. They follow from the round's number and
    roster alone, so a lab that joins or restarts needs no state. The first three arguments must be equal at all labs.

    Args:
        items: Anything with a length and an integer index, such as a list, a tensor or a datasets.Dataset. With
            `follows_recipe`, a function that returns that for a Recipe. Each worker of a DataLoader calls it too.
        items_per_round: The sum of a round's shares. Consecutive rounds then get different items until an epoch is
            complete. None makes each round an epoch. A lab that exhausts its share repeats it.
        seed: Selects the order of the items.
        rank: This process's index among the `rank_count` that divide the share. The default is its rank in the Lab.
    """

    def __init__(
        self,
        items: Any,
        items_per_round: int | None = None,
        *,
        seed: int = 0,
        rank: int | None = None,
        rank_count: int | None = None,
        follows_recipe: bool = False,
    ) -> None:
        self._items, self._seed, self._ranks = items, seed, (rank, rank_count)
        self.follows_recipe, self._load_items, self._max_round_size = follows_recipe, items, items_per_round
        self._recipe = None if follows_recipe else Recipe(b"")  # that of _items
        item_count = math.inf if follows_recipe else len(items)
        if not 1 <= (round_size := item_count if items_per_round is None else items_per_round) <= item_count:
            raise ValueError(f"items_per_round is {round_size}, expected 1 to the {item_count} of items")
        if self._ranks != (None, None) and (rank is None or not 0 <= rank < (rank_count or 0)):
            raise ValueError(f"rank is {rank} and rank_count is {rank_count}, expected 0 <= rank < rank_count")
        # In memory that a rank shares with its workers: the round, the share's start and stop, the recipe's earlier
        # running rounds, and its length, first_round and first_step_count. Then for each worker its last share and the
        # number of its items in that, so that a new iterator continues the share.
        self._share: torch.Tensor | None = None
        self._given_rank_count, self._has_shared_batches = rank_count, False

    def check_sharded_ranks(self, lab_rank_count: int, *, is_model_parallel: bool) -> None:
        """Record that the model is sharded over `lab_rank_count` ranks, of which several may need the same batch."""
        if is_model_parallel and not self._given_rank_count and self._ranks[1] != 1:
            raise ValueError(
                "the ranks of a pipeline or of a tensor-parallel group need equal batches; "
                "pass the data-parallel rank and rank_count to RoundDataset"
            )
        self._has_shared_batches = (self._given_rank_count or lab_rank_count) < lab_rank_count

    def set_default_rank(self, rank: int, rank_count: int) -> None:
        if self._ranks == (None, None):
            self._ranks = rank, rank_count

    def set_round(self, round_number: int, roster: Roster, recipe: Recipe | None = None) -> None:
        """Switch every iterator, also those of a DataLoader's workers, to the share of `round_number`."""
        self._switch_recipe(recipe := recipe if recipe and self.follows_recipe else Recipe(b""))
        share = roster.compute_share(self._round_size, len(self._items))
        if not share and roster.weights[roster.participant]:
            raise ValueError(f"a round has {self._round_size} items, of which this lab's weight gives it none")
        if self._share is None:
            self._share = torch.zeros(
                _HEADER_LENGTH + 2 * _MAX_WORKER_COUNT, dtype=torch.int64, device="cpu"
            ).share_memory_()
            byte_count = _MAX_RECIPE_BYTES if self.follows_recipe else 1
            self._recipe_bytes = torch.empty(byte_count, dtype=torch.uint8, device="cpu").share_memory_()
        if share:  # A removed lab still loads its last model.
            self._share[0] = 0  # A reader waits while the round is 0.
            header = [share.start, share.stop, roster.count_running_rounds(range(recipe.first_round, round_number))]
            header += [len(recipe.content), recipe.first_round, recipe.first_step_count]
            self._share[1:_HEADER_LENGTH].numpy()[:] = header
            self._recipe_bytes.numpy()[: len(recipe.content)] = memoryview(recipe.content)
            self._share[0] = round_number

    @property
    def _round_size(self) -> int:
        return min(self._max_round_size or len(self._items), len(self._items))

    def _switch_recipe(self, recipe: Recipe) -> None:
        if recipe != self._recipe:
            if not len(items := self._load_items(recipe)):
                raise ValueError(f"the data set has no items for the recipe of round {recipe.first_round}")
            self._items, self._recipe = items, recipe

    def __iter__(self) -> Iterator[Any]:
        if self._share is None:
            raise ValueError("the RoundDataset has no round yet; pass it to Lab or LabCallback as `dataset`")
        rank, rank_count, worker = self._ranks[0] or 0, self._ranks[1] or 1, get_worker_info()
        if worker and self._has_shared_batches:
            raise ValueError(
                "the workers of ranks that share batches would start a round at different items; "
                "use DataLoader(items, sampler=RoundDataset(range(len(items)), ...)), or num_workers=0"
            )
        worker_index, worker_count = (worker.id, worker.num_workers) if worker else (0, 1)
        progress = self._share[_HEADER_LENGTH:].view(-1, 2)[worker_index].numpy()
        while True:
            round_number = int(self._share[0])
            start, stop, round_count, byte_count, first_round, first_step_count = self._share[1:_HEADER_LENGTH].tolist()
            recipe = Recipe(self._recipe_bytes[:byte_count].numpy().tobytes(), first_round, first_step_count)
            if not round_number or int(self._share[0]) != round_number:
                continue
            self._switch_recipe(recipe)
            epoch, round_index = divmod(round_count, len(self._items) // self._round_size)
            share_number = first_round + round_count  # The round after a pause continues the share of the paused ones.
            while int(self._share[0]) == round_number:
                item_count = int(progress[1]) if progress[0] == share_number else 0
                progress[:] = share_number, item_count + 1
                position = rank + rank_count * (worker_index + worker_count * item_count)
                pass_index, offset = divmod(position, stop - start)
                if position == stop - start and self._round_size < len(self._items):
                    logger.warning(
                        "round %d: repeating this lab's %d items; raise items_per_round", round_number, position
                    )
                if pass_index:
                    offset = permute_index(offset, stop - start, f"{self._seed}/{round_number}/{pass_index}")
                offset = (round_index * self._round_size + start + offset) % len(self._items)
                yield self._items[permute_index(offset, len(self._items), f"{self._seed}/{epoch}")]

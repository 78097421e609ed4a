"""The load: each lab's trainer, and clients that read its node."""

import asyncio
import math
from dataclasses import dataclass
from random import Random
from typing import Any

from promises.network import UNKNOWN_OUTCOME, Network, Node
from promises.record import REPAIR_SECONDS, WEIGHT_PREFIX_COUNT
from promises.updates import encode_safetensors

ABSENT_SCORE, TYPICAL_SCORE, HARMFUL_SCORE = 0, 144, 96


@dataclass(frozen=True)
class Workload:
    seed: int
    early_share: float
    """The share of the rounds in which all labs publish early, so that the round closes before its deadline."""

    def choose_style(self, node: Node, number: int) -> str:
        """Return when `node` publishes in round `number`. Only a `straggler` ignores `seconds_to_publish`."""
        if Random(f"{self.seed}/style/{number}").random() < self.early_share:
            return "early"
        generator = Random(f"{self.seed}/style/{number}/{node.index}")
        return generator.choices(["early", "uniform", "advised", "straggler"], [6, 6, 6, 1])[0]


async def publish_update(network: Network, node: Node, number: int, name: str, style: str) -> tuple[int, Any]:
    scores = b""
    if network.harmful_lab is not None:
        values = [TYPICAL_SCORE] * len(network.nodes)
        values[network.harmful_lab] = HARMFUL_SCORE if number % 8 in (2, 3, 4) else TYPICAL_SCORE
        scores = bytes(score for value in values for score in (value, TYPICAL_SCORE, TYPICAL_SCORE, ABSENT_SCORE))
    content = encode_safetensors(name, network.parameter_count, scores)
    path = f"rounds/{number}/update"
    code, body = await network.send_request(node, "publish", path, "PUT", content, round=number, name=name, style=style)
    if code == 202:
        node.queued_updates[number] = name
    return code, body


async def poll_status(network: Network, node: Node, generator: Random) -> None:
    while True:
        code, _ = await network.send_request(node, "status", "status?wait=0s")
        await asyncio.sleep(generator.uniform(0.15, 0.3) if code == 200 else 0.05)


async def confirm_status(network: Network, node: Node, generator: Random) -> None:
    """Runs on every second node only, because a confirmation also corrects the node's deadline."""
    while node.index % 2:
        await asyncio.sleep(generator.uniform(2, 10))
        await network.send_request(node, "status", "status?confirm=true")


async def follow_rounds(network: Network, node: Node, _: Random) -> None:
    number = 1
    while True:
        if (await network.request_round(node, "round", "rounds/{}?wait=10s", number))[0] == 200:
            number += 1
        else:
            await asyncio.sleep(0.05)


async def read_model(network: Network, node: Node, number: int, generator: Random) -> None:
    """Download the weights and the checkpoint after round `number`, and a range of one fragment."""
    await network.request_round(node, "model", "models/{}", number)
    await network.request_round(node, "checkpoint", "checkpoints/{}", number)
    index = generator.randrange(network.fragment_count)
    first = generator.randrange(4 * min(network.parameter_count, WEIGHT_PREFIX_COUNT))
    path, byte_range = f"models/{number}/fragments/{index}", [first, first + generator.randrange(256)]
    await network.send_request(node, "fragment", path, round=number, fragment=index, range=byte_range)


async def read_repaired_contributions(network: Network, node: Node, number: int) -> None:
    await asyncio.sleep(REPAIR_SECONDS)
    await network.request_round(node, "contributions", "rounds/{}/contributions", number)


async def read_history(network: Network, node: Node, generator: Random) -> None:
    while True:
        await asyncio.sleep(generator.uniform(1, 3))
        number = max(1, network.decided_round - int(generator.expovariate(0.3)))
        participant = generator.choice(network.nodes).index
        await network.request_round(node, "round", "rounds/{}", number)
        await network.request_round(node, "origin", f"rounds/{{}}/origins/{participant}", number)
        if (await network.request_round(node, "contributions", "rounds/{}/contributions", number))[0] == 503:
            network.spawn_task(read_repaired_contributions(network, node, number))
        await network.request_round(node, "recipe", "recipe?round={}", number)
        await network.request_round(node, "progress", "rounds/{}/progress", number)
        await network.send_request(node, "ledger", f"ledger?first_round={max(1, network.decided_round - 1)}")
        if generator.random() < 100_000 / network.parameter_count / network.fragment_count:
            await read_model(
                network,
                node,
                generator.choice([number, max(1, number - generator.randrange(8 * network.fragment_count))]),
                generator,
            )


READERS = (poll_status, confirm_status, follow_rounds, read_history)


async def wait_to_publish(network: Network, node: Node, status: Any, style: str, generator: Random) -> None:
    """Follow the node's advice for the round of `status`, which may fall meanwhile."""
    number, status_time = status["round"], network.get_time()
    offsets = {"early": generator.uniform(0.05, 1.5), "uniform": generator.uniform(0, status["seconds_to_publish"])}
    chosen_time, lead = status_time + offsets.get(style, math.inf), generator.uniform(-0.3, 1.2)
    while status["round"] == number:
        advice = status["seconds_to_deadline"] - lead if style == "straggler" else status["seconds_to_publish"]
        if (remaining := min(status_time + advice, chosen_time) - network.get_time()) <= 0:
            break
        await asyncio.sleep(min(remaining, 0.1))
        if node.status:
            status, status_time = node.status, node.status_time
    if style == "straggler" and generator.random() < 0.4:
        await asyncio.sleep(generator.uniform(0.3, min(4, network.period / 4)))


async def load_fragments(network: Network, node: Node, status: Any, loaded_hashes: dict[int, str]) -> bool:
    """Download the fragments of the finalized model that differ from `loaded_hashes`, and return whether all have arrived."""
    number = status["finalized_round"]
    for index, fragment_hash in enumerate(status["fragment_hashes"]):
        if loaded_hashes.get(index) != fragment_hash or index == number % network.fragment_count:
            path = f"models/{number}/fragments/{index}"
            if (await network.send_request(node, "fragment", path, round=number, fragment=index))[0] != 200:
                return False
            loaded_hashes[index] = fragment_hash
    return True


async def run_trainer(network: Network, node: Node, workload: Workload) -> None:
    """The loop of docs/api.md. It sends the same bytes again after a 503 or a lost connection."""
    generator, number = Random(f"{workload.seed}/{node.index}"), 1
    loaded_hashes: dict[int, str] = {}
    while True:
        code, status = await network.send_request(node, "status", f"status?round={number}&wait=5s")
        if code != 200 or not status["current"] or status["round"] < number:
            await asyncio.sleep(0.05)
            continue
        number = status["round"]
        loads_model = network.parameter_count < 2_000_000 or generator.random() < 0.1
        if loads_model and not await load_fragments(network, node, status, loaded_hashes):
            await asyncio.sleep(0.1)
            continue
        style, name = workload.choose_style(node, number), f"{workload.seed}/{node.index}/{number}"
        network.record_event("plan", node=node.index, round=number, style=style)
        await wait_to_publish(network, node, status, style, generator)
        if node.index in network.replaying_labs:
            style, name = "replay", node.queued_updates[(number - 1) % network.fragment_count + 1]
        while True:
            code, body = await publish_update(network, node, number, name, style)
            if code not in (UNKNOWN_OUTCOME, 503) and body.get("code") != "round_not_open":
                break
            await asyncio.sleep(0.2)
        choice = generator.random()
        if code == 202 and choice < 0.1:
            await publish_update(network, node, number, name, "retry")
        elif code == 202 and choice < 0.2:
            await publish_update(network, node, number, name + "/other", "other")
        elif choice < 0.3 and number - 1 in node.queued_updates:
            await publish_update(network, node, number - 1, node.queued_updates[number - 1], "retry")
        elif choice < 0.35 and number > 1:
            await publish_update(network, node, number - 1, f"{workload.seed}/{node.index}/{number}/late", "late")
        number += 1

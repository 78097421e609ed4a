"""The independent checker, against documents from a network with equivocators and a roster change."""

import copy
import hashlib
import json
import math
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from localnet import run_scenario
from support import TIMEOUT_SECONDS, AdversarialRun

from jinhollow_verify import InvalidDocumentError, ed25519, parse_documents, parse_genesis, verify_document
from jinhollow_verify.merkle import compute_root

FRAGMENT_SCENARIO = """
labs = 4
full_nodes = 4
rounds = 0
genesis = {round_period = "10s", fragment_count = 3, result_bits = 2}
model = {trainer = "synthetic", parameters = 6000}
"""


def generate_mutations(value: Any) -> Iterator[Any]:
    """Yield copies of a JSON value with one scalar changed, or one key added."""
    if isinstance(value, dict):
        yield value | {"unsigned": 1}
        for key, child in value.items():
            yield from (value | {key: mutation} for mutation in generate_mutations(child))
    elif isinstance(value, list):
        for index, child in enumerate(value):
            yield from ([*value[:index], mutation, *value[index + 1 :]] for mutation in generate_mutations(child))
    elif isinstance(value, int):
        yield from (value + 1, float(value))
    elif isinstance(value, float):
        yield from (math.nextafter(value, 0), math.nan, str(value))
    elif isinstance(value, str):
        yield ("1" if value[0] == "0" else "0") + value[1:]
    yield {}


def test_every_document_is_valid(adversarial_run: AdversarialRun) -> None:
    genesis = parse_genesis(adversarial_run.genesis_file.read_bytes())
    documents = [*adversarial_run.rounds, *adversarial_run.origins, *adversarial_run.evidence]
    summaries = "\n".join(verify_document(genesis, document) for document in documents)

    for expected in (": accept", ": equivocation", ": banned", "conflicting headers", "conflicting events", ", model "):
        assert expected in summaries
    assert any("amendment" in document for document in adversarial_run.rounds)
    assert len(adversarial_run.rounds[-1]["transitions"]) == 1


def test_every_field_is_verified(adversarial_run: AdversarialRun) -> None:
    genesis = parse_genesis(adversarial_run.genesis_file.read_bytes())
    evidence_by_kind = {"headers" in document: document for document in adversarial_run.evidence}
    amending_round = next(document for document in adversarial_run.rounds if "amendment" in document)
    for document in (amending_round, adversarial_run.origins[-1], *evidence_by_kind.values()):
        for mutation in generate_mutations(document):
            with pytest.raises(InvalidDocumentError):
                verify_document(genesis, mutation)


@pytest.mark.parametrize("key", ["certificate", "model_certificate"])
def test_certificate_needs_quorum_of_distinct_signers(adversarial_run: AdversarialRun, key: str) -> None:
    genesis = parse_genesis(adversarial_run.genesis_file.read_bytes())
    quorum = 2 * sum(member.is_full for member in genesis.members) // 3 + 1
    document = copy.deepcopy(adversarial_run.rounds[0])
    signatures = document[key]["signatures"]
    del signatures[quorum - 1 :]
    with pytest.raises(InvalidDocumentError, match=f"expected a quorum of {quorum}"):
        verify_document(genesis, document)
    signatures.append(signatures[0])
    with pytest.raises(InvalidDocumentError, match="is repeated"):
        verify_document(genesis, document)


def test_identical_messages_are_not_evidence(adversarial_run: AdversarialRun) -> None:
    genesis = parse_genesis(adversarial_run.genesis_file.read_bytes())
    for document in adversarial_run.evidence:
        key = "headers" if "headers" in document else "events"
        with pytest.raises(InvalidDocumentError, match="do not conflict"):
            verify_document(genesis, document | {key: 2 * document[key][:1]})


def test_command_agrees_with_go_verifier(adversarial_run: AdversarialRun, binary: Path, tmp_path: Path) -> None:
    genesis_file, document_file = tmp_path / "genesis.toml", tmp_path / "round.json"
    genesis_file.write_bytes(b"\xef\xbb\xbf" + adversarial_run.genesis_file.read_bytes().replace(b"\n", b"\r\n"))
    valid = json.dumps(adversarial_run.rounds[-1])
    repeated_key = valid.replace('"round":', '"round": 1, "round":', 1)
    for text, expected_code in ((valid, 0), (valid.replace('"banned"', '"missing"'), 1), (repeated_key, 1)):
        document_file.write_text(text)
        # -S removes site-packages: the checker needs only the standard library.
        for command in ([sys.executable, "-S", "-m", "jinhollow_verify"], [binary, "verify"]):
            assert subprocess.call([*command, "--genesis", genesis_file, document_file]) == expected_code


def test_reports_are_verified(binary: Path, tmp_path: Path) -> None:
    with run_scenario(binary, tmp_path, "labs = 4\nfull_nodes = 4\nrounds = 0") as nodes:
        client = nodes[0].create_client()
        client.get_model(1, wait=TIMEOUT_SECONDS)
        document = client.get_origin(1, 0)
    genesis = parse_genesis((tmp_path / "network" / "genesis.toml").read_bytes())
    assert document["tokens"] > 0 and document["training_loss"] > 0 and verify_document(genesis, document)
    for mutation in generate_mutations(document):
        with pytest.raises(InvalidDocumentError):
            verify_document(genesis, mutation)


def test_both_verifiers_check_fragment_hashes(binary: Path, tmp_path: Path) -> None:
    with run_scenario(binary, tmp_path, FRAGMENT_SCENARIO) as nodes:
        client = nodes[0].create_client()
        client.get_model(2, wait=TIMEOUT_SECONDS)
        previous, valid = client.get_round(1), client.get_round(2)
    hashes = valid["fragment_hashes"]
    assert len(hashes) == 3 and hashes != previous["fragment_hashes"]
    model_keys = ("model_hash", "aggregate_root", "model_certificate")
    without_hashes = {key: value for key, value in valid.items() if key != "fragment_hashes"}
    without_model = {key: value for key, value in without_hashes.items() if key != "standings"}
    without_model |= dict.fromkeys(model_keys)
    altered_lists = [
        *generate_mutations(hashes),
        *(hashes[::-1], hashes[:-1], [*hashes, hashes[0]], ["".join(hashes)], [], None),
        *(previous["fragment_hashes"], [valid["model_hash"]]),
    ]
    invalid_documents = [
        *(valid | {"fragment_hashes": altered} for altered in altered_lists),
        without_hashes,
        without_model | {"fragment_hashes": hashes},
        valid | {key: previous[key] for key in ("model_hash", "fragment_hashes")},
    ]
    genesis_file, document_file = tmp_path / "network" / "genesis.toml", tmp_path / "round.json"
    for documents, expected_code in (([valid, without_model], 0), (invalid_documents, 1)):
        for document in documents:
            document_file.write_text(json.dumps(document))
            for command in ([sys.executable, "-S", "-m", "jinhollow_verify"], [binary, "verify"]):
                code = subprocess.call([*command, "--genesis", genesis_file, document_file])
                assert code == expected_code, (command, document.get("fragment_hashes"))


@pytest.mark.parametrize("text", [b"", b"[]", b"\xff", 100_000 * b"["])
def test_malformed_json_is_invalid(text: bytes) -> None:
    with pytest.raises(InvalidDocumentError):
        parse_documents(text)


def test_rfc_8032_signature_is_valid_only_with_canonical_scalar() -> None:
    public_key = bytes.fromhex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a")
    commitment = bytes.fromhex("e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155")
    response = bytes.fromhex("5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b")
    unreduced = (int.from_bytes(response, "little") + ed25519.GROUP_ORDER).to_bytes(32, "little")

    assert ed25519.verify_signature(public_key, b"", commitment + response)
    assert not ed25519.verify_signature(public_key, b"x", commitment + response)
    assert not ed25519.verify_signature(public_key, b"", commitment + unreduced)


@pytest.mark.parametrize("y", [ed25519.FIELD_PRIME - 1, ed25519.FIELD_PRIME, 1 + 2**255])
def test_small_order_and_non_canonical_commitments_are_valid(y: int) -> None:
    # The base point is the public key of the secret scalar 1, and [8]R is the identity, so s = k.
    public_key, commitment = bytes([0x58] + 31 * [0x66]), y.to_bytes(32, "little")
    challenge = int.from_bytes(hashlib.sha512(commitment + public_key + b"message").digest(), "little")
    signature = commitment + (challenge % ed25519.GROUP_ORDER).to_bytes(32, "little")
    assert ed25519.verify_signature(public_key, b"message", signature)


def test_merkle_root_matches_certificate_transparency_vector() -> None:
    expected = "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77"
    assert compute_root([b"", b"\x00", b"\x10"]).hex() == expected


def test_repeat_is_verified_after_a_vote_for_version_4() -> None:
    directory = Path(__file__).parent / "version4"
    genesis = parse_genesis((directory / "genesis.toml").read_bytes())
    round_document, origin = json.loads((directory / "documents.json").read_text())
    verify_document(genesis, round_document)
    verify_document(genesis, origin)
    paid = {key: value for key, value in origin.items() if key != "repeat"}
    for mutation in (paid, origin | {"repeat": False}, origin | {"repeat": 1}):
        with pytest.raises(InvalidDocumentError):
            verify_document(genesis, mutation)

"""The checker's reading of files, against stored documents with a transition."""

import io
import json
import subprocess
import sys
from pathlib import Path

import pytest

from jinhollow_verify import InvalidDocumentError, parse_documents, parse_genesis, stream, verify_document

pytestmark = pytest.mark.quick
DIRECTORY = Path(__file__).parent / "version4"
GENESIS = parse_genesis((DIRECTORY / "genesis.toml").read_bytes())
TEXT = json.dumps(json.loads((DIRECTORY / "documents.json").read_text()))


def verify_bytes(data: bytes) -> list[str]:
    return list(stream.verify_file(GENESIS, io.BufferedReader(io.BytesIO(data))))


@pytest.mark.parametrize(("key", "expected_code"), [('"statement":', 0), ('"transitions":', 2)])
def test_only_verified_transitions_may_exceed_the_limit(tmp_path: Path, key: str, expected_code: int) -> None:
    # Whitespace stands for the signatures of many changes at 600 full nodes.
    document_file = tmp_path / "documents.json"
    document_file.write_text(TEXT.replace(key, (stream.MAX_CHARACTERS // TEXT.count(key)) * " " + key))
    command = [sys.executable, "-S", "-m", "jinhollow_verify", "--genesis", str(DIRECTORY / "genesis.toml")]
    assert subprocess.call([*command, document_file]) == expected_code


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("read_size", [1, 7, 1 << 18])
def test_stream_agrees_with_parsed_documents(monkeypatch: pytest.MonkeyPatch, encoding: str, read_size: int) -> None:
    monkeypatch.setattr(stream, "_MIN_READ_CHARACTERS", read_size)
    expected = [verify_document(GENESIS, document) for document in parse_documents(TEXT.encode())]
    assert verify_bytes(TEXT.encode(encoding)) == expected


@pytest.mark.parametrize(
    ("original", "replacement"),
    [
        ('"statement":', '"note": 1, "statement":'),
        ('"statement":', '"amendment": "", "statement":'),
        ('"transitions":', '"transitions": [], "transitions":'),
        ('"transitions": [', '"transitions": [{}, '),
        ('"transitions":', '"transitions"'),
        (', "transitions":', ' "transitions":'),
        ('"transitions":', '1: 1, "transitions":'),
    ],
)
def test_edited_document_is_invalid(original: str, replacement: str) -> None:
    with pytest.raises(InvalidDocumentError):
        verify_bytes(TEXT.replace(original, replacement, 1).encode())


def test_malformed_json_is_invalid() -> None:
    data = TEXT.encode()
    prefixes = [data[:length] for length in range(0, len(data), 199)]
    for malformed in (*prefixes, b"[]", b"\xff", b'{"a":' + 100_000 * b"[", data + b"[]", data[:-1] + b",]"):
        with pytest.raises(InvalidDocumentError):
            verify_bytes(malformed)


def test_config_digest_must_be_that_of_the_document_or_an_earlier_one(tmp_path: Path) -> None:
    document = json.loads(TEXT)[0]
    document_file = tmp_path / "round.json"
    document_file.write_text(json.dumps(document))
    command = [sys.executable, "-S", "-m", "jinhollow_verify", "--genesis", str(DIRECTORY / "genesis.toml")]
    for digest, expected_code in {document["config_digest"]: 0, GENESIS.digest.hex(): 0, 64 * "1": 1, "12": 2}.items():
        assert subprocess.call([*command, "--config-digest", digest, document_file]) == expected_code


@pytest.mark.parametrize("number", ["4.25", "1e5", "1.5e-07"])
def test_number_may_end_after_any_read(monkeypatch: pytest.MonkeyPatch, number: str) -> None:
    for read_size in range(1, len(number) + 1):
        monkeypatch.setattr(stream, "_MIN_READ_CHARACTERS", read_size)
        reader = stream._JSONReader(io.BufferedReader(io.BytesIO(f"{number}, 0".encode())))
        assert reader.read_value() == float(number)

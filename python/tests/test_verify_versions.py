"""The independent checker, against documents that release 0.2.0 wrote."""

import tarfile
from pathlib import Path

import pytest

from jinhollow_verify import InvalidDocumentError, parse_documents, parse_genesis, verify_document
from jinhollow_verify.ed25519 import verify_signature

pytestmark = pytest.mark.quick
STORED_NETWORK = Path(__file__).parents[2] / "cmd/jinhollow/testdata/network-0.2.0.tar.xz"


def read_stored_file(name: str) -> bytes:
    with tarfile.open(STORED_NETWORK) as archive:
        file = archive.extractfile(f"./{name}")
        assert file is not None
        return file.read()


@pytest.mark.parametrize(
    ("name", "expected"),
    [("evidence", "conflicting headers"), ("round-2", ", model "), ("round-last", "round 13"), ("origin", "banned")],
)
def test_documents_of_version_1_verify(name: str, expected: str) -> None:
    genesis = parse_genesis(read_stored_file("genesis.toml"))
    [document] = parse_documents(read_stored_file(f"expected/{name}.json"))
    assert expected in verify_document(genesis, document)
    for addition in ({"next_seed": 64 * "1"}, {"format_version": 2}):
        with pytest.raises(InvalidDocumentError):
            verify_document(genesis, document | addition)


def test_key_that_nodes_read_differently_is_refused() -> None:
    with pytest.raises(ValueError, match="'Full' is not in lower case"):
        parse_genesis(read_stored_file("genesis.toml").replace(b"full = true", b"Full = true", 1))


@pytest.mark.parametrize("public_key", ["01" + 62 * "0", 64 * "0", "ee" + 60 * "f" + "7f"])
def test_signature_under_a_key_of_small_order_is_refused(public_key: str) -> None:
    founded = parse_genesis(read_stored_file("genesis.toml"))
    text = read_stored_file("genesis.toml").replace(founded.members[0].public_key.hex().encode(), public_key.encode())
    forged = "01" + 126 * "0"  # R is the identity and s is 0.
    assert verify_signature(bytes.fromhex(public_key), b"any message", bytes.fromhex(forged))
    with pytest.raises(InvalidDocumentError, match="small order"):
        parse_genesis(text).check_signature(0, b"any message", forged)

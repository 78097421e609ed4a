"""The independent checker, against documents that earlier releases wrote."""

import tarfile
from pathlib import Path

import pytest

from jinhollow_verify import InvalidDocumentError, parse_documents, parse_genesis, verify_document
from jinhollow_verify.ed25519 import verify_signature

pytestmark = pytest.mark.quick
TESTDATA = Path(__file__).parents[2] / "cmd/jinhollow/testdata"


def read_stored_file(name: str, release: str = "0.2.0") -> bytes:
    with tarfile.open(TESTDATA / f"network-{release}.tar.xz") as archive:
        file = archive.extractfile(f"./{name}")
        assert file is not None
        return file.read()


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0.dev0", "0.4.0", "0.5.0"])
@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("evidence", "conflicting headers"),
        ("round-2", ", model "),
        ("round-last", ", model "),
        ("origin", "participant 4"),
    ],
)
def test_documents_of_earlier_versions_verify(release: str, name: str, expected: str) -> None:
    genesis = parse_genesis(read_stored_file("genesis.toml", release))
    [document] = parse_documents(read_stored_file(f"expected/{name}.json", release))
    assert expected in verify_document(genesis, document)
    period_state = {"exponent": int("next_period_state" in document), "cooldown": 0}  # Version 5 has one of exponent 0.
    other_version = document["format_version"] + 1
    for addition in ({"next_seed": 64 * "1"}, {"next_period_state": period_state}, {"format_version": other_version}):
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

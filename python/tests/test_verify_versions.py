"""The independent checker, against documents that release 0.2.0 wrote."""

import tarfile
from pathlib import Path

import pytest

from jinhollow_verify import InvalidDocumentError, parse_documents, parse_genesis, verify_document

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

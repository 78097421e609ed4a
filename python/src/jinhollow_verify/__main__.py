"""Check saved documents offline. Exit 0 if all are valid, 1 if one is not, and 2 for an input error."""

import argparse
import sys
from pathlib import Path

from jinhollow_verify import InvalidDocumentError, parse_genesis
from jinhollow_verify.encoding import decode_hex
from jinhollow_verify.stream import InputTooLargeError, verify_file


def read_file(path: Path, max_bytes: int) -> bytes:
    with path.open("rb") as file:
        data = file.read(max_bytes + 1)
    if len(data) > max_bytes:
        raise ValueError(f"{path} exceeds the limit of {max_bytes} bytes")
    return data


def parse_digest(text: str) -> bytes:
    return decode_hex(text.lower(), "--config-digest")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m jinhollow_verify", description=__doc__)
    parser.add_argument("--genesis", type=Path, required=True, help="the network's genesis.toml")
    parser.add_argument(
        "--config-digest",
        type=parse_digest,
        help="refuse a document from before this config, which a replaced key or a former quorum could have signed",
    )
    parser.add_argument("document", type=Path, help="a JSON file with one document or a list of documents")
    arguments = parser.parse_args()
    try:
        config = parse_genesis(read_file(arguments.genesis, max_bytes=16 << 20))
    except (OSError, ValueError) as error:
        parser.error(str(error))
    try:
        with arguments.document.open("rb") as file:
            for summary in verify_file(config, file, arguments.config_digest):
                print("valid:", summary)
    except (OSError, InputTooLargeError) as error:
        parser.error(str(error))
    except InvalidDocumentError as error:
        print("invalid:", error)
        return 1
    return 0


sys.exit(main())

"""Verification of a file whose transitions need not fit into memory."""

import io
import json
import re
from collections.abc import Iterator
from typing import Any

from jinhollow_verify.config import Config
from jinhollow_verify.documents import build_object, verify_document, verify_transition
from jinhollow_verify.encoding import InvalidDocumentError, require

# Verified transitions with an amendment do not count, because none is valid twice in one document.
MAX_CHARACTERS = 64 << 20
_MIN_READ_CHARACTERS = 1 << 18
_WHITESPACE = re.compile(r"[ \t\n\r]*")


class InputTooLargeError(Exception):
    """A file exceeds MAX_CHARACTERS."""


class _JSONReader:
    def __init__(self, file: io.BufferedReader) -> None:
        self.remaining_count = MAX_CHARACTERS
        self._file = io.TextIOWrapper(file, encoding=json.detect_encoding(file.peek(4)[:4]), newline="")
        self._decoder = json.JSONDecoder(object_pairs_hook=build_object)
        self._buffer, self._index, self._discarded_count = "", 0, 0

    def get_offset(self) -> int:
        return self._discarded_count + self._index

    def _extend_buffer(self) -> bool:
        """Read more characters, and return whether there were any."""
        count = max(_MIN_READ_CHARACTERS, len(self._buffer) - self._index)
        try:
            text = self._file.read(max(min(count, self.remaining_count), 1))
        except UnicodeError as error:
            raise InvalidDocumentError(f"malformed JSON: {error}") from error
        self.remaining_count -= len(text)
        if self.remaining_count < 0:
            raise InputTooLargeError(f"the input exceeds {MAX_CHARACTERS} characters beside its verified transitions")
        if text:
            self._buffer, self._index, self._discarded_count = self._buffer[self._index :] + text, 0, self.get_offset()
        return bool(text)

    def peek_character(self) -> str:
        """Skip whitespace, and return the next character, or an empty string at the end of the file."""
        while True:
            if match := _WHITESPACE.match(self._buffer, self._index):
                self._index = match.end()
            if self._index < len(self._buffer) or not self._extend_buffer():
                return self._buffer[self._index : self._index + 1]

    def skip_character(self, expected: str) -> None:
        require(self.peek_character() == expected, f"malformed JSON: expected {expected!r} at {self.get_offset()}")
        self._index += 1

    def read_value(self) -> Any:
        self.peek_character()
        while True:
            try:
                value, end = self._decoder.raw_decode(self._buffer, self._index)
            except (ValueError, RecursionError) as error:
                if not isinstance(error, json.JSONDecodeError) or not self._extend_buffer():
                    raise InvalidDocumentError(f"malformed JSON: {error}") from error
            else:
                # A number may continue beyond the buffer, also after a final "." or "e-".
                if end + len("e-") < len(self._buffer) or not self._extend_buffer():
                    self._index = end
                    return value

    def iterate_elements(self, opening: str, closing: str) -> Iterator[None]:
        """Yield before each element of a list or object, which the caller then reads."""
        self.skip_character(opening)
        if self.peek_character() != closing:
            yield
            while self.peek_character() != closing:
                self.skip_character(",")
                yield
        self.skip_character(closing)


def verify_file(genesis: Config, file: io.BufferedReader, config_digest: bytes | None = None) -> Iterator[str]:
    """Yield the result of `verify_document` for the file's only document, or for each of its non-empty list.

    With `config_digest`, that config must be each document's own or precede it.
    Raises InvalidDocumentError or InputTooLargeError.
    """
    reader = _JSONReader(file)
    if reader.peek_character() == "[":
        is_empty = True
        for _ in reader.iterate_elements("[", "]"):
            is_empty = False
            yield _verify_next_document(genesis, reader, config_digest or genesis.digest)
        require(not is_empty, "the list has no documents")
    else:
        yield _verify_next_document(genesis, reader, config_digest or genesis.digest)
    require(not reader.peek_character(), "malformed JSON: data follows the value")


def _verify_next_document(genesis: Config, reader: _JSONReader, config_digest: bytes) -> str:
    # The document keeps only its last transition, which has the highest format version. base_config governs that one.
    pairs: list[tuple[str, Any]] = []
    config = base_config = genesis
    has_config = config.digest == config_digest
    for _ in reader.iterate_elements("{", "}"):
        require(reader.peek_character() == '"', f"malformed JSON: expected a key at {reader.get_offset()}")
        key = reader.read_value()
        reader.skip_character(":")
        value: Any = []
        if key == "transitions":
            for _ in reader.iterate_elements("[", "]"):
                start_offset = reader.get_offset()
                value = [reader.read_value()]
                base_config, config = config, verify_transition(config, value[0])
                has_config = has_config or config.digest == config_digest
                if value[0].get("amendment"):
                    reader.remaining_count += reader.get_offset() - start_offset
        else:
            value = reader.read_value()
        pairs.append((key, value))
    require(has_config, f"the config {config.digest.hex()} neither is nor follows config {config_digest.hex()}")
    return verify_document(base_config, build_object(pairs))

"""Rosters: the genesis file, amendments and certificates."""

import codecs
import tomllib
from dataclasses import dataclass, replace
from typing import Any

from jinhollow_verify.ed25519 import is_valid_public_key, verify_signature
from jinhollow_verify.encoding import (
    InvalidDocumentError,
    check_keys,
    check_list,
    compute_hash,
    decode_hex,
    encode_integer,
    encode_prefix,
    require,
)

_FORMAT_VERSIONS = {1: 1, 2: 2, 3: 2, 4: 2, 5: 3, 6: 3}
"""The version of the decision statement's layout, by protocol version."""


@dataclass(frozen=True)
class Member:
    public_key: bytes
    is_full: bool
    is_removed: bool = False


@dataclass(frozen=True)
class Config:
    """The roster in force from `first_round`. Of the settings, only two affect a check."""

    network_id: bytes
    digest: bytes
    first_round: int
    members: tuple[Member, ...]
    protocol_version: int
    fragment_count: int = 1

    @property
    def format_version(self) -> int:
        """The version of the decision statement's layout."""
        return _FORMAT_VERSIONS[self.protocol_version]

    def get_member(self, participant: Any) -> Member:
        """Return a member that is not removed."""
        is_valid = type(participant) is int and 0 <= participant < len(self.members)
        require(is_valid and not self.members[participant].is_removed, f"participant {participant!r} is not a member")
        member: Member = self.members[participant]
        return member

    def check_signature(self, participant: Any, message: bytes, signature: Any) -> None:
        public_key = self.get_member(participant).public_key
        require(is_valid_public_key(public_key), f"the key of participant {participant} is invalid or has small order")
        is_valid = verify_signature(public_key, message, decode_hex(signature, "signature", 64))
        require(is_valid, f"the signature of participant {participant} is invalid")

    def check_certificate(self, certificate: Any, name: str, message: bytes) -> None:
        check_keys(certificate, name, ["signatures"])
        signers = set()
        for entry in check_list(certificate["signatures"], f"{name}.signatures"):
            check_keys(entry, f"an element of {name}.signatures", ["signer", "signature"])
            signer = entry["signer"]
            require(self.get_member(signer).is_full, f"signer {signer} of {name} is not a full node")
            require(signer not in signers, f"signer {signer} of {name} is repeated")
            self.check_signature(signer, message, entry["signature"])
            signers.add(signer)
        quorum = 2 * sum(member.is_full and not member.is_removed for member in self.members) // 3 + 1
        require(len(signers) >= quorum, f"{name} has {len(signers)} signers, expected a quorum of {quorum}")

    def apply_amendment(self, text: Any, round_number: int, expected_digest: bytes) -> "Config":
        """Return the config after round `round_number` agreed on the amendment `text`."""
        require(isinstance(text, str), "amendment is not a string")
        if not text:
            require(self.digest == expected_digest, "next_config_digest needs an amendment")
            return self
        encoded = text.encode(errors="surrogatepass")
        digest = compute_hash(
            encode_prefix("config", self.network_id)
            + self.digest
            + encode_integer(round_number + 1, "the round after an amendment", 8)
            + encode_integer(len(encoded), "the length of amendment", 4)
            + encoded
        )
        # The text is parsed only once it is known to be the one that a quorum certified.
        require(digest == expected_digest, "amendment does not give next_config_digest")
        try:
            amendment = _parse_toml(encoded)
            members = _amend_members(list(self.members), amendment)
            version = _get_protocol_version(amendment, self.protocol_version)
        except (AttributeError, LookupError, TypeError, ValueError) as error:
            raise InvalidDocumentError(f"amendment is malformed: {error!r}") from error
        return replace(
            self, digest=digest, first_round=round_number + 1, members=tuple(members), protocol_version=version
        )


def _amend_members(members: list[Member], amendment: dict[str, Any]) -> list[Member]:
    for participant in amendment.get("remove", []):
        members[participant] = replace(members[participant], is_removed=True)
    for participant in amendment.get("demote", []):
        members[participant] = replace(members[participant], is_full=False)
    for entry in amendment.get("promote", []):
        members[entry["participant"]] = replace(members[entry["participant"]], is_full=True)
    for entry in amendment.get("replace_key", []):
        public_key = decode_hex(entry["public_key"].lower(), "public_key")
        members[entry["participant"]] = replace(members[entry["participant"]], public_key=public_key)
    return members + [_parse_member(entry) for entry in amendment.get("add", [])]


def _parse_member(entry: dict[str, Any]) -> Member:
    return Member(decode_hex(entry.get("public_key", "").lower(), "public_key"), entry.get("full", False))


def _normalize_text(text: bytes) -> bytes:
    return text.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n").rstrip(b" \t\r\n") + b"\n"


def _check_key_case(value: Any) -> None:
    """Nodes of protocol version 1 matched keys in any case, so they read a key such as `Remove` differently."""
    if isinstance(value, dict):
        for key in value:
            require(key.isascii() and key.islower(), f"the key {key!r} is not in lower case")
        value = list(value.values())
    if isinstance(value, list):
        for element in value:
            _check_key_case(element)


def _parse_toml(text: bytes) -> dict[str, Any]:
    document = tomllib.loads(_normalize_text(text).decode())
    _check_key_case(document)
    return document


def _get_protocol_version(document: dict[str, Any], previous_version: int) -> int:
    version: int = document.get("settings", {}).get("protocol_version", previous_version)
    versions = range(previous_version, max(_FORMAT_VERSIONS) + 1)
    require(version in versions, f"protocol_version is {version!r}, expected {versions[0]} to {versions[-1]}")
    return version


def parse_genesis(text: bytes) -> Config:
    """Return the config of round 1. Raises ValueError if `text` is not a genesis file."""
    document = _parse_toml(text)
    if document.get("format_version") != 1 or not document.get("member"):
        raise ValueError("the genesis file needs format_version = 1 and [[member]] tables")
    network_id = compute_hash(_normalize_text(text))
    members = tuple(_parse_member(entry) for entry in document["member"])
    fragment_count = document.get("settings", {}).get("fragment_count") or 1
    return Config(network_id, network_id, 1, members, _get_protocol_version(document, 1), fragment_count)

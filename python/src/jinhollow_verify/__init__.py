"""An independent checker of Jinhollow's round, origin and evidence documents.

It implements docs/internals/protocol.md with the standard library alone, and shares no code with the node.
"""

from jinhollow_verify.config import Config, parse_genesis
from jinhollow_verify.documents import parse_documents, verify_document
from jinhollow_verify.encoding import InvalidDocumentError

__all__ = ["Config", "InvalidDocumentError", "parse_documents", "parse_genesis", "verify_document"]

# Commands read a zero-padded number as octal

Status: fixed

**Found by** a model-run tester of the operator's tools.

**How it showed.** `roster propose --remove 010` approved the removal of lab 8, and `model pin 020` pinned round 16. Both exited 0.

**Cause.** The command-line library parses integers with base 0.

**Fix.** One mapper for every integer kind removes the padding first, also in lists and maps.

**Test.** `TestZeroPaddedRoundsAreDecimal`.

# Peers dial a lab's former address for good after a new key

Status: fixed

**Found by** a model-run tester of follow-up fixes.

**Symptom.** After a moved lab had lost its host and returned to its roster address with a new key, half of all dials still went to the former
address.

**Cause.** [The hints](bug-key-rotation-voids-addresses.md) end with a new record, and a node signed one only if it held the hint itself. An empty
disk has none.

**Fix.** Every key that has replaced another signs a record. It costs one record per replaced key.

**Test.** `TestNewKeyOnAnEmptyDiskEndsTheDialsOfTheFormerAddress`.

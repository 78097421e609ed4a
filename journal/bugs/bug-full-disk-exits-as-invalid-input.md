# `init` reported a full disk as invalid input

Status: fixed

**Found by** a model-run tester of disk errors.

**Symptom.** On ENOSPC `init` exited with 2 instead of 1.

**Cause.** The commands mark every error of a file that an argument names as an input error.

**Fix.** In every command, an error that wraps ENOSPC, EDQUOT, EFBIG, EIO, EMFILE, ENFILE or ENOMEM gives exit code 1.

**Test.** `TestSystemFailureIsNotAnInputError` fails without the fix.

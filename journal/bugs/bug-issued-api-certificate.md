# An API certificate from an authority breaks the local clients

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** The trainer after `--` failed with an issued certificate, or one with only a host name. After a renewal, `jinhollow status` failed.

**Cause.** The local clients trust the node's own certificate, which Python before 3.13 accepts only if it is self-signed. They dialed the listen address, and everyone read the files once.

**Fix.** The client allows a partial chain, and reads the file again once it changes. The local URL has a name of the certificate. The node reads both files at each handshake.

**Test.** `test_trainer_trusts_an_issued_and_renewed_certificate`.

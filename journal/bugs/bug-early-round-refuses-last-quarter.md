# An early round refused a lab that restarted in the last quarter of its upload

Status: fixed

**Found by** a model-run tester of the upload fixes.

**How it showed.** A light lab with the recommended uplink published last, was killed 4.5 s into an upload of 6.2 s, and was down for 8 s.
Its update was `rejected` 90 s before the deadline.

**Cause.** An early round gave 16 s for a restart only to a lab without a key, and a lab whose header closes the round has revealed its key.
The wait until the deadline covers the last quarter only of a slow upload.

**Fix.** An update with a key gets the 16 s too.

**Failed attempt.** With the 16 s only at nodes that lack pieces of their own, two of four nodes still refused the update in one of three rounds.

**Cost.** A lab that withholds the end of its payload holds an early round for 16 s, but not beyond the deadline.

**Test.** `TestEarlyRoundWaitsForARestartInTheLastQuarterOfAnUpload`.

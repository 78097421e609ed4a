# A repeated SIGTERM lost the last update of a job

Status: fixed

- **Found by:** an independent test of `jinhollow node -- TRAINER`.
- **How it showed:** A SIGTERM after the trainer's exit stopped the node before it had delivered the update. Slurm sends one at the end of `GraceTime`.
- **Cause:** Repeated signals were ignored only while the trainer ran.
- **Fix:** With a trainer, only SIGINT counts as the second signal.
- **Test:** `test_job_starts_with_empty_disk_and_keeps_update_when_preempted` in `python/tests/test_deployment.py`.

# The ranks' Gloo group ignored the job's timeout and network interface

Status: fixed

- **Found by:** a model-run trial of 0.4.0.
- **How it showed:** While rank 0 retried a node, the others died after 30 minutes. By reading, an NCCL job on several Debian hosts would connect Gloo to 127.0.1.1.
- **Cause:** The group had Gloo's defaults.
- **Fix:** It takes the job's timeout and NCCL's interface, and rank 0 sends heartbeats during a long call. No job on several hosts has run.
- **Test:** `test_call_on_leader_outlasts_timeout_of_job` and `test_interfaces_follow_nccl_setting` in `python/tests/test_rank_failures.py`.

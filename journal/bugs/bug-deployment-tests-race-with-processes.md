# The tests of deployment raced with short-lived processes

Status: fixed

- **Found by:** a run of all Python tests in six workers on six cores, beside twelve busy loops.
- **How it showed:** `test_trainer_ends_with_its_node[timeout]` found three processes where it expected the node and its trainer.
- **Cause:** The test, not the node. The trainer announced its start with `touch`, which could still be running.
- **Three more races,** found by reading and not observed: a thread could exit while its entry in `/proc` was being read; the nodes of the tests of deployment and TLS bound
  ephemeral ports seconds after the test had released them; and `test_trainer_waits_when_its_key_is_replaced` slept for 1 s instead of waiting for a log message.
- **Fix:** The shell creates the file itself, a missing entry is skipped, the ports are leased as `localnet` does, and the test waits for the message.
- **What found nothing more:** delays of up to 0.5 s around requests, with a switch interval of 0.1 ms; and stalls of the whole interpreter for 1 to 2 s, about every 7 s.
  The longest garbage collection that was measured inside a test took 0.8 s.

# Two labs trained the same shard after a roster change

Status: fixed

- **Found by:** a model-run trial of 0.4.0.
- **How it showed:** After lab 1 left and lab 4 joined, labs 3 and 4 both had `Shard(3, 4)`.
- **Cause:** The examples read the shard once.
- **Fix:** `RoundDataset` [divides the data in each round](../client-data-and-schedule.md). A loop that keeps an outdated result of `select_items` raises before it publishes.
- **Test:** `test_labs_stay_disjoint_through_removal_and_restart`, `test_shard_from_before_an_added_lab_is_not_published` and `test_update_from_outdated_shard_is_not_published` in `python/tests/test_dataset.py`.

# Carried work is clipped to the size of one round's work

Status: open

- **Found by:** a model-run tester of the clients.
- **How it showed:** Two of seven labs trained through four rounds that did not move the model. When two more labs started, 19% of that work entered the model.
- **Cause:** The aggregate clips every update to the norm that over a third of the weight reaches.
- **Attempts:** [Late starters no longer publish almost empty updates](bug-late-starters-discard-carried-work.md), which had clipped it to nothing. Carrying the part that clipping removed was not tried.
- **Test:** `test_most_carried_work_enters_the_model`, expected to fail.

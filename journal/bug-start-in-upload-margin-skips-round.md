# A trainer that starts in the upload margin skips the round even on a fast link

Status: open

- **Found by:** a model-run check of the fix for [late updates on a slow link](bug-slow-link-loses-update.md).
- **How it showed:** A lab whose first step follows its publish time defers its update, although the upload could have been timely. It keeps its steps.
- **Cause:** The link's rate is unknown before the first upload.
- **Tried:** Training into the margin. It was reverted, because it lost the first update on a slow link.
- **Test:** `test_first_update_uses_upload_margin_for_training`, an expected failure in `python/tests/test_short_updates.py`.

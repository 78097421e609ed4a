# Lightning's `16-mixed` reported the loss times its scale

Status: fixed

- **Found by:** a model-run trial of 0.4.0.
- **How it showed:** The status page showed 24,329 for a loss of 0.371.
- **Cause:** `on_before_backward` gets the scaled loss.
- **Fix:** The callback divides by the scale, on the device.
- **Test:** `test_lightning_records_loss_without_scale` in `python/tests/test_frameworks.py`.

# `import jinhollow` failed with only the declared dependencies

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** `ModuleNotFoundError` for `packaging`, with safetensors 0.7.0.
- **Cause:** `safetensors.torch` imports it in that release, and only the `torch` extra of safetensors requires it.
- **Fix:** The package depends on `safetensors[torch]`.
- **Test:** `test_dependencies_include_torch_extra_of_safetensors` in `python/tests/test_packaging.py`. It checks only the declaration, because the test environment has safetensors 0.8.0.

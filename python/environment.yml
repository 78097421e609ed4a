# The test environment that test.sh creates under ../.tools/python.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - pytorch-cpu
  - numpy
  - safetensors
  - transformers
  - accelerate
  - lightning
  - peft
  - pytest
  - pytest-xdist
  - ruff
  - mypy
  - hatchling
  - python-build
  - pip
  - pyyaml
  - types-pyyaml
  - jsonschema
  - openapi-spec-validator

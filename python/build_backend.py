"""Makes `pip install ./python` build the package of the repository's root."""

import os
from pathlib import Path

from hatchling.build import *

os.chdir(Path(__file__).resolve().parents[1])

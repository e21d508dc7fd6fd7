"""As 242_new_tuples_fill_most_of_the_disks.py, but the tuples take only a third of the disks.
The logs have room for that much, so a program could avoid this loss. The amount is near the
most that is repaired, and the case has been seen to pass."""

import os
import runpy
from pathlib import Path

if not os.environ.get("CONTROL"):
    os.environ.setdefault("MIB", "400")
runpy.run_path(str(Path(__file__).with_name("242_new_tuples_fill_most_of_the_disks.py")))

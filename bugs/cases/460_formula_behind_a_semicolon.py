"""docs/reference/files.md: exported text gets an apostrophe "so that a spreadsheet does not run it". A spreadsheet that splits at semicolons
ignores quotes that open in the middle of its cell, so text with a formula behind a semicolon or a line break is run.
Python's csv module splits as LibreOffice 7.4 was seen to. CONTROL=1 has the formula only at the start of the text."""

import csv
import io
import os

from harness.cluster import Cluster, verdict

texts = ["=1+1"] if os.environ.get("CONTROL") else ["=1+1", "x;=2+2;y", "x\n=3+3;y"]
with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["result", text] for text in texts])
    r = c.cli("export", '("result", ?string)')
    assert r.returncode == 0, r.stderr
cells = [cell for row in csv.reader(io.StringIO(r.stdout), delimiter=";") for cell in row]
formulas = [cell for cell in cells if cell.startswith("=")]
verdict(not formulas, f"split at semicolons, the export has the formulas {formulas}")

"""`load` leaves out a header, or asks about a first row that could be one (docs/files.md). These
headers have a usual or likely name beside an abbreviation, above a column in which some cells are
spelled like molecules, such as the allele C. CONTROL=1 spells the second name out."""

import os

from harness.cluster import Cluster, verdict

TABLES = [
    ("gene", "SNP", "variant", "TP53,A\nEGFR,G\nBRCA1,T\nKRAS,C\nMYC,G\n"),
    ("name", "BBB", "permeable", "diazepam,P\natenolol,N\ncaffeine,P\ndopamine,N\n"),
    ("compound", "CNS", "grade", "aspirin,A\ncaffeine,B\nibuprofen,C\n"),
    ("drug", "CNS", "gene", "erlotinib,EGFR\nsotorasib,KRAS\ncurcumin,FOS\nalectinib,ALK\n"),
]

with Cluster(nodes=1, shards=1) as c:
    junk = []
    for n, (first, short, spelled, rows) in enumerate(TABLES):
        header, path = f"{first},{spelled if os.environ.get('CONTROL') else short}", c.dir / "t.csv"
        path.write_text(f"{header}\n{rows}")
        c.cli("load", path, "--as", f"job{n}")
        if c.cli("rdp", f'("job{n}", "{first}", ?)').returncode == 0:
            junk.append(header)
    verdict(not junk, f"{len(junk)} of {len(TABLES)} headers became jobs: {junk}")

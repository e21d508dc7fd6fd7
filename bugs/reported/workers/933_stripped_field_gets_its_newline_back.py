""" "A line's meaning depends only on that line, its job and the flags" (C32). The jobs here were written from the lines of a file, and still end
with their newlines. The script cleans each, and prints the clean text twice, between tabs. Both results must be stored as they were printed,
or the try must fail. With CONTROL=1 the jobs end with a space, which the script strips in the same way."""

from common import *

with Cluster(shards=4) as c:
    out(c, [["job", i, "CCO" + (" " if CONTROL else "\n")] for i in range(5)])
    script = write(
        c,
        "clean.sh",
        '#!/bin/sh\nsmiles=$(echo $3)\nprintf "copy\\t%s\\t%s\\n" "$2" "$smiles"\nprintf "clean\\t%s\\t%s\\n" "$2" "$smiles"\n',
    )
    print(c.cli("work", '("job", ?int, ?string)', "--until-done", "--", script).stdout)
    results = scan(c, '("copy", ?int, ?string)') + scan(c, '("clean", ?int, ?string)')
wrong = [r for r in results if r[2] != "CCO"]
verdict(
    not wrong,
    f"{len(wrong)} of {len(results)} stored results differ from what was printed {wrong[:1]}",
)

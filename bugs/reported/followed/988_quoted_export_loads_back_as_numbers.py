"""An export loads back as the same tuples (C91). Here every cell of the file is in quotes, since the name starts with `@` and the other field is
text that looks like a number. CONTROL=1 uses a plain name."""

from common import *

with Cluster(shards=4) as c:
    name = "hit" if CONTROL else "@hit"
    tuples = [[name, str(n)] for n in (2244, 702, 5090)]
    c.http().must("out", tuples=tuples)
    must(c, "export", f'("{name}", ?string)', "-o", c.dir / "hits.csv")
    must(c, "space", "create", "copy")
    must(c, "load", c.dir / "hits.csv", "--space", "copy")
    back = scan(c, "(?, ?)", "--space", "copy")
verdict(back == tuples, f"{tuples} came back as {back}")

"""Bags that differ only by int against float should be one bag to pauses, as they are to caps. A paused and ordered bag of sums gets
its first float. It must stay paused and ordered. With CONTROL=1 the result is an int."""

from common import *

SUMS = '("sum", ?string, ?int)'
with Cluster(nodes=1, shards=4) as c:
    h, number = c.http(), 1 if CONTROL else 0.5
    h.must("out", tuples=[["sum", "a", 1], ["job", 1]])
    c.cli("pause", SUMS)
    c.cli("bag", "set", SUMS, "--ordered")
    script = f"""echo '("sum", "a", {number})'"""
    c.cli("work", '("job", ?int)', "--until-done", "--add", "sum:2", "--", "sh", "-c", script)
    kind = {"any": type(number).__name__}
    width = h.must("bag", pattern=["sum", {"any": "string"}, kind])["width"]
    job = h.post("claim", pattern=["sum", ANY, ANY], timeout_ms=1000)[1].get("tuple")
    verdict(not job and width == "ordered", f"the sums' bag is {width}, and a claim got {job}")

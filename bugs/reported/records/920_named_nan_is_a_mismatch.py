"""Any process can repeat a named request, and NaN equals NaN. Python writes a result whose score is missing, and takes another by its value.
HTTP and the command line then repeat both with the same arguments. With CONTROL=1 the score is -7.5."""

from lib import *
import shardline

text = "-7.5" if os.environ.get("CONTROL") else "nan"
with Cluster(shards=4) as c:
    h, space, score = c.http(), shardline.connect(c.addrs[1]), float(text)
    as_json = {"float": "nan"} if score != score else score
    space.out("result", 1, score, id="write")
    space.take("result", 1, score, id="take")
    repeats = {
        "HTTP out": h.post("out", tuple=["result", 1, as_json], id="write")[0] == 200,
        "HTTP in": h.post("in", pattern=["result", 1, as_json], id="take", timeout_ms=2000)[0]
        == 200,
        "shardline out": c.cli("out", f'("result", 1, {text})', "--id", "write").returncode == 0,
        "shardline in": c.cli(
            "in", f'("result", 1, {text})', "--id", "take", "--timeout", "2s"
        ).returncode
        == 0,
    }
    refused, left = (
        [name for name, ok in repeats.items() if not ok],
        space.count("result", int, float).waiting,
    )
    verdict(
        not refused and left == 0,
        f"{len(refused)} of 4 repeats were refused {refused}, and {left} tuples are left",
    )

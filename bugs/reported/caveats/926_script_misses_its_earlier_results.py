"""A worker with one slot runs one program after another, so each program finds the results of the ones before it, as in release 0.3.
This script skips molecules that already have a result, and asks over HTTP. Each of ten molecules is listed three times.
With CONTROL=1 the worker has `--ahead 0`. With OLD=1 everything is release 0.3, with its default flags."""

from lib import *

program = os.environ["SHARDLINE_03_BIN"] if os.environ.get("OLD") else BIN
with Cluster(bins={i: program for i in range(3)}) as c:
    (c.dir / "job.py").write_text(f"""
import http.client, json, sys
node = http.client.HTTPConnection({c.addrs[0]!r})
node.request("POST", "/v1/spaces/default/rdp", json.dumps({{"pattern": ["result", sys.argv[3]]}}))
if json.load(node.getresponse())["tuple"] is None: print(json.dumps(["result", sys.argv[3]]))
""")
    h = c.http()
    h.must("out", tuples=[["job", n, f"molecule{n // 3}"] for n in range(30)])
    flags = ["--ahead", "0"] if os.environ.get("CONTROL") else []
    r = subprocess.run(
        [
            program,
            "work",
            '("job", ?int, ?string)',
            "--until-done",
            *flags,
            "--",
            sys.executable,
            c.dir / "job.py",
        ],
        env=c.env,
        timeout=100,
    )
    results = h.must("count", pattern=["result", STRING])["waiting"]
    verdict(
        results == 10, f"the worker exited with {r.returncode}; 10 molecules have {results} results"
    )

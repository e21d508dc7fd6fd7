""" "A worker whose link is cut keeps its finished work for about four minutes", and no outage "costs a job a try"
(docs/reference/workers.md). That must hold for a worker with --time-limit, which the manual tells everyone to give. Four jobs succeed
just after the link is cut, and it returns after 90 s. With CONTROL=1 there is no time limit. Needs nft."""

from lib import *

with Cluster(nodes=1, shards=4) as c:
    c.http().must("out", tuples=[["job", n] for n in range(20)])
    limit = [] if os.environ.get("CONTROL") else ["--time-limit", "10s"]
    script = f"""echo $2,$SHARDLINE_FAILURES >> {c.dir}/runs; until test -e {c.dir}/cut; do sleep 0.05; done; printf 'result\\t%s\\n' $2"""
    (c.dir / "runs").touch()
    runs = lambda: (c.dir / "runs").read_text().split()
    worker = c.spawn(
        "work", '("job", ?int)', "--jobs", 4, "--until-done", *limit, "--", "sh", "-c", script, "sh"
    )
    assert any(time.sleep(0.05) or len(runs()) == 4 for _ in range(400))
    port = c.addrs[0].split(":")[1]
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table ip cut {{\n chain in {{\n type filter hook input priority 0;\n tcp sport {port} drop\n tcp dport {port} drop\n }}\n}}\n",
    )
    try:
        (c.dir / "cut").touch()
        time.sleep(90)
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "cut"])
    code = worker.wait(60)
    verdict(
        len(runs()) == 20,
        f"the worker exited with {code}; {len(runs()) - 20} of 4 finished jobs ran again, {sum(not r.endswith(',0') for r in runs())} of them with a try less",
    )

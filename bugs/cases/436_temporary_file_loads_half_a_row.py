"""`load` makes no job of a row that is cut short (bug 226; the fix of 408 brought this back). A
thread writes rows to a NamedTemporaryFile all the time, in pieces, as a download arrives, while
`space.load` loads it. Every score is 123456. CONTROL=1 uses an ordinary file."""

import os
import tempfile
import threading
import time

from harness.cluster import INT, Cluster, say, verdict

import shardline

with Cluster(nodes=1, shards=1) as c:
    space, cut = shardline.connect(c.addrs[0]), []
    for n in range(5):
        file = (
            open(c.dir / f"{n}.csv", "w")
            if os.environ.get("CONTROL")
            else tempfile.NamedTemporaryFile("w", suffix=".csv", dir=c.dir)
        )
        file.write("id,score\n0,123456\n")
        file.flush()
        stop = threading.Event()

        def write():
            while not stop.is_set():
                file.write("1,1234")
                time.sleep(0.005)
                file.write("56\n")

        writer = threading.Thread(target=write)
        writer.start()
        time.sleep(0.1)
        try:
            space.load(file.name, name=f"job{n}")
        except shardline.ShardlineError as e:
            say(e)
        stop.set()
        writer.join()
        file.close()
        cut += [
            t
            for t in c.http().must("scan", pattern=[f"job{n}", INT, INT])["tuples"]
            if t[2] != 123456
        ]
    space.close()
    verdict(not cut, f"{len(cut)} of 5 loads made a job of half a row: {cut[:1]}")

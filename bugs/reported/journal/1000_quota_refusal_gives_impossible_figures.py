"""A quota's refusal gives the space's size and its quota. Writers keep a space of 100 KiB full, while its quota is raised to 1 TiB and lowered again.
No refusal may blame the quota of 1 TiB. With CONTROL=1 the quota stays as it is."""

from placed import *

with Cluster(nodes=3, shards=4) as c:
    quota = lambda size: c.http().call("PATCH", "/v1/spaces/default", {"max_bytes": size})
    quota(100 << 10)
    messages, end = [], time.time() + 15

    def act(i):
        h = c.http(i)
        while time.time() < end:
            if i == 0:
                quota(100 << 10)
                time.sleep(0.1)
                CONTROL or quota(1 << 40)
            elif (answer := h.post("out", tuple=[f"result{i}", "x" * 1000]))[0] == 429:
                messages.append(answer[1]["error"]["message"])

    threads(13, act)
    wrong = [m for m in messages if "TiB" in m]
    verdict(
        messages and not wrong,
        f"{len(wrong)} of {len(messages)} refusals blamed the raised quota {wrong[:1]}",
    )

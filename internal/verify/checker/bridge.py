"""Makes the checker's requests through the Python library. Each line in is a request in HTTP's form, and each line out a reply in HTTP's form."""

import json
import logging
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import shardline

logging.disable(logging.WARNING)
client, printing = shardline.connect(timeout=120), threading.Lock()


def field(f):
    if not isinstance(f, dict):
        return f
    if "field" in f:
        return shardline.field(f["field"])
    kind = {"int": int, "string": str, "any": ...}[f["any"]]
    return shardline.where(kind, **{k: v for k, v in f.items() if k != "any"}) if len(f) > 1 else kind


def pattern(fields):
    return [field(f) for f in fields]


def change(u):
    p, initial = pattern(u["pattern"]), u.get("initial")
    if u["kind"] == "set":
        return shardline.set(p, u["tuple"])
    if u["kind"] == "swap":
        return shardline.swap(p, u["expected"], u["tuple"], initial=initial)
    return getattr(shardline, u["kind"])(p, u["field"], u["delta" if u["kind"] == "add" else "tuple"], initial=initial)


def serve(q):
    space, op, p = client.space(q["space"]), q["op"], pattern(q.get("pattern", ()))
    timed = {"timeout": q["timeout_ms"] / 1000 if "timeout_ms" in q else None}
    named, delay = {**timed, "id": q.get("id")}, q.get("delay_ms", 0) / 1000
    schedule = {"priority": q.get("priority", 0), "delay": delay}
    match op:
        case "out" if "then" in q:
            return space.group(q["tuples"], q["then"], allow_parked=q.get("allow_parked", False), **schedule, **named)
        case "watch":
            watch = space.watch(*p, since=q.get("cursor"), **timed)
            return {"tuples": [next(watch) for _ in range(q["max"])], "cursor": watch.cursor}
        case "pause" | "unpause":
            getattr(space, op)(*p, **timed)
            return None
        case "out":
            return space.out_many(q["tuples"], **schedule, **named)
        case "in" | "inp" if "max" in q:
            return {"tuples": (space.take_many if op == "in" else space.try_take_many)(*p, limit=q["max"], **named)}
        case "in" | "inp":
            return {"tuple": (space.take if op == "in" else space.try_take)(*p, **named)}
        case "rd" | "rdp":
            return {"tuple": (space.read if op == "rd" else space.try_read)(*p, **timed)}
        case "update":
            return space.update(change(q), **named)._asdict()
        case "claim":
            times = {k: q[k + "_ms"] / 1000 for k in ("lease", "max_age") if k + "_ms" in q}
            jobs = space.claim_many(*p, limit=q["max"], reads=map(pattern, q.get("reads", ())), tries=q.get("tries"), detached=True, **times, **named)
            return {"claims": [{"claim": j.id, "tuple": j.tuple, "failures": j.failures, "priority": j.priority, "reads": j.reads} for j in jobs]}
        case "finish":
            jobs = [space.resume(c) for c in q.get("claims") or [q["claim"]]]
            if "then" in q:
                jobs[0].group(q["tuples"], q["then"], allow_parked=q.get("allow_parked", False), **schedule)
            else:
                jobs[0].out_many(q.get("tuples", ()), **schedule)
            for u in q.get("updates", ()):
                jobs[0].update(change(u))
            return space.finish_many(jobs, **named) if "claims" in q else jobs[0].finish(**named)
        case "release":
            return space.resume(q["claim"]).release(delay=delay, **named)
        case "fail":
            return {"parked": space.resume(q["claim"]).fail(q["error"], delay=delay, **named)}
        case "renew":
            return space.resume(q["claim"]).renew(**timed)
        case "count":
            counts = space.count(*p, **timed)
            return {**counts._asdict(), "delayed": counts.delayed}
        case "wait":
            return space.wait(*p, after=[tuple(pattern(a)) for a in q.get("after", ())], allow_parked=q.get("allow_parked", False), allow_empty=True, **timed)
        case "scan":
            return {"tuples": list(space.scan(*p, **timed))}
        case "parked":
            return {"jobs": [j._asdict() for j in space.parked(*p, **timed)]}
        case "held":
            return {"jobs": [{"tuple": j.tuple, "tries": j.tries, "priority": j.priority, "age_ms": int(j.age * 1000)} for j in space.held(*p, **timed)]}
        case "take_back":
            return {"moved": space.take_back(space.held(*p, **timed), **timed)}
        case "top":
            return {"tuples": space.top(*p, field=q["field"], limit=q["max"], lowest=q.get("lowest", False), **timed)}
        case "requeue":
            return {"requeued": space.requeue(*p, afresh=q.get("afresh", False), **timed)}
        case "move":
            return {"moved": space.move(*p, priority=q.get("priority"), to_space=q.get("to_space"), **timed)}
        case "cancel":
            return {"removed": space.cancel(*p, **timed)}
        case "empty":
            return space.empty_space(q["space"], **timed)
        case "drop":
            return space.drop_space(q["space"], **timed)
    raise ValueError(op)


def answer(q):
    try:
        reply = serve(q) or {}
    except Exception as error:
        reply = {"error": {"code": getattr(error, "code", None) or "other", "message": repr(error)}}
    with printing:
        print(q["n"], json.dumps(reply), flush=True)


print(0, "{}", flush=True)
pool = ThreadPoolExecutor(1024)
for line in sys.stdin:
    pool.submit(answer, json.loads(line))

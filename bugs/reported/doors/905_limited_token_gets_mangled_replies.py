"""A token that is limited to a space must get the same answers there as any other token.
Today the node rewrites every reply's body for it, so `bag show` hides a cap, and a watch has no cursor.
CONTROL=1 makes the same token without --space."""

from wirelib import *
import shardline

limit = [] if os.environ.get("CONTROL") else ["--space", "screen"]
BAG = '("result", ?int, ?float)'
wrong = []


def expect(what, action, is_right):
    try:
        got = action()
    except Exception as error:
        got, ok = f"raised {error!r}", False
    else:
        ok = is_right(got)
    say("right" if ok else "WRONG", what, "->", str(got).strip())
    if not ok:
        wrong.append(what)


with TlsCluster(shards=4) as c:
    assert c.cli("space", "create", "screen").returncode == 0
    assert c.cli("bag", "set", BAG, "--keep", 10, "--space", "screen").returncode == 0
    ada = c.token("ada", "--role", "admin", *limit)
    has_cap = lambda reply: (
        reply[0] == 200 and isinstance(reply[1], dict) and reply[1].get("keep") == 10
    )
    over_http = lambda: https(
        c, ada, "POST", "/v1/spaces/screen/bag", {"pattern": ["result", INT, FLOAT]}
    )

    expect(
        "bag show",
        lambda: c.cli("bag", "show", BAG, "--space", "screen", "--credentials", ada).stdout,
        lambda out: "10" in out,
    )
    expect("HTTP bag", over_http, has_cap)
    for _ in range(8):
        https(c, ada, "GET", "/v1/spaces")
    expect("HTTP bag after a list of spaces", over_http, has_cap)

    space = shardline.connect(credentials=str(ada), space="screen")
    expect("Python bag", lambda: space.bag("result", int, float), lambda bag: bag.keep == 10)
    expect(
        "Python set_bag",
        lambda: space.set_bag("result", int, float, keep=20),
        lambda bag: bag.keep == 20,
    )

    def resume_watch():
        space.out_many([("hit", i) for i in range(5)])
        first = space.watch("hit", int, timeout=5)
        return [next(first), next(space.watch("hit", int, since=first.cursor, timeout=5))]

    expect(
        "a watch that goes on from its cursor",
        resume_watch,
        lambda seen: seen == [("hit", 0), ("hit", 1)],
    )
    space.close()

verdict(not wrong, f"{len(wrong)} of 6 answers were wrong")

"""A group's last job stays hidden until every member has finished. The manual's way to move a running campaign is to move its
jobs to the new space and start workers there. That must not release the last jobs while their members still wait. A refusal of the
move is right too. With CONTROL=1 the campaign stays in its space."""

from lib import *

GROUPS, MEMBERS = 5, 6
with Cluster() as c:
    h = c.http()
    assert c.cli("space", "create", "new").returncode == 0
    for g in range(GROUPS):
        h.must("out", tuples=[["relax", g, n] for n in range(MEMBERS)], then=["choose", g])

    def move():
        for pattern in (
            () if os.environ.get("CONTROL") else ('("relax", ?int, ?int)', '("choose", ?int)')
        ):
            r = c.cli("move", pattern, "--to-space", "new")
            if r.returncode or r.stdout.strip() != "0":
                say(
                    "move",
                    pattern,
                    "exited with",
                    r.returncode,
                    "and said",
                    repr(r.stdout + r.stderr),
                )
            time.sleep(0.5)

    move()
    count = lambda space: f"""$({BIN} count --space {space} '("energy", '$2', ?int)')"""
    for space in ("default", "new"):
        c.spawn(
            "work",
            '("choose", ?int)',
            "--space",
            space,
            "--",
            "sh",
            "-c",
            f"a={count('default')}; b={count('new')}; printf 'chosen\\t%s\\t%s\\n' $2 $((a + b))",
            "sh",
        )
        c.spawn(
            "work",
            '("relax", ?int, ?int)',
            "--space",
            space,
            "--",
            "sh",
            "-c",
            """sleep 0.3; printf 'energy\\t%s\\t%s\\n' $2 $3""",
            "sh",
        )
    end, seen = time.time() + 60, []
    while len(seen) < GROUPS and time.time() < end:
        time.sleep(1)
        seen = [
            t[2]
            for space in ("default", "new")
            for t in h.must("scan", space, pattern=["chosen", INT, INT])["tuples"]
        ]
    verdict(
        seen == [MEMBERS] * GROUPS,
        f"of the {MEMBERS} results of their groups, the {GROUPS} last jobs saw {seen}",
    )

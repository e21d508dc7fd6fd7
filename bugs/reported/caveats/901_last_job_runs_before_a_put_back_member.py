"""A group's last job stays hidden until every member has ended. A take that is undone has changed nothing: its tuples are back
in the bag, so they must still hold the last job back. Here `shardline in --max 15` cannot print, and puts its 15 members back.
One worker then runs the members, and another the last job, which counts their results. With CONTROL=1 there is no such take."""

from lib import *

MEMBERS = 20
with Cluster() as c:
    h = c.http()
    h.must("out", tuples=[["relax", 17, n] for n in range(MEMBERS)], then=["choose", 17])
    if not os.environ.get("CONTROL"):
        with open("/dev/full", "w") as full:
            take = c.spawn(
                "in",
                '("relax", ?int, ?int)',
                "--max",
                15,
                stdout=full,
                stderr=subprocess.PIPE,
                text=True,
            )
            say(
                "the take said:",
                take.communicate(timeout=30)[1].strip(),
                "- exit code",
                take.returncode,
            )
    assert h.must("count", pattern=["relax", INT, INT])["waiting"] == MEMBERS
    chooser = c.spawn(
        "work",
        '("choose", ?int)',
        "--until-done",
        "--",
        "sh",
        "-c",
        f"""printf 'chosen\\t%s\\n' "$({BIN} count '("energy", 17, ?int)')" """,
        "sh",
    )
    relaxer = c.spawn(
        "work",
        '("relax", ?int, ?int)',
        "--until-done",
        "--",
        "sh",
        "-c",
        """sleep 0.4; printf 'energy\\t%s\\t%s\\n' $2 $3""",
        "sh",
    )
    codes = [relaxer.wait(60), chooser.wait(60)]
    seen = h.must("rdp", pattern=["chosen", INT])["tuple"][1]
    verdict(
        seen == MEMBERS,
        f"the workers exited with {codes}; the last job ran when {seen} of {MEMBERS} members had finished",
    )

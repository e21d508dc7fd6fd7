"""A resumed job stores all its results. It prints them through a filter that also writes a file of its own,
and dies once after a save. With CONTROL=1 the filter writes no file, so the saves are refused."""

from _jobs import *

with Cluster(nodes=1) as c:
    job = script(
        c,
        rf"""
compute() {{
  for ((n = $(cat state 2> /dev/null || echo 0) + 1; n <= 10; n++)); do
    echo $n; sleep 0.2; echo $n > new; mv new state; sleep 0.3
    if ((n == 5 && SHARDLINE_FAILURES == 0)); then kill -9 $$; sleep 10; fi
  done
}}
compute | {sys.executable} -B -c '
import sys
lines = []
for line in sys.stdin:
    lines.append(line)
    if sys.argv[1]:
        with open("seen", "w") as seen:
            seen.write(line)
print("".join(f"result\t{{line}}" for line in lines), end="")' '{"" if os.environ.get("CONTROL") else "notes"}'
""",
    )
    out(c, [1])
    c.cli("work", JOBS, "--until-done", "--signal-grace", "0", "--state-file", "state", "--", job)
    stored = counts(c, '("result", ?int)')["waiting"]
verdict(stored == 10, f"{stored} of 10 results are stored")

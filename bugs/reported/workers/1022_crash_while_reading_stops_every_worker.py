"""A child that "exits or crashes with a job unanswered" costs that job a try, and another child starts (C41). The child here is a Go program
that reads its jobs with a default bufio.Scanner, which gives up on a line of over 64 KiB. One of 20 jobs has 100 KB. It must be parked, and
the other 19 done. With CONTROL=1 that job has 900 KB, at which the same child fails in the same way."""

from common import *

CHILD = """package main
import ("bufio"; "encoding/json"; "fmt"; "log"; "os")
func main() {
	socket := os.NewFile(3, "worker")
	fmt.Fprintln(socket, `{"type":"ready","version":1}`)
	lines := bufio.NewScanner(socket)
	for lines.Scan() {
		var job struct { N int; Tuple []any }
		json.Unmarshal(lines.Bytes(), &job)
		fmt.Fprintf(socket, `{"type":"done","n":%d,"outs":[["result",%v]]}`+"\\n", job.N, job.Tuple[1])
	}
	if lines.Err() != nil { log.Fatal(lines.Err()) }
}
"""
JOBS = '("job", ?int, ?string)'
with Cluster(shards=4) as c:
    child, exits = build(c, CHILD), []
    out(
        c, [["job", i, "C" * (3 if i != 2 else 900_000 if CONTROL else 100_000)] for i in range(20)]
    )
    while len(exits) < 4 and 5 not in exits:
        r = c.cli("work", JOBS, "--persistent", "--until-done", "--", child, timeout=60)
        exits.append(r.returncode)
        say("exit", r.returncode, r.stdout.strip(), r.stderr.strip()[-200:])
    results, left = counts(c, '("result", ?int)')["waiting"], counts(c, JOBS)
verdict(
    exits == [5] and results == 19,
    f"workers exited with {exits}; {results} of 19 results, {left['waiting']} jobs wait, {left['parked']} parked",
)

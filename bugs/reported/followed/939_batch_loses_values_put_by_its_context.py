"""A job's values appear exactly when its claim is finished (G58). A Go batch handler stores each job's pose with ClaimOf(ctx).Put, and fails
only the first job. Every stored result's reference must be readable. If ClaimOf gives nil in a batch, or its Put is refused, the
handler uses the job's own Put. CONTROL=1 always does."""

from common import *

PROGRAM = """package main
import ("context"; "errors"; "fmt"; "os"; "strings"; s "github.com/shardline/shardline")
func main() {
	ctx := context.Background()
	c, err := s.Connect(ctx, nil)
	if err != nil { panic(err) }
	fmt.Println(c.WorkBatches(ctx, s.Pattern{"job", s.Int}, 16, func(ctx context.Context, batch []*s.BatchJob) error {
		for _, job := range batch {
			n := job.Tuple.Int(1)
			if n == 0 { job.Err = errors.New("a bad molecule"); continue }
			ref, err := "", errors.New("not stored yet")
			if claim := s.ClaimOf(ctx); claim != nil && os.Getenv("CONTROL") != "1" { ref, err = claim.Put(ctx, strings.NewReader(fmt.Sprint("pose ", n))) }
			if err != nil { ref, err = job.Put(ctx, strings.NewReader(fmt.Sprint("pose ", n))) }
			if err != nil { return err }
			job.Effects = s.Effects{Outs: []s.Tuple{{"result", n, ref}}}
		}
		return nil
	}, s.UntilDone(), s.AllowParked()))
}
"""
with Cluster(shards=4) as c:
    c.env["XDG_CACHE_HOME"] = str(c.dir / "cache")
    c.http().must("out", tuples=[["job", n] for n in range(16)])
    subprocess.run([build(c, PROGRAM)], env=c.env, check=True, timeout=90)
    results = scan(c, '("result", ?int, ?string)')
    gets = [(n, c.cli("value", "get", ref)) for _, n, ref in results]
    lost = [r.stderr.strip() for n, r in gets if r.stdout != f"pose {n}"]
    say(lost[:1])
verdict(
    len(results) == 15 and not lost,
    f"{len(lost)} of {len(results)} finished jobs' values cannot be read",
)

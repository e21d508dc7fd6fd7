"""A bag stays on one shard, and so keeps its order, under a million tuples and 1,000 jobs a second (G38). This campaign finishes at most ten jobs
a second, one after another, with 2,000 results each. A campaign of another space runs fast beside it. CONTROL=1 leaves that one out."""

from common import *

PROGRAM = """package main
import ("context"; "os"; "time"; s "github.com/shardline/shardline")
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Second)
	defer cancel()
	c, err := s.Connect(ctx, nil)
	if err != nil { panic(err) }
	job, result := os.Args[2], os.Args[3]
	if os.Args[1] == "fast" {
		c.Work(ctx, s.Pattern{job, s.Int}, func(_ context.Context, t s.Tuple) (s.Effects, error) {
			return s.Effects{Outs: []s.Tuple{{result, t.Int(1)}, {job, t.Int(1)}}}, nil
		}, s.WithSlots(512))
		return
	}
	err = c.Work(ctx, s.Pattern{job, s.Int}, func(_ context.Context, t s.Tuple) (e s.Effects, _ error) {
		time.Sleep(100 * time.Millisecond)
		for i := range int64(2000) { e.Outs = append(e.Outs, s.Tuple{result, 2000*t.Int(1) + i}) }
		return e, nil
	}, s.UntilDone(), s.WithAhead(0))
	if err != nil { panic(err) }
}
"""
with Cluster(shards=4) as c:
    h, program = c.http(), build(c, PROGRAM)
    must(c, "space", "create", "other")

    def shards(name, space="default"):
        return h.must("bag", space, pattern=[name, INT])["shards"]

    def names(space):
        return [
            next(n for n in (f"{p}{i}" for i in range(99)) if shards(n, space) == [s])
            for s, p in enumerate(("job", "result"))
        ]

    if not CONTROL:
        job, result = names("other")
        for name in job, result:
            h.must("set_bag", "other", pattern=[name, INT], width="ordered")
        h.must("out", "other", tuples=[[job, n] for n in range(5000)])
        c.others.append(
            subprocess.Popen(
                [program, "fast", job, result], env={**c.env, "SHARDLINE_SPACE": "other"}
            )
        )
    job, result = names("default")
    h.must("out", tuples=[[job, n] for n in range(200)])
    began = time.time()
    subprocess.run([program, "slow", job, result], env=c.env, check=True, timeout=110)
    rate = 200 / (time.time() - began)
    for p in c.others:
        p.kill()
    where = shards(result)
    taken = [c.http(i).must("inp", pattern=[result, INT])["tuple"][1] for i in range(60)]
    early = sum(n >= 60 for n in taken)
verdict(
    len(where) == 1 and not early,
    f"at {rate:.0f} jobs a second, 400,000 results lie on shards {where}, and {early} of the first 60 takes passed over older ones",
)

package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

// saga: one campaign after another with every feature on the same bags, while operators steer it.
// A member is ("m", group, index, 0), and a last job ("last", group, 0, 0). A member's finish writes ("res", group, index, 0, run, value),
// a score into a capped bag, an addition to a sum, and sometimes a further group. A last job writes ("done", group, run).
var sagaWorkload = &Workload{name: "saga", check: checkSaga, drive: func(w *Work) {
	var group sync.WaitGroup
	w.crowd(&group, 1, 10*time.Millisecond, func() { playSaga(w, w.serial.Add(1)) })
	group.Wait()
}, forgery: []Forgery{
	{"counts-once", func(e *Ev) bool { return e.Q.Ref == "audit" && dropFirst("scan")(e) && e.Q.Pat[0] == "res" }},
	{"last-after-results", func(e *Ev) bool { return e.Q.Ref == "last" && dropFirst("scan")(e) }},
	{"watch-once", dropFirst("watch")},
	{"cap-keeps-best", dropFirst("top")},
	{"none-claimed-in-pause", func(e *Ev) bool { e.T0 += time.Second; return e.Q.Op == "unpause" }},
	{"only-failures-cost-tries", forgeJob("start", func(j *Job) { j.Failures += 9 })},
	{"values", func(e *Ev) bool { had := e.Q.Op == "values" && e.A.Refs != nil; e.A.Refs = nil; return had }},
}}

var ballast = flag.Bool("ballast", false, "in saga, a million further tuples come and go in the bags of members and results, which widen by themselves")

func sizeOf(g int64) int64      { return []int64{1, 2, 3, 5, 8, 30, 2}[g%7] }
func allowsParked(g int64) bool { return g%5 == 0 }
func meritOf(g, i int64) int64  { return (g*100+i)*2654435761%(1<<31)<<32 + g*100 + i }
func childOf(g, i int64) int64 {
	if g < 100000 && i == 0 && g%3 == 0 {
		return g + 100000
	}
	return 0
}

func groupOf(g int64) (q Req) {
	for i := range sizeOf(g) {
		q.Tuples = append(q.Tuples, tup("m", g, i, 0))
	}
	q.Then, q.AllowParked = tup("last", g, 0, 0), allowsParked(g)
	return q
}

const kept = 6

func playSaga(w *Work, round int64) {
	space, tag := fmt.Sprint(w.space, round), fmt.Sprint("round", round)
	log := func(e *Ev) *Ev { return w.tagged(tag, e) }
	in := func(q Req) Req { q.Space = space; return q }
	note := func(who string, q Req, a Resp) { log(&Ev{Who: who, Q: in(q), A: a, T0: now(), T1: now()}) }
	members, lasts, anyJob := tup("m", anyInt, anyInt, 0), tup("last", anyInt, anyInt, 0), tup(anyText, anyInt, anyInt, 0)
	results, best, sums := tup("res", anyInt, anyInt, 0, anyInt, anyText), tup("best", anyInt), tup("sum", anyInt, anyInt)
	if w.keyed {
		w.create(space, "m", "last", "res", "sum")
	} else {
		w.create(space, "m", "last", "res", "best", "done", pick([]any{"sum", "none"}))
	}
	for _, p := range []Tup{members, lasts, results, best, sums} {
		w.widen(space, p)
	}
	catalog := func(q Req) *Ev { // it is safe to repeat
		e := &Ev{Q: in(q), T0: now()}
		for e.A.Code = "timeout"; undecided(e.A.Code) && w.ctx.Err() == nil; e.T1 = now() {
			c := w.roamer()
			if q.Op == "pause" || q.Op == "unpause" {
				c = w.either()
			}
			e.Who, e.A = e.Who+c.name+",", w.send(w.ctx, c, e.Q)
		}
		return log(e)
	}
	catalog(Req{Op: "cap", Pat: best, Keep: kept, Field: 1})

	var runs atomic.Int64
	// run does a job, and gives its effects and the group that it writes.
	run := func(who string, job Tup, failures int, put func() (string, error)) (q, child Req, err error) {
		n, g, i := runs.Add(1), job.n(1), job.n(2)
		note(who, Req{Op: "start", Job: job}, Resp{N: int(n), Jobs: []Job{{Failures: failures}}})
		if rand.N(12) == 0 {
			note(who, Req{Op: "spoil", Job: job}, Resp{N: int(n)})
			return q, child, errors.New("bad luck")
		}
		if time.Sleep(T(skewed(20)) * time.Millisecond); job[0] == "last" {
			p := slices.Clone(results)
			p[1] = g
			e := w.sure(in(Req{Op: pick([]string{"scan", "scan", "count"}), Pat: p}))
			e.Q.Ref = "last"
			for _, t := range log(e).A.Tuples {
				if t[5] != "" {
					log(w.plain(w.library(), in(Req{Op: "get", Ref: t[5].(string)})))
				}
			}
			return Req{Tuples: []Tup{tup("done", g, n)}, Size: int(n)}, child, nil
		}
		ref := ""
		if rand.N(8) == 0 {
			if ref, err = put(); err != nil {
				note(who, Req{Op: "put", Job: job}, failure(err))
				return q, child, err
			}
		}
		if c := childOf(g, i); c != 0 {
			child = groupOf(c)
		}
		return Req{Size: int(n), Tuples: []Tup{tup("res", g, i, 0, n, ref), tup("best", meritOf(g, i))},
			Upd: []Upd{{Kind: "add", Pat: tup("sum", g%3, anyInt), Field: 2, Delta: 1, Initial: tup("sum", g%3, 0)}}}, child, nil
	}
	handle := func(ctx context.Context, who string, claim *sl.Claim) (sl.Effects, int, error) {
		q, child, err := run(who, Tup(claim.Tuple), claim.Failures, func() (string, error) {
			return claim.Put(ctx, bytes.NewReader(valueOf(pick([]int{10, 2000, 2000, 270000}))))
		})
		effects := q.effects()
		effects.Groups = child.effects().Groups
		return effects, q.Size, err
	}

	working, rest := context.WithCancel(w.ctx)
	steering, calm := context.WithCancel(working)
	defer rest()
	defer calm()
	var workers, operators sync.WaitGroup
	loop := func(group *sync.WaitGroup, ctx context.Context, n int, pause T, step func()) {
		for range n {
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(T(float64(rand.N(2*pause+1)) / *rate)) {
					step()
				}
			})
		}
	}
	jobs := func() Tup { return pick([]Tup{members, members, members, lasts, anyJob}) }
	loop(&workers, working, 3, time.Millisecond, func() { // worker loops that come and go
		ctx, stop := context.WithCancel(working)
		defer time.AfterFunc(rand.N(2*time.Second), stop).Stop()
		defer stop()
		c := w.library()
		opts := []sl.Option{sl.WithSlots(1 + rand.N(4)), sl.WithTries(2), sl.WithGrace(pick([]T{0, time.Second})), sl.WithPriority(pick([]int{0, 0, 3})),
			sl.WithObserver(func(r sl.JobReport) {
				if r.Outcome == sl.JobFinished {
					note(c.name, Req{Op: "finish", Job: Tup(slices.Clone(r.Job))}, Resp{})
				}
			})}
		e := &Ev{Who: c.name, Q: in(Req{Op: "work", Pat: jobs()}), T0: now()}
		if rand.N(3) > 0 {
			e.A = failure(c.client.Space(space).Work(ctx, e.Q.Pat.pattern(), func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
				effects, _, err := handle(ctx, c.name+"-loop", sl.ClaimOf(ctx))
				return effects, err
			}, opts...))
		} else {
			e.A = failure(c.client.Space(space).WorkBatches(ctx, e.Q.Pat.pattern(), 6, func(ctx context.Context, batch []*sl.BatchJob) error {
				for _, job := range batch {
					job.Effects, _, job.Err = handle(ctx, c.name+"-batch", job.Claim)
				}
				return nil
			}, append(opts, sl.WithBatchWait(30*time.Millisecond))...))
		}
		e.T1 = now()
		log(e)
	})
	loop(&workers, working, 1, 5*time.Millisecond, func() { // a loop of one's own
		ctx, stop := context.WithTimeout(working, rand.N(time.Second))
		defer stop()
		c, p, t0 := w.library(), jobs(), now()
		claim, _ := c.client.Space(space).Claim(ctx, p.pattern(), sl.WithTries(2), sl.WithLease(2*time.Minute))
		for claim != nil {
			job := Tup(claim.Tuple)
			log(&Ev{Who: c.name + "-own", Q: in(Req{Op: "claim", Pat: p}), A: Resp{Tuples: []Tup{job}}, T0: t0, T1: now()})
			effects, n, err := handle(w.ctx, c.name+"-own", claim)
			if t0 = now(); err != nil {
				_, _ = claim.Fail(w.ctx, "no")
				return
			}
			next, err := claim.FinishAndClaim(ctx, effects)
			log(&Ev{Who: c.name + "-own", Q: in(Req{Op: "finish", Job: job, Size: n}), A: failure(err), T0: t0, T1: now()})
			if err != nil {
				_ = claim.Release(w.ctx)
			}
			claim = next
		}
	})
	loop(&workers, working, 3, 5*time.Millisecond, func() { // detached claims through Go, Python, HTTP and the shell
		ctx, stop := context.WithTimeout(w.ctx, time.Millisecond+T(skewed(300))*time.Millisecond)
		defer stop()
		c := w.anyone()
		e := log(w.until(ctx, c, in(Req{Op: "claim", Pat: jobs(), Max: 1 + skewed(3), Lease: longLease, Tries: 2})))
		for k, job := range e.A.Tuples {
			claim := e.A.Claims[k]
			if childOf(job.n(1), job.n(2)) != 0 && job[0] == "m" || rand.N(10) == 0 { // over HTTP, a finish with a group has no other tuples
				log(w.sure(in(Req{Op: "release", Claim: claim, Job: job, Delay: pick([]T{0, 30 * time.Millisecond})})))
				continue
			}
			q, _, err := run(c.name, job, e.A.Jobs[k].Failures, func() (string, error) {
				if put := w.plain(w.library(), in(Req{Op: "put", Claim: claim, Size: 100})); put.ok() {
					return put.A.Refs[0], nil
				}
				return "", sl.ErrClaimLost
			})
			if q.Op, q.Claim, q.Job = "finish", claim, job; err != nil {
				q.Op = "fail"
			}
			if shellCan(q) && rand.N(8) == 0 {
				log(w.plain(shell, in(q)))
			} else {
				log(w.sure(in(q)))
			}
		}
	})
	loop(&workers, working, 1, 150*time.Millisecond, func() { log(w.sure(in(Req{Op: "requeue", Pat: jobs()}))) })
	loop(&workers, working, 1, 400*time.Millisecond, func() { log(w.sure(in(Req{Op: "take_back", Pat: jobs()}))) })
	loop(&operators, steering, 1, 150*time.Millisecond, func() {
		p := slices.Clone(pick([]Tup{members, lasts, anyJob, results, results}))
		p[2] = pick([]any{anyInt, int64(0), span{1, 3}})
		log(w.sure(in(Req{Op: "move", Pat: p, Priority: new(rand.N(3))})))
	})
	loop(&operators, steering, 2, 60*time.Millisecond, func() {
		switch rand.N(5) {
		case 0, 1:
			log(w.sure(in(Req{Op: "top", Pat: best, Field: 1, Max: kept})))
		case 2:
			log(w.sure(in(Req{Op: "scan", Pat: sums})))
		default:
			log(w.sure(in(Req{Op: pick([]string{"scan", "count"}), Pat: results})))
		}
	})
	loop(&operators, steering, 1, 700*time.Millisecond, func() {
		p := bagNamed(pick([]any{"m", "last", anyText}))
		catalog(Req{Op: "pause", Pat: p})
		for range 3 {
			log(w.sure(in(Req{Op: "held", Pat: p})))
			time.Sleep(rand.N(100 * time.Millisecond))
		}
		catalog(Req{Op: "unpause", Pat: p})
	})
	loop(&operators, steering, 1, time.Second, func() {
		if !*ballast {
			catalog(Req{Op: "quota", Size: 1000 + rand.N(60000)})
			time.Sleep(rand.N(500 * time.Millisecond))
			catalog(Req{Op: "quota", Size: pick([]int{0, 1 << 30})})
		}
	})
	var over atomic.Int64 // the number of results, once the campaign has ended
	over.Store(-1)
	var readers sync.WaitGroup
	for k, p := range []Tup{results, results, tup(anyText, anyInt, anyInt, 0, anyInt, anyKind)} {
		readers.Go(func() {
			q, seen, ended := in(Req{Op: "watch", Pat: p, Ref: fmt.Sprint("reader", k)}), int64(0), T(0)
			if k == 0 { // one Watch throughout
				watch := w.roamer().client.Space(space).Watch(p.pattern(), "")
				for (over.Load() < 0 || seen < over.Load() && ended < 60) && w.ctx.Err() == nil {
					ctx, stop := context.WithTimeout(w.ctx, time.Second)
					if t, err := watch.Next(ctx); err == nil {
						note("go", q, Resp{Tuples: []Tup{Tup(t)}})
						seen++
					} else if note("go", q, failure(err)); over.Load() >= 0 {
						ended++
					}
					stop()
				}
				return
			}
			for (over.Load() < 0 || seen < over.Load() && now() < ended+time.Minute) && w.ctx.Err() == nil {
				c := w.anyone()
				if q.Max = 1; c.addr != "" || rand.N(2) == 0 {
					c, q.Max = pick(w.webs), 1+rand.N(60)
				}
				if e := log(w.hasty(c, q, 300*time.Millisecond)); e.ok() {
					q.Cursor, seen = e.A.Cursor, seen+int64(len(e.A.Tuples))
				} else {
					time.Sleep(20 * time.Millisecond)
				}
				if over.Load() < 0 {
					ended = now()
				}
			}
		})
	}

	var writers sync.WaitGroup
	var groups atomic.Int64
	writing, wrote := context.WithTimeout(w.load, 3*time.Second+rand.N(8*time.Second))
	defer wrote()
	if *ballast {
		writing, wrote = context.WithCancel(w.ctx)
		writers.Go(func() { defer wrote(); addBallast(w, space) })
	}
	loop(&writers, writing, 2, 50*time.Millisecond, func() {
		q := in(groupOf(groups.Add(1)))
		q.Op, q.Priority, q.Delay = "out", pick([]*int{nil, nil, new(2)}), pick([]T{0, 0, 0, rand.N(300*time.Millisecond) / time.Millisecond * time.Millisecond})
		switch rand.N(12) {
		case 0, 1:
			log(w.hasty(w.anyone(), q, 10*time.Millisecond))
		case 3, 4, 5, 6, 7: // only the members that a finish writes spread over a wide bag
			seed := tup(fmt.Sprint("seed", rand.N(20)), q.Then[1])
			if w.brisk(in(Req{Op: "out", Tuples: []Tup{seed}})).ok() {
				if e := w.brisk(in(Req{Op: "claim", Pat: seed, Lease: longLease})); e.ok() {
					q.Op, q.Claim = "finish", e.A.Claims[0]
					e = w.sure(q)
					e.Q.Op = "out"
					log(e)
				}
			}
		case 2:
			log(w.hasty(shell, q, 100*time.Millisecond))
		default:
			log(w.sure(q))
		}
	})
	writers.Wait()
	time.AfterFunc(5*time.Second, calm)
	// A group whose outcome is unknown may still arrive, so the audit is made again until nothing has changed around it.
	var audit []*Ev
	for began := now(); w.ctx.Err() == nil; {
		ctx, stop := context.WithTimeout(w.ctx, 5*time.Second)
		e := log(w.until(ctx, w.anyone(), in(Req{Op: "wait", Pat: lasts, After: []Tup{members}, AllowParked: true})))
		if stop(); !e.ok() && now() < began+110*time.Second {
			time.Sleep(20 * time.Millisecond)
			continue
		} else if !e.ok() {
			w.violate("campaign-ends", "%s: %v\n%v\n%v", space, w.brisk(in(Req{Op: "count", Pat: members})), w.brisk(in(Req{Op: "count", Pat: lasts})), w.brisk(in(Req{Op: "held", Pat: anyJob})))
			break
		}
		before := runs.Load()
		audit = nil
		for _, q := range []Req{{Op: "scan", Pat: results}, {Op: "scan", Pat: tup("done", anyInt, anyInt)}, {Op: "scan", Pat: sums}, {Op: "top", Pat: best, Field: 1, Max: kept}, {Op: "values"}} {
			q.Ref = "audit"
			audit = append(audit, w.brisk(in(q)))
		}
		if w.brisk(in(Req{Op: "count", Pat: anyJob})).A.Counts == (sl.Counts{}) && runs.Load() == before {
			for _, e := range audit {
				log(e)
			}
			break
		}
	}
	if over.Store(0); audit != nil {
		over.Store(int64(len(audit[0].A.Tuples)))
	}
	rest()
	workers.Wait()
	operators.Wait()
	readers.Wait()
	w.plain(w.roamer(), in(Req{Op: "drop"}))
}

// addBallast takes two bags past the size at which they widen, and then removes what it added.
func addBallast(w *Work, space string) {
	c := w.roamer().client.Space(space)
	bags := []Tup{tup("m", anyInt, anyInt, 1), tup("res", anyInt, anyInt, 1, anyInt, anyText)}
	for n := range int64(60) {
		var batch sl.Batch
		for i := range int64(22000) {
			batch.Text("m").Int(-n - 1).Int(i).Int(1).End()
		}
		for i := range int64(22000) {
			batch.Text("res").Int(-n - 1).Int(i).Int(1).Int(0).Text("").End()
		}
		if err := c.OutBatch(w.ctx, &batch); err != nil {
			w.violate("no-failed-request", "ballast: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(8 * time.Second)
	for _, p := range bags {
		bag := slices.Clone(p)
		bag[3] = anyInt
		info, _ := c.Bag(w.ctx, bag.pattern())
		e := w.plain(w.roamer(), Req{Op: "cancel", Space: space, Pat: p})
		if say("%s: %v had %d shards", space, p[0], len(info.Shards)); e.A.N != 60*22000 {
			w.violate("nothing-lost", "%v", e)
		}
	}
	time.Sleep(3 * time.Second)
}

func checkSaga(record []*Ev) (v verdict) {
	for tag, round := range byTag(record) {
		for _, found := range checkSagaRound(round) {
			v.add(found.Promise, "%s: %s", tag, found.Detail)
		}
	}
	return v
}

func checkSagaRound(record []*Ev) (v verdict) {
	type key [3]any
	keyOf := func(job Tup) key { return key{job[0], job[1], job[2]} }
	written, stored, spoilt, finished, refs := map[int64]*Ev{}, map[key]int64{}, map[key]int{}, map[key]*Ev{}, []string{}
	var acknowledged, starts []*Ev
	var audited T
	for _, e := range record {
		switch q := &e.Q; {
		case !e.ok() && !undecided(e.A.Code) && e.A.Code != "claim_lost" && (e.A.Code != "disk_full" || q.Op != "out" && q.Op != "claim" && !*smallDisks):
			v.add("no-failed-request", "%v", e)
		case q.Op == "out":
			written[q.Then.n(1)] = e
		case q.Op == "spoil":
			spoilt[keyOf(q.Job)]++
		case q.Op == "start":
			if starts = append(starts, e); e.A.Jobs[0].Failures > spoilt[keyOf(q.Job)] {
				v.add("only-failures-cost-tries", "it had failed %d times: %v", spoilt[keyOf(q.Job)], e)
			}
		case q.Op == "finish" && e.ok():
			if other := finished[keyOf(q.Job)]; other != nil {
				v.add("counts-once", "\n%v\n%v", other, e)
			}
			if finished[keyOf(q.Job)] = e; q.Job[0] == "m" {
				acknowledged = append(acknowledged, e)
			}
		case q.Ref == "audit" && q.Op == "scan" && q.Pat[0] != "sum":
			audited = e.T1
			for _, t := range e.A.Tuples {
				k, run := key{"last", t[1], int64(0)}, t.n(2)
				if t[0] == "res" {
					if k, run = (key{"m", t[1], t[2]}), t.n(4); t[5] != "" {
						refs = append(refs, t[5].(string))
					}
				}
				if stored[k] != 0 {
					v.add("counts-once", "%v is stored twice", t)
				}
				stored[k] = run
			}
		}
	}
	if audited == 0 {
		return v
	}
	var whole func(g int64, want bool, why *Ev)
	whole = func(g int64, want bool, why *Ev) {
		for _, job := range append(groupOf(g).Tuples, groupOf(g).Then) {
			if has := stored[keyOf(job)] != 0; has != want {
				v.add("counts-once", "%v has a result: %v, after %v", job, has, why)
			}
		}
		if child := childOf(g, 0); child != 0 {
			whole(child, want, why)
		}
	}
	for g, e := range written {
		// A refusal of a named request says nothing about a copy that was abandoned.
		isOpen := e.A.Code == "outcome_unknown" || e.A.Code == "transport" || !e.ok() && e.Q.ID != ""
		whole(g, e.ok() || isOpen && stored[key{"last", g, int64(0)}] != 0, e)
	}
	// bounds gives the members whose finish was acknowledged before e, and those that had started by its end.
	bounds := func(e *Ev) (least, most map[key]bool) {
		least, most = map[key]bool{}, map[key]bool{}
		for _, f := range acknowledged {
			if f.T1 < e.T0 {
				least[keyOf(f.Q.Job)] = true
			}
		}
		for _, s := range starts {
			if s.T0 < e.T1 && s.Q.Job[0] == "m" && (stored[keyOf(s.Q.Job)] == int64(s.A.N) || s.T0 > audited) {
				most[keyOf(s.Q.Job)] = true
			}
		}
		if e.Q.Ref == "audit" {
			least = most
		}
		return least, most
	}
	given, pauses := map[string]map[key]int{}, [][2]*Ev{}
	for _, e := range record {
		switch q, a := &e.Q, &e.A; {
		case q.Op == "finish" && q.Size != 0 && e.T0 < audited:
			if counted := stored[keyOf(q.Job)] == int64(q.Size); counted != e.ok() && a.Code != "outcome_unknown" {
				v.add("finish-tells-the-truth", "run %d is stored: %v", stored[keyOf(q.Job)], e)
			}
		case !e.ok():
		case q.Op == "pause":
			pauses = append(pauses, [2]*Ev{e, e})
		case q.Op == "unpause":
			pauses[len(pauses)-1][1] = e
		case q.Op == "values":
			if !slices.Equal(slices.Sorted(slices.Values(refs)), slices.Sorted(slices.Values(a.Refs))) {
				v.add("values", "results name %d, and %d are listed", len(refs), len(a.Refs))
			}
		case q.Ref == "last":
			if g, n := q.Pat.n(1), int64(len(a.Tuples))+a.Counts.Waiting; n > sizeOf(g) || n < sizeOf(g) && !allowsParked(g) {
				v.add("last-after-results", "want %d: %v", sizeOf(g), e)
			}
		case q.Op == "watch":
			if given[q.Ref] == nil {
				given[q.Ref] = map[key]int{}
			}
			for _, t := range a.Tuples {
				if given[q.Ref][key{"m", t[1], t[2]}]++; given[q.Ref][key{"m", t[1], t[2]}] > 1 {
					v.add("watch-once", "%v again: %v", t, e)
				}
			}
		case q.Op == "top":
			least, _ := bounds(e)
			for k := range least {
				score := meritOf(k[1].(int64), k[2].(int64))
				if !slices.ContainsFunc(a.Tuples, func(t Tup) bool { return t[1] == score }) && (len(a.Tuples) < kept || a.Tuples[kept-1].n(1) < score) {
					v.add("cap-keeps-best", "%d is missing: %v", score, e)
				}
			}
			if len(slices.CompactFunc(slices.Clone(a.Tuples), Tup.matches)) != len(a.Tuples) {
				v.add("cap-keeps-best", "one is there twice: %v", e)
			}
		case q.Op == "scan" && q.Pat[0] != "done" || q.Op == "count":
			least, most := bounds(e)
			n, seen := int(a.Counts.Waiting), map[key]bool{}
			for _, t := range a.Tuples {
				k := key{"m", t[1], t[2]}
				if n++; t[0] == "sum" {
					n, k[2] = n+int(t.n(2))-1, nil
				}
				if seen[k] {
					v.add("listing", "%v is there twice: %v", t, e)
				}
				seen[k] = true
			}
			if n < len(least) || n > len(most) {
				v.add("listing", "it has %d, want from %d to %d: %v", n, len(least), len(most), e)
			}
			for k := range least {
				if q.Op == "scan" && q.Pat[0] == "res" && !seen[k] {
					v.add("listing", "%v is missing: %v", k, e)
				}
			}
		}
	}
	for reader, seen := range given {
		for k := range stored {
			if k[0] == "m" && seen[k] == 0 {
				v.add("watch-once", "%s never got %v", reader, k)
			}
		}
	}
	for _, pause := range pauses {
		var first *Ev
		for _, e := range record {
			if e.T0 < pause[0].T1 || e.T1 > pause[1].T0 || !e.ok() || e.Q.Op != "claim" && e.Q.Op != "held" {
				continue
			} else if first == nil && e.Q.Op == "held" {
				first = e
			}
			for _, job := range e.A.Tuples {
				if pause[0].Q.Pat.matches(job) && (e.Q.Op == "claim" || !slices.ContainsFunc(first.A.Tuples, job.matches)) {
					v.add("none-claimed-in-pause", "%v\n%v\n%v\n%v\n%v", job, pause[0], first, e, pause[1])
				}
			}
		}
	}
	return v
}

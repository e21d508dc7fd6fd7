package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

// thaw: blocked takes, claims and worker loops share bags that are paused and unpaused, and get just enough tuples, in every way
// that a tuple can appear. Each is owed its answer from when it has a match that no pause keeps from it.
var thawWorkload = &Workload{name: "thaw", drive: func(w *Work) {
	var group sync.WaitGroup
	for k := range 4 {
		space := fmt.Sprint(w.space, k)
		for _, s := range []string{space, space + "other"} {
			w.create(s, "a", "b")
			w.widen(s, bagNamed("a"))
			w.widen(s, bagNamed("b"))
		}
		w.crowd(&group, 1, 10*time.Millisecond, func() { playThaw(w, space, w.serial.Add(1)) })
	}
	group.Wait()
}, check: func(record []*Ev) (v verdict) {
	for _, e := range record {
		if !e.ok() {
			v.add("no-failed-request", "%v", e)
		}
	}
	return v
}}

func playThaw(w *Work, space string, round int64) {
	log := func(e *Ev) *Ev { return w.tagged(fmt.Sprint("round", round), e) }
	do := func(q Req) *Ev { q.Space += space; return log(w.sure(q)) }
	catalog := func(op string, p Tup) {
		e := &Ev{Q: Req{Op: op, Space: space, Pat: p}, T0: now()}
		for e.A.Code = "timeout"; undecided(e.A.Code) && w.ctx.Err() == nil; e.T1 = now() {
			e.A = w.send(w.ctx, w.roamer(), e.Q)
		}
		log(e)
	}
	name, key := pick([]any{"a", "b"}), int64(rand.N(3))
	paused := pick([]any{nil, "a", "a", "b", anyText})
	n := 1 + skewed(8)
	var early, late sync.WaitGroup
	var waiting sync.Map
	fresh := func() Tup { return tup(name, key, round, w.serial.Add(1)) }
	block := func() {
		for k := range n {
			q := Req{Op: pick([]string{"in", "claim", "claim", "work", "next"}), Space: space,
				Pat: tup(pick([]any{name, name, anyText, anyKind}), pick([]any{key, anyInt, anyInt}), pick([]any{anyInt, anyInt, round, span{round, round + 1}}), anyInt)}
			group := &early
			if q.Op != "in" && (paused == name || paused == anyText) {
				group = &late
			}
			c := w.roamer()
			if len(w.pythons) > 0 && rand.N(5) == 0 && q.Op != "work" && q.Op != "next" {
				c = pick(w.pythons)
			}
			if rand.N(3) == 0 {
				q.ID = fmt.Sprint("id", w.serial.Add(1))
			}
			waiting.Store(k, &Ev{Who: c.name, Q: q, T0: now()})
			group.Go(func() {
				defer waiting.Delete(k)
				switch e := (&Ev{Who: c.name, Q: q, T0: now()}); q.Op {
				case "work":
					ctx, stop := context.WithCancel(w.ctx)
					defer stop()
					var ran atomic.Bool
					e.A = failure(c.client.Space(space).Work(ctx, q.Pat.pattern(), func(context.Context, sl.Tuple) (effects sl.Effects, _ error) {
						if stop(); ran.Swap(true) { // it has run another's job
							effects.Outs = []sl.Tuple{sl.Tuple(fresh())}
						}
						return effects, nil
					}, sl.WithSlots(1+rand.N(3)), sl.WithGrace(time.Minute), sl.WithLease(time.Minute)))
					e.T1 = now()
					log(e)
				case "next":
					claim, err := c.client.Space(space).Claim(w.ctx, q.Pat.pattern(), sl.WithLease(time.Minute), sl.WithID(q.ID))
					if err == nil { // it writes another job in its place, and waits for one
						claim, err = claim.FinishAndClaim(w.ctx, sl.Effects{Scheduled: []sl.Scheduled{{Tuple: sl.Tuple(fresh()), Delay: pick([]T{0, 20 * time.Millisecond})}}})
					}
					if err == nil && claim == nil {
						err = fmt.Errorf("no next job")
					} else if err == nil {
						err = claim.Finish(w.ctx, sl.Effects{})
					}
					e.A, e.T1 = failure(err), now()
					log(e)
				case "claim":
					q.Lease = longLease
					if e := log(w.plain(c, q)); e.ok() {
						log(w.brisk(Req{Op: "finish", Space: space, Claim: e.A.Claims[0]}))
					}
				default:
					log(w.plain(c, q))
				}
			})
		}
	}
	write := func() {
		for range n {
			t, priority := fresh(), new(pick([]int{0, 0, 4}))
			helper := tup("helper", t[3])
			switch rand.N(7) {
			case 0:
				do(Req{Op: "out", Tuples: []Tup{t}, Delay: 40 * time.Millisecond, Priority: priority})
			case 1:
				do(Req{Op: "out", Tuples: []Tup{helper}, Then: t, Priority: priority})
				do(Req{Op: "cancel", Pat: helper})
			case 2:
				log(w.sure(Req{Op: "out", Space: space + "other", Tuples: []Tup{t}, Priority: priority}))
				log(w.sure(Req{Op: "move", Space: space + "other", Pat: t, To: space}))
			case 3:
				do(Req{Op: "out", Tuples: []Tup{helper}})
				if e := do(Req{Op: "claim", Pat: helper, Lease: longLease}); e.ok() {
					do(Req{Op: "finish", Claim: e.A.Claims[0], Tuples: []Tup{t}})
				}
			case 4:
				do(Req{Op: "update", Upd: []Upd{{Kind: "set", Pat: t, Tuple: t}}})
			default:
				do(Req{Op: "out", Tuples: []Tup{t}, Priority: priority})
			}
		}
	}
	steps := []func(){block, write}
	if paused != nil {
		steps = append(steps, func() { catalog("pause", bagNamed(paused)) })
	}
	rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		step()
		time.Sleep(pick([]T{0, 0, 20 * time.Millisecond, 150 * time.Millisecond, 700 * time.Millisecond}))
	}
	await := func(group *sync.WaitGroup, when string) {
		what := &Ev{Who: "blocked callers", Tag: fmt.Sprint("round", round), Q: Req{Op: when, Space: space, Pat: tup(paused)}, T0: now()}
		timer := time.AfterFunc(bound, func() {
			var list []string
			waiting.Range(func(_, e any) bool { list = append(list, fmt.Sprint(e)); return true })
			slices.Sort(list)
			what.A.Msg = "\n" + strings.Join(list, "\n")
		})
		paid := w.owe(true, what)
		group.Wait()
		timer.Stop()
		what.T1 = now()
		paid()
	}
	await(&early, "in the pause")
	if paused != nil {
		catalog("unpause", bagNamed(pick([]any{paused, anyText})))
	}
	await(&late, "after the pause")
}

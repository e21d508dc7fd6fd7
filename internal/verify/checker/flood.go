package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	sl "github.com/shardline/shardline"
)

var floodCallers = flag.Int("flood", 4000, "callers on each of the flood's three connections")

// flood: thousands of callers with short deadlines and no pauses overload the cluster. Each tuple's story is one
// event, whose message lists the answers to its out, take and finishes, and what was found at the end.
var floodWorkload = &Workload{name: "flood", drive: driveFlood, check: checkFlood, forgery: []Forgery{
	{"at-most-once", func(e *Ev) bool { e.A.Msg += " left"; return strings.Contains(e.A.Msg, "taken") }},
	{"nothing-lost", func(e *Ev) bool { e.A.Msg = "out:"; return e.Q.Op == "story" }},
	{"refusal-changed-nothing", func(e *Ev) bool { e.A.Msg += " left"; return strings.Contains(e.A.Msg, "out:timeout") }},
}}

func driveFlood(w *Work) {
	w.create(w.space, "job", "res")
	// The callers share no lock and no parent context. Go's collector takes quadratic time over the waiters
	// of one lock, and would stall every client of this process for seconds.
	var books [1024]struct {
		sync.Mutex
		stories map[int64]string
	}
	for i := range books {
		books[i].stories = map[int64]string{}
	}
	note := func(id int64, words ...any) {
		book := &books[id%int64(len(books))]
		book.Lock()
		defer book.Unlock()
		book.stories[id] += " " + fmt.Sprint(words...)
	}
	briefly := func(call func(context.Context) error) string {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond<<rand.N(10))
		defer cancel()
		w.ops.Add(1)
		a := failure(call(ctx))
		if a.Code != "" && !undecided(a.Code) && a.Code != "claim_lost" {
			w.violate("no-failed-request", "flood at %v: %s", now(), a.Msg)
		}
		if a.Code == "overloaded" {
			time.Sleep(100 * time.Millisecond)
		}
		return a.Code
	}
	jobs, results := sl.Pattern{"job", sl.Int}, sl.Pattern{"res", sl.Int, sl.Int}
	add := func(name string) sl.Update { return sl.Add(sl.Pattern{name, sl.Int}, 1, 1).OrCreate(sl.Tuple{name, 0}) }
	var added, mayHaveAdded atomic.Int64
	var group sync.WaitGroup
	for range 3 {
		c := w.cl.connect(w.cl.nodes).Space(w.space)
		defer c.Close()
		w.crowd(&group, *floodCallers, 0, func() {
			id := w.serial.Add(1)
			note(id, "out:", briefly(func(ctx context.Context) error { return c.Out(ctx, sl.Tuple{"job", id}) }), " @", now().Milliseconds())
			if rand.N(8) == 0 {
				switch briefly(func(ctx context.Context) error { _, _, err := c.Update(ctx, add("adds")); return err }) {
				case "":
					added.Add(1)
				case "outcome_unknown":
					mayHaveAdded.Add(1)
				}
			}
			if rand.N(2) == 0 {
				var t sl.Tuple
				if briefly(func(ctx context.Context) (err error) { t, err = c.In(ctx, jobs); return err }) == "" {
					note(t.Int(1), "taken")
				}
				return
			}
			var k *sl.Claim
			if briefly(func(ctx context.Context) (err error) {
				k, err = c.Claim(ctx, jobs, sl.WithLease(longLease))
				return err
			}) != "" {
				return
			}
			for try, code := 0, "timeout"; undecided(code); try++ {
				code = briefly(func(ctx context.Context) error {
					return k.Finish(ctx, sl.Effects{Outs: []sl.Tuple{{"res", k.Tuple.Int(1), try}}, Updates: []sl.Update{add("total")}})
				})
				if note(k.Tuple.Int(1), "finish", try, ":", code); code == "outcome_unknown" || w.ctx.Err() != nil {
					_ = k.Release(w.ctx)
					return
				}
			}
		})
	}
	w.crowd(&group, 1, 500*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		_, text, _ := w.web(ctx, "GET", pick(w.cl.nodes).addr, "/metrics", nil)
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, "shardline_") && strings.Contains(line, `class="plain"`) && !strings.HasSuffix(line, " 0\n") {
				w.log(&Ev{Q: Req{Op: "seen-held-back"}, T0: now(), A: Resp{Msg: line}})
			}
		}
	})
	group.Wait()
	time.Sleep(2 * bound) // for takes that are being undone
	finished := 0
	for _, p := range []sl.Pattern{jobs, results} {
		for t, err := range w.roamers[0].client.Space(w.space).Scan(w.ctx, p) {
			switch {
			case err != nil:
				w.violate("no-failed-request", "flood: %v", err)
			case len(t) == 2:
				note(t.Int(1), "left")
			default:
				note(t.Int(1), "result", t.Int(2))
				finished++
			}
		}
	}
	w.log(w.brisk(Req{Op: "count", Space: w.space, Pat: tup("job", anyInt)}))
	for name, between := range map[string][2]int{"total": {finished, finished}, "adds": {int(added.Load()), int(added.Load() + mayHaveAdded.Load())}} {
		e := w.log(w.brisk(Req{Op: "rdp", Space: w.space, Pat: tup(name, anyInt)}))
		e.Q.Tries, e.Q.Max = between[0], between[1]
	}
	for i := range books {
		for id, story := range books[i].stories {
			w.log(&Ev{Q: Req{Op: "story", Max: int(id)}, A: Resp{Msg: story}})
		}
	}
}

func checkFlood(record []*Ev) (v verdict) {
	for _, e := range record {
		switch {
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "count" && e.A.Counts.Claimed+e.A.Counts.Parked > 0:
			v.add("nothing-stranded", "%v", e)
		case e.Q.Op == "rdp" && (e.A.Tuples == nil || e.A.Tuples[0].n(1) < int64(e.Q.Tries) || e.A.Tuples[0].n(1) > int64(e.Q.Max)):
			v.add("counts-once", "want from Tries to Max: %v", e)
		case e.Q.Op == "story":
			story := e.A.Msg + " "
			has := func(word string) bool { return strings.Contains(story, word+" ") }
			switch ends := strings.Count(story, "taken") + strings.Count(story, "left") + strings.Count(story, "result"); {
			case ends > 1:
				v.add("at-most-once", "%v", e)
			case ends == 0 && has("out:"):
				v.add("nothing-lost", "%v", e)
			case ends == 1 && !has("out:") && !has("out:outcome_unknown"):
				v.add("refusal-changed-nothing", "%v", e)
			case has(":claim_lost"):
				v.add("full-lease", "%v", e)
			}
			for word := range strings.FieldsSeq(story) {
				if try, is := strings.CutPrefix(word, "result"); is && !has("finish"+try+":") && !has("finish"+try+":outcome_unknown") {
					v.add("refusal-changed-nothing", "%v", e)
				}
				if try, is := strings.CutPrefix(word, "finish"); is && strings.HasSuffix(try, ":") && !has("result"+try[:len(try)-1]) {
					v.add("nothing-lost", "%v", e)
				}
			}
		}
	}
	return v
}

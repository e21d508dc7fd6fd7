package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// mix is model with further features on the same bags: groups, watches, pauses, caps, large values and a quota with room.
// Some requests have so short a deadline that they race with it, and after a time-out the model takes them to have changed nothing.
// A group's last job is (name, key, serial, 0, 0), which no other pattern of the round matches.
var mixWorkload = &Workload{name: "mix", check: checkMix, drive: func(w *Work) {
	var group sync.WaitGroup
	w.crowd(&group, 8, 10*time.Millisecond, func() { playMix(w, w.serial.Add(1), pick([]int{1, 1, 1, 1, 8, 40})) })
	group.Wait()
}, forgery: []Forgery{
	{"watch", func(e *Ev) bool {
		e.A.Tuples = append(slices.Clip(e.A.Tuples), e.A.Tuples...)
		return e.Q.Op == "watch" && e.A.Tuples != nil
	}},
	{"last-jobs", func(e *Ev) bool { e.A.Counts.Waiting++; return e.Q.Op == "count" && len(e.Q.Pat) == 5 }},
	{"values", func(e *Ev) bool { had := e.Q.Op == "values" && e.A.Refs != nil; e.A.Refs = nil; return had }},
	{"only-waiting-matches", func(e *Ev) bool { was := e.Q.Op == "unpause"; e.Q.Op = "pause"; return was }},
	{anyPromise, func(e *Ev) bool { e.Q.Keep = 1; return e.Q.Op == "cap" }},
	{"size-is-zero", forgeNumber("usage")},
}}

var bigMixWorkload = &Workload{name: "bigmix", check: checkMix, drive: func(w *Work) {
	for w.load.Err() == nil {
		playMix(w, w.serial.Add(1), pick([]int{300, 1500}))
	}
}}

type jobGroup struct {
	space       string
	then        Tup
	members     []*item
	first, last int64
	priority    int
	allowParked bool
	endedBy     string
}

type watcher struct {
	space, cursor string
	pat           Tup
	seen          map[*item]int
	emptied       bool
	// offered is how often each tuple may still be given: once for each time that it has waited since the first request.
	offered map[[4]any]int
}

type value struct {
	space, claim string
	size         int
	visible      bool
}

type mixModel struct {
	*model
	open, ended  []*jobGroup
	watchers     map[string]*watcher
	paused       map[[2]any]bool
	caps         map[string]*Req
	capped       map[string][]*item
	values       map[string]*value
	isReordering bool
	done         map[string]map[any]int
}

var lastJobs = tup(anyText, anyInt, anyInt, anyInt, anyInt)

func bagNamed(name any) Tup { return tup(name, anyInt, anyInt, anyInt) }

func newMixModel() *mixModel {
	m := &mixModel{model: newModel(), watchers: map[string]*watcher{}, paused: map[[2]any]bool{}, caps: map[string]*Req{}, capped: map[string][]*item{}, values: map[string]*value{}, done: map[string]map[any]int{}}
	m.isPaused = func(it *item) bool { return m.paused[[2]any{it.space, it.t[0]}] || m.paused[[2]any{it.space, anyText}] }
	m.stored = func(it *item) {
		for _, w := range m.watchers {
			if !m.isReordering && it.state == waiting && it.space == w.space && w.pat.matches(it.t) {
				w.offered[[4]any(it.t)]++
			}
		}
		if it.t[0] == "c" && it.state == waiting && m.caps[it.space] != nil && !slices.Contains(m.capped[it.space], it) {
			m.trim(it.space, append(m.capped[it.space], it))
		}
	}
	return m
}

func (m *mixModel) trim(space string, all []*item) {
	limit := m.caps[space]
	all = slices.DeleteFunc(all, func(it *item) bool { return m.items[it.t.n(2)] != it || it.space != space })
	slices.SortFunc(all, func(x, y *item) int { return better(limit, x.t, y.t) })
	for _, it := range all[min(len(all), limit.Keep):] {
		delete(m.items, it.t.n(2))
	}
	m.capped[space] = all[:min(len(all), limit.Keep)]
}

func (m *mixModel) unseen(w *watcher) []*item {
	return slices.DeleteFunc(m.find(w.space, w.pat, waiting), func(it *item) bool { return w.seen[it] == it.births })
}

func changedNothing(code string) bool {
	return code == "timeout" || code == "unavailable" || code == "overloaded"
}

func isMember(it *item) bool { return it != nil && it.group != nil }

func (m *mixModel) apply(e *Ev) (v verdict) {
	q, a := &e.Q, &e.A
	wrong := func(promise, format string, args ...any) { v.add(promise, "%s\n%v", fmt.Sprintf(format, args...), e) }
	if strings.HasSuffix(e.Who, "!") && (changedNothing(a.Code) || a.Code == "outcome_unknown") { // the round ends after an unknown outcome
		return nil
	}
	if *smallDisks && (a.Code == "disk_full" || a.Code == "outcome_unknown") {
		return nil
	}
	switch m.isReordering = q.Op == "move" && q.To == ""; {
	case q.Op == "watch" && m.watchers[q.Ref] != nil && m.watchers[q.Ref].emptied:
		if delete(m.watchers, q.Ref); a.Code != "no_space" {
			wrong("watch-after-empty", "")
		}
		return v
	case meetsMember(e):
		if !slices.ContainsFunc(m.find(q.Space, q.Pat, waiting), isMember) {
			wrong("no-failed-request", "no match is a member")
		}
		return v
	case (q.Op == "in" || q.Op == "inp") && slices.ContainsFunc(a.Tuples, func(t Tup) bool { return isMember(m.items[t.n(2)]) }):
		wrong("last-jobs", "a member was taken")
		return v
	case q.Op == "put" && q.Claim != "" && m.byClaim(q.Claim) == nil:
		if e.ok() {
			m.values[a.Refs[0]] = &value{space: q.Space}
		} else if a.Code != "claim_lost" && a.Code != "no_space" {
			wrong("no-failed-request", "")
		}
		return v
	case q.Op == "get" && !m.values[q.Ref].visible:
		if a.Code != "no_value" && a.Code != "no_space" {
			wrong("values", "it is not to be seen: %+v", *m.values[q.Ref])
		}
		return v
	case len(q.Pat) == 5 || slices.Contains([]string{"watch", "pause", "unpause", "cap", "quota", "usage", "put", "get", "delete", "values", "drop_parked", "fell"}, q.Op):
		if !e.ok() {
			wrong("no-failed-request", "")
			return v
		}
		m.applyNew(e, wrong)
	default:
		v = m.model.apply(e)
	}
	if len(v) > 0 && !onlyOrder(v) || !e.ok() {
		return v
	}
	switch q.Op {
	case "empty":
		clear(m.done[q.Space])
		delete(m.caps, q.Space)
		m.open = slices.DeleteFunc(m.open, func(g *jobGroup) bool { return g.space == q.Space })
		for _, w := range m.watchers {
			w.emptied = w.emptied || w.space == q.Space
		}
		for _, val := range m.values {
			val.visible = val.visible && val.space != q.Space
		}
	case "create":
		m.done[q.Space] = map[any]int{}
	case "finish":
		for _, id := range append(slices.Clip(q.Claims), q.Claim) {
			if it := m.claims[id]; it != nil {
				m.done[q.Space][it.t[0]]++
			}
		}
		for _, val := range m.values {
			val.visible = val.visible || val.claim != "" && (val.claim == q.Claim || slices.Contains(q.Claims, val.claim))
		}
	}
	if q.Then != nil {
		g := &jobGroup{space: q.Space, then: q.Then, priority: q.priority(), allowParked: q.AllowParked, first: q.Tuples[0].n(2), last: q.Tuples[len(q.Tuples)-1].n(2)}
		for _, t := range q.Tuples {
			if it := m.items[t.n(2)]; it != nil {
				g.members, it.group = append(g.members, it), g
			}
		}
		m.open = append(m.open, g)
	}
	for _, it := range m.items {
		if it.state == parked && it.group != nil && it.group.allowParked {
			it.group = nil
		}
	}
	m.open = slices.DeleteFunc(m.open, func(g *jobGroup) bool {
		g.members = slices.DeleteFunc(g.members, func(it *item) bool {
			return m.items[it.t.n(2)] != it || it.state == parked && g.allowParked
		})
		if len(g.members) == 0 {
			g.endedBy, m.ended = q.Op, append(m.ended, g)
		}
		return len(g.members) == 0
	})
	return v
}

func (m *mixModel) applyNew(e *Ev, wrong func(string, string, ...any)) {
	switch q, a := &e.Q, &e.A; q.Op {
	case "count":
		n := int64(len(slices.DeleteFunc(slices.Clone(m.open), func(g *jobGroup) bool { return g.space != q.Space })))
		if want := (sl.Counts{Claimed: n, Delayed: n}); a.Counts != want {
			wrong("last-jobs", "want %v", want)
		}
	case "cancel":
		before := len(m.open)
		if m.open = slices.DeleteFunc(m.open, func(g *jobGroup) bool { return g.space == q.Space && q.Pat.matches(g.then) }); a.N != before-len(m.open) {
			wrong("last-jobs", "want %d", before-len(m.open))
		}
	case "rdp":
		if a.Tuples == nil {
			wrong("last-job-after-"+m.ended[0].endedBy+"-and-wait-order", "%v", m.ended[0].then)
		}
	case "claim":
		if g := m.ended[0]; len(a.Tuples) != 1 || !g.then.matches(a.Tuples[0]) || a.Jobs[0].Priority != g.priority || a.Jobs[0].Failures != 0 {
			wrong("last-jobs", "want %v at priority %d", g.then, g.priority)
		}
		m.ended = m.ended[1:]
	case "fell": // the short delays are over
		for _, it := range m.find(q.Space, q.Pat, falling) {
			if it.state = waiting; e.T1 < it.notBefore {
				wrong("delay-not-early", "by %v", it.notBefore-e.T1)
			}
			m.stored(it)
		}
	case "drop_parked":
		all := m.find(q.Space, q.Pat, parked)
		for _, it := range all {
			delete(m.items, it.t.n(2))
		}
		if a.N != len(all) {
			wrong("drop_parked", "want %d", len(all))
		}
	case "watch":
		if m.watchers[q.Ref] == nil {
			m.watchers[q.Ref] = &watcher{space: q.Space, pat: q.Pat, seen: map[*item]int{}, offered: map[[4]any]int{}}
			for _, it := range m.find(q.Space, q.Pat, waiting) {
				m.watchers[q.Ref].offered[[4]any(it.t)]++
			}
		}
		w := m.watchers[q.Ref]
		for _, t := range a.Tuples {
			it := m.items[t.n(2)]
			if w.offered[[4]any(t)]--; w.offered[[4]any(t)] < 0 {
				wrong("watch", "%v is %+v, and was seen at birth %d", t, it, w.seen[it])
				return
			}
			if it != nil && it.t.matches(t) && it.space == w.space {
				w.seen[it] = it.births
			}
		}
		w.cursor = a.Cursor
	case "pause":
		m.paused[[2]any{q.Space, q.Pat[0]}] = true
	case "unpause":
		maps.DeleteFunc(m.paused, func(k [2]any, _ bool) bool { return k[0] == q.Space && (k[1] == q.Pat[0] || q.Pat[0] == anyText) })
	case "cap":
		if delete(m.caps, q.Space); q.Keep != sl.KeepAll {
			m.caps[q.Space] = q
			m.trim(q.Space, m.find(q.Space, q.Pat, waiting))
		}
	case "usage":
		if a.N != 0 {
			wrong("size-is-zero", "")
		}
	case "put":
		m.values[a.Refs[0]] = &value{q.Space, q.Claim, q.Size, q.Claim == ""}
	case "get":
		if a.N != m.values[q.Ref].size {
			wrong("values", "want %d bytes", m.values[q.Ref].size)
		}
	case "delete":
		m.values[q.Ref].visible, m.values[q.Ref].claim = false, ""
	case "values":
		var want []string
		for ref, val := range m.values {
			if val.visible && val.space == q.Space {
				want = append(want, ref)
			}
		}
		if slices.Sort(want); !slices.Equal(want, slices.Sorted(slices.Values(a.Refs))) {
			wrong("values", "want %v", want)
		}
	}
}

func onlyOrder(v verdict) bool {
	return !slices.ContainsFunc(v, func(v Violation) bool { return !strings.HasSuffix(v.Promise, "-order") })
}

func checkMix(record []*Ev) (v verdict) {
	for _, round := range byTag(record) {
		m := newMixModel()
		func() {
			defer func() { // a forged record may name what never was
				if p := recover(); p != nil {
					v.add("check-completed", "%v", p)
				}
			}()
			for _, e := range round {
				found := m.apply(e)
				if v = append(v, found...); !onlyOrder(found) {
					break
				}
			}
		}()
	}
	return v
}

func playMix(w *Work, round int64, scale int) {
	stillness.RLock()
	defer stillness.RUnlock()
	m, broken, serial := newMixModel(), false, int64(0)
	spaces := []string{fmt.Sprint(w.space, round, "a"), fmt.Sprint(w.space, round, "b")}
	orderly, capped, rash := rand.N(3) == 0, rand.N(3) == 0, rand.N(2) == 0
	var events []*Ev
	log := func(e *Ev) *Ev {
		if !broken {
			for i, t := range e.A.Tuples {
				if it := m.items[t.n(2)]; it != nil && it.t.matches(t) {
					e.A.Tuples[i] = it.t
				}
			}
			events = append(events, w.tagged(fmt.Sprint("round", round), e))
			found := m.apply(e)
			// A refusal says nothing about the other tries of a named request, or about earlier steps.
			isUnsure := e.A.Code == "disk_full" && (e.Q.ID != "" || e.Who == "http-steps" || len(e.Q.Pat) == 5)
			if broken = !onlyOrder(found) || isUnsure || e.A.Code == "outcome_unknown" || w.ctx.Err() != nil; !onlyOrder(found) {
				say("seen %s: %.700s", found[0].Promise, found[0].Detail)
				var text strings.Builder
				for _, e := range events {
					fmt.Fprintln(&text, e)
				}
				must(os.WriteFile(filepath.Join(w.dir, fmt.Sprint("round", round)), []byte(text.String()), 0o600))
			}
		}
		return e
	}
	// A client's first call after an empty gets no_space. A change of the catalog may end after 5 s, and is safe to repeat.
	again := func(call func() *Ev) *Ev {
		e := call()
		for tries := 0; tries < 60 && e.A.Code == "no_space" && (e.Q.Claim == "" && e.Q.Claims == nil || m.byClaim(append(e.Q.Claims, e.Q.Claim)[0]) != nil); tries++ {
			refused := e.Who
			e = call()
			e.Who = refused + "(no_space)" + e.Who
		}
		return e
	}
	library := func(q Req) *Ev { return again(func() *Ev { return w.plain(w.library(), q) }) }
	brisk := func(q Req) *Ev { return again(func() *Ev { return w.brisk(q) }) }
	owed := func(q Req) *Ev { return w.dueAfter(0, func() *Ev { return brisk(q) }) }
	catalog := func(c *Caller, q Req) *Ev {
		e := again(func() *Ev {
			e := &Ev{Who: c.name + "!", Q: q, T0: now()}
			e.A = w.send(w.ctx, c, q)
			e.T1 = now()
			return e
		})
		return log(e)
	}
	hurried := func(q Req, most T) *Ev {
		e := again(func() *Ev { return w.hasty(w.either(), q, most) })
		e.Who += "!"
		return log(e)
	}
	for i, space := range spaces {
		q := Req{Op: "create", Space: space}
		if w.keyed == (i == 0) || isWideSpace(space) {
			q.Pat = tup("a", "b")
		}
		log(w.brisk(q))
		if rand.N(2) == 0 {
			catalog(w.roamer(), Req{Op: "quota", Space: space, Size: 64 << 20})
		}
	}
	defer func() {
		for _, space := range spaces {
			w.plain(w.roamer(), Req{Op: "drop", Space: space})
		}
	}()
	scores := int64(10 * scale)
	if capped {
		scores = 1 << 50 // so that none are equal
	}
	everything := bagNamed(anyText)
	name := func() any {
		if capped && rand.N(3) == 0 {
			return "c"
		}
		return []string{"a", "b", "c"}[skewed(3)]
	}
	fresh := func() Tup { serial++; return tup(name(), skewed(3), serial, rand.N(scores)) }
	around := func(n int64) span { lo := rand.Int64N(n+1) - 1; return span{lo, lo + rand.Int64N(n+1)} }
	pattern := func(space string, directed bool) Tup {
		for {
			p := tup(pick([]any{name(), name(), name(), name(), anyText, anyText, anyKind}), pick([]any{int64(0), int64(1), anyInt, anyInt, anyInt, anyInt, around(3)}),
				pick([]any{anyInt, anyInt, anyInt, around(serial)}), pick([]any{anyInt, anyInt, anyInt, anyInt, anyInt, around(scores), anyKind}))
			if len(m.open) > 0 && rand.N(4) == 0 {
				g := pick(m.open)
				p[2] = span{g.first, g.last}
			}
			if !directed || m.directed(space, p) {
				return p
			}
		}
	}
	delay := func() T { return pick([]T{0, 0, 0, 0, 0, 0, 0, time.Hour, T(1+rand.N(150)) * time.Millisecond}) }
	schedule := func(q *Req) {
		for range 1 + skewed(8*scale) {
			q.Tuples = append(q.Tuples, fresh())
		}
		if q.Priority, q.Delay = pick([]*int{nil, nil, new(1), new(5), new(9)}), delay(); rand.N(2) == 0 {
			q.Then, q.AllowParked = tup(name(), skewed(3), serial, 0, 0), rand.N(2) == 0
		}
	}
	update := func(space string, kinds ...string) Upd {
		t := fresh()
		if all := m.find(space, everything, waiting); all != nil && rand.N(4) > 0 {
			t = pick(all).t
		}
		like := func() Tup { return tup(t[0], t[1], t[2], rand.N(scores)) }
		u := Upd{Kind: pick(kinds), Pat: tup(t[0], t[1], t[2], anyInt), Field: 3, Tuple: like(), Initial: like()}
		switch u.Kind {
		case "add":
			u.Tuple, u.Delta = nil, pick([]int64{-1, 1, 2})
		case "set":
			u.Field, u.Initial = 0, nil
		case "swap":
			u.Field, u.Expected = 0, pick([]Tup{t, like()})
		}
		return u
	}
	// settle waits for short delays, and runs the last jobs that must have appeared.
	settle := func(q Req) {
		if m.find(q.Space, everything, falling) != nil && !broken {
			want := int64(len(m.find(q.Space, everything, delayed)))
			log(w.dueAfter(q.Delay, func() *Ev {
				for {
					if e := brisk(Req{Op: "count", Space: q.Space, Pat: everything}); e.A.Counts.Delayed <= want {
						e.Q.Op = "fell"
						return e
					}
					time.Sleep(15 * time.Millisecond)
				}
			}))
		}
		for len(m.ended) > 0 && !broken {
			g := m.ended[0]
			members := tup(anyText, anyInt, span{g.first, g.last}, anyInt)
			if rand.N(2) == 0 && m.find(spaces[0], members, waiting, claimed, delayed, falling) == nil && m.find(spaces[1], members, waiting, claimed, delayed, falling) == nil {
				for _, space := range spaces {
					log(owed(Req{Op: "wait", Space: space, Pat: members}))
				}
				log(brisk(Req{Op: "rdp", Space: g.space, Pat: g.then}))
			}
			if e := log(owed(Req{Op: "claim", Space: g.space, Pat: g.then, Max: 2, Lease: longLease})); e.ok() {
				brisk(Req{Op: "finish", Space: g.space, Claim: e.A.Claims[0]})
			}
		}
	}
	watch := func(space, id string, most int) {
		q := Req{Op: "watch", Space: space, Pat: pattern(space, false), Ref: id, Max: 1}
		reader := m.watchers[id]
		if reader == nil {
			reader = &watcher{space: space, pat: q.Pat}
		}
		q.Space, q.Pat, q.Cursor = reader.space, reader.pat, reader.cursor
		switch n := len(m.unseen(reader)); {
		case reader.emptied:
			log(w.sure(q))
		case n == 0:
			hurried(q, 40*time.Millisecond)
		default:
			q.Max = min(n, most)
			// A watch that misses a tuple would wait for ever, which the bound on answers reports.
			if rand.N(2) == 0 {
				log(owed(q))
			} else {
				log(again(func() *Ev { return w.sure(q) }))
			}
		}
	}
	var claims [][]string
	for step := 0; step < 300 && !broken && w.load.Err() == nil; step++ {
		stillness.RUnlock()
		time.Sleep(T(float64(rand.N(8*time.Millisecond)*T(rand.N(2))) / *rate))
		stillness.RLock()
		space := spaces[skewed(2)]
		q := Req{Space: space, Op: pick([]string{"out", "out", "out", "out", "inp", "in", "rdp", "rd", "claim", "claim", "claim", "claim", "end", "end", "end", "end", "end", "end",
			"update", "update", "move", "move", "move", "cancel", "requeue", "take_back", "count", "scan", "parked", "held", "top", "wait",
			"watch", "watch", "watch", "watch", "watch", "lasts", "value", "value", "catalog"})}
		takes := slices.Contains([]string{"in", "inp", "claim", "move", "cancel", "requeue"}, q.Op)
		q.Pat = pattern(space, orderly && takes)
		switch q.Op {
		case "watch":
			watch(space, fmt.Sprint("reader", rand.N(4)), pick([]int{1, 2, 1 + rand.N(5*scale), 1 << 16}))
			continue
		case "lasts":
			if q.Op, q.Pat = "count", lastJobs; len(m.open) > 0 && rand.N(8) == 0 {
				g := pick(m.open)
				q = Req{Op: "cancel", Space: g.space, Pat: g.then}
			}
		case "value":
			q = Req{Space: space, Op: pick([]string{"put", "put", "get", "get", "delete", "values"})}
			if q.Op == "put" {
				if q.Size = pick([]int{0, 1, 100, 5000, 256 << 10, 300000}); len(claims) > 0 && rand.N(5) > 0 {
					batch := claims[len(claims)-1]
					q.Space, q.Claim = batch[0], pick(batch[1:])
				}
			} else if q.Op != "values" {
				if len(m.values) == 0 {
					continue
				}
				if q.Ref = pick(slices.Collect(maps.Keys(m.values))); q.Op == "delete" && !m.values[q.Ref].visible {
					continue
				}
			}
			if q.Op == "get" && !m.values[q.Ref].visible {
				log(w.plain(w.library(), q))
			} else {
				log(library(q))
			}
			continue
		case "catalog":
			switch n := rand.N(12); {
			case capped && n < 5:
				q = Req{Op: "cap", Space: space, Pat: bagNamed("c"), Keep: 1 + rand.N(min(6*scale, 200)), Field: pick([]int{2, 3, 3}), Lowest: rand.N(2) == 0}
				if rand.N(6) == 0 {
					q.Keep, q.Field, q.Lowest = sl.KeepAll, 0, false
				}
				catalog(w.roamer(), q)
			case n == 11 && rand.N(2) == 0:
				log(w.brisk(Req{Op: "empty", Space: space}))
			case n == 10:
				log(w.plain(shell, Req{Op: "drop_parked", Space: space, Pat: q.Pat}))
			case n%2 == 0:
				catalog(w.either(), Req{Op: "pause", Space: space, Pat: bagNamed(pick([]any{name(), name(), anyText}))})
			case m.paused[[2]any{space, anyText}] || rand.N(2) == 0:
				catalog(w.either(), Req{Op: "unpause", Space: space, Pat: everything})
			default:
				catalog(w.either(), Req{Op: "unpause", Space: space, Pat: bagNamed(name())})
			}
			settle(q)
			continue
		case "out":
			q.Pat = nil
			schedule(&q)
		case "in", "rd", "claim":
			if q.Op == "claim" && capped {
				q.Pat[0] = pick([]any{"a", "a", "b"})
				if orderly && !m.directed(space, q.Pat) {
					continue
				}
			}
			matches := m.find(space, q.Pat, waiting)
			if matches == nil {
				continue
			}
			if q.Op == "claim" {
				q.Max, q.Lease, q.Tries = min(1+skewed(5*scale), 1024), longLease, 1+rand.N(3)
				if len(slices.DeleteFunc(matches, m.isPaused)) == 0 {
					hurried(q, 40*time.Millisecond)
					continue
				}
				for range skewed(4) {
					q.Reads = append(q.Reads, pick([]Tup{pattern(space, false), tup(jobField(0), jobField(1), anyInt, anyInt), bagNamed("c")}))
				}
			} else if q.Op == "in" {
				q.Max = pick([]int{0, 0, 1 + skewed(4*scale), 4 * scale})
			}
		case "inp":
			q.Max = pick([]int{0, 0, 1 + skewed(4*scale), 4 * scale})
		case "end":
			if len(claims) == 0 {
				continue
			}
			batch := claims[len(claims)-1-skewed(len(claims))]
			q = Req{Space: batch[0], Op: pick([]string{"finish", "finish", "finish", "release", "fail", "fail", "fail"}), Claim: pick(batch[1:])}
			if q.Op == "finish" {
				if rand.N(4) > 0 {
					schedule(&q)
				}
				for range skewed(4) {
					q.Upd = append(q.Upd, update(q.Space, "add", "keep_max", "keep_min", "set"))
				}
				if capped && len(q.Tuples)+len(q.Upd) > 1 { // nothing says whether a cap drops between the effects of one finish
					q.Upd = slices.DeleteFunc(q.Upd, func(u Upd) bool { return u.Pat[0] == "c" })
				}
				if len(q.Upd) == 0 {
					q.Upd = nil
				}
				if len(batch) > 2 && rand.N(2) == 0 {
					q.Claim, q.Claims = "", batch[1:]
				}
			} else {
				q.Delay = delay()
			}
		case "update":
			q.Pat, q.Upd = nil, []Upd{update(space, "add", "keep_max", "keep_min", "set", "swap")}
			if p := pattern(space, true); rand.N(2) == 0 && m.find(space, p, waiting) != nil {
				q.Upd = []Upd{{Kind: "add", Pat: p, Field: 3, Delta: 1}}
			}
		case "move":
			q.Priority, q.Max = new(pick([]int{0, 1, 5, 9})), pick([]int{0, scale, 3 * scale})
			if rand.N(3) == 0 {
				q.To, q.Priority = spaces[1-slices.Index(spaces, space)], pick([]*int{nil, nil, q.Priority})
			}
		case "cancel":
			if rand.N(2) == 0 {
				continue
			}
		case "scan", "parked", "held", "requeue":
			q.Max = pick([]int{0, scale, 3 * scale})
		case "top":
			q.Field, q.Max, q.Lowest = pick([]int{1, 3, 3}), 1+skewed(6*scale), rand.N(2) == 0
			if q.Pat[q.Field] == anyKind {
				continue
			}
		case "wait":
			if m.find(space, q.Pat, waiting, claimed, delayed) != nil {
				hurried(q, 40*time.Millisecond)
				continue
			}
		}
		var e *Ev
		switch {
		case q.Op == "claim" && rand.N(25) == 0: // it runs out, which the model takes for a fail
			if q.Reads, q.Max = nil, 1; rand.N(2) == 0 {
				q.Lease = time.Second
			} else {
				q.MaxAge = time.Second
			}
			if e = log(library(q)); e.ok() && !broken {
				it := m.byClaim(e.A.Claims[0])
				end := w.dueAfter(2*time.Second, func() *Ev {
					for ; ; time.Sleep(100 * time.Millisecond) {
						if count := brisk(Req{Op: "count", Space: space, Pat: it.t}); count.A.Counts.Claimed == 0 {
							return count
						}
					}
				})
				if end.T1 < e.T0+time.Second {
					w.violate("lease-lasts", "\n%v\n%v", e, end)
				}
				log(&Ev{Who: "time", Q: Req{Op: "fail", Space: space, Claim: e.A.Claims[0]}, A: Resp{Changed: end.A.Counts.Parked > 0}, T0: e.T1, T1: now()})
			}
		case rash && rand.N(4) == 0 && (rand.N(6) == 0 || !slices.Contains([]string{"move", "cancel", "requeue", "take_back"}, q.Op)):
			if q.Op != "in" && q.Op != "inp" && q.Op != "claim" && q.Op != "top" {
				q.Max = 0
			}
			e = hurried(q, pick([]T{time.Millisecond, 4 * time.Millisecond, 15 * time.Millisecond}))
		case rand.N(25) == 0 && shellCan(q):
			e = log(w.plain(shell, q))
		case orderly && takes || scale > 1 && q.Op == "take_back":
			e = log(again(func() *Ev { return w.plain(w.either(), q) }))
		default:
			e = log(again(func() *Ev { return w.sure(q) }))
		}
		if q.Op == "claim" && e.ok() {
			claims = append(claims, append([]string{space}, e.A.Claims...))
		}
		if settle(q); w.kind.name == "figuremix" && !broken && rand.N(15) == 0 {
			w.compareFigures(m, space)
		}
	}
	for _, id := range slices.Collect(maps.Keys(m.watchers)) {
		if !broken {
			watch(spaces[0], id, 1<<16)
		}
	}
	// Once all is removed by ordinary means, every last job has appeared and the space has no size.
	for _, space := range spaces {
		for _, op := range []string{"count", "scan", "values", "take_back", "requeue", "cancel"} {
			if q := (Req{Op: op, Space: space, Pat: everything}); !broken {
				broken = !log(library(q)).ok() || broken
				settle(q)
			}
		}
		for ref, val := range m.values {
			if val.visible && val.space == space && !broken {
				log(library(Req{Op: "delete", Space: space, Ref: ref}))
			}
		}
	}
	for _, space := range spaces {
		if broken {
			return
		}
		log(brisk(Req{Op: "count", Space: space, Pat: lastJobs}))
		e := &Ev{Q: Req{Op: "usage", Space: space}, T0: now()}
		for tries := 0; tries < 150 && w.ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			if e.A = w.send(w.ctx, w.roamer(), e.Q); e.ok() && e.A.N == 0 {
				break
			} else if e.A.N > 0 {
				tries++
			}
		}
		e.T1 = now()
		log(e)
	}
}

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

var scores = tup("score", anyInt, anyInt)

// discards: an exact model of a capped bag of ("score", id, value), whose best tuples are now and then removed. Each `top` must
// be exact, and must warn just when the best discarded value belongs in it. Ranges and look-ups by ID share its indexes.
var discardsWorkload = &Workload{name: "discards", drive: driveDiscards, check: checkDiscards, forgery: []Forgery{
	{"warns-of-discards", func(e *Ev) bool { had := e.A.Note != ""; e.A.Note = ""; return had }},
	{"warns-of-discards", func(e *Ev) bool { e.A.Note += "1"; return e.Tag == "noted" && e.A.Note == "1" }},
	{"exact-top", func(e *Ev) bool { e.A.Tuples = e.A.Tuples[min(1, len(e.A.Tuples)):]; return e.Q.Op == "top" }},
	{"exact-range", func(e *Ev) bool { e.A.Counts.Waiting++; return e.Q.Op == "count" }},
	{"exact-range", func(e *Ev) bool { e.A.Tuples = nil; return e.Q.Op == "rdp" }},
}}

func driveDiscards(w *Work) {
	const values = 1 << 30
	var group sync.WaitGroup
	w.crowd(&group, 1, 10*time.Millisecond, func() {
		space, keep, isLowest := fmt.Sprint(w.space, w.serial.Add(1)), pick([]int{5, 100, 3000}), rand.N(2) == 0
		w.create(space) // A bag with a key has no cap, and a wide one forgets values.
		w.setting(Req{Op: "cap", Space: space, Pat: scores, Keep: keep, Field: 2, Lowest: isLowest})
		for id, step := int64(0), 0; step < 150 && w.load.Err() == nil; step++ {
			from := rand.N(int64(values))
			within := tup("score", anyInt, span{from, from + values>>rand.N(12)})
			top := Req{Op: "top", Space: space, Pat: scores, Field: 2, Lowest: isLowest, Max: 1 + rand.N(keep+2)}
			switch rand.N(8) {
			case 0:
				var batch []Tup
				for range 1 + rand.N(keep) {
					batch, id = append(batch, tup("score", id, rand.N(int64(values))&^(1<<19-1)|id)), id+1 // No two values are equal.
				}
				w.log(w.sure(Req{Op: "out", Space: space, Tuples: batch}))
			case 1:
				w.log(w.sure(Req{Op: "cancel", Space: space, Pat: within}))
			case 2:
				if best := w.log(w.sure(top)).A.Tuples; best != nil {
					w.log(w.sure(Req{Op: "inp", Space: space, Pat: tup("score", best[0][1], anyInt)}))
				}
			case 3:
				w.log(w.sure(Req{Op: pick([]string{"count", "rdp", "inp"}), Space: space, Pat: within}))
			case 4:
				w.log(w.sure(Req{Op: "rdp", Space: space, Pat: tup("score", rand.N(id+1), anyInt)}))
			case 5:
				top.Pat, top.Field, top.Lowest = pick([]Tup{scores, within}), 1+rand.N(2), rand.N(2) == 0
				w.log(w.sure(top))
			default:
				for w.ctx.Err() == nil {
					if e := w.hasty(pick(w.webs), top, 2*time.Second); !undecided(e.A.Code) {
						w.tagged("noted", e)
						break
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
		}
	})
	group.Wait()
}

func ranked(tuples []Tup, field int, isLowest bool) []Tup {
	slices.SortFunc(tuples, func(a, b Tup) int {
		if isLowest {
			a, b = b, a
		}
		return cmp.Compare(b.n(field), a.n(field))
	})
	return tuples
}

func checkDiscards(record []*Ev) (v verdict) {
	var bag []Tup // best first
	var setting Req
	var discarded Tup
	isBetter := func(a, b Tup) bool { return a.n(2) < b.n(2) == setting.Lowest }
	for _, e := range record {
		matches := slices.DeleteFunc(slices.Clone(bag), func(t Tup) bool { return !e.Q.Pat.matches(t) })
		switch {
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		case e.Q.Op == "cap":
			bag, setting, discarded = nil, e.Q, nil
		case e.Q.Op == "out":
			if bag = ranked(append(bag, e.Q.Tuples...), 2, setting.Lowest); len(bag) > setting.Keep {
				if discarded == nil || isBetter(bag[setting.Keep], discarded) {
					discarded = bag[setting.Keep]
				}
				bag = bag[:setting.Keep]
			}
		case e.Q.Op == "top":
			want := ranked(matches, e.Q.Field, e.Q.Lowest)[:min(len(matches), e.Q.Max)]
			if len(want)+len(e.A.Tuples) > 0 && !reflect.DeepEqual(want, e.A.Tuples) {
				v.add("exact-top", "want %d from %v: %v", len(want), head(want), e)
			}
			belongs := discarded != nil && (len(want) < e.Q.Max || isBetter(discarded, want[len(want)-1]))
			if e.Tag == "noted" && (belongs != (e.A.Note != "") || belongs && !strings.Contains(e.A.Note, fmt.Sprint(discarded[2]))) {
				v.add("warns-of-discards", "that %v belongs in it is %v: %v", discarded, belongs, e)
			}
		case e.Q.Op == "count" || e.Q.Op == "cancel":
			if int(e.A.Counts.Waiting)+e.A.N != len(matches) {
				v.add("exact-range", "want %d: %v", len(matches), e)
			}
			if e.Q.Op == "cancel" {
				bag = slices.DeleteFunc(bag, e.Q.Pat.matches)
			}
		case len(e.A.Tuples) != min(len(matches), 1) || len(matches) > 0 && !slices.ContainsFunc(matches, e.A.Tuples[0].matches):
			v.add("exact-range", "want one of %v: %v", head(matches), e)
		case e.Q.Op == "inp" && len(matches) > 0:
			bag = slices.DeleteFunc(bag, e.A.Tuples[0].matches)
		}
	}
	return v
}

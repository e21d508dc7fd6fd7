package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// orders: an operator's command races with its deadline, in a space of its own. Three seconds later, the space must be as its answer said.
var ordersWorkload = &Workload{name: "orders", drive: func(w *Work) {
	var group sync.WaitGroup
	w.crowd(&group, 14, 10*time.Millisecond, func() { playOrder(w, fmt.Sprint(w.space, w.serial.Add(1))) })
	group.Wait()
}, check: func(record []*Ev) (v verdict) {
	for _, e := range record {
		if isKnown := e.A.Code != "outcome_unknown" && e.A.Code != "transport"; isKnown && e.A.Changed != e.ok() {
			v.add("order-tells-the-truth-"+e.Q.Op, "%v", e)
		}
	}
	return v
}, forgery: []Forgery{{"order-tells-the-truth-cap", func(e *Ev) bool { was := e.Q.Op == "cap" && e.ok(); e.A.Code = "timeout"; return was }}}}

func playOrder(w *Work, space string) {
	bag := tup("r", anyInt, anyInt)
	w.create(space, "k")
	fill := Req{Op: "out", Space: space}
	for i := range 10 {
		fill.Tuples = append(fill.Tuples, tup("r", i, i), tup("k", i, i))
	}
	w.brisk(fill)
	q := pick([]Req{{Op: "empty"}, {Op: "drop"}, {Op: "create"}, {Op: "pause", Pat: bag}, {Op: "unpause", Pat: bag}, {Op: "quota", Size: 1 << 20},
		{Op: "cap", Pat: bag, Keep: 2, Field: 2}, {Op: "put", Size: pick([]int{100, 600000})}, {Op: "delete"},
		{Op: "cancel", Pat: tup(anyText, anyInt, anyInt)}, {Op: "move", Pat: tup(anyText, anyInt, anyInt), To: "default"}})
	switch q.Space = space; q.Op {
	case "create":
		w.brisk(Req{Op: "drop", Space: space})
	case "unpause":
		for w.send(w.ctx, w.roamer(), Req{Op: "pause", Space: space, Pat: bag}).Code != "" && w.ctx.Err() == nil {
		}
	case "delete":
		q.Ref = w.brisk(Req{Op: "put", Space: space, Size: 300000}).A.Refs[0]
	}
	look := func() string {
		for ; w.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			c := w.roamer()
			spaces, err := c.client.Spaces(w.ctx)
			at := slices.IndexFunc(spaces, func(s sl.SpaceInfo) bool { return s.Name == space })
			if err == nil && at < 0 {
				return "no space"
			}
			count, values := w.plain(c, Req{Op: "count", Space: space, Pat: tup(anyText, anyInt, anyInt)}), w.plain(c, Req{Op: "values", Space: space})
			if err == nil && count.ok() && values.ok() {
				return fmt.Sprint(spaces[at], count.A.Counts, len(values.A.Refs))
			}
		}
		return ""
	}
	before, c, most := look(), w.library(), pick([]T{2 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond, time.Second, 8 * time.Second})
	if slices.Contains([]string{"empty", "drop", "pause", "unpause", "cancel", "move"}, q.Op) && len(w.pythons) > 0 && rand.N(3) == 0 {
		c = pick(w.pythons)
	} else if shellCan(q) && rand.N(3) == 0 {
		c, most = shell, most+30*time.Millisecond
	}
	e := w.hasty(c, q, most)
	if !e.ok() {
		time.Sleep(3 * time.Second)
	}
	after := look()
	e.A.Changed, e.Tag = before != after, before+" became "+after
	w.log(e)
	w.brisk(Req{Op: "drop", Space: space})
}

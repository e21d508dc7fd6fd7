package load

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// abandonment is one round of unnamed takes that their caller gives up at any moment. Each of its
// tuples, (first, key, name, number, true, true, true), must reach a taker or stay in the space.
type abandonment struct {
	layout
	*ledger
	run  *Run
	name string
	// left are the numbers of the tuples that nobody has received.
	left map[int64]bool
}

// departure is what a caller knows once it has given its takes up.
type departure struct {
	received []int64
	// report is all else that it was told, with the IDs of the undos that were not confirmed.
	report string
	// carriesOn says that its client is still open, and ends those undos by itself.
	carriesOn bool
	// open, if set, is that client, which is closed after the round.
	open *shardline.Client
	// unanswered are the IDs of its takes over HTTP whose outcomes are unknown.
	unanswered []string
}

// A leaver gives up takes through one interface.
type leaver func(*abandonment) departure

var undoIDs = regexp.MustCompile(`undo-take-[\w-]+`)

func startAbandons(r *Run) (audit func()) {
	accounts := newLedger(r.Verdict, "abandoned")
	start := func(way string, rate float64, leave leaver) {
		var round int
		r.repeat(rate, func() {
			round++
			a := &abandonment{pick(r.layouts("abandoned")), accounts, r, fmt.Sprint("abandoned-", way, "-", round), map[int64]bool{}}
			a.play(leave)
			r.Add("rounds of takes abandoned in "+way, 1)
		})
	}
	start("Go", r.OpsPerSecond/400, (*abandonment).leaveLibrary)
	start("deaf Go", r.OpsPerSecond/1000, (*abandonment).leaveDeafLibrary)
	start("HTTP", r.OpsPerSecond/400, (*abandonment).leaveHTTP)
	if len(r.Program) > 0 {
		start("commands", r.OpsPerSecond/1200, (*abandonment).leaveCommand)
	}
	if r.Workers["Python"] != nil {
		start("Python", r.OpsPerSecond/4000, (*abandonment).leavePython)
	}
	return func() {
		all := shardline.Pattern{shardline.Any, shardline.Int, shardline.String, shardline.Int, true, true, true}
		for _, c := range []*client{r.plain[0], r.keyed[0]} {
			c.drain(all, func(t shardline.Tuple, s span) { accounts.took(t.Int(3), s) })
		}
	}
}

func (a *abandonment) pattern() shardline.Pattern {
	return shardline.Pattern{a.anyFirst, shardline.Int, a.name, shardline.Int, true, true, true}
}

// newTuple returns a match that somebody must receive before the round ends.
func (a *abandonment) newTuple(key int64) shardline.Tuple {
	id := a.open()
	a.left[id] = true
	return shardline.Tuple{a.first(key), key, a.name, id, true, true, true}
}

func (a *abandonment) play(leave leaver) {
	var tuples []shardline.Tuple
	for key := range 2 + rand.Int64N(4) {
		tuples = append(tuples, a.newTuple(key))
	}
	// The takes find tuples, or wait for those that arrive just as their caller leaves.
	stocked := rand.IntN(len(tuples))
	if stocked > 0 {
		pick(a.clients).outScheduled(tuples[:stocked], schedule{})
	}
	var d departure
	s := span{call: a.Now()}
	atOnce(func() { d = leave(a) }, func() {
		pause(a.run.ctx, briefly()/8)
		pick(a.clients).outScheduled(tuples[stocked:], schedule{})
	})
	s.end = a.Now()
	if d.open != nil {
		defer func() { _ = d.open.Close() }() // the round has accounted for its tuples
	}
	if a.run.ctx.Err() != nil {
		return
	}
	for _, id := range d.received {
		a.receive(id, s)
	}
	a.recover(d)
}

func (a *abandonment) receive(id int64, s span) {
	a.took(id, s)
	delete(a.left, id)
}

func (a *abandonment) take(c *client, op, id string) {
	var f found
	pattern := a.pattern()
	s := c.insist(op+" id="+id, pattern, func(ctx context.Context) (any, error) { return f.matched(c.door.match(ctx, op, pattern, 0, id)) })
	if f.Tuple != nil {
		a.receive(f.Int(3), s)
	}
}

// recover takes what the caller has not received.
func (a *abandonment) recover(d departure) {
	c := pick(a.clients)
	ids := map[string]bool{}
	for _, id := range undoIDs.FindAllString(d.report, -1) {
		ids[id] = true
	}
	a.Add("abandoned takes whose undo was not confirmed", len(ids))
	if d.carriesOn && len(ids) > 0 && !oneIn(4) {
		for len(a.left) > 0 {
			a.take(c, "in", "")
		}
	} else {
		for id := range maps.Keys(ids) {
			a.take(c, "inp", id)
		}
	}
	a.repeatHTTP(d.unanswered)
	c.drain(a.pattern(), func(t shardline.Tuple, s span) { a.receive(t.Int(3), s) })
	if len(a.left) > 0 {
		a.Violate(verdict.Durable, "%s: nobody has received the tuples %v, and they are not in the space; the caller got %+v", a.name, a.left, d)
	}
}

func (d *departure) note(tuples []shardline.Tuple, err error) {
	for _, t := range tuples {
		d.received = append(d.received, t.Int(3))
	}
	if err != nil {
		d.report += err.Error() + "\n"
	}
}

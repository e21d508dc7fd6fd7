package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// RunCaps is RunWide for bags that keep only their best tuples.
func RunCaps(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) {
		steady, lifted := newBoard(s, "board"), newBoard(s, "lifted")
		s.playWide(t, []wideWorkload{{steady.start, steady.audit}, repeating(lifted.liftAndFill, 1), repeating((*simulation).raceCapAndClaim, 1)})
	})
}

// board is a bag of (name, score) that keeps its lowest scores. No score is used twice.
type board struct {
	s    *simulation
	name string
	// scores has each that has been sent, and whether it has been confirmed.
	scores map[int64]bool
}

// leastKept is the lowest cap that a board ever has.
const leastKept = 6

func newBoard(s *simulation, name string) *board {
	return &board{s: s, name: name, scores: map[int64]bool{}}
}

func (b *board) pattern() []byte { return encode(b.name, tuple.Int) }

func (b *board) start(s *simulation, _ *world.Task, _ *client) {
	for _, operation := range []func(*world.Task, *client){b.write, b.write, b.checkTop, b.changeCap} {
		s.actor(s.newClient(), operation)
	}
}

func (b *board) changeCap(t *world.Task, c *client) {
	b.setCap(t, c, world.Pick(b.s.World, leastKept, leastKept, 3*leastKept, admin.KeepAll))
	t.Sleep(0, 500*time.Millisecond)
}

func (b *board) setCap(t *world.Task, c *client, keep int) {
	for {
		reply := c.set(t, bagSetting(b.s.space, b.pattern(), admin.BagChoice{Keep: keep, Lowest: keep > 0, Confirm: true}))
		if code := errcode.Code(reply.Code); code == "" {
			b.s.counts["caps set"]++
			return
		} else if code.Refusal() && code != errcode.Overloaded {
			b.s.unexpected("a change of a cap", reply)
		}
		b.s.counts["caps in doubt"]++
		t.Sleep(0, 100*time.Millisecond)
	}
}

// write stores scores that get better with time, by an out or a finish.
func (b *board) write(t *world.Task, c *client) {
	s := b.s
	request := wire.Request{Op: wire.OpOut, Space: s.space}
	if s.Chance(0.3) {
		job := encode(b.name+" job", s.Rand.Int64())
		c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: job})
		lease := &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true}
		request.Op, request.Claim = wire.OpFinish, &c.do(t, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: job, Lease: lease}).Claims[0]
	}
	scores := make([]int64, 1+s.Rand.IntN(20))
	for i := range scores {
		serial := int64(len(b.scores))
		scores[i] = (s.Rand.Int64N(300)-serial)<<24 | serial
		b.scores[scores[i]], request.Tuples = false, append(request.Tuples, encode(b.name, scores[i])...)
	}
	request.Tuples = wire.Schedule{Priority: world.Pick[uint8](s.World, 0, 0, 3)}.Before(request.Tuples)
	if reply := c.insist(t, request); reply.Code != "" {
		s.unexpected("a write of scores", reply)
	}
	for _, score := range scores {
		b.scores[score] = true
	}
}

func (b *board) confirmed() []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.scores)), func(score int64) bool { return !b.scores[score] })
}

// checkTop wants the best of the scores that were confirmed before it, together with any that it gets.
func (b *board) checkTop(t *world.Task, c *client) {
	before := b.confirmed()
	reply := c.do(t, wire.Request{Op: wire.OpTop, Space: b.s.space, Pattern: b.pattern(), Field: 1, Max: leastKept, Lowest: true})
	var got []int64
	for _, values := range decodeAll(reply.Tuples) {
		got = append(got, values[1].(int64))
	}
	want := slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, got))))
	want = want[:min(len(want), leastKept)]
	b.s.require(slices.Equal(got, want), "a capped bag has lost one of its best", func() string { return fmt.Sprint(got, " is not ", want, reply.Code) })
	b.s.counts["tops of capped bags"]++
	t.Sleep(0, 30*time.Millisecond)
}

func (b *board) audit(s *simulation, t *world.Task, c *client) {
	b.setCap(t, c, leastKept)
	b.write(t, c)
	left := len(c.scan(t, b.name, tuple.Int))
	s.require(left <= leastKept*s.shape.shards, "a capped bag keeps too many", func() string { return fmt.Sprint(left) })
	b.checkTop(t, c)
}

// liftAndFill checks that no part drops a tuple once the cap has been lifted, although it may have been closed then.
func (b *board) liftAndFill(s *simulation, t *world.Task, c *client) {
	b.setCap(t, c, 1)
	b.write(t, c)
	b.takeAll(t, c)
	t.Sleep(0, 500*time.Millisecond)
	if s.Chance(0.5) {
		s.abandonSetting(t, bagSetting(s.space, b.pattern(), admin.BagChoice{Keep: 2, Confirm: true}), world.Pick(s.World, 0, 20*time.Millisecond, 300*time.Millisecond))
	}
	b.setCap(t, c, admin.KeepAll)
	clear(b.scores)
	for range 5 {
		b.write(t, c)
		t.Sleep(0, 100*time.Millisecond)
	}
	left := b.takeAll(t, c)
	s.require(left == len(b.scores), "a cap that was lifted has dropped tuples", func() string { return fmt.Sprint(left, " of ", len(b.scores), " are left") })
	s.counts["caps lifted"]++
}

func (b *board) takeAll(t *world.Task, c *client) (count int) {
	for more := true; more; {
		taken := int(c.do(t, wire.Request{Op: wire.OpInp, Space: b.s.space, Pattern: b.pattern(), Max: 100}).Count)
		count, more = count+taken, taken > 0
	}
	return count
}

// raceCapAndClaim checks that no bag is both capped and claimed from, although its job has been released.
func (s *simulation) raceCapAndClaim(t *world.Task, c *client) {
	b := newBoard(s, fmt.Sprint("contested ", s.Rand.Int64()))
	c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: append(encode(b.name, 1), encode(b.name, 2)...)})
	body, _ := json.Marshal(admin.BagChoice{Keep: 1, Confirm: true}) // plain data
	set := wire.Request{Op: wire.OpSetBag, Space: s.space, Pattern: b.pattern(), Body: body}
	first := c.start(set, forever)
	t.Sleep(0, 10*time.Millisecond)
	lease := &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true}
	job := c.do(t, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: b.pattern(), Lease: lease})
	isCapped := first.wait(t).Code == ""
	if job.Code == "" {
		c.insist(t, wire.Request{Op: wire.OpRelease, Space: s.space, Claim: &job.Claims[0]})
		s.require(!isCapped && c.do(t, set).Code != "" && b.takeAll(t, c) == 2, "a bag of jobs has got a cap", s.openCalls)
		s.counts["caps that lost to a claim"]++
	}
	t.Sleep(0, 500*time.Millisecond)
}

package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// shipment is tuples, (first, key, name, number, payload), that move from one space to the other.
// Most moves are given up, or killed with their process, and then run again.
type shipment struct {
	layout
	run      *Run
	name     string
	from, to []*client
	// priority is the one that the move gives, or samePriority.
	priority int
	size     int
}

const shipmentKeys, shipmentPriorities = 4, 3

func startMoves(r *Run) (audit func()) {
	plain, keyed := withHTTP(r.plain), withHTTP(r.keyed)
	for i := range 2 {
		var round int
		r.repeat(r.OpsPerSecond/2000, func() {
			round++
			s := &shipment{layout: pick(r.layouts("shipped")), run: r, name: fmt.Sprint("shipment-", i, "-", round), from: plain, to: keyed, priority: samePriority}
			s.size = pick([]int{5, 60, 600})
			if oneIn(2) {
				s.from, s.to = keyed, plain
			}
			s.ship()
			r.Add("moves between spaces", 1)
		})
	}
	var round int
	r.repeat(r.OpsPerSecond/2000, func() {
		round++
		s := &shipment{layout: pick(r.layouts("shipped")), run: r, name: fmt.Sprint("counted-shipment-", round), from: plain, to: keyed, priority: samePriority, size: 12}
		if oneIn(2) {
			s.from, s.to = keyed, plain
		}
		s.shipCountingBatches()
	})
	return func() {
		all := shardline.Pattern{shardline.Any, shardline.Int, shardline.String, shardline.Int, shardline.Bytes}
		for _, c := range []*client{plain[0], keyed[0]} {
			if t, _ := c.rdp(all); t != nil {
				r.Violate(verdict.Once, "moves: %v is in %s after its shipment was taken", t, c.space)
			}
		}
	}
}

// shipped matches a shipment's tuples, except for the one with the number -1, which must stay.
func shipped(name string) shardline.Pattern {
	return shardline.Pattern{shardline.Any, shardline.Int, name, interval{shardline.Int, 0, 1e9, false, false}, shardline.Bytes}
}

func (s *shipment) tuple(id int64) shardline.Tuple {
	key := id % shipmentKeys
	return shardline.Tuple{s.first(key), key, s.name, id, payload(id, 40)}
}

func (s *shipment) store() {
	for priority := range shipmentPriorities {
		var tuples []shardline.Tuple
		for id := priority; id < s.size; id += shipmentPriorities {
			tuples = append(tuples, s.tuple(int64(id)))
		}
		pick(s.from).outScheduled(tuples, schedule{priority: priority})
	}
	pick(s.from).out(s.tuple(-1))
}

// shipCountingBatches counts in the new space as soon as each batch is acknowledged. The last steps of a whole move
// take about as long as a delivery, and so would hide a batch that is acknowledged early.
func (s *shipment) shipCountingBatches() {
	at := slices.IndexFunc(s.from, func(c *client) bool { _, ok := c.door.(httpDoor); return ok })
	if at < 0 {
		return
	}
	s.store()
	c, pattern, to := s.from[at], shipped(s.name), s.destination()
	for moved, n := 0, -1; n != 0 && moved <= s.size; {
		c.insist("move", []any{pattern, to}, func(ctx context.Context) (_ any, err error) {
			n, err = c.door.(httpDoor).moveBatch(ctx, pattern, to)
			moved += n
			return n, err
		})
		if counts := pick(s.to).count(pattern); int(counts.Waiting) < moved {
			s.run.Violate(verdict.Durable, "%s: batches of %d tuples were acknowledged as moved, but the count is %+v", s.name, moved, counts)
		}
		s.run.Add("batches counted at once", 1)
	}
	s.receive(false)
}

func (s *shipment) ship() {
	s.store()
	var watching sync.WaitGroup
	watching.Go(s.lookInBoth)
	interrupted := pick([]func() bool{func() bool { return false }, s.giveUp, s.kill})()
	var moved atomic.Int64
	move := func() {
		moved.Add(int64(pick(s.from).move(shipped(s.name), s.destination(), s.size)))
	}
	atOnce(slices.Repeat([]func(){move}, 1+rand.IntN(2))...)
	if n := int(moved.Load()); s.run.ctx.Err() == nil && (n > s.size || n < s.size && !interrupted) {
		s.run.Violate(verdict.Linearizable, "%s: moves counted %d of its %d tuples", s.name, n, s.size)
	}
	s.receive(interrupted)
	watching.Wait()
}

func (s *shipment) destination() destination { return destination{s.to[0].space, s.priority} }

// lookInBoth checks that a tuple which has arrived has left.
func (s *shipment) lookInBoth() {
	for range 3 {
		if arrived, _ := pick(s.to).rdp(shipped(s.name)); arrived != nil {
			if stayed, during := pick(s.from).rdp(shardline.Pattern(arrived)); stayed != nil {
				s.run.Violate(verdict.Once, "%s: %v was in both spaces during %v", s.name, stayed, during)
			}
		}
	}
}

func (s *shipment) giveUp() (interrupted bool) {
	if oneIn(2) {
		s.priority = rand.IntN(priorities)
	}
	for range 1 + rand.IntN(3) {
		c := pick(s.from)
		_, _ = c.try(briefly()/4, "move", []any{shipped(s.name), s.destination()}, func(ctx context.Context) (any, error) {
			return c.door.move(ctx, shipped(s.name), s.destination())
		})
	}
	s.run.Add("moves given up", 1)
	return true
}

// kill has a process begin the move.
func (s *shipment) kill() (interrupted bool) {
	r := s.run
	if len(r.Workers) == 0 {
		return false
	}
	language := pick(slices.Collect(maps.Keys(r.Workers)))
	mover := r.workerCommand(language, s.from[0].space, s.to[0].space, s.name)
	var complaint bytes.Buffer
	mover.Stderr = &complaint
	report, err := mover.StdoutPipe()
	if err == nil {
		err = mover.Start()
	}
	if err != nil {
		r.Violate(verdict.Checked, "starting a mover: %v", err)
		return false
	}
	bufio.NewScanner(report).Scan()
	pause(r.ctx, briefly()/4)
	_ = mover.Process.Kill() // it may have ended
	switch err := mover.Wait(); {
	case !mover.ProcessState.Exited():
		r.Add("moves killed in "+language+" processes", 1)
	case err != nil && !libraryError.Match(complaint.Bytes()):
		r.Violate(verdict.NoCrash, "a %s mover crashed: %s", language, &complaint)
	}
	return true
}

// Move is a process that moves a shipment, and prints a line before it begins.
func Move(ctx context.Context, from, to, name string, report io.Writer) error {
	c, err := shardline.Connect(ctx, nil, shardline.WithSpace(from))
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintln(report, "moving"); err != nil {
		return err
	}
	_, err = libraryDoor{c}.move(ctx, shipped(name), destination{to, samePriority})
	return err
}

// receive accounts for each tuple. Only those of a batch that was never acknowledged may still be on their way.
func (s *shipment) receive(interrupted bool) {
	r, c, pattern := s.run, pick(s.to), shipped(s.name)
	if t, during := pick(s.from).rdp(pattern); t != nil {
		r.Violate(verdict.Linearizable, "%s: %v was left during %v, after the move had ended", s.name, t, during)
	}
	if t, during := pick(s.from).inp(shardline.Pattern(s.tuple(-1))); t == nil {
		r.Violate(verdict.Durable, "%s: a tuple that the move does not match was gone during %v", s.name, during)
	}
	arrived := map[int64]bool{}
	took := func(t shardline.Tuple, during span) {
		if id := t.Int(3); arrived[id] || fmt.Sprint(t) != fmt.Sprint(s.tuple(id)) {
			r.Violate(verdict.Once, "%s: %v, taken during %v, had arrived before or has changed", s.name, t, during)
		}
		arrived[t.Int(3)] = true
	}
	if !interrupted {
		if counts := c.count(pattern); int(counts.Waiting) != s.size {
			r.Violate(verdict.Durable, "%s: %d tuples were acknowledged as moved, but the count is %+v", s.name, s.size, counts)
		}
	}
	// A directed claim finds a tuple only on the shard that its new space gives it.
	sample := rand.IntN(s.size)
	held, during := c.claimStored(shardline.Pattern(s.tuple(int64(sample))))
	c.end("finish", held, effects{})
	want := s.priority
	if want == samePriority {
		want = sample % shipmentPriorities
	}
	took(held.tuple, during)
	if held.priority != want {
		r.Violate(verdict.InOrder, "%s: tuple %d arrived with priority %d, not %d", s.name, sample, held.priority, want)
	}
	for len(arrived) < s.size {
		var tuples []shardline.Tuple
		during := c.insist("in", pattern, func(ctx context.Context) (_ any, err error) {
			tuples, err = c.door.match(ctx, "in", pattern, s.size, "")
			return len(tuples), err
		})
		for _, t := range tuples {
			took(t, during)
		}
	}
	c.drain(pattern, took)
}

package rig

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Each of floodClients keeps floodCallers requests open, which is more than a gateway lets through.
const floodClients, floodCallers = 2, 2000

// overload floods the cluster with outs and takes, many of which time out. No leader may fall for that.
// Then a node dies under the flood. The other workloads must be served throughout.
func overload(r *Rig, nodes []*Node) {
	var clients []*shardline.Client
	for number := range floodClients {
		dial := func(ctx context.Context, addr string) (net.Conn, error) { return r.Dial(ctx, number, addr) }
		c, err := shardline.Connect(r.ctx, r.Addrs(), shardline.WithoutEnvironment(), shardline.WithDialer(dial))
		if r.failsToFlood(err) {
			return
		}
		defer func() { _ = c.Close() }() // It has no request open by then.
		clients = append(clients, c.Space("flood"))
	}
	if _, err := clients[0].CreateSpace(r.ctx, "flood", nil); !errors.Is(err, shardline.ErrExists) && r.failsToFlood(err) {
		return
	}

	f := &flood{rig: r}
	flooding, end := context.WithCancel(r.ctx)
	var callers sync.WaitGroup
	r.withoutElections("an overload", nodes, func() {
		for i := range floodClients * floodCallers {
			callers.Go(func() {
				for flooding.Err() == nil {
					f.outAndIn(clients[i%floodClients])
				}
			})
		}
		r.holdBriefly()
	})
	r.stalls.Disturb()
	nodes[0].Kill()
	r.sleep(r.Hold / 2)
	end()
	callers.Wait()
	f.audit(clients[0])
}

func (r *Rig) failsToFlood(err error) bool {
	if err != nil && r.ctx.Err() == nil {
		r.Violate(verdict.NoFailure, "a request of the flood: %v", err)
	}
	return err != nil
}

// flood is the record of one overload. Its tuples are listed by number.
type flood struct {
	rig    *Rig
	mu     sync.Mutex
	tuples []floodTuple
}

type floodTuple struct {
	// If neither is set, the outcome of its out is unknown.
	isStored, isGivenUp bool
	taken               int
}

var floodPattern = shardline.Pattern{"flood", shardline.Int}

func (f *flood) outAndIn(c *shardline.Client) {
	f.mu.Lock()
	number := len(f.tuples)
	f.tuples = append(f.tuples, floodTuple{})
	f.mu.Unlock()

	var taken shardline.Tuple
	errOut := f.briefly(func(ctx context.Context) error { return c.Out(ctx, shardline.Tuple{"flood", number}) })
	errIn := f.briefly(func(ctx context.Context) (err error) {
		taken, err = c.In(ctx, floodPattern)
		return err
	})

	f.mu.Lock()
	defer f.mu.Unlock()
	f.tuples[number].isStored = errOut == nil
	f.tuples[number].isGivenUp = errOut != nil && !errors.Is(errOut, shardline.ErrOutcomeUnknown)
	if errIn == nil {
		f.tuples[taken.Int(1)].taken++
	} else {
		f.rig.Add("takes given up in floods", 1)
	}
}

func (f *flood) briefly(request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.rig.ctx, 10*time.Millisecond<<rand.IntN(7))
	defer cancel()
	err := request(ctx)
	if !errors.Is(err, context.DeadlineExceeded) {
		f.rig.failsToFlood(err)
	}
	return err
}

// audit waits for the tuples that the library puts back, because their takes had won too late.
func (f *flood) audit(c *shardline.Client) {
	r := f.rig
	for end := r.Now() + 2*verdict.Bound; ; r.sleep(50 * time.Millisecond) {
		left, err := c.InpBatch(r.ctx, floodPattern, 1<<16)
		if r.failsToFlood(err) {
			return
		}
		for row := range left.Rows() {
			f.tuples[row.Int(1)].taken++
		}
		lost := 0
		for number, t := range f.tuples {
			switch {
			case t.taken > 1, t.taken > 0 && t.isGivenUp:
				r.Violate(verdict.Once, "tuple %d of a flood: %+v", number, t)
				return
			case t.taken == 0 && t.isStored:
				lost++
			}
		}
		switch {
		case left.Len() > 0:
		case lost == 0:
			r.Add("outs of floods", len(f.tuples))
			return
		case r.Now() > end:
			r.Violate(verdict.Durable, "%d stored tuples of a flood are gone", lost)
			return
		}
	}
}

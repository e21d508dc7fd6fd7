package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// holders: connections keep claims with mixed leases through faults, and end them one by one. A live holder must lose
// none. Other holders die, and their jobs must come back after no less than a lease, and within six.
var holdersWorkload = &Workload{name: "holders", drive: driveHolders, check: func(record []*Ev) (v verdict) {
	for _, e := range record {
		switch {
		case e.A.Code == "claim_lost" && e.Tag == "cut-off":
		case e.A.Code == "claim_lost", e.Tag == "orphan" && e.ok() && e.T1-e.T0 < e.Q.Lease:
			v.add("full-lease", "%v", e)
		case !e.ok():
			v.add("no-failed-request", "%v", e)
		}
	}
	return v
}, forgery: []Forgery{{"full-lease", func(e *Ev) bool { e.T1 = e.T0; return e.Tag == "orphan" }}}}

// A diary lists when a client dialled and closed its connections.
type diary struct {
	mu   sync.Mutex
	text string
}

func (d *diary) add(event string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.text += fmt.Sprintf(" %.2f %s,", now().Seconds(), event)
	return d.text
}

type watchedConn struct {
	net.Conn
	closing func()
}

func (c watchedConn) Close() error { c.closing(); return c.Conn.Close() }

// mortal returns a dialer, and what closes its connections for good.
func (d *diary) mortal() (sl.ConnectOption, func()) {
	life, die := context.WithCancel(context.Background())
	return sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if life.Err() != nil {
			return nil, errors.New("dead")
		}
		node := "n" + addr[len(addr)-1:]
		d.add("+" + node)
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			d.add("!" + node)
			return nil, err
		}
		context.AfterFunc(life, func() { _ = conn.Close() })
		return watchedConn{conn, sync.OnceFunc(func() { d.add("-" + node) })}, nil
	}), die
}

// awaitService returns once every shard has had a majority for that long in all, or done is closed.
func (r *Run) awaitService(length T, done <-chan struct{}) {
	for from := now(); ; {
		served := T(0)
		r.clock.mu.Lock()
		r.clock.overlaps(&debt{from: from, to: now()}, func(p phase, part T) {
			if p.state != outage {
				served += part
			}
		})
		if r.clock.mu.Unlock(); served >= length {
			return
		}
		select {
		case <-done:
			return
		case <-time.After(length - served):
		}
	}
}

func driveHolders(w *Work) {
	w.create(w.space, "job")
	var group sync.WaitGroup
	w.crowd(&group, 40, 200*time.Millisecond, func() {
		var moves diary
		dialer, die := moves.mortal()
		c, dies := w.cl.connect(w.cl.nodes, dialer).Space(w.space), rand.N(3) == 0
		var holding sync.WaitGroup
		orphans := make(chan *Ev, 6)
		blackouts := w.blackouts.Load() / 2 * 2
		for range cap(orphans) {
			holding.Go(func() {
				time.Sleep(rand.N(2 * time.Second))
				job := tup("job", w.serial.Add(1))
				w.log(w.brisk(Req{Op: "out", Space: w.space, Tuples: []Tup{job}}))
				e := &Ev{Tag: "kept", Q: Req{Op: "finish", Space: w.space, Job: job, Lease: pick([]T{2, 3, 5}) * time.Second}}
				k, err := c.Claim(w.ctx, job.pattern(), sl.WithLease(e.Q.Lease))
				e.T0 = now()
				moves.add(fmt.Sprint(job[1]))
				if time.Sleep(rand.N(20 * time.Second)); err == nil && dies {
					orphans <- e
					return
				}
				if err == nil {
					paid := w.owe(true, e)
					err = k.Finish(w.ctx, sl.Effects{})
					paid()
				}
				if w.blackouts.Load() > blackouts {
					e.Tag = "cut-off"
				}
				e.T1, e.A, e.Who = now(), failure(err), moves.add("finished")
				w.log(e)
			})
		}
		holding.Wait()
		close(orphans)
		_, _, _ = c.Rdp(w.ctx, sl.Pattern{"alive"}) // An answer shows that it is connected.
		died := now()
		die()
		for e := range orphans {
			group.Go(func() {
				back, isBack := &Ev{}, make(chan struct{})
				go func() { *back = *w.brisk(Req{Op: "in", Space: w.space, Pat: e.Q.Job}); close(isBack) }()
				w.awaitService(6*e.Q.Lease+30*time.Second, isBack) // The 30 s are for elections and restarts.
				paid := w.owe(true, back)
				<-isBack
				paid()
				back.Who = moves.add("back")
				back.T0, back.Q.Lease, back.Tag = died, e.Q.Lease, "orphan"
				if w.blackouts.Load() > blackouts {
					back.Tag = "cut-off"
				}
				back.Q.Op = "back-after-a-lease"
				if back.T1-died > e.Q.Lease+time.Second {
					back.Q.Op = "back-later"
				}
				w.log(back)
			})
		}
		time.AfterFunc(time.Second, func() { _ = c.Close() }) // It can release nothing by then.
	})
	group.Wait()
}

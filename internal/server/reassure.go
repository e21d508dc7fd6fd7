package server

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/socket"
)

// A client leaves a node that has been silent for about 0.6 s, and sends all its requests again to the next. If the
// node was only holding it back, that adds to the overload. So a client that has been left waiting gets receipts.
// It gets none while a ping would be answered at once, since each slow request would then cost a receipt and a ping more.
// They come from outside the loop, however long its turns are, and end when it is stuck.
// The node then hangs up, since a client that only waits for a match would not ping again for seconds.

const (
	reassureSweep = 100 * time.Millisecond
	// A client gets a receipt at the waitingSweeps'th sweep in a row that finds it waiting.
	waitingSweeps = 3
	// A process that was paused seems stuck until its next tick, so only stuckSweeps in a row count.
	stuckSweeps = 5
)

var receiptFrame = wire.AppendFrame(nil, &wire.Reply{Receipt: true})

// reassurer sends those receipts. Any goroutine may use it.
type reassurer struct {
	isStuck, isBehind func() bool
	pollers           []*socket.Poller

	mu       sync.Mutex
	waiters  []waiter
	stuckFor int
}

type waiter struct {
	conn   *socket.Conn
	writes uint32
	sweeps int32
}

// add watches a connection until it closes.
func (r *reassurer) add(conn *socket.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiters = append(r.waiters, waiter{conn: conn}); len(r.waiters) == 1 {
		time.AfterFunc(reassureSweep, r.sweep)
	}
}

func (r *reassurer) sweep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiters = slices.DeleteFunc(r.waiters, func(w waiter) bool { return w.conn.IsClosed() })
	if len(r.waiters) > 0 {
		time.AfterFunc(reassureSweep, r.sweep)
	}
	r.checkAll()
}

func (r *reassurer) checkAll() {
	if r.isStuck() {
		if r.stuckFor++; r.stuckFor == stuckSweeps {
			for _, w := range r.waiters {
				w.conn.Close()
			}
		}
		return
	}
	r.stuckFor = 0
	for _, p := range r.pollers {
		p.NoteUnread()
	}
	isBehind := r.isBehind()
	for i := range r.waiters {
		r.waiters[i].check(isBehind)
	}
}

func (w *waiter) check(isLoopBehind bool) {
	if writes := w.conn.Writes(); writes != w.writes {
		w.writes, w.sweeps = writes, 0
	} else if w.sweeps > 0 || w.conn.IsUnanswered() {
		w.sweeps = min(w.sweeps+1, waitingSweeps)
	}
	if w.sweeps == waitingSweeps && (isLoopBehind || w.conn.IsHeldUp()) {
		w.sweeps = 0
		w.conn.Interject(receiptFrame)
	}
}

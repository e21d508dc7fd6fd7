package server

import (
	"runtime"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/server/socket"
)

// Two goroutines keep a beat, in alternation. Most turns start a write of the log, and waking a thread
// for it would cost more than the write. So the runner whose turn it was does that work in place of
// its sleep. The other keeps every beat meanwhile, so a slow disk holds up nothing but its own work.

const (
	// Clients are read once in each admitInterval of the wall clock. Nodes whose clocks agree
	// then admit requests together, and those share their log entries, packets and syncs.
	admitInterval = time.Millisecond
	// A goroutine that goes 10 ms without yielding sets the runtime's monitor polling at full speed.
	beatsPerYield = 8
)

// beatRunners are the goroutines of one spell on a beat.
type beatRunners struct {
	loop   *loop
	count  int
	unmute func()

	mu sync.Mutex
	// nextBeat is the first that no runner is sleeping for.
	nextBeat time.Time
	// admittedIn is the last admitInterval in which the clients were read.
	admittedIn time.Time
	// inTurn counts the runners that will look for work as soon as their turn ends.
	inTurn int
	// working is set from the offer of work to its end, and work until a runner has taken it.
	working bool
	work    func()
}

// startBeatRunners begins a beat. It lasts while the loop's beat refers to these runners.
func (l *loop) startBeatRunners() {
	pollers := append([]*socket.Poller{l.peers.Poller()}, l.clients.pollers...)
	for _, p := range pollers {
		p.Mute()
	}
	r := &beatRunners{loop: l, count: min(runtime.GOMAXPROCS(0)-1, 2)}
	r.unmute = sync.OnceFunc(func() {
		for _, p := range pollers {
			p.Unmute()
		}
	})
	l.beat.beatRunners.Store(r)
	for range r.count {
		go r.keepBeat()
	}
}

func (r *beatRunners) keepBeat() {
	l := r.loop
	for beats := 1; l.beat.beatRunners.Load() == r && !l.front.done.Load(); beats++ {
		input := r.poll()
		if due := l.beat.due.Swap(false); due || input != socket.Nothing {
			r.takeTurn()
		}
		if beats%beatsPerYield == 0 {
			runtime.Gosched()
		}
		if input != socket.More {
			socket.Sleep(time.Until(r.reserveBeat(time.Now())))
		}
	}
	r.unmute() // the other runner may be deep in its work
	// These are for what was left for a beat that will not come. The halves may have split since.
	l.runner.lend()
	l.lendFront()
}

func (r *beatRunners) poll() socket.Input {
	l, began := r.loop, time.Now()
	input := l.peers.Poller().Poll()
	if interval := began.Truncate(admitInterval); r.swapAdmitted(interval) != interval {
		for _, p := range l.clients.pollers {
			input = max(input, p.Poll())
		}
		if input == socket.More {
			r.swapAdmitted(time.Time{})
		}
	}
	l.front.busy.Add(int64(time.Since(began)))
	return input
}

func (r *beatRunners) swapAdmitted(interval time.Time) (last time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, r.admittedIn = r.admittedIn, interval
	return last
}

// reserveBeat returns the time of the caller's next beat.
func (r *beatRunners) reserveBeat(now time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	beat := r.nextBeat
	if beat.Before(now) {
		beat = now
	}
	r.nextBeat = beat.Add(beatInterval)
	return beat
}

// takeTurn takes a turn, and then does the work that it has accepted.
func (r *beatRunners) takeTurn() {
	r.mu.Lock()
	r.inTurn++
	r.mu.Unlock()

	r.loop.runner.lend()

	r.mu.Lock()
	work := r.work
	r.inTurn, r.work = r.inTurn-1, nil
	r.mu.Unlock()
	if work == nil {
		return
	}

	work()

	r.mu.Lock()
	r.working = false
	r.mu.Unlock()
}

// offer reports whether a runner will do work when its turn ends. One runner is always left for the beat. r may be nil.
func (r *beatRunners) offer(work func()) (accepted bool) {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count < 2 || r.inTurn == 0 || r.working {
		return false
	}
	r.working, r.work = true, work
	return true
}

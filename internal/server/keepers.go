package server

import (
	"runtime"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/server/socket"
)

// Two goroutines keep a beat, in alternation. Most turns start a write of the log, and waking a thread
// for it would cost more than the write. So the keeper whose turn it was does that work in place of
// its sleep. The other keeps every beat meanwhile, so a slow disk holds up nothing but its own work.

const (
	// Clients are read once in each admitInterval of the wall clock. Nodes whose clocks agree
	// then admit requests together, and those share their log entries, packets and syncs.
	admitInterval = time.Millisecond
	// A goroutine that goes 10 ms without yielding sets the runtime's monitor polling at full speed.
	beatsPerYield = 8
)

// keepers are the goroutines of one spell on a beat.
type keepers struct {
	loop   *loop
	count  int
	unmute func()

	mu sync.Mutex
	// nextBeat is the first that no keeper is sleeping for.
	nextBeat time.Time
	// admittedIn is the last admitInterval in which the clients were read.
	admittedIn time.Time
	// inTurn counts the keepers that will look for work as soon as their turn ends.
	inTurn int
	// working is set from the offer of work to its end, and work until a keeper has taken it.
	working bool
	work    func()
}

// startKeepers begins a beat. It lasts while the loop's beat refers to these keepers.
func (l *loop) startKeepers() {
	pollers := append([]*socket.Poller{l.peers.Poller()}, l.clients.pollers...)
	for _, p := range pollers {
		p.Mute()
	}
	k := &keepers{loop: l, count: min(runtime.GOMAXPROCS(0)-1, 2)}
	k.unmute = sync.OnceFunc(func() {
		for _, p := range pollers {
			p.Unmute()
		}
	})
	l.beat.keepers.Store(k)
	for range k.count {
		go k.keepBeat()
	}
}

func (k *keepers) keepBeat() {
	l := k.loop
	for beats := 1; l.beat.keepers.Load() == k && !l.front.done.Load(); beats++ {
		input := k.poll()
		if due := l.beat.due.Swap(false); due || input != socket.Nothing {
			k.takeTurn()
		}
		if beats%beatsPerYield == 0 {
			runtime.Gosched()
		}
		if input != socket.More {
			socket.Sleep(time.Until(k.reserveBeat(time.Now())))
		}
	}
	k.unmute() // the other keeper may be deep in its work
	// These are for what was left for a beat that will not come. The halves may have split since.
	l.runner.lend()
	l.lendFront()
}

func (k *keepers) poll() socket.Input {
	l, began := k.loop, time.Now()
	input := l.peers.Poller().Poll()
	if interval := began.Truncate(admitInterval); k.swapAdmitted(interval) != interval {
		for _, p := range l.clients.pollers {
			input = max(input, p.Poll())
		}
		if input == socket.More {
			k.swapAdmitted(time.Time{})
		}
	}
	l.front.busy.Add(int64(time.Since(began)))
	return input
}

func (k *keepers) swapAdmitted(interval time.Time) (last time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last, k.admittedIn = k.admittedIn, interval
	return last
}

// reserveBeat returns the time of the caller's next beat.
func (k *keepers) reserveBeat(now time.Time) time.Time {
	k.mu.Lock()
	defer k.mu.Unlock()
	beat := k.nextBeat
	if beat.Before(now) {
		beat = now
	}
	k.nextBeat = beat.Add(beatInterval)
	return beat
}

// takeTurn takes a turn, and then does the work that it has accepted.
func (k *keepers) takeTurn() {
	k.mu.Lock()
	k.inTurn++
	k.mu.Unlock()

	k.loop.runner.lend()

	k.mu.Lock()
	work := k.work
	k.inTurn, k.work = k.inTurn-1, nil
	k.mu.Unlock()
	if work == nil {
		return
	}

	work()

	k.mu.Lock()
	k.working = false
	k.mu.Unlock()
}

// offer reports whether a keeper will do work when its turn ends. One keeper is always left for the beat. k may be nil.
func (k *keepers) offer(work func()) (accepted bool) {
	if k == nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.count < 2 || k.inTurn == 0 || k.working {
		return false
	}
	k.working, k.work = true, work
	return true
}

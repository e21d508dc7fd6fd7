package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// named is a request under an ID of the caller's, which any client may repeat.
type named struct {
	clients  []*client
	op       string
	argument any
	// waits says that the request may wait for a match, so no answer is owed.
	waits bool
	do    func(ctx context.Context, c *client, id string) (answer any, err error)

	id     string
	answer any
}

func newName() string { return fmt.Sprintf("%016x", rand.Uint64()) }

// send repeats the request from one client after another, often giving up on a try
// while it is under way, until it has an answer. Sometimes two callers do so at once.
func (n *named) send() (answer any, s span) {
	r := n.clients[0].run
	n.id, s.call = newName(), r.Now()
	var twin sync.WaitGroup
	var second any
	twinned := oneIn(8)
	if twinned {
		twin.Go(func() { second = n.resolve(n.waits) })
	}
	n.answer = n.resolve(n.waits)
	s.end = r.Now()
	if twinned {
		defer n.clients[0].owe("second caller of "+n.op+" id="+n.id, n.argument)()
		twin.Wait()
		if r.ctx.Err() == nil {
			n.expectSame(second)
		}
	}
	r.replays.keep(n)
	return n.answer, s
}

func (n *named) resolve(waits bool) (answer any) {
	for impatient := oneIn(2); ; impatient = oneIn(2) {
		c := pick(n.clients)
		op := n.op + " id=" + n.id
		do := func(ctx context.Context) (_ any, err error) {
			answer, err = n.do(ctx, c, n.id)
			return answer, err
		}
		var err error
		switch {
		case impatient:
			_, err = c.try(briefly(), op, n.argument, do)
		case waits:
			_, err = c.try(0, op, n.argument, do)
		default:
			_, err = c.once(op, n.argument, do)
		}
		if err == nil {
			return answer
		}
	}
}

func (n *named) expectSame(again any) {
	r := n.clients[0].run
	r.Add("named requests repeated", 1)
	if !reflect.DeepEqual(n.answer, again) {
		r.Violate(verdict.OneAnswer, "%s %v with ID %s gave %v and then %v", n.op, n.argument, n.id, n.answer, again)
	}
}

// replays keeps a sample of answered requests of all ages, to repeat them after
// restarts and snapshots. An out that is stored again shows up as a tuple taken twice.
type replays struct {
	mu   sync.Mutex
	kept []*named
	seen int
}

const replaysKept = 2000

func (p *replays) keep(n *named) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seen++
	if len(p.kept) < replaysKept {
		p.kept = append(p.kept, n)
	} else if i := rand.IntN(p.seen); i < replaysKept {
		p.kept[i] = n
	}
}

func (p *replays) replayOne() {
	p.mu.Lock()
	if len(p.kept) == 0 {
		p.mu.Unlock()
		return
	}
	n := pick(p.kept)
	p.mu.Unlock()
	n.expectSame(n.resolve(false))
}

// replayAll runs after the workloads have ended.
func (p *replays) replayAll() {
	const callers = 32
	var all sync.WaitGroup
	for first := range callers {
		all.Go(func() {
			for i := first; i < len(p.kept); i += callers {
				p.kept[i].expectSame(p.kept[i].resolve(false))
			}
		})
	}
	all.Wait()
}

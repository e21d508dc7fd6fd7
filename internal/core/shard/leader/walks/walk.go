package walks

import (
	"bytes"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// walk is a count or a top, which stays with its leader until it ends. An election starts it again.
type walk interface {
	observer
	// step does a bounded part of the work, and reports whether that was the last. It may be repeated after that.
	step() (ended bool)
	answer() *command.Answer
	// isCurrent reports whether its answer will also be right for a call that comes now.
	isCurrent() bool
	// stop follows the last step, whether or not it has ended.
	stop()
}

// run is a walk, and what its leader knows of it.
type run struct {
	walk
	pager *pager
	// isObserving is set while it is told of changes, and wasPaused once it has outlived a call.
	isObserving, wasPaused bool
}

// runWalk answers c with the walk that begin makes in its turn in the queue, or with one that an equal call has left.
// Only one that outlasts its first step has to observe.
func (l *Leader) runWalk(c *kernel.Call, queue func(step func()), begin func() (walk, *pager)) {
	c.Ticket.Await(c)
	queue(func() {
		r := l.resume(c)
		if r == nil {
			c.Pattern, r = bytes.Clone(c.Pattern), new(run) // The walk may outlive the call's memory.
			r.walk, r.pager = begin()
		}
		switch s, query := &l.observers, &r.pager.Query; {
		case l.advanceWalk(c, r):
			s.walks.wake(query)
		case s.walks.enter(query, func() { l.runWalk(c, l.QueueSearch, begin) }):
			if !r.isObserving {
				s.add(r.walk, *query)
			}
			r.isObserving = true
			l.continueWalk(c, r)
		case r.isObserving:
			l.pause(c, r)
		}
	})
}

// advanceWalk reports whether it has answered c.
func (l *Leader) advanceWalk(c *kernel.Call, r *run) bool {
	if c.Withdrawn {
		l.pause(c, r)
		c.Answer(command.Outcome{Status: command.Cancelled})
		return true
	}
	p := r.pager
	p.budget = p.stepBudget
	ended := r.step()
	if l.Spend(p.stepBudget - p.budget); !ended {
		return false
	}
	answer := r.answer()
	if r.wasPaused { // Its caller may give up once more, for the sake of another shard.
		l.pause(c, r)
	} else {
		l.endWalk(r)
	}
	l.AnswerPage(c, answer)
	return true
}

func (l *Leader) continueWalk(c *kernel.Call, r *run) {
	step := func() {
		if l.advanceWalk(c, r) {
			l.observers.walks.leave(&r.pager.Query)
		} else {
			l.continueWalk(c, r)
		}
	}
	if reader := r.pager.lastReader(); reader.Waiting() {
		reader.Then(func() { l.Resume(step) })
	} else {
		l.QueueSearch(step)
	}
}

func (l *Leader) endWalk(r *run) {
	if r.isObserving {
		r.stop()
		l.observers.remove(r.walk, r.pager.Query)
	}
}

package supply_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/client/supply"
)

// machine is a loop of many slots and its cluster, in simulated time. A job is the time at which it arrived.
type machine struct {
	planner           *supply.Planner[time.Duration]
	random            *rand.Rand
	length, roundTrip time.Duration
	// free counts the jobs in the bag, and isRationed makes the cluster grant none ahead.
	free       int
	isRationed bool
	isStopped  bool
	sending    int
	// claims counts all those that block.
	claims int
	// queued counts the jobs that the test has moved from the stock to a slot's queue.
	queued int
	// reconnects makes each reply come on a new connection, so that its jobs are as old as its request.
	reconnects bool
	// renews makes the cluster renew the stock.
	renews bool
	// hasOldReads makes the reads of every job too old.
	hasOldReads bool

	now, due time.Duration
	events   []event
	// idleSince has a time for each idle slot, and gathered one for each unsent ending.
	idleSince, gathered []time.Duration
	totals
}

type event struct {
	at time.Duration
	do func()
}

type totals struct {
	jobs, requests, hurried, returned, blocked, checked int
	mostUnanswered, givenUp                             int
	idle, longestUnstarted, longestUnsent               time.Duration
}

func newMachine(slots int, length, roundTrip time.Duration) *machine {
	m := &machine{random: rand.New(rand.NewPCG(1, 2)), length: length, roundTrip: roundTrip, free: math.MaxInt}
	m.planner = supply.New(m, supply.Config{Slots: slots, Limit: depth.Most, StartLimit: 1900 * time.Millisecond, MayRenew: true, Lease: 10 * time.Second})
	for range slots {
		m.after(0, m.wait)
	}
	return m
}

func (m *machine) after(wait time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(m.events, m.now+wait+1, func(e event, at time.Duration) int { return int(e.at - at) })
	m.events = slices.Insert(m.events, i, event{m.now + wait, do})
}

// run returns the totals of this much more time.
func (m *machine) run(length time.Duration) totals {
	m.totals = totals{}
	for end := m.now + length; ; m.due = m.planner.Advance(m.now) {
		switch {
		case len(m.events) > 0 && m.events[0].at <= min(m.due, end):
			e := m.events[0]
			m.now, m.events = e.at, m.events[1:]
			e.do()
		case m.due <= end:
			m.now = max(m.now, m.due)
		default:
			m.now = end
			return m.totals
		}
	}
}

func (m *machine) wait() {
	m.idleSince = append(m.idleSince, m.now)
	m.planner.Wait(m.now)
}

func (m *machine) Conditions() supply.Conditions {
	return supply.Conditions{IsSending: m.sending > 0, IsStopped: m.isStopped, Queued: m.queued}
}

func (m *machine) Start(arrived time.Duration) {
	m.idle, m.idleSince = m.idle+m.now-m.idleSince[0], m.idleSince[1:]
	m.longestUnstarted = max(m.longestUnstarted, m.now-arrived)
	if m.now-arrived >= m.planner.StartLimit {
		m.checked++
	}
	took := time.Duration(float64(m.length) * math.Exp(0.6*m.random.NormFloat64()-0.18))
	m.after(took, func() {
		m.jobs, m.gathered = m.jobs+1, append(m.gathered, m.now)
		m.planner.Succeeded(took, 500)
		if m.planner.Gather(m.now); !m.isStopped {
			m.wait()
		}
	})
}

func (m *machine) Return(arrived time.Duration) {
	m.returned, m.longestUnstarted = m.returned+1, max(m.longestUnstarted, m.now-arrived)
	m.gathered = append(m.gathered, m.now)
}

func (m *machine) Send(ask supply.Ask) {
	m.longestUnsent, m.gathered = max(m.longestUnsent, m.now-m.gathered[0]), nil
	m.Ask(ask)
}

func (m *machine) Ask(ask supply.Ask) {
	m.requests++
	if m.sending++; ask.Linger == 0 {
		m.hurried++
	}
	m.mostUnanswered = max(m.mostUnanswered, m.sending)
	granted := min(ask.Jobs, m.free)
	if ask.IsAhead() && m.isRationed {
		granted = 0
	}
	isRenewed, took := ask.Renews && m.renews, m.roundTrip
	m.grant(granted, func() {
		m.sending--
		m.planner.Replied(supply.Reply{Ask: ask, Granted: granted, IsRenewed: isRenewed, Took: took}, m.now)
		if isRenewed {
			m.planner.Renew(func(time.Duration) bool { return true }, m.now)
		}
	})
}

func (m *machine) Claim(jobs int) {
	m.claims++
	if m.requests++; m.free == 0 {
		m.blocked++
		return
	}
	granted := min(jobs, m.free)
	m.grant(granted, func() { m.planner.Claimed(jobs, granted, m.roundTrip, m.now) })
}

func (m *machine) grant(jobs int, reply func()) {
	m.free -= jobs
	sentAt := supply.Never
	if m.reconnects {
		sentAt = m.now
	}
	m.after(m.roundTrip, func() {
		reply()
		for range jobs {
			m.planner.Receive(min(m.now, sentAt), min(m.now, sentAt), m.now)
		}
	})
}

func (m *machine) Probe(time.Duration) {
	m.requests++
	m.after(m.roundTrip, func() { m.planner.Probed(m.now) })
}

func (m *machine) GiveUp() { m.givenUp++ }

func (m *machine) HasOldReads(_, _ time.Duration) bool { return m.hasOldReads }

// Package meter accounts for the paid time of a worker's slots. It has no clock, and makes no requests.
//
// A run's time is open until its claim ends, or a save of it is sent. All time outside runs is idle, and this
// file decides whether that is the end's or an outage's. speed.go finds out whether the machine is slow.
package meter

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/bill"
)

// micros is a reading of the caller's clock, or slot time. Nanoseconds of a million slots would overflow within hours.
type micros = int64

// Pool is the slots of one worker, with a meter for each of its spaces. It is safe for concurrent use, and so are its meters.
type Pool struct {
	slots int64
	born  micros

	mu     sync.Mutex
	meters []*Meter
	// shared is the idle time that has been given to the meters.
	shared micros
}

// NewPool returns slots that are paid for from now on.
func NewPool(slots int, now time.Duration) *Pool {
	return &Pool{slots: int64(slots), born: now.Microseconds()}
}

// shareIdleTime divides the idle time since its last call evenly among the meters that are open.
func (p *Pool) shareIdleTime(now micros) {
	idle, open := p.slots*(now-p.born)-p.shared, int64(0)
	for _, m := range p.meters {
		if idle -= m.ran(now); !m.isClosed {
			open++
		}
	}
	for _, m := range p.meters {
		if !m.isClosed && idle > 0 {
			m.idle, p.shared = m.idle+idle/open, p.shared+idle/open
		}
	}
}

// Meter has the account of one loop.
type Meter struct {
	pool *Pool

	// The pool's lock guards the rest. account is that of space.
	space   uint64
	account bill.Account
	// booked has the parts other than the open one. decided is all the run time that has been booked, in any space.
	booked  [bill.Parts]micros
	decided micros
	// ended is the time of the runs that are over. The others number running, and their starts add up to starts.
	ended, running, starts micros
	speed                  speedometer
	advice                 bill.Advice
	isClosed               bool

	// The last reading was at readAt, when the runs had taken ranThen. idle and outage are slot time since.
	readAt, ranThen, idle, outage micros
	// hasStarted is set if a job has been started since then, and hasWorked if one ever has.
	hasStarted, hasWorked bool
	// lastIdle is the idle time that the last reading has booked to lastIdlePart.
	lastIdle     micros
	lastIdlePart bill.Part
}

// NewMeter adds a loop to the pool.
func (p *Pool) NewMeter() *Meter {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := &Meter{pool: p, account: newAccount(), readAt: p.born, speed: speedometer{since: p.born}}
	p.meters = append(p.meters, m)
	return m
}

func newAccount() bill.Account { return bill.Account{ID: rand.Uint64() | 1} }

// Enter tells the meter the ID of its space. A later one, as an emptied space has, begins a new account.
func (m *Meter) Enter(space uint64, now time.Duration) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if m.space != 0 && space > m.space {
		m.pool.shareIdleTime(now.Microseconds())
		m.account, m.booked, m.idle, m.lastIdle, m.hasWorked = newAccount(), [bill.Parts]micros{}, 0, 0, false
		m.speed = speedometer{since: now.Microseconds()}
	}
	m.space = max(m.space, space)
}

func (m *Meter) ran(now micros) micros { return m.ended + m.running*now - m.starts }

// Reading is what a loop reports.
type Reading struct {
	Space   uint64
	Account bill.Account
	// Slots and Busy are means since the last reading.
	Slots, Busy float64
	Age         time.Duration
	// Speed may be nil.
	Speed *bill.Speed
}

// State is what a loop is doing at a reading.
type State uint8

// The states. A loop is Dry while it waits for its bag to have a job. Once it has Ended, its worker's other loops have all the idle time.
const (
	Supplied State = iota
	Dry
	Ended
)

// Read returns the account so far.
func (m *Meter) Read(at time.Duration, state State) Reading {
	p, now := m.pool, at.Microseconds()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shareIdleTime(now)
	ran := m.ran(now)
	r := Reading{Space: m.space, Age: time.Duration(now-p.born) * time.Microsecond, Slots: float64(p.slots) / float64(len(p.meters))}
	if span := float64(now - m.readAt); span > 0 && m.account.Serial > 0 {
		r.Busy = min(float64(max(ran-m.ranThen, 0))/span, float64(p.slots))
		if len(p.meters) > 1 {
			r.Slots = min(r.Busy+float64(m.idle)/span, float64(p.slots))
		}
	}
	m.bookIdleTime(state)
	var slow micros
	r.Speed, slow = m.speed.read(now, m.advice.UsualMicros)
	m.move(min(slow, m.booked[bill.Finished]), bill.Finished, bill.Slow)

	m.readAt, m.ranThen, m.hasStarted, m.isClosed = now, ran, false, state == Ended
	m.booked[bill.Open] = ran - m.decided
	for part, spent := range m.booked {
		m.account.Times[part] = max(spent, 0) / 1000
	}
	m.account.Serial++
	r.Account = m.account
	return r
}

// bookIdleTime takes the idle slots to be waiting for the end if the loop has got no further job, while some job still runs.
func (m *Meter) bookIdleTime(state State) {
	m.lastIdlePart = bill.Idle
	if state != Supplied && m.hasWorked && !m.hasStarted && (m.running > 0 || m.advice.IsBusy) {
		m.lastIdlePart = bill.End
	}
	outage := min(m.outage, m.idle)
	m.lastIdle = m.idle - outage
	m.booked[bill.Outages] += outage
	m.booked[m.lastIdlePart] += m.lastIdle
	m.idle, m.outage = 0, 0
}

func (m *Meter) move(spent micros, from, to bill.Part) {
	m.booked[from] -= spent
	m.booked[to] += spent
}

// Hear takes a node's answer to the last reading, and the cluster's clock.
func (m *Meter) Hear(advice bill.Advice, stamp uint64) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if m.advice = advice; m.account.Since == 0 {
		m.account.Since = stamp
	}
	const mostMillis = 3_600_000
	outage := min(m.lastIdle, m.pool.slots*1000*int64(min(advice.TroubleMillis, mostMillis)))
	m.move(outage, m.lastIdlePart, bill.Outages)
	m.lastIdle -= outage
}

// MayBeHeldBack reports whether the last answer has told of a pause or a rate.
func (m *Meter) MayBeHeldBack() bool {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	return m.advice.MayHoldBack
}

// NoteOutage says that the loop has been without an answering node for some of the time since the last reading.
func (m *Meter) NoteOutage(length time.Duration) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	m.outage += m.pool.slots * length.Microseconds()
}

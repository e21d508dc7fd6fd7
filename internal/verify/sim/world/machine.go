package world

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/core/env"
)

// Process is a node's core, as its server drives it.
type Process interface {
	Receive(fromAddr string, msg []byte)
	PeerClosed(addr string)
	Tick()
	Flush() (more bool)
	Err() error
	Close() error
}

// Machine runs one process at a time. Its disk outlives them, and its memory does
// until the power fails.
type Machine struct {
	// Open starts the process. Ended is told why one stopped by itself, or did not start.
	Open  func(env.Env) (Process, error)
	Ended func(error)
	// TicksAtOnce says how many ticks the running process may be given together.
	TicksAtOnce func() int
	Disk        *Disk
	// Skew is added to the calendar time.
	Skew time.Duration
	// Sent counts the messages that it has sent to other machines.
	Sent uint64

	world  *World
	addr   string
	memory *Disk
	life   *Life
	off    bool
}

// Life is one run of a process, and its env.Env.
type Life struct {
	Process Process

	machine      *Machine
	began        time.Duration
	disk, memory *mount
	inbox        []func(Process)
	// peers has the machine at the other end of the connection with each address.
	peers map[string]*Machine
	// outbox holds what leaves once the turn has ended well.
	outbox             []func()
	scheduled, tickDue bool
	frozen, ticksOwed  int
	onEnd              []func(silent bool)
}

// epoch is the calendar time at which every world begins.
var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// AddMachine adds a machine with an empty disk and nothing running.
func (w *World) AddMachine(addr string) *Machine {
	m := &Machine{world: w, addr: addr, Disk: newDisk(w), memory: newDisk(w)}
	m.Ended = func(err error) { w.Failf("%s stopped: %v", m.addr, err) }
	w.Machines, w.Net.at[addr] = append(w.Machines, m), m
	return m
}

// Addr is where the machine is reached.
func (m *Machine) Addr() string { return m.addr }

// Move gives a stopped machine another address.
func (m *Machine) Move(addr string) {
	delete(m.world.Net.at, m.addr)
	m.addr, m.world.Net.at[addr] = addr, m
}

// Life returns the running process, or nil.
func (m *Machine) Life() *Life { return m.life }

// Start runs the process, unless it is running.
func (m *Machine) Start() {
	if m.life != nil {
		return
	}
	l := &Life{machine: m, began: m.world.now, disk: m.Disk.mount(), memory: m.memory.mount(), peers: map[string]*Machine{}}
	l.disk.onCut = func() { l.memory.dead = true }
	m.off = false
	process, err := m.Open(l)
	if err != nil {
		m.Ended(err)
		return
	}
	m.life, l.Process = l, process
	l.release()
	m.world.After(m.world.Between(0, env.TickInterval), l.tick)
}

// Kill ends the process at once. What it wrote stays, synced or not.
func (m *Machine) Kill() {
	if m.end() {
		m.world.Net.closeAll(m)
	}
}

// PowerOff ends the process without a word to anyone. The memory and most of what
// was not synced are lost.
func (m *Machine) PowerOff() {
	m.off = true
	m.end()
	m.Disk.losePower()
	m.memory = newDisk(m.world)
}

// end lets the process free what it holds, but write nothing.
func (m *Machine) end() (ran bool) {
	l := m.life
	if l == nil {
		return false
	}
	l.disk.dead, l.memory.dead = true, true
	_ = l.close() // its files have been taken away
	return true
}

func (l *Life) close() error {
	l.machine.life = nil
	for _, notify := range l.onEnd {
		notify(l.machine.off)
	}
	return l.Process.Close()
}

// OnEnd has notify called when the process ends. silent is set if the power failed.
func (l *Life) OnEnd(notify func(silent bool)) { l.onEnd = append(l.onEnd, notify) }

// Freeze pauses the process until thaw is called.
func (l *Life) Freeze() (thaw func()) {
	l.frozen++
	return func() {
		l.frozen--
		l.wake()
	}
}

func (l *Life) alive() bool { return l.machine.life == l }

// Post runs f in the process's next turn, if it has one.
func (l *Life) Post(f func()) { l.post(func(Process) { f() }) }

// Emit runs f once the present turn has ended without an error.
func (l *Life) Emit(f func()) { l.outbox = append(l.outbox, f) }

func (l *Life) post(f func(Process)) {
	if l.alive() {
		l.inbox = append(l.inbox, f)
		l.wake()
	}
}

func (l *Life) wake() {
	if w := l.machine.world; !l.scheduled {
		l.scheduled = true
		w.After(w.Between(5*time.Microsecond, 100*time.Microsecond), l.turn)
	}
}

func (l *Life) tick() {
	if !l.alive() {
		return
	}
	l.ticksOwed++
	if ticks := l.machine.TicksAtOnce(); !l.tickDue && l.ticksOwed >= ticks {
		l.tickDue, l.ticksOwed = true, 0
		l.post(func(p Process) {
			l.tickDue = false
			for range ticks {
				p.Tick()
			}
		})
	}
	l.machine.world.After(env.TickInterval, l.tick)
}

func (l *Life) turn() {
	l.scheduled = false
	if !l.alive() || l.frozen > 0 {
		return
	}
	m, inbox := l.machine, l.inbox
	l.inbox = nil
	for _, f := range inbox {
		f(l.Process)
	}
	if l.Process.Flush() {
		l.wake()
	}
	if err := l.Process.Err(); err != nil {
		if closing := l.close(); closing != nil {
			m.world.Logf("%s closed with: %v", m.addr, closing)
		}
		m.world.Net.closeAll(m)
		m.Ended(err)
		return
	}
	l.release()
}

func (l *Life) release() {
	for _, f := range l.outbox {
		f()
	}
	clear(l.outbox)
	l.outbox = l.outbox[:0]
}

// Now is part of env.Env.
func (l *Life) Now() time.Duration { return l.machine.world.now - l.began }

// Wall is part of env.Env.
func (l *Life) Wall() time.Time { return epoch.Add(l.machine.world.now + l.machine.Skew) }

// Random is part of env.Env.
func (l *Life) Random() uint64 { return l.machine.world.Rand.Uint64() }

// Disk is part of env.Env.
func (l *Life) Disk() vfs.FS {
	return errorfs.Wrap(l.disk, errorfs.InjectorFunc(l.machine.Disk.injectFailure))
}

// Memory is part of env.Env.
func (l *Life) Memory() vfs.FS { return l.memory }

// Send is part of env.Env.
func (l *Life) Send(addr string, lane env.Lane, msg []byte) {
	l.Emit(func() { l.machine.world.Net.send(l.machine, addr, lane, msg) })
}

// Go is part of env.Env. The work takes effect at one moment and is seen to end at
// a later one, so a crash may fall before it, between the two, or inside it.
func (l *Life) Go(work, done func()) {
	m, w := l.machine, l.machine.world
	var run func()
	run = func() {
		switch {
		case !l.alive():
		case m.Disk.Stuck > 0 || l.frozen > 0:
			w.After(w.Between(time.Millisecond, env.TickInterval), run)
		default:
			l.disk.working = true
			work()
			l.disk.working = false
			if l.disk.dead {
				m.Disk.tripped()
				return
			}
			if done != nil {
				w.After(m.Disk.delay(), func() { l.Post(done) })
			}
		}
	}
	w.After(m.Disk.delay(), run)
}

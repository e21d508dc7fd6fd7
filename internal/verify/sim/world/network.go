package world

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// Weather is how the network treats messages. The chances are per message.
type Weather struct {
	Latency, Jitter   time.Duration
	Loss, Duplication float64
	// A straggler is held back for up to MaxStraggle, and others overtake it.
	Straggling  float64
	MaxStraggle time.Duration
}

// Fair is a sound local network.
var Fair = Weather{Latency: 100 * time.Microsecond, Jitter: 300 * time.Microsecond}

// Anyone is an address that leads to some machine, as a name for a whole service does.
const Anyone = "anyone:7400"

// Network joins the machines.
type Network struct {
	Weather
	// Messages and Bytes count what was sent.
	Messages, Bytes uint64

	world *World
	at    map[string]*Machine
	links map[[2]*Machine]*link
}

// link is one direction between two machines.
type link struct {
	bandwidth
	cuts int
	lag  time.Duration
	// lastArrival keeps each lane in order.
	lastArrival [env.Bulk + 1]time.Duration
	nextRefusal time.Duration
	used        bool
}

// refusalGap is how often a sender learns again that nobody listens.
const refusalGap = 50 * time.Millisecond

func (n *Network) link(from, to *Machine) *link {
	l := n.links[[2]*Machine{from, to}]
	if l == nil {
		l = &link{}
		n.links[[2]*Machine{from, to}] = l
	}
	return l
}

// Cut loses all that the senders send to the receivers, until heal is called.
func (n *Network) Cut(senders, receivers []*Machine) (heal func()) {
	var cut []*link
	for _, from := range senders {
		for _, to := range receivers {
			l := n.link(from, to)
			l.cuts++
			cut = append(cut, l)
		}
	}
	return func() {
		for _, l := range cut {
			l.cuts--
		}
		cut = nil
	}
}

// Slow delays all that one machine sends to another, until undo is called.
func (n *Network) Slow(from, to *Machine, lag time.Duration) (undo func()) {
	l := n.link(from, to)
	l.lag += lag
	return func() { l.lag -= lag }
}

// Split cuts both ways between two sides.
func (n *Network) Split(one, other []*Machine) (heal func()) {
	there, back := n.Cut(one, other), n.Cut(other, one)
	return func() { there(); back() }
}

// Isolate splits some machines from the rest.
func (n *Network) Isolate(side ...*Machine) (heal func()) {
	return n.Split(side, slices.DeleteFunc(slices.Clone(n.world.Machines), func(m *Machine) bool { return slices.Contains(side, m) }))
}

// Delay returns the travel time of one message.
func (n *Network) Delay() time.Duration { return n.world.Between(n.Latency, n.Latency+n.Jitter) }

func (n *Network) send(from *Machine, addr string, lane env.Lane, given []byte) {
	// A server uses a message's memory again, so a sender that keeps any of it must not get away with that here.
	msg := slices.Clone(given)
	clear(given)
	w, to := n.world, n.at[addr]
	if addr == Anyone {
		to = Pick(w, w.Machines...)
	}
	n.Messages, n.Bytes = n.Messages+1, n.Bytes+uint64(len(msg))
	from.Sent++
	w.Note(uint64(len(msg)))
	if to == nil {
		return
	}
	l := n.link(from, to)
	l.used = true
	if l.cuts > 0 || w.Chance(n.Loss) {
		return
	}
	if life := from.life; addr != Anyone && life.meetsAnother(addr, to) {
		life.post(func(Process) { life.reconnect(addr, to) })
		return
	}
	if w.Chance(n.Duplication) {
		n.deliver(from, to, l, w.Between(0, n.MaxStraggle), slices.Clone(msg))
	}
	if w.Chance(n.Straggling) {
		n.deliver(from, to, l, w.Between(0, n.MaxStraggle), msg)
		return
	}
	l.lastArrival[lane] = l.carry(lane, len(msg), w.now, max(l.lastArrival[lane], w.now+n.Delay()+l.lag))
	n.deliver(from, to, l, l.lastArrival[lane]-w.now, msg)
}

func (n *Network) deliver(from, to *Machine, l *link, delay time.Duration, msg []byte) {
	fromAddr, toAddr := from.addr, to.addr
	n.world.After(delay, func() {
		switch {
		case to.addr != toAddr:
		case to.life != nil:
			life := to.life
			life.post(func(p Process) {
				life.reconnect(fromAddr, from)
				p.Receive(fromAddr, msg)
			})
		case !to.off && n.world.now >= l.nextRefusal:
			l.nextRefusal = n.world.now + refusalGap
			n.Reset(to, from)
		}
	})
}

// meetsAnother reports whether the process's connection with addr was made with another machine than m.
func (l *Life) meetsAnother(addr string, m *Machine) bool {
	if l.peers[addr] == nil {
		l.peers[addr] = m
	}
	return l.peers[addr] != m
}

// reconnect breaks such a connection, since m cannot carry it on.
func (l *Life) reconnect(addr string, m *Machine) {
	if l.meetsAnother(addr, m) {
		l.peers[addr] = m
		l.Process.PeerClosed(addr)
	}
}

// Reset tells to that its connection with from has broken.
func (n *Network) Reset(from, to *Machine) {
	if addr, life := from.addr, to.life; life != nil && n.link(from, to).cuts == 0 {
		n.world.After(n.Delay(), func() { life.post(func(p Process) { p.PeerClosed(addr) }) })
	}
}

// closeAll is what the system does for a process that has ended.
func (n *Network) closeAll(m *Machine) {
	for _, other := range n.world.Machines {
		there, back := n.links[[2]*Machine{m, other}], n.links[[2]*Machine{other, m}]
		if there != nil && there.used || back != nil && back.used {
			n.Reset(m, other)
		}
	}
}

// Links counts the machines that one has ever sent to.
func (n *Network) Links(from *Machine) (count int) {
	for pair, l := range n.links {
		if pair[0] == from && l.used {
			count++
		}
	}
	return count
}

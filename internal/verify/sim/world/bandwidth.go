package world

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// A server notices a slow message after congestionDelay, and remembers it for congestionMemory.
const congestionDelay, congestionMemory = 100 * time.Millisecond, time.Second

// bandwidth is that of a link. Each lane has all of it.
type bandwidth struct {
	// bytesPerSecond is zero for no limit.
	bytesPerSecond int
	congested      [env.Bulk + 1][]period
}

type period struct{ from, to time.Duration }

// Limit bounds the rate at which one machine sends to another, until undo is called.
func (n *Network) Limit(from, to *Machine, bytesPerSecond int) (undo func()) {
	l := n.link(from, to)
	l.bytesPerSecond = bytesPerSecond
	return func() { l.bytesPerSecond = 0 }
}

// carry returns when the last byte of a message arrives, given when its first does.
func (b *bandwidth) carry(lane env.Lane, bytes int, now, first time.Duration) (last time.Duration) {
	if b.bytesPerSecond == 0 {
		return first
	}
	last = first + time.Duration(bytes)*time.Second/time.Duration(b.bytesPerSecond)
	if last-first > congestionDelay {
		current := slices.DeleteFunc(b.congested[lane], func(p period) bool { return p.to < now })
		b.congested[lane] = append(current, period{first + congestionDelay, last + congestionMemory})
	}
	return last
}

// IsCongested answers as a server's transport on this machine would.
func (n *Network) IsCongested(self *Machine, addr string, lane env.Lane) bool {
	isNow := func(p period) bool { return p.from <= n.world.now && n.world.now < p.to }
	for _, pair := range [][2]*Machine{{self, n.at[addr]}, {n.at[addr], self}} {
		if l := n.links[pair]; l != nil && l.cuts == 0 && slices.ContainsFunc(l.congested[lane], isNow) {
			return true
		}
	}
	return false
}

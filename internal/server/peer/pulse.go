package peer

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/server/socket"
)

// pulseGap is how late a tick may be before the first pulse, and the time between pulses.
const pulseGap = 2 * env.TickInterval

// pulse sends receipts unasked while the loop is behind. Peers can then tell a long turn, which
// is worth waiting for, from a node that is frozen or cut off.
type pulse struct {
	mu    sync.Mutex
	timer *time.Timer
	// conns are the incoming connections of the Fast lane. It is nil once the Mesh is closed.
	conns map[*socket.Conn]struct{}
}

func newPulse() *pulse {
	p := &pulse{conns: map[*socket.Conn]struct{}{}}
	p.timer = time.AfterFunc(time.Hour, p.send)
	p.timer.Stop()
	return p
}

// add has conn get pulses until remove is called.
func (p *pulse) add(conn *socket.Conn) (remove func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns != nil {
		p.conns[conn] = struct{}{}
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.conns, conn)
	}
}

func (p *pulse) send() {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A node with that many peers is in a cluster that goes by heartbeats alone.
	if p.conns == nil || len(p.conns) > promptLinks {
		return
	}
	for conn := range p.conns {
		sendReceipt(conn)
	}
	p.timer.Reset(pulseGap)
}

func (p *pulse) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = nil
	p.timer.Stop()
}

// ExpectTick says when the loop will next tick. If it does not call again by then, pulses begin.
func (m *Mesh) ExpectTick(within time.Duration) { m.pulse.timer.Reset(within + pulseGap) }

// Silence is how long nothing has come from addr on the Fast lane, in either direction's connection.
// It is zero where that is not known.
func (m *Mesh) Silence(addr string) time.Duration {
	fast := route{addr, env.Fast}
	in, out := m.inbound[fast], m.links[fast]
	if len(in) == 0 || out == nil || out.conn == nil {
		return 0
	}
	silence := out.conn.Silence()
	for _, each := range in {
		silence = min(silence, each.conn.Silence())
	}
	return silence
}

package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/server/socket"
)

const (
	// pulseGap is how late a tick may be before the first pulse. It is also the time between pulses,
	// unless there are so many connections that each would get less than pulseGapPerConn of it.
	pulseGap, pulseGapPerConn = 2 * env.TickInterval, 2 * time.Millisecond
	// busyMemory is how long after its last pulse a loop may still be working off what piled up.
	busyMemory = time.Second
)

// recency says whether something has happened within busyMemory. Any goroutine may use it.
type recency struct{ at atomic.Pointer[time.Time] }

func (r *recency) mark() { r.at.Store(new(time.Now())) }

func (r *recency) isRecent() bool {
	at := r.at.Load()
	return at != nil && time.Since(*at) < busyMemory
}

// pulse sends bytes unasked while the loop is behind. Peers can then tell a long turn, which
// is worth waiting for, from a node that is frozen or cut off.
type pulse struct {
	sent recency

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
	if p.conns == nil {
		return
	}
	p.sent.mark()
	for conn := range p.conns {
		sendByte(conn, pulseByte)
	}
	p.timer.Reset(max(pulseGap, pulseGapPerConn*time.Duration(len(p.conns))))
}

func (p *pulse) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns = nil
	p.timer.Stop()
}

// ExpectTick says when the loop will next tick. If it does not call again by then, pulses begin.
func (m *Mesh) ExpectTick(within time.Duration) { m.pulse.timer.Reset(within + pulseGap) }

// IsBusy reports whether this node or the one at addr has lately sent pulses. It is false unless each has a connection to the other.
func (m *Mesh) IsBusy(addr string) bool {
	fast := route{addr, env.Fast}
	out := m.links[fast]
	return out != nil && out.conn != nil && len(m.inbound[fast]) > 0 && (out.pulsed.isRecent() || m.pulse.sent.isRecent())
}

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

package server

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// A handshake takes its processor time from the running work whenever it runs, so putting it off saves that work nothing,
// and leaves a whole machine idle. The pace therefore only keeps a crowd from taking most of the cores at once. Each
// handshake is charged the processor time of its thread. The time that it waited for a core is no cost, and charging that
// would shut a crowd out just when the servers are small or their host is busy.
// journal/cluster/crowds.md has the measurements.

// Handshakes may take handshakeShare of the node's cores, and save that up for savedTime, so that only a crowd waits.
const handshakeShare, savedTime = 1.0 / 3, 2 * time.Second

// handshakePace spreads out handshakes. Any goroutine may use it, and a nil one lets all pass.
type handshakePace struct {
	cores func() float64
	// clock is the processor time of the calling thread.
	clock func() time.Duration

	mu sync.Mutex
	// paidAt is when the handshakes so far will have been within their share.
	paidAt time.Time
}

// wait returns once the next handshake may begin, or ctx has ended.
func (p *handshakePace) wait(ctx context.Context) {
	if p == nil {
		return
	}
	p.mu.Lock()
	owed := time.Until(p.paidAt)
	p.mu.Unlock()
	if owed > 0 {
		pace.Sleep(ctx, owed)
	}
}

// begin starts to time a handshake. The same goroutine must call pay.
func (p *handshakePace) begin() (pay func()) {
	if p == nil {
		return func() {}
	}
	runtime.LockOSThread()
	began := p.clock()
	return func() {
		took := p.clock() - began
		runtime.UnlockOSThread()
		p.charge(took)
	}
}

func (p *handshakePace) charge(took time.Duration) {
	cost := time.Duration(float64(took) / (handshakeShare * p.cores()))
	p.mu.Lock()
	defer p.mu.Unlock()
	if oldest := time.Now().Add(-savedTime); p.paidAt.Before(oldest) {
		p.paidAt = oldest
	}
	p.paidAt = p.paidAt.Add(cost)
}

// coreShare is the node's part of its machine's cores.
func (s *server) coreShare() float64 {
	nodes := 1
	if view := s.loop.node.Cluster().View(); view != nil {
		nodes = max(view.MembersBeside(s.config.Node.Addr), 1)
	}
	return float64(processors) / float64(nodes)
}

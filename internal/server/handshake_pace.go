package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// journal/crowds.md has the measurements behind these.
const (
	// Even a node with no time to spare begins handshakesPerCore TLS handshakes a second for each of its cores.
	handshakesPerCore = 110
	// It may save up savedSeconds of those, so that only a crowd waits.
	savedSeconds = 2
	// It begins handshakesPerSpareCore more for each core by which it uses less than usableShare of them.
	handshakesPerSpareCore, usableShare = 1800, 0.4
	usageSampleGap                      = 250 * time.Millisecond
)

// handshakePace spreads out handshakes on a node whose cores have other work. Any goroutine may use it.
type handshakePace struct {
	cores         func() float64
	processorTime func() time.Duration
	limiter       *rate.Limiter

	mu        sync.Mutex
	sampledAt time.Time
	used      time.Duration
}

func newHandshakePace(cores func() float64, processorTime func() time.Duration) *handshakePace {
	least := handshakesPerCore * cores()
	return &handshakePace{
		cores: cores, processorTime: processorTime, limiter: rate.NewLimiter(rate.Limit(least), savedHandshakes(least)),
		sampledAt: time.Now(), used: processorTime(),
	}
}

func savedHandshakes(perSecond float64) int { return max(int(savedSeconds*perSecond), 1) }

func (p *handshakePace) wait(ctx context.Context) error {
	p.followUsage()
	return p.limiter.Wait(ctx)
}

func (p *handshakePace) followUsage() {
	p.mu.Lock()
	defer p.mu.Unlock()
	passed := time.Since(p.sampledAt)
	if passed < usageSampleGap {
		return
	}
	cores, used := p.cores(), p.processorTime()
	least, spareCores := handshakesPerCore*cores, max(usableShare*cores-float64(used-p.used)/float64(passed), 0)
	p.sampledAt, p.used = time.Now(), used
	p.limiter.SetLimit(rate.Limit(least + handshakesPerSpareCore*spareCores))
	p.limiter.SetBurst(savedHandshakes(least))
}

// coreShare is the node's part of its machine's cores.
func (s *server) coreShare() float64 {
	nodes := 1
	if view := s.loop.node.Cluster().View(); view != nil {
		nodes = max(view.MembersBeside(s.config.Node.Addr), 1)
	}
	return float64(processors) / float64(nodes)
}

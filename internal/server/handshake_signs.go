package server

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client cannot tell a node that has queued its handshake from one that is frozen. If it left, it would lose its place, probe
// the nodes and queue again, all of which costs a crowded node time. So the node shows that it lives, by sending
// the first bytes of its answer early and one at a time. TLS libraries and proxies see only a slow link.

// firstSignAfter spares the extra packet to all who get their turn soon.
const firstSignAfter = 50 * time.Millisecond

// showLife writes those bytes until stop is called, and none after that has returned. A client that is turned away
// gets at least one, so that it can tell a crowd from a wrong address.
func showLife(write func([]byte)) (stop func(isTurnedAway bool)) {
	var (
		mu     sync.Mutex
		timer  *time.Timer
		unsent = []byte(wire.HandshakeSigns)
	)
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(firstSignAfter, func() {
		mu.Lock()
		defer mu.Unlock()
		if len(unsent) > 0 {
			write(unsent[:1])
			unsent = unsent[1:]
			timer.Reset(limits.HandshakeSignGap)
		}
	})
	return func(isTurnedAway bool) {
		mu.Lock()
		defer mu.Unlock()
		if isTurnedAway && len(unsent) > 0 {
			write(unsent[:1])
		}
		unsent = nil
		timer.Stop()
	}
}

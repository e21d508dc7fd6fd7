package server

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// A client cannot tell a node that has queued its handshake from one that is frozen. If it left, it would lose its place, probe
// the nodes and queue again, all of which costs a crowded node time. So the node shows that it lives, by sending
// the first bytes of its answer early and one at a time. TLS libraries and proxies see only a slow link.

// answerStart begins every TLS server's answer to a hello: a handshake record, and its version.
var answerStart = []byte{tlsRecord, 3, 3}

// firstSignAfter spares the extra packet to all who get their turn soon.
const firstSignAfter = 50 * time.Millisecond

// showLife writes those bytes until stop is called, and none after that has returned.
func showLife(write func([]byte)) (stop func()) {
	var (
		mu     sync.Mutex
		timer  *time.Timer
		unsent = answerStart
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
	return func() {
		mu.Lock()
		defer mu.Unlock()
		unsent = nil
		timer.Stop()
	}
}

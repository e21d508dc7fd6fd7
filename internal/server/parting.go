package server

import (
	"context"
	"time"
)

// saveTime is how long a node that stops waits for its last checkpoint.
const saveTime = 10 * time.Second

// saveForRestart spares the next start a long replay. The node leads nothing by now, and still serves its clients.
func (s *server) saveForRestart() {
	ctx, cancel := context.WithTimeout(s.ctx, saveTime)
	defer cancel()
	l := s.loop
	_ = l.await(ctx, func(done func()) { // Without the checkpoint, the log has everything.
		check := func() {
			if l.node.Cluster().SaveForRestart() {
				done()
			}
		}
		resign := l.onTick
		l.onTick = func() { resign(); check() }
		check()
	})
}

package server

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// On a slow link a client's ping waits behind its requests, and no buffer on the way tells it how far they
// have got. So the node says that it is still reading, or the client would leave and send them all again.

// receiptEvery is well under the time for which a client lets a node be silent.
const receiptEvery = 100 * time.Millisecond

type slowInput struct {
	room          *semaphore.Weighted // see keepsArriving
	reads         atomic.Uint64
	wantsReceipts bool
	// receiptAt is the last receipt or the first read that ended inside a frame. It is zero between frames.
	receiptAt time.Time
}

// acknowledgeSlowInput follows each read. Only reads that keep ending inside a frame bring a receipt.
func (in *input) acknowledgeSlowInput() {
	switch s := &in.slow; {
	case len(in.partial) == 0 || !s.wantsReceipts:
		s.receiptAt = time.Time{}
	case s.receiptAt.IsZero():
		s.receiptAt = time.Now()
	case time.Since(s.receiptAt) >= receiptEvery:
		s.receiptAt = time.Now()
		in.intake.add(clientEvent{run: in.client.sendReceipt})
	}
}

func (c *client) sendReceipt() {
	if !c.ended && c.unread() == 0 { // otherwise the client has something to hear already
		c.writer.Stage(c.conn.Conn, func(dst []byte) []byte { return wire.AppendFrame(dst, &wire.Reply{Receipt: true}) })
	}
}

// keepsArriving watches a large frame that has its room, until ctx ends. One that takes over limits.LargeFrameTime
// must have had a read in each such time. It also needs a place in slowRoom, which leaves room for faster clients.
func keepsArriving(ctx context.Context, size int64, reads *atomic.Uint64, slowRoom *semaphore.Weighted) bool {
	seen := reads.Load()
	if !pace.Sleep(ctx, limits.LargeFrameTime) {
		return true
	}
	if !slowRoom.TryAcquire(size) {
		return false
	}
	defer slowRoom.Release(size)
	for reads.Load() != seen {
		if seen = reads.Load(); !pace.Sleep(ctx, limits.LargeFrameTime) {
			return true
		}
	}
	return false
}

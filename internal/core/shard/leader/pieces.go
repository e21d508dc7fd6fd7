package leader

import (
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// piecesShare is the divisor of Host.MemoryBytes for the pieces that a node's leaders have proposed and not applied.
// The node has each several times, and follows twice as many.
const piecesShare = 32

// hasRoomForPiece is false while checkpoints must catch up. Otherwise a shard may always have one, so that those without a majority hold up no others.
func (l *leader) hasRoomForPiece() bool {
	if log := l.machine.Log; log != nil && log.Room.IsFull.Load() {
		return false
	}
	bytes := 0
	for _, other := range l.host.leaders {
		bytes += other.log.pieceBytes
	}
	return l.log.pieceBytes == 0 || bytes < threshold.Of(l.host.memoryBytes()/piecesShare, 1)
}

// UseLog makes a replica a consensus.LogUser.
func (r *replica) UseLog(log *store.Log) { r.machine.Log = log }

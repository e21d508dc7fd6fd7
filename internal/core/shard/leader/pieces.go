package leader

import "github.com/shardline/shardline/internal/core/threshold"

// piecesShare is the divisor of Host.MemoryBytes for the pieces that a node's leaders have proposed and not applied.
// The node has each several times, and follows twice as many.
const piecesShare = 32

// hasRoomForPiece always lets a shard have one, so that those without a majority hold up no others.
func (l *leader) hasRoomForPiece() bool {
	bytes := 0
	for _, other := range l.host.leaders {
		bytes += other.log.pieceBytes
	}
	return l.log.pieceBytes == 0 || bytes < threshold.Of(l.host.memoryBytes()/piecesShare, 1)
}

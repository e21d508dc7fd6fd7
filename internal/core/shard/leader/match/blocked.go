package match

import (
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// DescribeWaiters begins the report of an inspection. It leaves out patterns of more than mostBytes.
func (l *Leader) DescribeWaiters(mostPatterns, mostBytes int) admin.Bags {
	var blocked []admin.Blocked
	for place := l.waiters.all.Front(); place != nil && len(blocked) < mostPatterns; place = place.Next() {
		g := place.Value.(*group)
		waiters := g.takers.Len() + g.readers.Len()
		if waiters > 0 && g.Area == wire.Waiting && len(g.Pattern.Encoded) <= mostBytes {
			blocked = append(blocked, admin.Blocked{Space: g.Space, Pattern: g.Pattern.Encoded, Waiters: uint64(waiters), OnlyReads: g.takers.Len() == 0})
		}
	}
	return admin.Bags{Blocked: blocked, Inserts: l.inserts, WakeUps: l.wakeUps, Reservations: uint64(len(l.reservations.offers))}
}

package leases

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology"
)

// A gateway learns of a worker's next jobs only with the answer to its finish, and cannot report them before.
// So while a finish waits, its gateway counts as connected to the worker. connections.go serves all other claims.

// holder is a gateway whose finish was last seen to wait at that time.
type holder struct {
	gateway topology.NodeID
	last    time.Duration
}

// attachedTimer returns the timer of a claim that lasts while its worker is connected, or nil.
func (l *Leader) attachedTimer(secret uint64) *timer {
	if t := l.timerOf(secret); t != nil && !t.claim.Lease().Detached {
		return t
	}
	return nil
}

func (l *Leader) noteConnected(secret uint64, gateway topology.NodeID) {
	t := l.attachedTimer(secret)
	if t == nil {
		return
	}
	t.holders = slices.DeleteFunc(t.holders, func(h holder) bool { return h.gateway == gateway })
	t.holders, t.orphaned = append(t.holders, holder{gateway, l.Now()}), false
	l.restartTimer(t, l.Now())
}

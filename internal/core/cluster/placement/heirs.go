package placement

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// A hand-over pauses its shard, and sends all its calls again. So while replicas move, leaderships go only from nodes
// that have more than their share to nodes that have less, and no shard has to move twice. A leader's replica
// moves only if that is such a hand-over, or if it must. The first of the group's new voters is then its heir.

// leaderships counts the shards that each node will lead once the moves under way have ended.
type leaderships struct {
	count map[uint64]int
	// share is rounded down.
	share int
}

func countLeaderships(s *catalog.State, health func(id uint64) Health, shards []Shard) leaderships {
	l, able := leaderships{count: map[uint64]int{}}, 0
	for g, shard := range shards[:s.Shards] {
		l.count[nextLeader(s.Groups[g].Voters, shard.Leader)]++
	}
	for i := range s.Members {
		if member := &s.Members[i]; member.Stores() && health(member.ID).Up {
			able++
		}
	}
	l.share = max(int(s.Shards)/max(able, 1), 1)
	return l
}

// nextLeader is the present one, unless that is leaving the group.
func nextLeader(voters []uint64, leader uint64) uint64 {
	if leader == 0 || len(voters) == 0 || slices.Contains(voters, leader) {
		return leader
	}
	return voters[0]
}

// evensOut reports whether a hand-over leaves the giver its share, and does not take the heir past it.
func (l *leaderships) evensOut(from, to uint64) bool {
	return l.count[from] > l.share && l.count[to] < l.share
}

// hasFarTooMany reports whether a node leads more than one other's absence explains.
func (l *leaderships) hasFarTooMany(id uint64) bool { return l.count[id] > (l.share+1)*3/2 }

func (l *leaderships) move(from, to uint64) {
	l.count[from]--
	l.count[to]++
}

// nameHeir puts the heir first among a group's new voters, if its next leader is not among them. Of equals, it prefers the newcomer.
func (l *layout) nameHeir(group *catalog.Group, leader uint64, voters []uint64, isShard bool) {
	next := nextLeader(group.Voters, leader)
	if next == 0 {
		return
	}
	heir := next
	if !slices.Contains(voters, next) {
		rank := func(id uint64) []int {
			n := l.byID[id]
			return []int{oneIf(!n.takes), l.leaders.count[id], oneIf(group.Holds(id))}
		}
		heir = slices.MinFunc(voters, func(a, b uint64) int { return slices.Compare(rank(a), rank(b)) })
	}
	if isShard {
		l.leaders.move(next, heir)
	}
	if heir != leader {
		at := slices.Index(voters, heir)
		voters[0], voters[at] = heir, voters[0]
	}
}

// longestLedFirst orders the shards that are placed by counting, so that one which has just moved is the last to move again.
func longestLedFirst(a, b Shard) int { return cmp.Compare(a.LedSince, b.LedSince) }

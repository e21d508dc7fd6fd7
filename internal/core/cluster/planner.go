package cluster

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/placement"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

const (
	planGap, planGapPerMember = 250 * time.Millisecond, 500 * time.Microsecond
	longestWaitForMembers     = time.Second
	// steadyTime is how long a node must be up before it is handed leaderships, unless their node has far too many.
	steadyTime = 3 * time.Second
	// awayTime is longer than most restarts take.
	awayTime = 5 * time.Second
	// shortTime is how long a disk must be short of room before replicas leave it. A compaction or another
	// program's scratch file may pass sooner, and the moves there and back would cost more than the wait.
	shortTime = awayTime
	// busyPinTime is how long a busy shard's leader stays after a move.
	busyPinTime = 30 * time.Second
	// A load is level once it has stayed within levelFactor of one value for levelTime. One that has ended is not, since it halves each second.
	levelFactor, levelTime = 1.5, 2500 * time.Millisecond
)

// planner runs package placement for the catalog's leader, off the loop.
type planner struct {
	running              bool
	next, nextForClients time.Duration
	// latest is as far as the next plan may be put off, and membersChangedAt is the last join or leave.
	latest, membersChangedAt time.Duration
	// Replicas are planned again when one of these has changed, and now and then for the sizes of shards and disks.
	idleVersion uint64
	idleHealth  map[uint64]placement.Health
	idleShards  []placement.Shard
	idleAt      time.Duration
}

// isAlike overlooks changes of the free space, which never rests, unless they make room for a replica.
func isAlike(a, b placement.Health) bool {
	isRoomAlike := a.Room.Fits(0) == b.Room.Fits(0)
	a.Room = b.Room
	return isRoomAlike && a == b
}

func (g *groupReport) isBusy() bool { return g.load >= placement.BusyLoad && !g.isSpread }

func (g *groupReport) noteLoad(load float64, now time.Duration) {
	g.load = load
	if load > g.levelLoad*levelFactor || load < g.levelLoad/levelFactor {
		g.levelLoad, g.levelSince = load, now
	}
	g.isLevel = now-g.levelSince >= levelTime
}

// awaitMembers follows a join or a leave, which seldom comes alone. A plan for only some of them would send
// replicas and leaderships to nodes that are about to leave, or give the first newcomers more than their share.
func (p *planner) awaitMembers(now time.Duration) {
	p.next, p.membersChangedAt = max(p.next, min(now+planGap, p.latest)), now
}

func (o *catalogLeadership) tick() {
	c, p := o.c, &o.planner
	// Until all have had time to report, silence means nothing.
	if p.running || c.env.Now() < p.next || len(o.members) < len(c.state.Members) && c.awake-o.since < c.reportGap() {
		return
	}
	p.running, p.next = true, c.env.Now()+c.scaled(planGap, planGapPerMember)
	p.latest = p.next + longestWaitForMembers
	state, health, shards := c.state, o.health(), o.shards()
	planReplicas := state.Version != p.idleVersion || c.awake-p.idleAt >= sizesGap || !maps.EqualFunc(health, p.idleHealth, isAlike) ||
		!slices.EqualFunc(shards, p.idleShards, func(a, b placement.Shard) bool { return a.Silent == b.Silent && (a.Bytes == 0) == (b.Bytes == 0) })
	gateways := o.gateways(health)
	var relocations map[string][]topology.Relocation
	var changes []catalog.Change
	var handovers []placement.Handover
	c.env.Go(func() {
		lookUp := func(id uint64) placement.Health { return health[id] }
		if planReplicas {
			changes = placement.MoveReplicas(state, lookUp, shards)
		}
		planned := state
		if len(changes) > 0 {
			planned, _ = state.Apply(changes)
		}
		handovers = placement.MoveLeaders(planned, lookUp, shards)
		relocations = placement.MoveClients(gateways)
	}, func() {
		p.running = false
		if c.catalogLeadership() != o {
			return
		}
		if planReplicas && len(changes) == 0 {
			p.idleVersion, p.idleHealth, p.idleShards, p.idleAt = state.Version, health, shards, c.awake
		}
		// A plan counts moves that the catalog shows, so it must not pile on one that it does not show yet.
		if !slices.ContainsFunc(slices.Concat(o.queued, o.proposed), func(p pendingChange) bool { return p.change.Kind == catalog.Retarget }) {
			for _, change := range changes {
				o.enqueue(pendingChange{change: change})
			}
		}
		o.requestHandovers(handovers)
		o.orderRelocations(relocations)
	})
}

func (o *catalogLeadership) health() map[uint64]placement.Health {
	c := o.c
	maps.DeleteFunc(o.members, func(id NodeID, _ *reportingMember) bool { return c.state.Member(uint64(id)) == nil })
	health := make(map[uint64]placement.Health, len(c.state.Members))
	for _, member := range c.state.Members {
		id := NodeID(member.ID)
		a := o.members[id]
		if a == nil {
			// Its silence counts from now.
			a = &reportingMember{heard: c.awake - missedReports*c.reportGap()}
			o.members[id] = a
		}
		up := o.isUp(id)
		health[member.ID] = placement.Health{
			Up: up, Willing: up && a.isWilling, Steady: up && c.env.Now()-a.steadySince >= steadyTime,
			DiskFull: a.diskFull, Room: a.room, Damaged: a.damaged, Unstored: a.unstored,
			StaysShort: a.shortSince != 0 && c.awake-a.shortSince >= shortTime,
			Away:       c.awake-a.heard > awayTime,
			Lost:       c.awake-a.heard > c.config.RebuildAfter+missedReports*c.reportGap(),
		}
	}
	return health
}

// isSilent reports whether no leader of a group has reported lately.
func (o *catalogLeadership) isSilent(g *groupReport) bool {
	return g.heard == 0 || o.c.awake-g.heard >= missedReports*o.c.reportGap()
}

// shards shows a leadership that is being handed over as if it had arrived.
func (o *catalogLeadership) shards() []placement.Shard {
	shards := make([]placement.Shard, len(o.groups))
	for i, group := range o.groups {
		shards[i] = placement.Shard{Leader: uint64(group.leader), Load: group.load, Pinned: o.c.env.Now() < group.pinnedUntil, Level: group.isLevel, Spread: group.isSpread}
		shards[i].Silent, shards[i].LedSince, shards[i].Bytes = o.isSilent(&group), group.ledSince, group.bytes
		shards[i].HasMoved = group.ledSince > o.planner.membersChangedAt
		if group.heir != 0 && shards[i].Pinned {
			shards[i].Leader = uint64(group.heir)
		}
	}
	// The quietest groups move first, and a new leader of the catalog would need seconds before it could plan again.
	shards[o.c.state.OwnGroup()].Load = math.Inf(1)
	return shards
}

func (o *catalogLeadership) requestHandovers(handovers []placement.Handover) {
	requests := map[uint64][]leadership{}
	for _, h := range handovers {
		group := &o.groups[h.Group]
		group.heir, group.pinnedUntil = NodeID(h.To), o.c.env.Now()+o.c.handoverTime()
		group.gathers = h.Gathers
		requests[h.From] = append(requests[h.From], leadership{h.Group, group.term, h.To})
	}
	for _, from := range slices.Sorted(maps.Keys(requests)) {
		o.c.post(NodeID(from), envelope.Handover, &leaders{requests[from]})
	}
}

// Package placement decides where replicas and leaders should be. It is pure: the
// same input gives the same plan.
package placement

import (
	"cmp"
	"net"
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// Health is what the catalog's leader knows of a member.
type Health struct {
	// Up members were heard from just now. Those that are Away have been silent for some seconds, and
	// Lost ones for so long that their replicas should be rebuilt elsewhere.
	Up, Away, Lost bool
	// Willing members are up and say that they can lead. Steady ones have done so for some seconds.
	Willing, Steady bool
	DiskFull        bool
	Room            Room
	// StaysShort is set once Room has been short for some seconds.
	StaysShort bool
	// Damaged is set while one of its replicas waits for a copy in place of damaged data, and Unstored while one's copy did not fit.
	Damaged, Unstored bool
}

// Bounds on the moves in progress, so that copying never crowds out requests.
const (
	maxArriving = 16
	maxLeaving  = 64
	// Even a small replica's move costs a snapshot and may pause its shard. So in one plan, a node gives
	// up one in workingShare of its replicas at most, of those whose shards have workingLoad. See journal/cluster/joins.md.
	workingShare, workingLoad = 64, 1
)

// sameZone outweighs any number of shared hosts within one group.
const sameZone = 100

type node struct {
	id         uint64
	host, zone int // numbered from 1; zone 0 is none
	// keeps is false if the node's replicas must go, and takes if it can be given none.
	keeps, takes     bool
	up, away         bool
	full, staysShort bool
	// lacksRoom is set if a copy has not fitted, or its disk is full or stays short.
	lacksRoom, damaged bool
	// room is what will be left once the moves that are under way or planned have ended.
	room              Room
	replicas          int
	arriving, leaving int
	// givenUp counts the replicas of working shards that this plan moves away.
	givenUp int
}

// layout is the members with their counts of replicas.
type layout struct {
	nodes []*node
	byID  map[uint64]*node
	// leaders is set only for MoveReplicas.
	leaders leaderships
}

func newLayout(members []catalog.Member, health func(id uint64) Health) *layout {
	l := &layout{byID: make(map[uint64]*node, len(members))}
	numbers := map[string]int{"": 0}
	number := func(name string) int {
		if _, ok := numbers[name]; !ok {
			numbers[name] = len(numbers)
		}
		return numbers[name]
	}
	for i := range members {
		member, h := &members[i], health(members[i].ID)
		host, _, _ := net.SplitHostPort(member.Addr) // an odd address counts as the unnamed host
		n := &node{
			id: member.ID, host: number(host), zone: number(member.Zone), up: h.Up, away: h.Away || h.Lost,
			keeps: member.Stores() && !h.Lost, takes: member.Stores() && h.Up && !h.DiskFull, full: h.DiskFull, staysShort: h.StaysShort, room: h.Room,
			lacksRoom: h.Unstored || h.DiskFull || h.StaysShort, damaged: h.Damaged,
		}
		l.nodes, l.byID[n.id] = append(l.nodes, n), n
	}
	return l
}

// crowding says how much n has in common with the other replicas of its group.
func (n *node) crowding(others []*node) (score int) {
	for _, other := range others {
		if n.zone != 0 && n.zone == other.zone {
			score += sameZone
		}
		if n.host == other.host {
			score++
		}
	}
	return score
}

// bestOf returns the admitted node to put beside others: the least crowded, then the
// emptiest. Ties go to the first, which keeps the same nodes together in many
// groups, and so keeps each node's number of peers small.
func (l *layout) bestOf(others []*node, admits func(*node) bool) (best *node, crowding int) {
	for _, n := range l.nodes {
		if !n.takes || best != nil && crowding == 0 && n.replicas >= best.replicas || slices.Contains(others, n) || !admits(n) {
			continue
		}
		if c := n.crowding(others); best == nil || c < crowding || c == crowding && n.replicas < best.replicas {
			best, crowding = n, c
		}
	}
	return best, crowding
}

// Initial places groups of replicas voters each on members, of which at least that
// many must store. The first voter of each group should be its first leader.
func Initial(members []catalog.Member, groups, replicas int) [][]uint64 {
	l := newLayout(members, func(uint64) Health { return Health{Up: true} })
	leads := map[uint64]int{}
	rows := make([][]uint64, groups)
	for g := range rows {
		var chosen []*node
		for range replicas {
			n := l.bestWithRoom(chosen, nil, Shard{})
			n.replicas++
			chosen, rows[g] = append(chosen, n), append(rows[g], n.id)
		}
		slices.SortStableFunc(rows[g], func(a, b uint64) int { return cmp.Compare(leads[a], leads[b]) })
		leads[rows[g][0]]++
	}
	return rows
}

// MoveReplicas returns the Retarget changes to make now. It first gives groups the wanted number of
// voters, and replaces those that must go. Then, in groups that are whole and at rest, it takes replicas off disks that are
// short of room. Last, quietest first, it separates replicas that share a zone or host and evens out the nodes' counts. Each
// such move lowers the crowding or the spread of counts, so the moves come to an end.
func MoveReplicas(s *catalog.State, health func(id uint64) Health, shards []Shard) []catalog.Change {
	l := newLayout(s.Members, health)
	l.leaders = countLeaderships(s, health, shards)
	order := make([]int, len(s.Groups))
	for g := range s.Groups {
		order[g] = g
		l.count(&s.Groups[g], shards[g])
	}
	if changes, lacking := l.replicate(s, shards); lacking {
		return changes
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(shards[a].Load, shards[b].Load) })

	var changes []catalog.Change
	moved := make([]bool, len(s.Groups))
	mayMove := func(g int) bool {
		group := &s.Groups[g]
		// A catalog that was rebuilt from an old copy may not know where a group has gone.
		leader := l.byID[shards[g].Leader]
		elsewhere := leader != nil && leader.up && !group.SettledOn(leader.id) && catalog.Base(s.Version) != 0
		return !moved[g] && !shards[g].Silent && (elsewhere || l.haveMajority(group, group.Holds))
	}
	retarget := func(g int, voters []uint64) {
		moved[g] = true
		l.nameHeir(&s.Groups[g], shards[g].Leader, voters, g < int(s.Shards))
		changes = append(changes, catalog.Change{Kind: catalog.Retarget, Group: uint32(g), Epoch: s.Groups[g].Epoch, Voters: voters})
	}
	for _, g := range order {
		if !mayMove(g) {
			continue
		}
		if voters := l.resize(&s.Groups[g], shards[g], s.WantedReplicas()); voters != nil {
			retarget(g, voters)
		}
	}
	moveEach := func(order []int, choose func(*catalog.Group, Shard, []*node) (int, *node)) {
		for _, g := range order {
			if !mayMove(g) {
				continue
			}
			group := &s.Groups[g]
			voters := l.lookUp(group.Voters)
			place, to := choose(group, shards[g], voters)
			if to == nil || to.arriving >= maxArriving && !group.Holds(to.id) {
				continue
			}
			if shards[g].Load >= workingLoad {
				voters[place].givenUp++
			}
			voters[place].replicas--
			voters[place].leaving++
			voters[place].expect(-shards[g].Bytes)
			to.expect(shards[g].Bytes)
			to.replicas++
			to.arriving++
			ids := slices.Clone(group.Voters)
			ids[place] = to.id
			retarget(g, ids)
		}
	}
	moveEach(order, l.repair)
	moveEach(order, l.relieve)
	moveEach(order, l.giveUp)
	moveEach(order, l.keepSound)
	moveEach(largestFirst(order, shards), l.makeRoom)
	moveEach(order, l.improve(false))
	if len(changes) == 0 && !hasMoves(s, shards) {
		moveEach(order, l.improve(true))
	}
	return changes
}

// hasMoves leaves out the groups that have no leader to move them.
func hasMoves(s *catalog.State, shards []Shard) bool {
	for g := range s.Groups {
		if s.Groups[g].Moving() && !shards[g].Silent {
			return true
		}
	}
	return false
}

// count adds a group to the nodes' counts. The catalog does not say which voter of
// a moving group is the new one, so all are counted as receiving. A move that is likely to wait for
// the majority of its group takes no place from those that can go on.
func (l *layout) count(group *catalog.Group, shard Shard) {
	underWay := group.Moving() && !shard.Silent && l.haveMajority(group, group.SettledOn)
	l.expectMove(group, shard.Bytes, underWay)
	for _, n := range l.lookUp(group.Voters) {
		n.replicas++
		if underWay {
			n.arriving++
		}
	}
	for _, n := range l.lookUp(group.Leaving) {
		if underWay {
			n.leaving++
		}
	}
}

// haveMajority reports whether enough of the chosen holders of a group are up to be a majority of its voters.
func (l *layout) haveMajority(group *catalog.Group, chosen func(id uint64) bool) bool {
	up := 0
	for _, n := range l.lookUp(group.Holders()) {
		if n.up && chosen(n.id) {
			up++
		}
	}
	return up > len(group.Settled.Replicas)/2
}

func (l *layout) lookUp(ids []uint64) []*node {
	nodes := make([]*node, len(ids))
	for i, id := range ids {
		nodes[i] = l.byID[id]
	}
	return nodes
}

func without(nodes []*node, place int) []*node { return slices.Concat(nodes[:place], nodes[place+1:]) }

func (l *layout) repair(_ *catalog.Group, shard Shard, voters []*node) (place int, to *node) {
	place = slices.IndexFunc(voters, func(n *node) bool { return !n.keeps })
	if place < 0 {
		return 0, nil
	}
	return place, l.bestOfAll(without(voters, place), voters[place], shard)
}

// relieve is for a move that waits, because its group would need the successor while another voter is silent. If that
// voter or the one that is leaving must go, the latter stays for now, so that the successor takes the silent one's place.
func (l *layout) relieve(group *catalog.Group, _ Shard, voters []*node) (place int, to *node) {
	if l.haveMajority(group, func(id uint64) bool { return group.SettledOn(id) && slices.Contains(group.Voters, id) }) {
		return 0, nil
	}
	for _, leaving := range l.lookUp(group.Leaving) {
		place = slices.IndexFunc(voters, func(n *node) bool { return n.away && (!n.keeps || !leaving.keeps) })
		if place >= 0 && leaving.up && group.SettledOn(leaving.id) {
			return place, leaving
		}
	}
	return 0, nil
}

func isAtRest(group *catalog.Group, voters []*node) bool {
	return !group.Moving() && !slices.ContainsFunc(voters, func(n *node) bool { return !n.up })
}

// improve moves a leader's replica for the counts' sake only if its hand-over evens out the leaderships, or as a last resort.
func (l *layout) improve(isLastResort bool) func(*catalog.Group, Shard, []*node) (int, *node) {
	return func(group *catalog.Group, shard Shard, voters []*node) (place int, to *node) {
		if !isAtRest(group, voters) {
			return 0, nil
		}
		bestRelief, bestGap := 0, 1
		for i, from := range voters {
			// If a wide bag's leader goes first, the shard's work and its further copies go with it. That is worth waiting for.
			leads := from.id == shard.Leader
			if !from.mayGiveUp(shard) && (!leads || !shard.Spread) {
				continue
			}
			others := without(voters, i)
			candidate, crowding := l.bestOf(others, func(n *node) bool { return n != from && n.mayShare(from, shard) })
			if candidate == nil {
				continue
			}
			relief, gap := from.crowding(others)-crowding, from.replicas-candidate.replicas
			switch {
			case !leads || gap <= 1:
			case l.leaders.evensOut(from.id, candidate.id):
				gap *= 2
			case !isLastResort:
				gap = 1
			}
			if relief > bestRelief || relief == bestRelief && gap > bestGap {
				place, to, bestRelief, bestGap = i, candidate, relief, gap
			}
		}
		if !voters[place].mayGiveUp(shard) {
			return 0, nil
		}
		return place, to
	}
}

func (n *node) mayGiveUp(shard Shard) bool {
	return n.leaving < maxLeaving && (shard.Load < workingLoad || n.givenUp*workingShare < n.replicas)
}

package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// A shard is the bottleneck if it runs this many commands a second, and this share of all.
const bottleneckLoad, bottleneckShare = 2000, 0.3

// advise says what is wrong and what to do about it. groups ends with the catalog's.
func advise(state *catalog.State, members []surveyed, groups []admin.ShardStatus) (advice []string) {
	say := func(format string, args ...any) { advice = append(advice, fmt.Sprintf(format, args...)) }
	each := func(test func(surveyed) bool, format string) {
		if names := name(members, test); names != "" {
			say(format, names)
		}
	}
	shards := groups[:state.Shards]
	leaderless, moving, short := 0, 0, 0
	for i, shard := range shards {
		if shard.Leader == "" {
			leaderless++
		}
		if state.Groups[i].Moving() {
			moving++
		}
		if liveCopies(shard, members) < state.Replicas {
			short++
		}
	}
	// A replaced member is forgotten as soon as no group counts on it.
	replacedAt := map[string]bool{}
	for _, member := range state.Members {
		replacedAt[member.Addr] = replacedAt[member.Addr] || member.State == catalog.Replaced
	}
	needsOldFolder := func(m surveyed) bool { return m.State != catalog.Replaced && replacedAt[m.Addr] }
	waitsAt := waitingCopies(members)
	isMissing := func(m surveyed) bool { return m.condition == nil && waitsAt[m.Member.ID] == "" }
	catalogDown := groups[state.OwnGroup()].Leader == ""
	if leaderless > 0 {
		say("%d of %d shards have no leader, so their requests wait until a majority of their replicas is back.", leaderless, len(shards))
	}
	if short > 0 {
		say("%d of %d shards have fewer than their %d replicas on nodes that answer, so they survive fewer failures.", short, len(shards), state.Replicas)
	}
	if nodes := state.StorageNodes(); nodes < state.Replicas {
		say("Only %d nodes may hold replicas, and each shard needs %d. Add a node with an empty folder, and without --gateway-only.", nodes, state.Replicas)
	}
	if left := state.Resizing(); left > 0 && state.Unreplicated() == 0 && state.AwaitingCopies() == 0 {
		say("%d shards have yet to reach %d replicas, which needs as many nodes that are up and have room.", min(left, len(shards)), state.WantedReplicas())
	}
	if catalogDown {
		say("The catalog has no leader, so spaces, tokens and members cannot change. It is kept by %s.",
			strings.Join(groups[state.OwnGroup()].Replicas, ", "))
	}
	if state.Unreplicated() > 0 && lacksOnlyVoter(state, members) {
		say("The restore needs its first node, which does not answer. If that one's disk is gone for good, empty all the folders and restore again.")
	} else if state.Unreplicated() > 0 && catalogIsLost(state, members) {
		say("The restore needs a node that is missing. If that one's disk is gone for good, empty all the folders and restore again.")
	} else if catalog.EndsGeneration(groups[state.OwnGroup()].Term) {
		say("Release 0.3 began to accept a loss and did not finish, so spaces, tokens and members cannot change. Run `shardline recover`.")
	} else if state.Unreplicated() == 0 && (leaderless > 0 || catalogDown) && slices.ContainsFunc(members, func(m surveyed) bool { return isMissing(m) || m.condition != nil && m.Damaged > 0 }) ||
		catalogIsLost(state, members) && len(waitsAt) == 0 {
		say("If what is missing is gone for good, `shardline recover` says which shards would lose writes if the cluster went on without it.")
	}
	if waiting := state.AwaitingCopies(); waiting > 0 {
		say("Since a recovery, %d shards wait until %d nodes have a copy of each. If fewer nodes than that are running, add nodes with empty folders.", waiting, state.Replicas/2+1)
	}
	for _, m := range members {
		if m.condition != nil && m.Unsettled != "" {
			say("The folder of %s was copied or moved, or cannot tell, so it takes no part yet, and cannot see the other nodes: %s.", m.Addr, m.Unsettled)
		}
		if addr := waitsAt[m.Member.ID]; addr != "" && m.condition == nil {
			say("The folder of %s was copied or moved, and waits at %s. Start the other nodes; if its original is gone for good, run `shardline node vouch %[2]s`.", m.Addr, addr)
		}
	}
	if i := slices.IndexFunc(members, func(m surveyed) bool { return m.condition != nil && m.Forked != "" }); i >= 0 {
		say("%s and %s have confirmed different writes, so they ignore each other. One of them may run on a clone of its disk that was used elsewhere. "+
			"Stop that one, and start it on its own disk. If that is gone, vouch for the others once the clone has stopped, or run `shardline recover` if they refuse.", members[i].Addr, members[i].Forked)
	}
	disputed := slices.IndexFunc(members, func(m surveyed) bool { return m.condition != nil && m.Dispute != "" })
	if disputed >= 0 {
		say("%s.", members[disputed].Dispute)
	}
	down := func(m surveyed) bool { return isMissing(m) && m.State < catalog.Removed }
	restart := "Start it again with `shardline serve --data DIR`"
	if catalog.Base(state.Version) != 0 {
		restart += ", or from an empty folder if a recovery went on without it"
	}
	each(down, "Not answering: %s. "+restart+"; if it is gone for good, add another node and run `shardline node remove ADDR`.")
	each(func(m surveyed) bool { return m.condition != nil && m.Unbridged > 0 },
		"No room or time to keep all that a missing node has missed: %s. If the running nodes' stores were lost, the missing one "+
			"might be unable to repair them. Bring it back or replace it soon.")
	lastMajorities := inLastMajorities(groups, members)
	each(func(m surveyed) bool { return m.condition != nil && lastMajorities[m.Addr] },
		"Do not reboot %s until the missing nodes are back or rebuilt, since shards would then stop until those return. "+
			"Restarting `shardline serve` alone stops them only while it is down.")
	if (leaderless > 0 || catalogDown) && disputed < 0 {
		isRebooted := func(m surveyed) bool { return m.condition != nil && m.Unvouched > 0 && m.Older == 0 }
		isOlder := func(m surveyed) bool { return m.condition != nil && m.Older > 0 }
		each(isRebooted,
			"Waiting after a reboot to check its disk against the other replicas: %s. Start the missing nodes; "+
				"if they are gone for good and this disk was not restored from a copy, run `shardline node vouch ADDR` for each node named here.")
		each(isOlder,
			"Its data folder is damaged or out of date, and may lack confirmed writes: %s. Start the missing nodes, which have them, "+
				"and keep their disks. If those are gone for good, only a backup has what this node lacks.")
		if slices.ContainsFunc(members, isRebooted) {
			each(isOlder, "If shards still wait after you have vouched for each of the rebooted nodes, the longest log may be on %s, "+
				"which cannot lead. Stop it, vouch for the others again, and then start it.")
		}
	}
	each(func(m surveyed) bool { return m.condition != nil && m.Damaged > 0 },
		"Found damaged data, and copies those shards from the other replicas: %s. Check its disk, and that all of its folder is mounted. "+
			"If this lasts, start the missing nodes; a shard that has no sound copy left needs a backup.")
	isFull := func(m surveyed) bool { return m.condition != nil && m.DiskFull }
	isLeaving := func(m surveyed) bool {
		return slices.ContainsFunc(state.Groups, func(g catalog.Group) bool { return slices.Contains(g.Leaving, m.Member.ID) })
	}
	each(func(m surveyed) bool { return isFull(m) && isLeaving(m) },
		"Disk nearly full: %s. Its replicas are moving to nodes with room, and each shard takes new tuples again once it has left.")
	each(func(m surveyed) bool { return isFull(m) && !isLeaving(m) && state.Holding(m.Member.ID) > 0 },
		"Disk nearly full: %s. New tuples are refused on its shards, which move away within seconds if another node has room. "+
			"Add a node with room if none has, or else take tuples out, drop a space or free room on the disk.")
	each(func(m surveyed) bool { return isFull(m) && !isLeaving(m) && state.Holding(m.Member.ID) == 0 },
		"Disk nearly full: %s. It holds no replica, so nothing waits for it. Free room on the disk, and replicas move back.")
	each(func(m surveyed) bool { return m.condition != nil && m.Unstored > 0 },
		"Its disk has no room for the copy of a shard, which so has one replica less and survives fewer failures: %s. "+
			"Free or add room there or take tuples out, or else add another node and run `shardline node drain ADDR`.")
	each(func(m surveyed) bool { return m.condition != nil && m.Stuck }, "Disk stalling or failing: %s. Check it, or drain the node.")
	for _, m := range members {
		if m.condition != nil && m.Sickness != "" {
			say("Slow: %s; %s. It leads nothing and sends its clients away until it has been well for a while.", m.Addr, m.Sickness)
		}
	}
	each(func(m surveyed) bool {
		return m.State == catalog.Draining && state.Holding(m.Member.ID) == 0 && !state.MayHoldMore(&m.Member) && !needsOldFolder(m)
	},
		"Drained: %s. Run `shardline node remove ADDR` to finish.")
	each(needsOldFolder, "An empty folder has taken the place of an older one, which some shards still count on: %s. "+
		"Keep the old folder if you have it, and start the node on it if shards stay without a leader.")
	if i := slices.IndexFunc(members, func(m surveyed) bool { return m.condition != nil && m.Stranger != "" }); i >= 0 {
		say("%s hears from %s, which is not of this cluster; check that node's --join and data folder.", members[i].Addr, members[i].Stranger)
	}
	if moving > 0 {
		say("%d shards are moving replicas. Requests go on meanwhile.", moving)
	}
	advice = slices.Concat(advice, sharedMachineAdvice(members, shards), holdupAdvice(members))
	total := 0.0
	for _, shard := range shards {
		total += shard.Load
	}
	busiest := slices.MaxFunc(shards, func(a, b admin.ShardStatus) int { return cmp.Compare(a.Load, b.Load) })
	if busiest.Load >= bottleneckLoad && busiest.Load >= total*max(bottleneckShare, 2/float64(len(shards))) {
		say("Shard %d runs %.0f%% of all commands, so it is the bottleneck that more nodes will not widen. To spread a bag's new tuples "+
			"over all shards, run `shardline bag set PATTERN --wide`. A table that is looked up by one field needs a space with a key.", busiest.ID, 100*busiest.Load/total)
	}
	return advice
}

// waitingCopies returns the addresses at which copies of members wait, by ID.
func waitingCopies(members []surveyed) map[uint64]string {
	addrs := map[uint64]string{}
	for _, m := range members {
		if m.condition != nil {
			for _, waiting := range m.Waiting {
				addrs[waiting.Node] = waiting.Addr
			}
		}
	}
	return addrs
}

// lacksOnlyVoter reports whether some group has a single voter, which did not answer.
func lacksOnlyVoter(state *catalog.State, members []surveyed) bool {
	return slices.ContainsFunc(state.Groups, func(group catalog.Group) bool {
		return len(group.Settled.Replicas) == 1 &&
			!slices.ContainsFunc(members, func(m surveyed) bool { return m.condition != nil && group.SettledOn(m.Member.ID) })
	})
}

// inLastMajorities returns the voters of each group that has lost all that it can spare. Only a
// missing voter could vouch for one of the others after a reboot.
func inLastMajorities(groups []admin.ShardStatus, members []surveyed) map[string]bool {
	addrs := map[string]bool{}
	for _, group := range groups {
		if live := liveCopies(group, members); live < len(group.Replicas) && live == len(group.Replicas)/2+1 {
			for _, addr := range group.Replicas {
				addrs[addr] = true
			}
		}
	}
	return addrs
}

// liveCopies counts a shard's voters that answered. members is sorted by compareAddrs, and a silent one that shares an address is not listed by it.
func liveCopies(shard admin.ShardStatus, members []surveyed) (copies int) {
	for _, addr := range shard.Replicas {
		i, _ := slices.BinarySearchFunc(members, addr, func(m surveyed, addr string) int { return compareAddrs(m.Addr, addr) })
		for ; i < len(members) && members[i].Addr == addr; i++ {
			if members[i].condition != nil {
				copies++
				break
			}
		}
	}
	return copies
}

// compareAddrs puts node9 before node10.
func compareAddrs(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// name lists the first few members that pass a test.
func name(members []surveyed, test func(surveyed) bool) string {
	const most = 5
	var addrs []string
	for _, m := range members {
		if test(m) {
			addrs = append(addrs, m.Addr)
		}
	}
	if len(addrs) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(addrs[:most], ", "), len(addrs)-most)
	}
	return strings.Join(addrs, ", ")
}

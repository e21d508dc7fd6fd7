package inspect

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// inspectTimeout is how long a list of bags waits for a shard.
const inspectTimeout = time.Second

// bagList adds up what the shards report of their bags.
type bagList struct {
	kernel.Request
	room *Room
}

func (o *bagList) Start() { o.InTurn(kernel.Listing, o.askShards) }

func (o *bagList) askShards() {
	shards := o.Gateway.Cluster.View().Shards
	reports, work := map[uint32]*admin.Bags{}, activities{}
	answer := sync.OnceFunc(func() {
		o.WithdrawCalls()
		total := sumBags(reports, shards)
		var asked admin.BagsQuery
		_ = json.Unmarshal(o.Body, &asked) // It is optional.
		o.room.completeBags(&total, work, asked, func() { o.ReplyJSON(total) })
	})
	inspect := &command.Inspect{}
	for shard := range shards {
		o.Call(shard, inspect, func(a *command.Answer) {
			if report := new(command.Inspected); json.Unmarshal(a.Body, report) == nil {
				reports[shard] = &report.Bags
				work.add(a.Shown, report.RunTimes)
			}
			if len(reports) == int(shards) {
				answer()
			}
		})
	}
	o.Later(inspectTimeout, answer)
}

// ListLedBags adds up the bags of the shards that this node leads, which takes no message to another. It calls done once.
// It leaves out what only a walk through their claims would tell.
func (g *Room) ListLedBags(done func(admin.Bags)) {
	shards, reports := g.Cluster.View().Shards, map[uint32]*admin.Bags{}
	var calls []*link.Call
	work := activities{}
	answer := sync.OnceFunc(func() {
		for _, call := range calls {
			g.Links.Withdraw(call, nil)
		}
		total := sumBags(reports, shards)
		for i := range total.Bags {
			work.summarize(&total.Bags[i])
		}
		done(total)
	})
	var asked command.Command = &command.ListBags{}
	if g.Cluster.View().ClusterVersion < wire.Version7 {
		asked = &command.Inspect{}
	}
	for shard := range shards {
		if !g.Links.Leads(shard) {
			continue
		}
		calls = append(calls, g.Call(shard, asked, func(a *command.Answer) {
			if report := new(command.Inspected); json.Unmarshal(a.Body, report) == nil {
				reports[shard] = &report.Bags
				work.add(a.Shown, report.RunTimes)
			}
			if len(reports) == len(calls) {
				g.Later(0, answer)
			}
		}))
	}
	if len(calls) == 0 {
		answer()
	}
	g.Later(inspectTimeout, answer)
}

func sumBags(reports map[uint32]*admin.Bags, shards uint32) admin.Bags {
	total := admin.Bags{Bags: []admin.Bag{}, Blocked: []admin.Blocked{}}
	bags, blocked, loads := map[kernel.QueryKey]admin.Bag{}, map[kernel.QueryKey]admin.Blocked{}, map[admin.Load]bool{}
	for shard := range shards {
		report := reports[shard]
		if report == nil {
			total.Missing = append(total.Missing, shard)
			continue
		}
		total.Reservations, total.Outbox = total.Reservations+report.Reservations, total.Outbox+report.Outbox
		total.Cut, total.Bills = total.Cut || report.Cut, append(total.Bills, report.Bills...)
		total.Inserts, total.WakeUps = total.Inserts+report.Inserts, total.WakeUps+report.WakeUps
		for _, bag := range report.Bags {
			key := kernel.QueryKey{Space: bag.Space, Pattern: string(bag.Pattern)}
			sum := bags[key]
			bag.Delayed, bag.Moved = bag.Delayed+sum.Delayed, bag.Moved+sum.Moved
			bag.Waiting, bag.Claimed, bag.Done = bag.Waiting+sum.Waiting, bag.Claimed+sum.Claimed, bag.Done+sum.Done
			bag.Parked, bag.Written = bag.Parked+sum.Parked, bag.Written+sum.Written
			bag.Removed, bag.Dropped = bag.Removed+sum.Removed, bag.Dropped+sum.Dropped
			bag.Discarded, bag.Saving, bag.Laters = bag.Discarded+sum.Discarded, bag.Saving+sum.Saving, bag.Laters+sum.Laters
			bag.Failed, bag.Error = bag.Failed+sum.Failed, cmp.Or(sum.Error, bag.Error)
			bag.Urgent, bag.Retries = addCounts(bag.Urgent, sum.Urgent), bag.Retries || sum.Retries
			bag.Paused, bag.OverQuota = bag.Paused || sum.Paused, bag.OverQuota || sum.OverQuota
			bag.Later = append(sum.Later, bag.Later...)
			slices.SortStableFunc(bag.Later, func(a, b admin.LaterJob) int { return cmp.Compare(b.Times, a.Times) })
			bag.Later = bag.Later[:min(len(bag.Later), admin.ListedLater)]
			bags[key] = bag
		}
		for _, load := range report.Loads { // one load may have several markers
			if !loads[load] {
				loads[load], total.Loads = true, append(total.Loads, load)
			}
		}
		// An open pattern waits on many shards at once, so the counts are not added.
		for _, row := range report.Blocked {
			key := kernel.QueryKey{Space: row.Space, Pattern: string(row.Pattern)}
			if other, spread := blocked[key]; spread {
				row.Waiters, row.AtLeast, row.OnlyReads = max(row.Waiters, other.Waiters), true, row.OnlyReads && other.OnlyReads
			}
			blocked[key] = row
		}
	}
	total.Bags, total.Blocked = appendSorted(total.Bags, bags), appendSorted(total.Blocked, blocked)
	return total
}

func sumFleets(shares []admin.Fleet) []admin.Fleet {
	sums := map[kernel.QueryKey]admin.Fleet{}
	for _, share := range shares {
		key := kernel.QueryKey{Space: share.Space, Pattern: string(share.Pattern)}
		sum := sums[key]
		sum.Space, sum.Pattern = share.Space, share.Pattern
		sum.Merge(share)
		sums[key] = sum
	}
	return appendSorted(nil, sums)
}

func addCounts(sum, more map[uint8]uint64) map[uint8]uint64 {
	if sum == nil {
		return more
	}
	for key, count := range more {
		sum[key] += count
	}
	return sum
}

func appendSorted[Row any](dst []Row, rows map[kernel.QueryKey]Row) []Row {
	for _, key := range slices.SortedFunc(maps.Keys(rows), func(a, b kernel.QueryKey) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Pattern, b.Pattern))
	}) {
		dst = append(dst, rows[key])
	}
	return dst
}

package gateway

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// inspectPatience is how long a list of bags waits for a shard.
const inspectPatience = time.Second

// catalogCommand is an admin command that the catalog runs.
type catalogCommand struct{ Request }

func (o *catalogCommand) start() {
	o.ask(o.Name, o.identifiedBody(), func(body []byte, err error) {
		if err != nil {
			o.fail(err)
		} else {
			o.reply(&wire.Reply{Body: body})
		}
	})
}

// ask runs a command of the catalog. Programs use spaces while they work, so those commands wait
// out a lost majority as other requests do. The others are an operator's, who is told the cause.
func (o *catalogCommand) ask(command string, body []byte, done func([]byte, error)) {
	waits := slices.Contains([]string{admin.CreateSpace, admin.DropSpace, admin.EmptySpace, admin.ListSpaces}, o.Name)
	answered := func() {}
	if waits {
		answered = o.moveIfUnanswered()
	}
	o.gateway.cluster.Admin(command, body, func(reply []byte, err error) {
		answered()
		switch {
		case o.ended:
		case err != nil && waits && slices.Contains([]errcode.Code{errcode.Timeout, errcode.OutcomeUnknown}, errcode.From(err).Code):
			o.suggestMove()
			o.ask(command, body, done)
		default:
			done(reply, err)
		}
	})
}

// bagList adds up what the shards report of their bags.
type bagList struct{ Request }

func (o *bagList) start() {
	shards := o.gateway.cluster.View().Shards
	reports := map[uint32]*admin.Bags{}
	answer := func() {
		total := sumBags(reports, shards)
		o.gateway.countOwnWaiters(total.Blocked)
		body, _ := json.Marshal(total) // plain data
		o.reply(&wire.Reply{Body: body})
	}
	inspect := &command.Inspect{}
	for shard := range shards {
		o.call(shard, inspect, func(a *command.Answer) {
			if report := new(admin.Bags); json.Unmarshal(a.Body, report) == nil {
				reports[shard] = report
			}
			if len(reports) == int(shards) {
				answer()
			}
		})
	}
	o.after(inspectPatience, answer)
}

// ListLedBags adds up the bags of the shards that this node leads, which takes no message to another. It calls done once.
func (g *Gateway) ListLedBags(done func(admin.Bags)) {
	shards, reports := g.cluster.View().Shards, map[uint32]*admin.Bags{}
	var calls []*link.Call
	answer := sync.OnceFunc(func() {
		for _, call := range calls {
			g.links.Withdraw(call, nil)
		}
		done(sumBags(reports, shards))
	})
	for shard := range shards {
		if !g.links.Leads(shard) {
			continue
		}
		calls = append(calls, g.call(shard, &command.Inspect{}, func(a *command.Answer) {
			if report := new(admin.Bags); json.Unmarshal(a.Body, report) == nil {
				reports[shard] = report
			}
			if len(reports) == len(calls) {
				g.after(0, answer)
			}
		}))
	}
	if len(calls) == 0 {
		answer()
	}
	g.after(inspectPatience, answer)
}

// countOwnWaiters corrects the shards' counts. A shard sees one waiter for all of a gateway's takers of an open
// pattern, and often for its readers of any pattern. Only this gateway's own numbers are known here.
func (g *Gateway) countOwnWaiters(blocked []admin.Blocked) {
	readers := map[queryKey]uint64{}
	anyReads := slices.ContainsFunc(blocked, func(row admin.Blocked) bool { return row.OnlyReads })
	for place := g.clients.Front(); place != nil && anyReads; place = place.Next() {
		for _, r := range place.Value.(*Client).running {
			if r != nil && r.Op == wire.OpRd {
				readers[r.queryKey()]++
			}
		}
	}
	for i := range blocked {
		row := &blocked[i]
		key := queryKey{space: row.Space, pattern: string(row.Pattern)}
		if pool := g.pools[key]; pool != nil && pool.takers.Len() > 0 {
			others := row.Waiters - 1
			row.Waiters, row.AtLeast = others+uint64(pool.takers.Len()), others > 0
		}
		row.Waiters = max(row.Waiters, readers[key])
		row.AtLeast = row.AtLeast || row.OnlyReads && len(g.cluster.View().Gateways()) > 1
	}
}

func sumBags(reports map[uint32]*admin.Bags, shards uint32) admin.Bags {
	total := admin.Bags{Bags: []admin.Bag{}, Blocked: []admin.Blocked{}}
	bags, blocked := map[queryKey]admin.Bag{}, map[queryKey]admin.Blocked{}
	for shard := range shards {
		report := reports[shard]
		if report == nil {
			total.Missing = append(total.Missing, shard)
			continue
		}
		total.Reservations, total.Outbox = total.Reservations+report.Reservations, total.Outbox+report.Outbox
		total.Cut = total.Cut || report.Cut
		total.Inserts, total.WakeUps = total.Inserts+report.Inserts, total.WakeUps+report.WakeUps
		for _, bag := range report.Bags {
			key := queryKey{space: bag.Space, pattern: string(bag.Pattern)}
			sum := bags[key]
			bag.Delayed += sum.Delayed
			bag.Waiting, bag.Claimed, bag.Done = bag.Waiting+sum.Waiting, bag.Claimed+sum.Claimed, bag.Done+sum.Done
			bag.Parked, bag.Written = bag.Parked+sum.Parked, bag.Written+sum.Written
			bag.Removed, bag.Dropped = bag.Removed+sum.Removed, bag.Dropped+sum.Dropped
			bag.Failed, bag.Error = bag.Failed+sum.Failed, cmp.Or(sum.Error, bag.Error)
			bags[key] = bag
		}
		for _, load := range report.Loads { // one load may have several markers
			if !slices.Contains(total.Loads, load) {
				total.Loads = append(total.Loads, load)
			}
		}
		// An open pattern waits on many shards at once, so the counts are not added.
		for _, row := range report.Blocked {
			key := queryKey{space: row.Space, pattern: string(row.Pattern)}
			if other, spread := blocked[key]; spread {
				row.Waiters, row.AtLeast, row.OnlyReads = max(row.Waiters, other.Waiters), true, row.OnlyReads && other.OnlyReads
			}
			blocked[key] = row
		}
	}
	total.Bags, total.Blocked = appendSorted(total.Bags, bags), appendSorted(total.Blocked, blocked)
	return total
}

func appendSorted[Row any](dst []Row, rows map[queryKey]Row) []Row {
	for _, key := range slices.SortedFunc(maps.Keys(rows), func(a, b queryKey) int {
		return cmp.Or(cmp.Compare(a.space, b.space), cmp.Compare(a.pattern, b.pattern))
	}) {
		dst = append(dst, rows[key])
	}
	return dst
}

package leader

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An inspection is for display, so it looks at and reports only so much.
const (
	inspectedBags  = 512
	reportedRows   = 32
	reportedBytes  = 512 // longer patterns are left out
	inspectedQueue = 4096
)

func (l *leader) inspect(c *call) {
	report := admin.Bags{
		Bags: l.inspectBags(), Blocked: l.inspectBlocked(),
		Inserts: l.inserts, WakeUps: l.wakeUps, Reservations: uint64(len(l.reservations.offers)),
	}
	report.Cut = len(report.Bags) == reportedRows
	for _, shard := range l.machine.Destinations() {
		delivered, posted := l.machine.Outbox(shard)
		report.Outbox += posted - delivered
	}
	body, _ := json.Marshal(report) // plain data
	c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: body})
}

func (l *leader) inspectBags() []admin.Bag {
	rows := map[store.BagKey]*admin.Bag{}
	row := func(bag store.BagKey) *admin.Bag {
		if rows[bag] == nil {
			rows[bag] = &admin.Bag{Space: bag.Space()}
		}
		return rows[bag]
	}
	for _, space := range l.store.Spaces() {
		for _, area := range [...]wire.Area{wire.Waiting, wire.Parked} {
			bag, ok := l.store.NextBag(space, area, nil, "")
			for seen := 0; ok && seen < inspectedBags; seen++ {
				row(store.NewBagKey(space, wire.Waiting, bag.Signature()))
				bag, ok = l.store.NextBag(space, area, nil, bag)
			}
		}
	}
	for claim := range l.machine.Claims() {
		row(claim.Bag).Claimed++
	}
	for bag, done := range l.machine.Finished() {
		row(bag).Done = done
	}
	for bag, written := range l.written {
		if bag.Area() == wire.Waiting && !l.machine.Dropped(bag.Space()) {
			row(bag).Written = written
		}
	}
	var bags []admin.Bag
	for _, bag := range slices.Sorted(maps.Keys(rows)) {
		if r := rows[bag]; len(bag) <= reportedBytes {
			r.Pattern = bag.Signature().Pattern()
			r.Waiting = l.store.Bag(bag).Live
			r.Parked = l.store.Bag(store.NewBagKey(bag.Space(), wire.Parked, bag.Signature())).Live
			bags = append(bags, *r)
		}
	}
	return top(bags, func(b admin.Bag) uint64 { return b.Waiting + b.Claimed + b.Done + b.Parked + b.Written })
}

func (l *leader) inspectBlocked() []admin.Blocked {
	var blocked []admin.Blocked
	for place := l.waiters.all.Front(); place != nil && len(blocked) < inspectedQueue; place = place.Next() {
		g := place.Value.(*group)
		waiters := g.takers.Len() + g.readers.Len()
		if waiters > 0 && g.area == wire.Waiting && len(g.pattern.Encoded) <= reportedBytes {
			blocked = append(blocked, admin.Blocked{Space: g.space, Pattern: g.pattern.Encoded, Waiters: uint64(waiters)})
		}
	}
	return top(blocked, func(b admin.Blocked) uint64 { return b.Waiters })
}

func top[Row any](rows []Row, size func(Row) uint64) []Row {
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(size(b), size(a)) })
	return rows[:min(len(rows), reportedRows)]
}

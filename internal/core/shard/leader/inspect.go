package leader

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An inspection is for display, so it looks at and reports only so much.
const (
	inspectedBags = 512
	reportedRows  = 32
	// A keyed bag has a part on every shard, and its sum is wrong if one of them leaves it out.
	reportedKeyedRows = 1024
	reportedBytes     = 512 // longer patterns are left out
	inspectedQueue    = 4096
)

func (l *leader) inspect() command.Answer {
	report := admin.Bags{
		Blocked: l.inspectBlocked(), Loads: l.inspectLoads(),
		Inserts: l.inserts, WakeUps: l.wakeUps, Reservations: uint64(len(l.reservations.offers)),
	}
	report.Bags, report.Cut = l.inspectBags()
	for _, shard := range l.machine.Destinations() {
		delivered, posted := l.machine.Outbox(shard)
		report.Outbox += posted - delivered
	}
	body, _ := json.Marshal(report) // plain data
	return command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: body}
}

// sampleBags takes a bag from each area of each space in turn, so that one with very many cannot
// hide the others. It also reports whether it stopped short.
func (l *leader) sampleBags() (bags []store.BagKey, cut bool) {
	visit := func(space uint64, area wire.Area, after store.BagKey) {
		if bag, ok := l.store.NextBag(space, area, nil, after); ok {
			bags = append(bags, bag)
		}
	}
	for _, space := range l.store.Spaces() {
		for priority := range l.machine.Priorities(space, "").Descending {
			for _, area := range [...]wire.Area{wire.Waiting, wire.Parked, wire.Delayed} {
				visit(space, area.At(priority), "")
			}
		}
	}
	followed, most := 0, len(bags)+inspectedBags
	for ; followed < len(bags) && len(bags) < most; followed++ {
		bag := bags[followed]
		visit(bag.Space(), bag.Area().At(bag.Priority()), bag)
	}
	return bags, followed < len(bags)
}

// inspectBags also reports whether it left any out.
func (l *leader) inspectBags() (bags []admin.Bag, cut bool) {
	rows := map[store.BagKey]*admin.Bag{}
	row := func(bag store.BagKey) *admin.Bag {
		bag = bag.Plain()
		if rows[bag] == nil {
			rows[bag] = &admin.Bag{Space: bag.Space()}
		}
		return rows[bag]
	}
	stored, cut := l.sampleBags()
	for _, bag := range stored {
		row(bag)
	}
	if l.machine.ClaimedBagCount() <= inspectedBags {
		for bag := range l.machine.ClaimedBags() {
			row(bag)
		}
	} else {
		cut = true
	}
	for bag, done := range l.machine.Finished() {
		row(bag).Done = done
	}
	for bag, written := range l.written {
		if bag.Area() == wire.Waiting && !l.machine.Dropped(bag.Space()) {
			row(bag).Written = written
		}
	}
	for bag, removed := range l.machine.Removed() {
		if bag.Area() == wire.Parked {
			row(bag).Dropped = removed
		}
	}
	for bag, removed := range l.machine.Removed() {
		// Every bag that was ever taken from has this count, which alone does not earn a row.
		if bag.Area() == wire.Waiting && (rows[bag] != nil || l.isKeyed(bag)) {
			row(bag).Removed = removed
		}
	}
	l.host.bulk.spent += rowCost * len(rows)
	var keyed []admin.Bag
	for _, bag := range slices.Sorted(maps.Keys(rows)) {
		if len(bag) > reportedBytes {
			continue
		}
		r := rows[bag]
		r.Pattern = bag.Signature().Pattern()
		r.Waiting, r.Parked, r.Delayed = l.machine.Live(bag), l.machine.Live(bag.In(wire.Parked)), l.machine.Live(bag.In(wire.Delayed))
		r.Claimed = uint64(l.machine.Claimed(bag)) + r.Delayed
		l.failures[bag].describe(r, l.now())
		if l.isKeyed(bag) {
			keyed = append(keyed, *r)
		} else {
			bags = append(bags, *r)
		}
	}
	size := func(b admin.Bag) uint64 { return b.Waiting + b.Claimed + b.Done + b.Parked + b.Written }
	bags = slices.Concat(top(bags, reportedRows, size), top(keyed, reportedKeyedRows, size))
	return bags, cut || len(bags) < len(rows)
}

func (l *leader) isKeyed(bag store.BagKey) bool {
	view := l.host.links.View()
	if view == nil {
		return false
	}
	space, _ := view.SpaceByID(bag.Space())
	placement := tuple.Placement{Keys: space.Keys}
	return len(space.Keys) > 0 && placement.KeyField(tuple.Fields(bag.Signature().Pattern(), nil)) > 0
}

// loadMarkers is the signature of the tuples that mark unfinished loads. See wire.Loading.
var loadMarkers = tuple.AppendSignature(nil, []tuple.Field{{Kind: tuple.String, Data: []byte("loading")}, {Kind: tuple.String}, {Kind: tuple.String}})

func (l *leader) inspectLoads() (loads []admin.Load) {
	for _, space := range l.store.Spaces() {
		bag := store.NewBagKey(space, wire.Loading, loadMarkers)
		first, end, count, _ := l.store.Span(bag, 0, reportedRows, limits.BatchBytes)
		if count == 0 {
			continue
		}
		for markers, _ := l.store.Read(bag, first, end, nil); len(markers) > 0; _, markers = tuple.Cut(markers) {
			fields := tuple.Fields(markers, nil)
			words := strings.SplitN(string(fields[2].Data), " ", 3) // a kind, an ID and the file
			loads = append(loads, admin.Load{Space: space, As: string(fields[1].Data), File: words[len(words)-1]})
		}
	}
	return loads
}

func (l *leader) inspectBlocked() []admin.Blocked {
	var blocked []admin.Blocked
	for place := l.waiters.all.Front(); place != nil && len(blocked) < inspectedQueue; place = place.Next() {
		g := place.Value.(*group)
		waiters := g.takers.Len() + g.readers.Len()
		if waiters > 0 && g.area == wire.Waiting && len(g.pattern.Encoded) <= reportedBytes {
			blocked = append(blocked, admin.Blocked{Space: g.space, Pattern: g.pattern.Encoded, Waiters: uint64(waiters), OnlyReads: g.takers.Len() == 0})
		}
	}
	return top(blocked, reportedRows, func(b admin.Blocked) uint64 { return b.Waiters })
}

func top[Row any](rows []Row, most int, size func(Row) uint64) []Row {
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(size(b), size(a)) })
	return rows[:min(len(rows), most)]
}

package inspect

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An inspection is for display, so it looks at and reports only so much.
const (
	inspectedBags = 512
	reportedRows  = 32
	// A keyed or wide bag has parts on many shards, and its sum is wrong if one of them leaves it out.
	reportedSpreadRows = 1024
	reportedBytes      = 512 // longer patterns are left out
	inspectedQueue     = 4096
	reportedLoads      = 256
	// markerBytes has room for a load's name and the longest path.
	markerBytes = 8 << 10
)

// rowCost is the budget for measuring all the areas of one bag.
var rowCost = threshold.Of(768, 6)

// inspection takes a sample of the bags and measures them, a step at a time. It then reports the
// largest as they are at one instant.
type inspection struct {
	callers []link.Ticket
	// looksAtClaims is set if one of them has asked for that.
	looksAtClaims bool
	// places are where the sample goes on. They take turns, so that an area with very many bags cannot hide the others.
	places []samplePlace
	// further counts the sample's bags that are not the first of their area.
	further int
	sample  []store.BagKey
	// rows is nil until the sample is complete.
	rows       map[store.BagKey]*admin.Bag
	unmeasured []store.BagKey
	cut        bool
}

type samplePlace struct {
	space uint64
	area  wire.Area
	after store.BagKey
}

func (l *Leader) serveInspect(c *kernel.Call) {
	if l.nextInspection == nil {
		x := new(inspection)
		l.nextInspection = x
		l.QueueSearch(func() {
			l.nextInspection, x.places = nil, l.firstPlaces()
			l.advanceInspection(x)
		})
	}
	l.nextInspection.callers = append(l.nextInspection.callers, c.Ticket)
	l.nextInspection.looksAtClaims = l.nextInspection.looksAtClaims || c.Kind == command.KindInspect
}

func (l *Leader) firstPlaces() (places []samplePlace) {
	for _, space := range l.Store.Spaces() {
		for priority := range l.Machine.Priorities(space, "").Descending {
			for _, area := range [...]wire.Area{wire.Waiting, wire.Parked, wire.Delayed} {
				places = append(places, samplePlace{space: space, area: area.At(priority)})
			}
		}
	}
	return places
}

func (l *Leader) advanceInspection(x *inspection) {
	for l.Budget.BulkLeft() > 0 {
		switch {
		case len(x.places) > 0 && x.further < inspectedBags:
			l.extendSample(x)
		case x.rows == nil:
			x.rows, x.cut = l.tallyRows(x.sample)
			x.cut = x.cut || len(x.places) > 0
			if len(x.rows) > reportedRows {
				x.unmeasured = slices.Sorted(maps.Keys(x.rows))
			}
		case len(x.unmeasured) > 0:
			l.measure(x.unmeasured[0], x.rows[x.unmeasured[0]])
			x.unmeasured = x.unmeasured[1:]
		default:
			l.report(x)
			return
		}
	}
	l.QueueSearch(func() { l.advanceInspection(x) })
}

func (l *Leader) extendSample(x *inspection) {
	l.Spend(kernel.LookUpCost)
	place := x.places[0]
	x.places = x.places[1:]
	if bag, ok := l.Store.NextBag(place.space, place.area, nil, place.after); ok {
		if place.after != "" {
			x.further++
		}
		x.sample, x.places = append(x.sample, bag), append(x.places, samplePlace{place.space, place.area, bag})
	}
}

// tallyRows returns rows for some stored bags and for those that are counted in memory, with those
// counts. It also reports whether it left any out.
func (l *Leader) tallyRows(stored []store.BagKey) (rows map[store.BagKey]*admin.Bag, cut bool) {
	rows = map[store.BagKey]*admin.Bag{}
	row := func(bag store.BagKey) *admin.Bag {
		bag = bag.Plain()
		if rows[bag] == nil {
			rows[bag] = &admin.Bag{Space: bag.Space()}
		}
		return rows[bag]
	}
	for _, bag := range stored {
		if !l.Machine.Dropped(bag.Space()) {
			row(bag)
		}
	}
	if l.Machine.ClaimedBagCount() <= inspectedBags {
		for bag := range l.Machine.ClaimedBags() {
			row(bag)
		}
	} else {
		cut = true
	}
	for bag, done := range l.Machine.Tallies.Finished() {
		row(bag).Done = done
	}
	for bag, discarded := range l.Machine.Caps.Discarded() {
		row(bag).Discarded = discarded
	}
	for bag, written := range l.written {
		if bag.Area() == wire.Waiting && !l.Machine.Dropped(bag.Space()) {
			row(bag).Written = written
		}
	}
	for bag, removed := range l.Machine.Tallies.Removed() {
		if bag.Area() == wire.Parked {
			row(bag).Dropped = removed
		}
	}
	for bag, removed := range l.Machine.Tallies.Removed() {
		// Every bag that was ever taken from has this count, which alone does not earn a row.
		if bag.Area() == wire.Parked || rows[bag.Plain()] == nil && !l.IsSpread(bag.Plain()) {
			continue
		}
		row(bag).Removed += removed
		if bag.Area() == wire.Delayed {
			row(bag).Moved = removed
		}
	}
	maps.DeleteFunc(rows, func(bag store.BagKey, _ *admin.Bag) bool { return holdsMergeNotices(bag) })
	l.Spend(kernel.StepCost * len(rows))
	return rows, cut
}

func (l *Leader) measure(bag store.BagKey, r *admin.Bag) {
	l.Spend(rowCost)
	r.Waiting, r.Parked, r.Delayed = l.Machine.Live(bag), l.Machine.Live(bag.In(wire.Parked)), l.Machine.Live(bag.In(wire.Delayed))
	r.Claimed = uint64(l.Machine.Claimed(bag)) + r.Delayed
}

// largest returns the bags to report.
func (l *Leader) largest(rows map[store.BagKey]*admin.Bag) []store.BagKey {
	var plain, spread []store.BagKey
	for _, bag := range slices.Sorted(maps.Keys(rows)) {
		switch {
		case len(bag) > reportedBytes:
		case l.IsSpread(bag), rows[bag].Discarded > 0:
			spread = append(spread, bag)
		default:
			plain = append(plain, bag)
		}
	}
	size := func(bag store.BagKey) uint64 {
		r := rows[bag]
		return r.Waiting + r.Claimed + r.Done + r.Parked + r.Written
	}
	return slices.Concat(top(plain, reportedRows, size), top(spread, reportedSpreadRows, size))
}

func (l *Leader) report(x *inspection) {
	chosen := l.largest(x.rows)
	loads, loadsCut := l.inspectLoads()
	report := l.needs.DescribeWaiters(inspectedQueue, reportedBytes)
	report.Blocked = top(report.Blocked, reportedRows, func(b admin.Blocked) uint64 { return b.Waiters })
	report.Loads, report.Cut = loads, x.cut || loadsCut || len(chosen) < len(x.rows)
	rows, _ := l.tallyRows(chosen)
	for _, bag := range chosen {
		if r := rows[bag]; r != nil {
			l.measure(bag, r)
			r.Pattern = bag.Signature().Pattern()
			r.Urgent, r.Retries = l.waitingByPriority(bag), l.Machine.HasRetries(bag)
			r.Paused, r.OverQuota = l.needs.IsPaused(bag), l.needs.RefusesClaims(bag.Space())
			l.failures[bag].describe(r, l.Now())
			l.laters[bag].describe(r, l.Now())
			r.Laters = l.laterCounts[bag]
			report.Bags = append(report.Bags, *r)
		}
	}
	for _, shard := range l.Machine.Outboxes.Destinations() {
		delivered, posted := l.Machine.Outboxes.Positions(shard)
		report.Outbox += posted - delivered
	}
	report.Bills = l.Machine.Bills.All(l.Links.Clock.Now())
	shown, inspected := &command.Shown{Activity: l.inspectActivity(report.Bags, x.looksAtClaims)}, command.Inspected{Bags: report}
	for i := range shown.Activity {
		inspected.RunTimes = append(inspected.RunTimes, shown.Activity[i].RunTimes)
	}
	body, _ := json.Marshal(inspected) // plain data
	for _, caller := range x.callers {
		caller.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: body, Shown: shown})
	}
}

func holdsMergeNotices(bag store.BagKey) bool {
	fields := tuple.Fields(bag.Signature().Pattern(), nil)
	return len(fields) == 3 && fields[2].Kind == tuple.Bool && strings.HasPrefix(string(fields[0].Data), wire.MergeNotice+"/")
}

// inspectLoads also reports whether it left any out. Clients write the markers, so their number and size prove nothing.
func (l *Leader) inspectLoads() (loads []admin.Load, cut bool) {
	shorten := func(text string) string { return strings.ToValidUTF8(text[:min(len(text), reportedBytes)], "") }
	for _, space := range l.Store.Spaces() {
		bag, from := store.NewBagKey(space, wire.Loading, machine.LoadMarkers), uint64(0)
		for row := 0; ; row++ {
			first, end, count, bytes := l.Store.Span(bag, from, 1, markerBytes)
			if count == 0 {
				break
			}
			if len(loads) == reportedLoads {
				return loads, true
			}
			if row == reportedRows || bytes > markerBytes {
				cut = true
				break
			}
			marker, _ := l.Store.Read(bag, first, end, nil)
			fields := tuple.Fields(marker, nil)
			words := strings.SplitN(string(fields[2].Data), " ", 3) // a kind, an ID and the file
			loads, from = append(loads, admin.Load{Space: space, As: shorten(string(fields[1].Data)), File: shorten(words[len(words)-1])}), end
		}
	}
	return loads, cut
}

func top[Row any](rows []Row, most int, size func(Row) uint64) []Row {
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(size(b), size(a)) })
	return rows[:min(len(rows), most)]
}

// trackedBags bounds the bags whose writes are counted for display.
var trackedBags = threshold.Of(1024, 2)

// CountWritten counts the tuples that have come to a bag in this term.
func (l *Leader) CountWritten(bag store.BagKey, count int) {
	if len(l.written) >= trackedBags {
		clear(l.written)
	}
	if len(bag) <= reportedBytes {
		l.written[bag.At(0)] += uint64(count)
	}
}

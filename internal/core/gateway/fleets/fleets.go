// Package fleets hears the reports of worker loops. It keeps running sums of their slots, so that showing those
// costs the same for any number of workers, and posts their accounts to the shards that keep the bills (posts.go).
package fleets

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The slots of patterns beyond these bounds are not shown, though their time is billed. Further loops of one client are not heard.
const mostFleets, fleetPatternBytes, mostLoopsOfClient = 256, 512, 256

// A loop's time since its last report must be guessed when it dies. So it reports after a hundredth of its age, within
// shortestPeriod and usualPeriod. To bound their cost, each loop of a node beyond fewLoops adds loopPeriod to the shortest,
// up to longestPeriod. But no loop waits for longer than its own age or firstPeriod, since the guess goes by its past.
const (
	periodsInAge, fewLoops                     = 100, 100
	shortestPeriod, usualPeriod, longestPeriod = 250 * time.Millisecond, 10 * time.Second, time.Minute
	loopPeriod, firstPeriod                    = 10 * time.Millisecond, 5 * time.Second
)

// postWait is how long a loop's end may wait for the bill's shard.
const postWait = 200 * time.Millisecond

// patienceFor returns how long a loop may be silent before it is taken to do no work.
func patienceFor(period time.Duration) time.Duration { return period + 20*time.Second }

// Room has what one gateway knows of its workers.
type Room struct {
	*kernel.Gateway
	uses map[kernel.QueryKey]*fleet
	// loops are by connection, and number loopCount.
	loops     map[*kernel.Client][]*loop
	loopCount int
	outboxes  map[uint64]*outbox
	// trouble is all the time in which some shard has not answered, up to tickedAt.
	trouble, tickedAt time.Duration
	// spell is the latest part of trouble, if it still lasts.
	spell time.Duration
}

// New returns a room that has heard no report.
func New(g *kernel.Gateway) *Room {
	return &Room{Gateway: g, uses: map[kernel.QueryKey]*fleet{}, loops: map[*kernel.Client][]*loop{}, outboxes: map[uint64]*outbox{}}
}

// fleet is the sums of the loops of one pattern, and the last error of one, which came at failedAt.
type fleet struct {
	admin.Fleet
	failedAt time.Duration
	reserve  reserve
	// provenOpen is the open time of the proven loops, in provenSlots busy slots.
	provenOpen, provenSlots int64
}

// loop is a loop's last report.
type loop struct {
	wire.SlotReport
	space uint64
	// use is the sums that include it. It is nil if its pattern is not shown.
	use             *fleet
	heardAt, period time.Duration
	// busyShare is that of its slots. A freeze does not change it.
	busyShare float64
	// trouble is the room's at heardAt.
	trouble time.Duration
	// revisions counts the accounts that the gateway has made for it since.
	revisions           uint64
	isPresent, isFrozen bool
}

func (l *loop) add(change admin.SlotUse) {
	if l.use != nil {
		l.use.Add(change)
		l.use.CountTag(l.Tag, change.Workers)
	}
}

// isProven reports whether the loop has finished a job or saved one, which a machine that has always hung has not.
func (l *loop) isProven() bool {
	return l.Account != nil && l.Account.Times[bill.Finished]+l.Account.Times[bill.Saved] > 0
}

// count adds a loop's report to its sums, or with a sign of -1 takes it out.
func (l *loop) count(sign int) {
	if l.use == nil {
		return
	}
	l.add(admin.SlotUse{Workers: int64(sign), Slots: float64(sign) * l.Slots, BusySlots: float64(sign) * l.Busy})
	if l.TakesNoJobs || l.isFrozen {
		l.add(admin.SlotUse{Sidelined: int64(sign)})
	}
	l.use.reserve.add(l, sign)
	if l.isProven() && !l.isFrozen {
		l.use.provenOpen += int64(sign) * l.Account.Times[bill.Open]
		l.use.provenSlots += int64(sign) * int64(math.Ceil(l.Busy))
	}
}

// enter adds a loop to its sums, and leave takes it out.
func (g *Room) enter(c *kernel.Client, l *loop) {
	l.count(1)
	l.isPresent, g.loops[c], g.loopCount = true, append(g.loops[c], l), g.loopCount+1
}

func (g *Room) leave(l *loop) {
	l.count(-1)
	l.isPresent, g.loopCount = false, g.loopCount-1
}

// useOf returns nil for a pattern that is not shown.
func (g *Room) useOf(space uint64, pattern []byte) *fleet {
	key := kernel.QueryKey{Space: space, Pattern: string(pattern[:min(len(pattern), fleetPatternBytes+1)])}
	if g.uses[key] != nil || len(pattern) > fleetPatternBytes {
		return g.uses[key]
	}
	if len(g.uses) == mostFleets {
		maps.DeleteFunc(g.uses, func(_ kernel.QueryKey, use *fleet) bool { return use.Workers == 0 })
	}
	if _, err := tuple.ParsePattern(pattern); err == nil && len(g.uses) < mostFleets {
		g.uses[key] = &fleet{Fleet: admin.Fleet{Space: space, Pattern: []byte(key.Pattern)}}
	}
	return g.uses[key]
}

// HearSlotReport replaces a loop's last report, and calls answer once with the reply's body. A loop's last report is answered when the bill has it, or after postWait.
func (g *Room) HearSlotReport(c *kernel.Client, r *wire.Request, answer func(body []byte)) {
	l := &loop{space: r.Space, heardAt: g.Env.Now(), trouble: g.trouble}
	err := wire.Decode(r.Body, &l.SlotReport)
	if err != nil || !(0 <= l.Busy && l.Busy <= l.Slots && l.Slots <= math.MaxUint32) || l.Account != nil && !l.Account.IsPlausible() ||
		wire.CheckTag(l.Tag) != nil || len(l.Error)+len(l.Host) > 2*limits.ErrorBytes {
		answer(nil)
		return
	}
	l.busyShare = l.Busy / max(l.Slots, math.SmallestNonzeroFloat64)
	const steps = 1024 // Sums of such fractions are exact.
	l.Slots, l.Busy = math.Round(l.Slots*steps)/steps, math.Round(l.Busy*steps)/steps
	l.period, l.use = g.periodOf(l), g.useOf(r.Space, r.Pattern)
	// A loop moves again and again in an outage, so its last reading may be much older than its last report here.
	advice := bill.Advice{PeriodMillis: uint64(l.period.Milliseconds()), TroubleMillis: uint64(g.spell.Milliseconds())}
	if i := slices.IndexFunc(g.loops[c], func(known *loop) bool { return known.Loop == l.Loop }); i >= 0 {
		advice.TroubleMillis = uint64(max(g.spell, g.trouble-g.loops[c][i].trouble).Milliseconds())
		g.noteHandedOn(g.loops[c][i], l)
		g.leave(g.loops[c][i])
		g.loops[c] = slices.Delete(g.loops[c], i, i+1)
	} else if len(g.loops[c]) == mostLoopsOfClient {
		answer(nil)
		return
	}
	if l.IsFirst {
		l.add(admin.SlotUse{Joined: 1})
	}
	c.IsBilled = c.IsBilled || l.Account != nil
	if l.IsLast {
		if l.Error != "" && l.use != nil {
			l.use.LastError, l.use.failedAt = &admin.WorkerError{Text: l.Error, Host: l.Host}, l.heardAt
		}
		l.add(admin.SlotUse{Left: 1})
		release := sync.OnceFunc(func() { answer(nil) })
		g.closeAccount(l, 0).whenPosted(release)
		g.Later(postWait, release)
		return
	}
	advice.Room, advice.MayLeave = l.dismissIfSpare()
	g.enter(c, l)
	g.Later(patienceFor(l.period), func() { g.freeze(l) })
	if box := g.outboxFor(l); box != nil {
		id := xxhash.Sum64(r.Pattern)
		box.add(command.PostedAccount{Account: *l.Account})
		box.addSpeed(id, l)
		advice.IsBusy, advice.UsualMicros = box.isBusy, box.usual[id]
		advice.MayHoldBack = g.mayHoldBack(r)
	}
	answer(wire.Append(nil, &advice))
}

// mayHoldBack reports whether a loop's pattern may match a bag that is paused or has a rate.
func (g *Room) mayHoldBack(r *wire.Request) bool {
	pattern, err := tuple.ParsePattern(r.Pattern)
	return err == nil && (g.Cluster.View().MeetsPause(r.Space, pattern) || g.Cluster.View().MeetsRate(r.Space, pattern))
}

func (g *Room) periodOf(l *loop) time.Duration {
	if l.Account == nil { // Release 0.5 keeps a pace of its own.
		return longestPeriod
	}
	age := time.Duration(min(l.AgeMillis, uint64((periodsInAge*usualPeriod).Milliseconds()))) * time.Millisecond
	return max(age/periodsInAge, min(g.affordablePeriod(), max(age, firstPeriod)))
}

func (g *Room) affordablePeriod() time.Duration {
	return min(max(time.Duration(g.loopCount-fewLoops)*loopPeriod, shortestPeriod), longestPeriod)
}

// freeze takes a loop that is connected but silent for lost, with its runs. If it thaws, its next account puts that right.
func (g *Room) freeze(l *loop) {
	if l.isPresent {
		l.count(-1)
		l.Busy, l.Offer, l.isFrozen = 0, nil, true
		l.count(1)
		g.closeAccount(l, g.Env.Now()-l.heardAt)
		g.Later(usualPeriod, func() { g.freeze(l) })
	}
}

// silenceLimit is about how long after a machine's last word its connection is found lost.
const silenceLimit = 10 * time.Second

// SeeOff takes a closed connection's loops for dead, unless it was told to move. If they live, they report to another node.
func (g *Room) SeeOff(c *kernel.Client) {
	diedAt := g.Env.Now()
	if c.WasLost() {
		diedAt -= silenceLimit
	}
	for _, l := range g.loops[c] {
		if g.leave(l); !c.WasSentAway() {
			l.add(admin.SlotUse{Left: 1})
			g.closeAccount(l, max(diedAt-l.heardAt, 0))
		}
	}
	delete(g.loops, c)
}

// closeAccount posts the account of a loop that has lasted for a while after its last report, and whose open time is lost. It returns the outbox, or nil.
func (g *Room) closeAccount(l *loop, lasted time.Duration) *outbox {
	box := g.outboxFor(l)
	if box == nil {
		return nil
	}
	l.revisions++
	closed := command.PostedAccount{Account: *l.Account, Revision: l.revisions}
	t := &closed.Times
	// Until its next report was due, the loop probably went on as it had. After that it did nothing.
	expected, late := l.Slots*float64(min(lasted, l.period).Milliseconds()), l.Slots*float64(max(lasted-l.period, 0).Milliseconds())
	if paid := float64(t.Paid()); paid < expected { // It is too young to have shown that.
		late += expected
	} else if expected > 0 {
		extend(t, expected*l.busyShare, expected*(1-l.busyShare))
	}
	t[bill.Machines], t[bill.Open] = t[bill.Machines]+t[bill.Open], 0
	if l.hasHung() {
		t[bill.Slow], t[bill.Machines] = t[bill.Slow]+t[bill.Machines], 0
	}
	t[bill.Machines] += int64(late)
	box.add(closed)
	box.hurry()
	return box
}

// hungFactor is how many times the usual open time shows that a machine has hung. A healthy slot has up to twice the usual if its jobs save by the clock.
const hungFactor = 6

// hasHung reports whether a loop's runs had gone for far longer than its fleet's without a save or a finish. Their time was lost before the machine went.
func (l *loop) hasHung() bool {
	if l.use == nil || l.use.provenOpen <= 0 || l.use.provenSlots <= 0 {
		return false
	}
	unsaved := l.Account.Times[bill.Open] + l.Account.Times[bill.Machines] // A notice has made the second of the first.
	return float64(unsaved) > hungFactor*l.Slots*float64(l.use.provenOpen)/float64(l.use.provenSlots)
}

// extend adds idle time, and busy time that it divides as that of the runs so far.
func extend(t *bill.Times, busy, idle float64) {
	runs := *t
	runs[bill.Idle], runs[bill.End], runs[bill.Outages] = 0, 0, 0
	for part := range t {
		t[part] += int64(busy * float64(runs[part]) / float64(max(runs.Paid(), 1)))
	}
	t[bill.Idle] += int64(idle)
}

// Fleets returns this gateway's share of each.
func (g *Room) Fleets() (fleets []admin.Fleet) {
	for _, key := range slices.SortedFunc(maps.Keys(g.uses), func(a, b kernel.QueryKey) int {
		return cmp.Or(cmp.Compare(a.Space, b.Space), cmp.Compare(a.Pattern, b.Pattern))
	}) {
		share := g.uses[key].Fleet
		if share.Tags = maps.Clone(share.Tags); share.LastError != nil {
			share.LastError = new(*share.LastError)
			share.LastError.AgeMillis = uint64((g.Env.Now() - g.uses[key].failedAt).Milliseconds())
		}
		fleets = append(fleets, share)
	}
	return fleets
}

// Tick measures the time in which shards do not answer.
func (g *Room) Tick() {
	now := g.Env.Now()
	if g.Links.AnyIsStuck() {
		spell := g.spell + now - g.tickedAt
		if g.spell == 0 { // The silence that has shown it counts too.
			spell = link.StuckAfter
		}
		g.trouble, g.spell = g.trouble+spell-g.spell, spell
	} else {
		g.spell = 0
	}
	g.tickedAt = now
}

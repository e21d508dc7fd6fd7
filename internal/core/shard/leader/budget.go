package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
)

// All the leaders of a node share one budget for each turn, so that no number of costly calls makes a turn long.
// Work is counted in tuples examined, and not in time, so that the simulation repeats itself.
//
// Small work is done as it arrives. Bulk work is cut into steps that wait in a queue: pages of scans, counts and
// tops, inspections, large takes, and whatever is left of a search that has proved long. Each kind has turnBudget.

var (
	// turnBudget is about a millisecond of work.
	turnBudget = threshold.Of(32768, 1024)
	// stepBudget is for one step of a search that stays with its leader until it ends.
	stepBudget = threshold.Of(32768, 256)
	// A search may examine searchBudget tuples at once, or smallSearch when the turn's small work has had its budget.
	searchBudget, smallSearch = threshold.Of(8192, 16), threshold.Of(128, 4)
)

// What a step costs in itself, and how many bytes can be copied for the cost of examining a tuple.
const stepCost, bytesPerCost = 16, 32

// Copying tuples out costs the disk, the followers and the network more than it costs this loop, so it has two more bounds.
const (
	// While tuples are being written, pacedRate a second may be copied, or twice the rate of writing
	// if that is more, so that collectors catch up. Otherwise a drain would take all the processors.
	pacedRate = 2_400_000
	// Tuples are being written if there are at least busyInserts in each pacePeriod.
	busyInserts, pacePeriod = 200, 200 * time.Millisecond
)

var (
	// mostPickedBytes bounds what large takes have picked and the log has yet to remove.
	mostPickedBytes = threshold.Of(8<<20, 16<<10)
	// pacedTuples is the size from which an answer counts towards the rate.
	pacedTuples = threshold.Of(2048, 4)
)

type budget struct {
	// small and bulk are the work of this turn. Extra budget makes bulk start below zero.
	small, bulk int
	// turnAt is when the last turn began, and wasBehind says that it left steps over.
	turnAt    time.Duration
	wasBehind bool
	// These fade within a few ticks. See fences.go.
	longestTurn    time.Duration
	smallCallTicks int
	// load is the room that this turn's calls had in their windows, and mostLoad that of a recent turn's.
	load, mostLoad uint64
	// The steps that copy many tuples wait apart from the others. The two queues take turns.
	searches, copies []step
	copiesAreNext    bool
	// copying is set during a step from copies, which need not wait for the rest of them.
	copying bool

	pickedBytes int
	// rate is tuples a second, or zero for no limit. It was set at `since`, from the inserts before.
	rate    float64
	since   time.Duration
	inserts uint64
	// paidAt is when the tuples copied so far will have been within the rate.
	paidAt time.Duration
}

// step is a bounded piece of bulk work, which adds its cost to budget.bulk. It is dropped with its leader.
type step struct {
	leader *leader
	run    func()
}

// Bulk work must not starve while other work makes the turns long. So as long as steps are left over,
// it gets a turnBudget for each usualTurn that a turn takes, up to mostTurnBudgets.
const usualTurn, mostTurnBudgets = 4 * time.Millisecond, 16

// EndTurn gives the next turn its budget.
func (h *Host) EndTurn() {
	b, now := &h.budget, h.env.Now()
	b.small, b.bulk = 0, 0
	if b.wasBehind {
		extra := min(int((now-b.turnAt)/usualTurn), mostTurnBudgets) - 1
		b.bulk = -max(extra, 0) * turnBudget
	}
	b.turnAt, b.wasBehind = now, b.hasSteps(now)
}

// beginSearch returns the budget for a search that is part of small work. endSearch must be given what is left of it.
func (l *leader) beginSearch() int {
	b, allowed := &l.host.budget, searchBudget
	if b.small >= turnBudget {
		allowed = smallSearch
	}
	b.small += allowed
	return allowed
}

func (l *leader) endSearch(left *int) { l.host.budget.small -= *left }

func (l *leader) spend(cost int) { l.host.budget.bulk += cost }

// spendOnCopy counts tuples that are to be sent to a caller.
func (l *leader) spendOnCopy(count, bytes int) {
	b := &l.host.budget
	b.bulk += bytes / bytesPerCost
	if b.rate > 0 && count >= pacedTuples {
		// Some unused time is kept, since copies that wait for the rate go on only at ticks.
		b.paidAt = max(b.paidAt, l.now()-pacePeriod/4) + time.Duration(float64(count)/b.rate*float64(time.Second))
	}
}

// queueSearch runs a step after those that wait, and queueCopy does so for one that may copy many tuples.
func (l *leader) queueSearch(run func()) {
	l.host.budget.searches = append(l.host.budget.searches, step{l, run})
}

func (l *leader) queueCopy(run func()) {
	l.host.budget.copies = append(l.host.budget.copies, step{l, run})
}

// mayCopy reports whether many tuples may be copied now, without passing a step that waits.
func (l *leader) mayCopy() bool {
	b := &l.host.budget
	return b.bulk < turnBudget && b.allowsCopies(l.now()) && (b.copying || len(b.copies) == 0)
}

func (b *budget) allowsCopies(now time.Duration) bool {
	return b.pickedBytes < mostPickedBytes && (b.rate == 0 || b.paidAt <= now)
}

// hasSteps reports whether some step waits only for a turn with budget.
func (b *budget) hasSteps(now time.Duration) bool {
	return len(b.searches) > 0 || len(b.copies) > 0 && b.allowsCopies(now)
}

func (b *budget) runSteps(now time.Duration) {
	for b.bulk < turnBudget && b.hasSteps(now) {
		b.copying = len(b.copies) > 0 && b.allowsCopies(now) && (b.copiesAreNext || len(b.searches) == 0)
		queue := &b.searches
		b.copiesAreNext = !b.copying
		if b.copying {
			queue = &b.copies
		}
		next := (*queue)[0]
		*queue = dropFirst(*queue)
		if !next.leader.deposed {
			next.run()
			b.bulk += stepCost
		}
	}
	b.copying = false
}

func (b *budget) tick(now time.Duration, inserts uint64) {
	b.longestTurn, b.smallCallTicks = b.longestTurn-b.longestTurn/4, max(b.smallCallTicks-1, 0)
	b.mostLoad -= b.mostLoad / 4
	if elapsed := now - b.since; elapsed >= pacePeriod {
		b.rate = 0
		if inserts-b.inserts >= busyInserts {
			b.rate = max(pacedRate, 2*float64(inserts-b.inserts)/elapsed.Seconds())
		}
		b.since, b.inserts = now, inserts
	}
}

package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// All the leaders of a node share one budget for each turn, so that no number of costly calls makes a turn long.
// Work is counted in tuples examined, and not in time, so that the simulation repeats itself.
//
// Small work is done as it arrives. Bulk work is cut into steps that wait in a queue: pages of scans, counts and
// tops, inspections, large takes, and whatever is left of a search that has proved long. Each kind has TurnBudget.

var (
	// TurnBudget is about a millisecond of work.
	TurnBudget = threshold.Of(32768, 1024)
	// StepBudget is for one step of a search that stays with its leader until it ends.
	StepBudget = threshold.Of(32768, 256)
	// A search may examine SearchBudget tuples at once, or smallSearch when the turn's small work has had its budget.
	SearchBudget, smallSearch = threshold.Of(8192, 16), threshold.Of(128, 4)
)

// What a step costs in itself, and how many bytes can be copied for the cost of examining a tuple.
const StepCost, BytesPerCost = 16, 32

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

// Budget is the work that the leaders of one node may still do in this turn.
type Budget struct {
	// small and bulk are the work of this turn. Extra budget makes bulk start below zero.
	small, bulk int
	// turnAt is when the last turn began, and wasBehind says that it left steps over.
	turnAt    time.Duration
	wasBehind bool
	// These fade within a few ticks. See NodeLoad.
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

// step is a bounded piece of bulk work, which adds its cost to Budget.bulk. It is dropped with its leader.
type step struct {
	term *Term
	run  func()
}

// Bulk work must not starve while other work makes the turns long. So as long as steps are left over,
// it gets a TurnBudget for each usualTurn that a turn takes, up to mostTurnBudgets.
const usualTurn, mostTurnBudgets = 4 * time.Millisecond, 16

// EndTurn gives the next turn its budget.
func (n *Node) EndTurn() {
	b, now := &n.Budget, n.Env.Now()
	b.small, b.bulk = 0, 0
	if b.wasBehind {
		extra := min(int((now-b.turnAt)/usualTurn), mostTurnBudgets) - 1
		b.bulk = -max(extra, 0) * TurnBudget
	}
	b.turnAt, b.wasBehind = now, b.HasSteps(now)
}

// BeginSearch returns the budget for a search that is part of small work. EndSearch must be given what is left of it.
func (t *Term) BeginSearch() int {
	b, allowed := &t.Budget, SearchBudget
	if b.small >= TurnBudget {
		allowed = smallSearch
	}
	b.small += allowed
	return allowed
}

// EndSearch gives back what is left of the budget from BeginSearch.
func (t *Term) EndSearch(left *int) { t.Budget.small -= *left }

// Spend counts bulk work that has been done.
func (t *Term) Spend(cost int) { t.Budget.bulk += cost }

// SpendOnCopy counts tuples that are to be sent to a caller.
func (t *Term) SpendOnCopy(count, bytes int) {
	b := &t.Budget
	b.bulk += bytes / BytesPerCost
	if b.rate > 0 && count >= pacedTuples {
		// Some unused time is kept, since copies that wait for the rate go on only at ticks.
		b.paidAt = max(b.paidAt, t.Now()-pacePeriod/4) + time.Duration(float64(count)/b.rate*float64(time.Second))
	}
}

// QueueSearch runs a step after those that wait.
func (t *Term) QueueSearch(run func()) {
	t.Budget.searches = append(t.Budget.searches, step{t, run})
}

// QueueCopy is QueueSearch for a step that may copy many tuples.
func (t *Term) QueueCopy(run func()) {
	t.Budget.copies = append(t.Budget.copies, step{t, run})
}

// MayCopy reports whether many tuples may be copied now, without passing a step that waits.
func (t *Term) MayCopy() bool {
	b := &t.Budget
	return b.bulk < TurnBudget && b.allowsCopies(t.Now()) && (b.copying || len(b.copies) == 0)
}

func (b *Budget) allowsCopies(now time.Duration) bool {
	return b.pickedBytes < mostPickedBytes && (b.rate == 0 || b.paidAt <= now)
}

// HasSteps reports whether some step waits only for a turn with budget.
func (b *Budget) HasSteps(now time.Duration) bool {
	return len(b.searches) > 0 || len(b.copies) > 0 && b.allowsCopies(now)
}

// RunSteps runs the steps that wait, for as long as the turn has budget.
func (b *Budget) RunSteps(now time.Duration) {
	for b.bulk < TurnBudget && b.HasSteps(now) {
		b.copying = len(b.copies) > 0 && b.allowsCopies(now) && (b.copiesAreNext || len(b.searches) == 0)
		queue := &b.searches
		b.copiesAreNext = !b.copying
		if b.copying {
			queue = &b.copies
		}
		next := (*queue)[0]
		*queue = DropFirst(*queue)
		if !next.term.Deposed {
			next.run()
			b.bulk += StepCost
		}
	}
	b.copying = false
}

// Tick is given the number of tuples that the node has stored so far.
func (b *Budget) Tick(now time.Duration, inserts uint64) {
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

// PageBudget is about how many tuples one page may examine.
var PageBudget = threshold.Of(32768, 32)

// Resume stands in for a queue, for a page that has had its turn and then waited for the disk.
func (t *Term) Resume(step func()) {
	if t.Budget.bulk < TurnBudget {
		t.AtOnce(step)
	} else {
		t.QueueSearch(step)
	}
}

// AtOnce stands in for a queue, for a page that is small work.
func (t *Term) AtOnce(step func()) {
	if !t.Deposed {
		step()
	}
}

// AnswerPage charges the budget for a page of tuples, and sends it.
func (t *Term) AnswerPage(c *Call, answer *command.Answer) {
	t.SpendOnPage(&answer.Outcome)
	t.SendPage(c, answer)
}

// SpendOnPage charges the budget for copying a page.
func (t *Term) SpendOnPage(page *command.Outcome) {
	if len(page.Tuples) > 0 {
		t.SpendOnCopy(int(page.Count), len(page.Tuples))
	}
}

// SendPage refuses a page whose space was dropped while it waited.
func (t *Term) SendPage(c *Call, answer *command.Answer) {
	if t.Machine.Dropped(c.Space) {
		c.Answer(command.SpaceDropped())
	} else {
		c.Reply(answer)
	}
}

// NoteTurn tells the leaders how long a turn of their node has taken.
func (n *Node) NoteTurn(took time.Duration) {
	b := &n.Budget
	b.longestTurn, b.mostLoad, b.load = max(b.longestTurn, took), max(b.mostLoad, b.load), 0
}

// NodeLoad counts only as much of a turn as the windows' calls can explain. Smaller windows would not help a node that is
// busy with copies, probes or counts, or starved by other programs, and would leave it a few calls for each slow turn.
func (b *Budget) NodeLoad() command.NodeLoad {
	const slowestCall = 100 * time.Microsecond
	return command.NodeLoad{LongestTurn: min(b.longestTurn, time.Duration(b.mostLoad)*slowestCall), HasSmallCalls: b.smallCallTicks > 0}
}

// NoteWork has gateways keep their loads to a trickle while this node has small requests, even as a follower.
// Those would wait behind large entries in its connections and its log.
func (n *Node) NoteWork(bytes int) {
	const smallBytes, lastsTicks = 16 << 10, 5
	if bytes < smallBytes {
		n.Budget.smallCallTicks = lastsTicks
	}
}

// LookUpCost is the budget for finding a bag that may be on disk.
var LookUpCost = threshold.Of(256, 2)

// BulkLeft is what remains of this turn's budget for bulk work. It may be negative.
func (b *Budget) BulkLeft() int { return TurnBudget - b.bulk }

// HasSmallLeft reports whether this turn has budget left for small work.
func (b *Budget) HasSmallLeft() bool { return b.small < TurnBudget }

// AddLoad counts the room that a call has had in its gateway's window.
func (b *Budget) AddLoad(cost uint64) { b.load += cost }

// AddPicked counts the bytes that large takes have picked, and the log has yet to remove.
func (b *Budget) AddPicked(bytes int) { b.pickedBytes += bytes }

// SearchTime is how long a move looks for further matches once it has one. Each batch costs several round trips.
const SearchTime = 100 * time.Millisecond

package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A shard may have a million claims, which no turn has time to look through. So its runs are also linked in the
// order in which they were made, and a walk goes along them in steps. Walks are not replicated, and change no outcome.

// ClaimWalk visits once each claim that was in force when it began, the newest first. A claim that
// is about to end before the walk has reached it is visited at that moment.
type ClaimWalk struct {
	table  *claimTable
	admits func(store.BagKey) bool
	visit  func(*Claim)
	// The walk has yet to reach the first `left` claims of run, and all older runs. It has ended if run is nil.
	run  *claimRun
	left int
}

// WalkClaims begins a walk over the claims on the bags that admits accepts. visit must not change the machine.
// The walk makes the end of each claim dearer until it has ended or is stopped.
func (m *Machine) WalkClaims(admits func(store.BagKey) bool, visit func(*Claim)) *ClaimWalk {
	w := &ClaimWalk{table: &m.claims, admits: admits, visit: visit}
	w.enter(m.claims.newest)
	m.claims.walks = append(m.claims.walks, w)
	return w
}

// WalkMatches is WalkClaims for the claimed jobs that match a pattern. It leaves out the claims that were second copies when it began.
func (m *Machine) WalkMatches(space uint64, pattern *tuple.Pattern, visit func(*Claim)) *ClaimWalk {
	var last store.BagKey
	var admitsLast bool
	began := m.claims.made
	return m.WalkClaims(func(bag store.BagKey) bool {
		if bag != last {
			last, admitsLast = bag, bag.Space() == space && pattern.Admits(bag.Signature())
		}
		return admitsLast
	}, func(claim *Claim) {
		if claim.run.copyUntil <= began && (!pattern.Selective() || pattern.Matches(claim.Tuple)) {
			visit(claim)
		}
	})
}

// StopClaimWalks stops all walks.
func (m *Machine) StopClaimWalks() {
	for len(m.claims.walks) > 0 {
		m.claims.walks[0].Stop()
	}
}

// runCost is the budget that reaching a run uses up. Each of its claims costs one more.
const runCost = 4

// Step goes on until the budget is spent, and reports whether the walk has ended.
func (w *ClaimWalk) Step(budget *int) (ended bool) {
	for w.run != nil && *budget > 0 {
		*budget -= runCost
		if !w.admits(w.run.bag.key) {
			w.left = 0
		}
		for range min(w.left, max(*budget, 1)) {
			w.left--
			*budget--
			if claim := &w.run.claims[w.left]; !claim.ended {
				w.visit(claim)
			}
		}
		if w.left == 0 {
			w.enter(w.run.older)
		}
	}
	if w.run == nil {
		w.Stop()
	}
	return w.run == nil
}

// Stop ends a walk, which may be nil or have ended.
func (w *ClaimWalk) Stop() {
	if w != nil {
		w.run = nil
		w.table.walks = slices.DeleteFunc(w.table.walks, func(other *ClaimWalk) bool { return other == w })
	}
}

func (w *ClaimWalk) enter(run *claimRun) {
	if w.run = run; run != nil {
		w.left = len(run.claims)
	}
}

// ending comes just before a claim ends.
func (w *ClaimWalk) ending(claim *Claim) {
	isAhead := w.run != nil && (claim.run.serial < w.run.serial || claim.run == w.run && int(claim.index) < w.left)
	if isAhead && w.admits(claim.Bag()) {
		w.visit(claim)
	}
}

func (t *claimTable) pushNewest(run *claimRun) {
	t.made++
	run.serial, run.older = t.made, t.newest
	if t.newest != nil {
		t.newest.newer = run
	}
	t.newest = run
}

// leaveOrder is for a run whose last claim has ended.
func (t *claimTable) leaveOrder(run *claimRun) {
	for _, w := range t.walks {
		if w.run == run {
			w.enter(run.older)
		}
	}
	if run.older != nil {
		run.older.newer = run.newer
	}
	if run.newer != nil {
		run.newer.older = run.older
	} else {
		t.newest = run.older
	}
	run.older, run.newer = nil, nil
}

// CountClaimed returns how many claimed jobs match a pattern, unless that would take more than the budget.
func (m *Machine) CountClaimed(space uint64, pattern *tuple.Pattern, budget *int) (count int, ok bool) {
	t := &m.claims
	var bags []*claimedBag
	switch only := store.OnlyBag(space, wire.Waiting, pattern); {
	case t.totalIn(space).count == 0:
	case only != "":
		for part := range m.EachPriority(only) {
			if bag := t.bag(part); bag != nil {
				bag.buildIndex(pattern, budget)
				bags = append(bags, bag)
			}
		}
	case runCost*len(t.bags) > *budget:
		return 0, false
	default:
		*budget -= runCost * len(t.bags)
		bags = slices.DeleteFunc(slices.Collect(maps.Values(t.bags)), func(bag *claimedBag) bool {
			return bag.key.Space() != space || !pattern.Admits(bag.key.Signature())
		})
	}
	cost := 0
	bags = slices.DeleteFunc(bags, func(bag *claimedBag) bool {
		known, isKnown := bag.knownMatches(pattern)
		count += known
		if !isKnown {
			cost += bag.count
		}
		return isKnown
	})
	if cost > max(*budget, 0) {
		return 0, false
	}
	*budget -= cost
	for _, bag := range bags {
		for claim := range bag.all {
			if pattern.Matches(claim.Tuple) {
				count++
			}
		}
	}
	return count, true
}

// ClaimedMatches is CountClaimed without a budget, which is not for the loop.
func (m *Machine) ClaimedMatches(space uint64, pattern *tuple.Pattern) int {
	count, _ := m.CountClaimed(space, pattern, new(1<<30))
	return count
}

// knownMatches counts a pattern's matches if that needs no search.
func (b *claimedBag) knownMatches(pattern *tuple.Pattern) (count int, ok bool) {
	if !pattern.Selective() {
		return b.count, true
	}
	if index := b.indexFor(pattern); index != nil {
		// The index knows nothing of ranges, so with those it can only rule out a match.
		if withValues := index.count(pattern); withValues == 0 || len(pattern.LaterRanges()) == 0 {
			return withValues, true
		}
	}
	return 0, false
}

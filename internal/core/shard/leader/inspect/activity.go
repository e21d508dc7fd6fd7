package inspect

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// inspectedClaims is how many claims one inspection looks at, shared out among the bags that have some.
const inspectedClaims = 32768

// inspectActivity reports on those of these bags whose tuples are worked on.
func (l *Leader) inspectActivity(bags []admin.Bag, looksAtClaims bool) (report []command.Activity) {
	claimed := 0
	for i := range bags {
		claimed += int(min(bags[i].Claimed-bags[i].Delayed, 1))
	}
	for i := range bags {
		if row := &bags[i]; row.Claimed > row.Delayed || row.Done > 0 {
			bag := store.OnlyBag(row.Space, wire.Waiting, tuple.MustParsePattern(row.Pattern))
			activity := command.Activity{Space: row.Space, Pattern: row.Pattern, Lengths: l.Machine.JobLengths(bag)}
			activity.Resumable = l.Machine.WaitingRunTimes(bag)
			if looksAtClaims {
				row.Saving = l.inspectClaims(&activity, bag, inspectedClaims/max(claimed, 1))
			}
			report = append(report, activity)
		}
	}
	return report
}

// keepsSaving reports whether the last change of a job's state is at most a few of its usual gaps old.
func keepsSaving(saved *wire.Saved, now uint64) bool {
	const gaps, leastMillis = 4, 10_000
	if saved == nil {
		return false
	}
	changedAt := cmp.Or(saved.ChangedAt, saved.Stamp)
	ranMillis := saved.RanMillis - min(saved.RanMillis, saved.Stamp-changedAt)
	return now-min(now, changedAt) <= max(gaps*(ranMillis/max(saved.Number-saved.Repeats, 1)), leastMillis)
}

// inspectClaims returns how many of them keep saving.
func (l *Leader) inspectClaims(activity *command.Activity, bag store.BagKey, most int) (saving uint64) {
	var previous *machine.Claim
	var oldest, ofClients []*machine.Claim // The second has one claim for each client.
	now, seen := l.Links.Clock.Now(), 0
	for claim := range l.Machine.ClaimsOn(bag) {
		seen++
		if seen > most {
			activity.Partial = true
			break
		}
		switch detached := claim.Lease().Detached; {
		case claim.IsNear(previous) && claim.Client() == previous.Client():
		case detached || claim.Client() == 0:
			activity.Detached++
		default:
			activity.Clients = append(activity.Clients, claim.Client())
		}
		if previous = claim; keepsSaving(claim.Saved(), now) {
			saving++
		}
		activity.Ages.Add(command.BucketOf(claim.Age(now)), 1)
		activity.Running.Add(command.BucketOf(claim.RunTime(now)), 1)
		oldest = keepOldest(oldest, claim, now)
		if i := slices.IndexFunc(ofClients, func(c *machine.Claim) bool { return c.Client() == claim.Client() }); i < 0 {
			ofClients = keepOldest(ofClients, claim, now)
		} else if claim.Age(now) > ofClients[i].Age(now) {
			ofClients = keepOldest(slices.Delete(ofClients, i, i+1), claim, now)
		}
	}
	l.Spend(seen)
	oldest = append(oldest, slices.DeleteFunc(ofClients, func(c *machine.Claim) bool { return slices.Contains(oldest, c) })...)
	for _, claim := range oldest {
		job := l.describeClaim(claim)
		if len(claim.Tuple) <= reportedBytes {
			job.Tuple = claim.Tuple
		}
		activity.Oldest = append(activity.Oldest, job)
	}
	return saving
}

// keepOldest adds a claim to the few oldest, if it is one of them.
func keepOldest(oldest []*machine.Claim, claim *machine.Claim, now uint64) []*machine.Claim {
	if len(oldest) < admin.ListedOverdue || claim.Age(now) > oldest[len(oldest)-1].Age(now) {
		oldest = append(oldest, claim)
		slices.SortStableFunc(oldest, func(a, b *machine.Claim) int { return cmp.Compare(b.Age(now), a.Age(now)) })
	}
	return oldest[:min(len(oldest), admin.ListedOverdue)]
}

// waitingByPriority counts a bag's waiting tuples of each priority above 0.
func (l *Leader) waitingByPriority(bag store.BagKey) (counts map[uint8]uint64) {
	for part := range l.Machine.EachPriority(bag) {
		if live := l.Store.Bag(part).Live; part.Priority() > 0 && live > 0 {
			if counts == nil {
				counts = map[uint8]uint64{}
			}
			counts[part.Priority()] = live
		}
	}
	return counts
}

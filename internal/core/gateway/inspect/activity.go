package inspect

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/outlook"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job is overdue once it has been claimed for overdueFactor times as long as 95% of the recent jobs
// were, if enoughLengths of those are known. leastOverdueMillis is longer than an election, and than a job can stay unstarted.
const overdueFactor, enoughLengths, leastOverdueMillis = 4, 5, 3000

// checkedWorkers is the most workers of a bag that a listing looks for, to see whether they are still connected.
const checkedWorkers = 64

// surveyTimeout is how long a list of bags waits for other gateways.
const surveyTimeout = 300 * time.Millisecond

// activities adds up what the shards report of the work on each bag.
type activities map[kernel.QueryKey]*command.Activity

// add takes a shard's report, which may be nil.
func (all activities) add(report *command.Shown, runTimes []command.RunTimes) {
	for i := 0; report != nil && i < len(report.Activity); i++ {
		part := &report.Activity[i]
		key := kernel.QueryKey{Space: part.Space, Pattern: string(part.Pattern)}
		if all[key] == nil {
			all[key] = new(command.Activity)
		}
		sum := all[key]
		sum.Clients, sum.Oldest = append(sum.Clients, part.Clients...), append(sum.Oldest, part.Oldest...)
		sum.Detached, sum.Partial = sum.Detached+part.Detached, sum.Partial || part.Partial
		sum.Lengths.Merge(part.Lengths)
		sum.Ages.Merge(part.Ages)
		if i < len(runTimes) {
			sum.Running.Merge(runTimes[i].Running)
			sum.Resumable.Merge(runTimes[i].Resumable)
		} else { // No job has a save while release 0.5 leads a shard.
			sum.Running.Merge(part.Ages)
		}
	}
}

// summarize fills in a bag's workers and lengths, and returns its oldest overdue jobs.
func (all activities) summarize(bag *admin.Bag) (overdue []command.HeldJob) {
	sum := all[kernel.QueryKey{Space: bag.Space, Pattern: string(bag.Pattern)}]
	if sum == nil {
		return nil
	}
	slices.Sort(sum.Clients)
	sum.Clients = slices.Compact(sum.Clients)
	bag.Workers, bag.AtLeast = uint64(len(sum.Clients))+sum.Detached, sum.Partial
	finished := sum.Lengths.From(0)
	if finished > 0 {
		bag.MedianMillis, bag.P95Millis = max(sum.Lengths.Percentile(50), 1), max(sum.Lengths.Percentile(95), 1)
		bag.MeanMillis = max(sum.Lengths.Total()/finished, 1)
	}
	if youngest := slices.IndexFunc(sum.Ages, func(claims uint32) bool { return claims > 0 }); youngest >= 0 && !sum.Partial {
		bag.YoungestMillis = command.BucketStart(youngest)
	}
	if finished < enoughLengths {
		return nil
	}
	first := command.BucketOf(max(overdueFactor*bag.P95Millis, leastOverdueMillis)) + 1
	bag.Overdue = sum.Ages.From(first)
	return oldestFrom(sum.Oldest, first)
}

// checked returns the workers of a bag to look for. Of a large fleet it takes a sample.
func (all activities) checked(bag *admin.Bag) []uint64 {
	if sum := all[kernel.QueryKey{Space: bag.Space, Pattern: string(bag.Pattern)}]; sum != nil {
		return sum.Clients[:min(len(sum.Clients), checkedWorkers)]
	}
	return nil
}

// leaveOutGone takes the workers that have died out of a bag's count. Their claims last until their leases end.
func (all activities) leaveOutGone(bag *admin.Bag, found *findings) {
	checked, gone := all.checked(bag), 0
	for _, client := range checked {
		if found.describe(wire.Holding{}, client).Gone {
			gone++
		}
	}
	if gone > 0 {
		bag.Workers -= uint64(gone * len(all[kernel.QueryKey{Space: bag.Space, Pattern: string(bag.Pattern)}].Clients) / len(checked))
	}
}

// outlooks follow the bags that are worked on, from one listing to the next.
type outlooks map[kernel.QueryKey]outlook.Track

// estimate fills in the bags' times left, and returns the outlooks for the next listing.
func (earlier outlooks) estimate(bags []admin.Bag, work activities, now time.Duration) outlooks {
	next := outlooks{}
	for i := range bags {
		bag, key := &bags[i], kernel.QueryKey{Space: bags[i].Space, Pattern: string(bags[i].Pattern)}
		if work[key] != nil {
			next[key] = earlier[key].With(bag, now)
			bag.LeftMillis = next[key].MillisLeft(bag, work[key])
		}
	}
	return next
}

// longest returns a bag's oldest claims if too few lengths are known to call any overdue, as after a restart.
func (all activities) longest(bag *admin.Bag) []command.HeldJob {
	sum := all[kernel.QueryKey{Space: bag.Space, Pattern: string(bag.Pattern)}]
	if sum == nil || sum.Lengths.From(0) >= enoughLengths {
		return nil
	}
	return oldestFrom(sum.Oldest, command.BucketOf(leastOverdueMillis)+1)
}

// oldestFrom returns the few oldest of the jobs whose age has reached a bucket. It overwrites jobs.
func oldestFrom(jobs []command.HeldJob, bucket int) []command.HeldJob {
	jobs = slices.DeleteFunc(jobs, func(job command.HeldJob) bool { return job.Holding.AgeMillis < command.BucketStart(bucket) })
	oldestFirst := func(a, b command.HeldJob) int { return cmp.Compare(b.Holding.AgeMillis, a.Holding.AgeMillis) }
	slices.SortStableFunc(jobs, oldestFirst)
	var chosen, further []command.HeldJob // One worker's many jobs must not hide another worker.
	seen := map[uint64]bool{}
	for _, job := range jobs {
		if seen[job.Client] {
			further = append(further, job)
		} else {
			chosen, seen[job.Client] = append(chosen, job), true
		}
	}
	chosen = append(chosen, further...)[:min(len(jobs), admin.ListedOverdue)]
	slices.SortStableFunc(chosen, oldestFirst)
	return chosen
}

// completeBags adds to the shards' sums what only gateways know: who holds the overdue jobs, and how many requests wait.
func (g *Room) completeBags(total *admin.Bags, work activities, asked admin.BagsQuery, done func()) {
	q := question{Fleets: asked.Fleets}
	overdue := make([][]command.HeldJob, len(total.Bags))
	for i := range total.Bags {
		signature, _ := tuple.MustParsePattern(total.Bags[i].Pattern).Signature()
		total.Bags[i].RequiredTag = g.Cluster.View().RequiredTag(total.Bags[i].Space, signature)
		total.Bags[i].Rate = g.Cluster.View().Rate(total.Bags[i].Space, signature)
		if kept := g.Cluster.View().Cap(total.Bags[i].Space, signature); kept.Keep > 0 {
			total.Bags[i].Cap = &admin.Cap{Keep: kept.Keep, Field: kept.Field, Lowest: kept.Lowest}
		}
		overdue[i] = append(work.summarize(&total.Bags[i]), work.longest(&total.Bags[i])...)
		q.Clients = append(append(q.Clients, clientsOf(overdue[i])...), work.checked(&total.Bags[i])...)
	}
	// A shard sees one waiter for all of a gateway's takers of an open pattern, and often for its readers of any pattern.
	var uncertain []*admin.Blocked
	for i := range total.Blocked {
		row := &total.Blocked[i]
		if row.AtLeast || row.OnlyReads || g.hasPool(kernel.QueryKey{Space: row.Space, Pattern: string(row.Pattern)}) {
			uncertain, q.Patterns = append(uncertain, row), append(q.Patterns, *row)
		}
	}
	g.survey(q, surveyTimeout, func(found *findings) {
		total.Fleets, total.FleetsAtLeast = sumFleets(found.Fleets), asked.Fleets && found.isLate
		for i, row := range uncertain {
			row.Waiters, row.AtLeast = max(row.Waiters, found.Waiters[i]), !found.isWhole
			if found.isWhole && !row.OnlyReads { // the shards count a wait as a read, and the gateways do not
				row.Waiters = found.Waiters[i]
			}
		}
		// A gateway goes on asking a dry shard for a while after its takers have been served by others.
		total.Blocked = slices.DeleteFunc(total.Blocked, func(row admin.Blocked) bool { return row.Waiters == 0 })
		for i, jobs := range overdue {
			work.leaveOutGone(&total.Bags[i], found)
			list := &total.Bags[i].Oldest
			if total.Bags[i].Overdue == 0 {
				list = &total.Bags[i].Longest
			}
			for _, job := range jobs {
				claim := found.describe(job.Holding, job.Client)
				listed := admin.OverdueJob{Tuple: job.Tuple, AgeMillis: claim.AgeMillis, Tries: claim.Failures + 1, Host: claim.Host, Process: claim.Process}
				listed.AllowsCopy, listed.HasCopy = claim.AllowsCopy, claim.HasCopy
				if claim.HasSave {
					listed.SaveAgeMillis = max(claim.SaveAgeMillis, 1)
				}
				*list = append(*list, listed)
			}
		}
		if len(total.Missing) == 0 {
			g.outlooks = g.outlooks.estimate(total.Bags, work, g.Env.Now())
		} else { // Sums over other shards say nothing of progress, and an outage says nothing of the pace.
			g.outlooks = nil
		}
		done()
	})
}

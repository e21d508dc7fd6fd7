package inspect

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// A job is listed once it has said "later" oftenLater times. If no worker takes it, as when it has been cancelled,
// it stays listed for keptLater after its delay.
const oftenLater, keptLater = 3, time.Minute

// laters are the jobs of a bag that have said "later" most often, in that order. The counts are in the jobs' notes,
// so a new leader lists a job again when it next says so.
type laters []later

type later struct {
	hash  uint64
	tuple []byte
	times uint32
	due   time.Duration
}

// SaidLater is the machine's OnLater.
func (l *Leader) SaidLater(bag store.BagKey, job []byte, times uint32, delayMillis uint64) {
	if times > 0 && len(bag) <= reportedBytes {
		if l.laterCounts[bag] == 0 && len(l.laterCounts) >= failingBags {
			clear(l.laterCounts)
		}
		l.laterCounts[bag]++
	}
	listed, isKnown := l.laters[bag]
	if !isKnown && times < oftenLater || len(bag) > reportedBytes {
		return
	}
	if !isKnown && len(l.laters) >= failingBags {
		clear(l.laters)
	}
	said := later{hash: xxhash.Sum64(job), times: times, due: l.Now() + time.Duration(delayMillis)*time.Millisecond}
	listed = slices.DeleteFunc(listed, func(other later) bool { return other.hash == said.hash || other.isStale(l.Now()) })
	if times >= oftenLater {
		if len(job) <= reportedBytes {
			said.tuple = slices.Clone(job)
		}
		listed = append(listed, said)
		slices.SortStableFunc(listed, func(a, b later) int { return cmp.Compare(b.times, a.times) })
	}
	if l.laters[bag] = listed[:min(len(listed), admin.ListedLater)]; len(listed) == 0 {
		delete(l.laters, bag)
	}
}

func (j later) isStale(now time.Duration) bool { return now > j.due+keptLater }

func (all laters) describe(row *admin.Bag, now time.Duration) {
	row.Later = nil
	for _, job := range all {
		if !job.isStale(now) {
			row.Later = append(row.Later, admin.LaterJob{Tuple: job.tuple, Times: job.times, DueMillis: uint64(max(job.due-now, 0).Milliseconds())})
		}
	}
}

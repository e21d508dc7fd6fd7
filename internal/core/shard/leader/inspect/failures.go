package inspect

import (
	"cmp"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
)

const (
	// failingBags bounds the bags whose failed tries are counted, each with one error.
	failingBags = 32
	// recentFailure is how long an error is reported once a later job has finished.
	recentFailure = time.Minute
)

// failures is a bag's failed tries since the leader began its term. It is only for display.
type failures struct {
	count  uint64
	reason string
	at     time.Duration
	// done is how many of the bag's jobs had finished by then.
	done uint64
}

// Failed sees every failed try, also one that costs its job nothing, whose reason is [machine.PassedOver].
func (l *Leader) Failed(bag store.BagKey, reason string) {
	if len(bag) > reportedBytes {
		return
	}
	before, known := l.failures[bag]
	if !known && len(l.failures) >= failingBags {
		clear(l.failures)
	}
	done := l.Machine.Tallies.FinishedIn(bag)
	if reason == machine.PassedOver {
		reason = cmp.Or(before.currentReason(done, l.Now()), reason)
	}
	l.failures[bag] = failures{before.count + 1, strings.Clone(reason), l.Now(), done}
}

func (f failures) currentReason(done uint64, now time.Duration) string {
	if done == f.done || now-f.at < recentFailure {
		return f.reason
	}
	return ""
}

func (f failures) describe(row *admin.Bag, now time.Duration) {
	row.Failed, row.Error = f.count, f.currentReason(row.Done, now)
}

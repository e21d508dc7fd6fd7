package leader

import (
	"strings"
	"time"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
)

const (
	// failingBags bounds the bags whose failed tries are counted, each with one error.
	failingBags = 32
	// recentFailure is how long an error is reported.
	recentFailure = time.Minute
)

// failures is a bag's failed tries since the leader began its term. It is only for display.
type failures struct {
	count  uint64
	reason string
	at     time.Duration
}

// failed sees every try that the machine counts as failed.
func (l *leader) failed(bag store.BagKey, reason string) {
	before, known := l.failures[bag]
	if !known && len(l.failures) >= failingBags {
		clear(l.failures)
	}
	l.failures[bag] = failures{before.count + 1, strings.Clone(reason), l.now()}
}

func (f failures) describe(row *admin.Bag, now time.Duration) {
	row.Failed = f.count
	if now-f.at < recentFailure {
		row.Error = f.reason
	}
}

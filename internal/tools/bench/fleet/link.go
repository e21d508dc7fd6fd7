package fleet

import (
	"sync"
	"time"
)

// link is a site's way to the cluster.
type link struct {
	oneWay   time.Duration
	up, down bottleneck
}

func newLink(site Site) *link {
	return &link{site.RoundTrip / 2, bottleneck{mbit: site.Mbit}, bottleneck{mbit: site.Mbit}}
}

func (l *link) isSlow() bool { return l.oneWay > 0 || l.up.mbit > 0 }

// bottleneck passes packets one after another. With an mbit of 0, they take no time.
type bottleneck struct {
	mbit   float64
	mu     sync.Mutex
	freeAt time.Time
}

// pass queues a packet, and returns how long it takes to get through.
func (b *bottleneck) pass(now time.Time, bytes int) time.Duration {
	if b.mbit == 0 {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	takes := max(b.freeAt.Sub(now), 0) + time.Duration(float64(8*bytes)/b.mbit*float64(time.Microsecond))
	b.freeAt = now.Add(takes)
	return takes
}

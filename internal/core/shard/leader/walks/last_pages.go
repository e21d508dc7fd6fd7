package walks

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// The view of a finished scan soon goes, since it makes updates dearer. But the reply with its last page may have been
// lost. So the leader keeps that page instead, which costs only memory, for as long as a view would have stayed.

// lastPagesShare is the part of a node's memory that those may take.
const lastPagesShare = 32

type lastPages struct {
	byCommand map[string]*command.Outcome
	// kept has the oldest first.
	kept []lastPage
}

type lastPage struct {
	asked string
	bytes int
	until time.Duration
}

// keepLastPage is for a page of a view that no other follows. It makes room by giving up this shard's oldest.
func (l *Leader) keepLastPage(c *kernel.Call, page command.Outcome) {
	const overhead, noteBytes = 512, 256
	s, asked := &l.lastPages, askedBy(c)
	if s.byCommand[asked] != nil {
		return
	}
	bytes := overhead + len(asked) + cap(page.Tuples) + noteBytes*len(page.Notes)
	for int(l.host.lastPageBytes.Load())+bytes > l.needs.MemoryBytes()/lastPagesShare {
		if len(s.kept) == 0 {
			return
		}
		l.dropOldestLastPage()
	}
	if s.byCommand == nil {
		s.byCommand = map[string]*command.Outcome{}
	}
	l.host.lastPageBytes.Add(int64(bytes))
	s.byCommand[asked], s.kept = &page, append(s.kept, lastPage{asked, bytes, l.Now() + viewIdle})
}

func (l *Leader) dropOldestLastPage() {
	s := &l.lastPages
	l.host.lastPageBytes.Add(-int64(s.kept[0].bytes))
	delete(s.byCommand, s.kept[0].asked)
	s.kept = kernel.DropFirst(s.kept)
}

// dropLastPages gives up those whose time ends by then.
func (l *Leader) dropLastPages(by time.Duration) {
	for len(l.lastPages.kept) > 0 && l.lastPages.kept[0].until <= by {
		l.dropOldestLastPage()
	}
}

// answerWithoutView is for a scan that cannot be read any more.
func (l *Leader) answerWithoutView(c *kernel.Call) {
	if page := l.lastPages.byCommand[askedBy(c)]; page != nil {
		l.AnswerPage(c, &command.Answer{Outcome: *page})
	} else {
		c.Answer(command.Refuse(command.ErrScanLost))
	}
}

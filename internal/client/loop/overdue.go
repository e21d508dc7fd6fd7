package loop

import (
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A request for more jobs waits while its shard is down, or the shard of a result that travels with it. Other
// shards may have jobs, so the loop stops expecting these, and goes on with ordinary claims. Until the reply
// has come, no slot waits for a finish, and finishes ask for no jobs, which would be held up with them.

// overdueAfter is longer than an election takes.
const overdueAfter = 2 * time.Second

// watchAsk gives up on jobs that are overdue, and returns when to look again.
func (p *pipeline) watchAsk(now time.Duration) time.Duration {
	s := p.asking
	if s == nil {
		return depth.Never
	}
	if now < s.sentAt+overdueAfter {
		return s.sentAt + overdueAfter
	}
	p.asking, p.asked, s.asked, s.isOverdue = nil, 0, 0, true
	p.overdue++
	p.isAstray = true
	if len(s.endings) == 0 { // only the loop's end waits for it, and not for long
		p.forget(s)
		p.loop.background.Done()
	}
	return depth.Never
}

// hearAsk notes a settlement's reply, and hands back the jobs that came too late. It reports whether that was all to do.
func (p *pipeline) hearAsk(s *settlement, reply *wire.Reply) (done bool) {
	p.mu.Lock()
	if p.asking == s {
		p.asking = nil
	}
	isOverdue := s.isOverdue
	p.mu.Unlock()
	if !isOverdue {
		return false
	}
	late, _ := s.terms.Decode(reply) // it may have none
	p.update(func(time.Duration) {
		p.overdue--
		if len(late) == 0 || p.loop.claiming.Err() != nil {
			s.terms.Session.Abandon(s.space, reply.Claims)
			return
		}
		p.loop.hold(int64(len(late)))
		for i := range late {
			p.stock = append(p.stock, &late[i])
		}
		p.returnStock()
	})
	reply.Claims, reply.Hint = nil, nil
	return len(s.endings) == 0
}

// resumeIfAstray lets the loop work ahead again on the shard of a job that a slot has claimed. No finish of that slot will.
func (p *pipeline) resumeIfAstray(claim *claimed.Job) {
	p.mu.Lock()
	isAstray := p.isAstray
	p.mu.Unlock()
	if isAstray && claim.Losses < losses.Suspect {
		p.resume(claim)
	}
}

func (p *pipeline) hasOverdue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.overdue > 0
}

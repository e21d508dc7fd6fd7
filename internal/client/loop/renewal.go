package loop

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Package supply decides when the stock is renewed. This file says which jobs a renewal covers, and gives them their new reads.

// addRenewal has a request renew the unstarted jobs of its shard.
func (p *pipeline) addRenewal(s *settlement, request *wire.Request) {
	unstarted := slices.DeleteFunc(p.planner.Unstarted(), func(job *claimed.Job) bool {
		return job.Terms.Space != s.space || job.ID.Shard != s.shard
	})
	request.Stock = p.stockNumber
	request.Rereads, s.renewed = s.terms.Reads.Rereads(unstarted)
}

// renew takes in a reply that has renewed the stock, with the new reads of each of s.renewed. A job that came
// on an earlier connection is left out, since its claim may have run out in between, or its recall been lost.
func (p *pipeline) renew(s *settlement, reads []claimed.Job, now time.Duration) {
	connectedAt := now - p.loop.space.Session.ConnectionAge()
	p.planner.Renew(func(job *claimed.Job) bool {
		i := slices.Index(s.renewed, job)
		if i < 0 || i >= len(reads) || job.Arrived < connectedAt {
			return false
		}
		job.TakeReads(&reads[i])
		job.Requested, job.Arrived = s.sentAt, now
		return true
	}, now)
}

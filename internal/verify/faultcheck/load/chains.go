package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// chains share one connection, so that its gateway merges their finishes.
const chains = 6

// chain is a worker whose finishes each claim the next job, with reads. It alone raises its mark, and
// seldom, so that gateways keep copies of it. Each next job must bring the mark as its finish left it.
type chain struct {
	*aheadCampaign
	worker *client
	mark   shardline.Pattern
	raised int64
}

func (b *aheadCampaign) newChain(number int) *chain {
	return &chain{aheadCampaign: b, worker: b.clients[len(b.clients)-1], mark: shardline.Pattern{fmt.Sprint("mark-", number), shardline.Int}}
}

// work goes on until a finish is refused.
func (c *chain) work() {
	var claim *shardline.Claim
	least := c.knownVersions()
	c.worker.until(c.working, "claim", anyBatchJob, func(ctx context.Context) (_ any, err error) {
		claim, err = c.worker.Claim(ctx, anyBatchJob, shardline.WithReads(jobsSetting, c.mark), shardline.WithLease(lease), shardline.WithTries(claimTries))
		return fromLibrary(claim).describe(), err
	})
	for claim != nil {
		c.checkRead(claim, least[claim.Tuple.Int(2)])
		if read := claim.Reads[1]; lastInt(read) != c.raised {
			c.Violate(verdict.Linearizable, "%s: %v came with the read %v, after finishes that made %v %d", c.name, claim.Tuple, read, c.mark, c.raised)
		}
		least = c.knownVersions()
		claim = c.finish(claim)
	}
}

// finish may first release the claim, so that the shard refuses one finish among its neighbours.
func (c *chain) finish(claim *shardline.Claim) (next *shardline.Claim) {
	token, released := newToken(), oneIn(30)
	results := shardline.Effects{Outs: []shardline.Tuple{batchResult(claim.Tuple, token)}}
	if released {
		c.release(c.worker, claim)
	}
	if oneIn(16) {
		results.Updates = []shardline.Update{shardline.Add(c.mark, 1, 1).OrCreate(shardline.Tuple{c.mark[0], 0})}
	}
	err := shardline.ErrOverloaded
	for shed(err) {
		c.worker.until(c.working, "finish and claim", results.Outs, func(ctx context.Context) (any, error) {
			next, err = claim.FinishAndClaim(ctx, results)
			return fromLibrary(next).describe(), err
		})
	}
	switch lost := errors.Is(err, shardline.ErrClaimLost); {
	case err == nil && released:
		c.Violate(verdict.OneResult, "%s: %v was finished after its release", c.name, claim.Tuple)
	case err == nil:
		c.raised += int64(len(results.Updates))
		c.Add("finishes that claimed with reads", 1)
		c.ended(claim.Tuple, claim.Failures, token, true)
	case lost && !released:
		c.tries.excuse(claim.Tuple)
		fallthrough
	case lost:
		c.ended(claim.Tuple, claim.Failures, token, false)
	}
	return next
}

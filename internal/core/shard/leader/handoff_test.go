package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestAnOfferGoesOutWhileItsTupleCommits(t *testing.T) {
	for name, commitsFirst := range map[string]bool{"the take comes before the out is applied": true, "after": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.do(r.request(outOf(item{"other", 0, 0}))) // a commit confirms the leader
			first, second := r.do(reserve), r.do(reserve)
			exchange := func() {
				for r.links.Flush() {
					r.host.Flush()
				}
			}
			r.send(r.request(outOf(jobNumber(1))))
			exchange()
			require.Equal(t, command.Done, first.Outcome.Status)
			require.Less(t, r.applied, len(r.log))

			if !commitsFirst {
				r.settle()
			}
			take := r.request(takeJob()).(*command.Take)
			take.IfNone, take.Attempt, take.Token = command.Once, 1, first.Token
			require.Equal(t, []item{jobNumber(1)}, itemsOf(r.do(take)))
			require.Equal(t, command.Dry, second.Outcome.Status, "one out wakes one taker")
		})
	}
}

func TestAnEarlyOfferThatIsDeclinedLeavesItsTupleFree(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"other", 0, 0})))
	first, second := r.do(reserve), r.do(reserve)
	r.send(r.request(outOf(jobNumber(1))))
	for r.links.Flush() {
	}
	r.do(&command.Decline{Token: first.Token})
	require.Equal(t, command.Done, second.Outcome.Status)
}

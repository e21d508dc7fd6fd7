package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestATakeGetsTheOldestMatchesAlthoughTheyAreOffered(t *testing.T) {
	items := []item{{"a", 1, 1}, {"a", 1, 2}, {"a", 1, 3}, {"a", 1, 4}, {"a", 1, 5}, {"a", 1, 6}}
	pattern := query{tag: "a", key: -1}.pattern()
	for most := 1; most <= 3; most++ {
		r := newRig(t, 1)
		offers := []*command.Answer{r.do(&command.Reserve{Query: queryOf(anyItem)}), r.do(&command.Reserve{Query: queryOf(anyItem)})}
		r.do(r.request(outOf(items...)))
		require.Equal(t, items[:most], itemsOf(r.do(r.request(&command.Take{Pattern: pattern, Max: uint32(most)}))))

		commit := &command.Take{Pattern: anyItem, IfNone: command.Once, Token: offers[1].Token}
		require.Equal(t, items[most:most+1], itemsOf(r.do(r.request(commit))), "an offer that is accepted still wins")
		r.do(&command.Decline{Token: offers[0].Token})
		require.Equal(t, items[most+1:], itemsOf(r.do(r.request(&command.Take{Pattern: pattern, Max: 10}))))
	}
}

// outWithUrgent stores an ordinary tuple and then an urgent one.
func (r *rig) outWithUrgent() (ordinary, urgent []byte) {
	ordinary, urgent = encode("a", 1, 1), encode("a", 1, 2)
	runs := []command.Run{{Count: 1, Tuples: ordinary}, {Count: 1, Tuples: urgent, Schedule: wire.Schedule{Priority: 5}}}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: runs}}))
	return ordinary, urgent
}

func TestATakeGetsTheUrgentMatchAlthoughItIsOffered(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	ordinary, urgent := r.outWithUrgent()
	offer := r.do(&command.Reserve{Query: queryOf(anyItem)})
	require.Equal(t, urgent, r.do(r.request(&command.Take{Pattern: anyItem})).Outcome.Tuples)
	require.Equal(t, ordinary, r.do(r.request(&command.Take{Pattern: anyItem, IfNone: command.Once, Token: offer.Token})).Outcome.Tuples)
}

func TestARepeatedTakeSetsNoMatchAside(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	r.do(r.request(outOf(item{"a", 1, 0})))
	old := r.request(&command.Take{Pattern: anyItem})
	r.do(old)
	_, urgent := r.outWithUrgent()
	r.send(old)
	require.Equal(t, urgent, r.do(r.request(&command.Take{Pattern: anyItem})).Outcome.Tuples)
}

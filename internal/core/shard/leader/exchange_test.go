package leader_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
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

func TestATakeGetsAnOfferedMatchAlthoughItsOwnDoNotFitTheOffer(t *testing.T) {
	for name, priority := range map[string]uint8{"oldest": 0, "urgent": 5} {
		for most := uint32(1); most <= 3; most++ {
			r := newRig(t, 1)
			r.raiseVersion()
			wanted, narrow := encode("a", 2, 0), query{tag: "a", key: 2}.pattern()
			offer := r.do(&command.Reserve{Query: queryOf(narrow)})
			r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: wanted, Schedule: wire.Schedule{Priority: priority}}}}}))
			r.do(r.request(outOf(item{"a", 1, 1}, item{"a", 1, 2}, item{"a", 1, 3})))

			taken := itemsOf(r.do(r.request(&command.Take{Pattern: anyItem, Max: most})))
			require.LessOrEqual(t, len(taken), int(most))
			commit := r.do(r.request(&command.Take{Pattern: narrow, IfNone: command.Once, Token: offer.Token}))
			require.Equal(t, command.Missed, commit.Outcome.Status, name)
			taken = append(taken, itemsOf(r.do(r.request(&command.Take{Pattern: anyItem, Max: 10})))...)
			require.Equal(t, []item{{"a", 2, 0}, {"a", 1, 1}, {"a", 1, 2}, {"a", 1, 3}}, taken, name)
		}
	}
}

func TestATakeGetsAnOfferedUrgentMatchOfAnotherSignature(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	urgent := encode("b", 1, 1)
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: urgent, Schedule: wire.Schedule{Priority: 5}}}}}))
	r.do(r.request(outOf(item{"a", 1, 1})))
	r.do(&command.Reserve{Query: queryOf(anyItem)})
	require.Equal(t, urgent, r.do(r.request(&command.Take{Pattern: anyItem})).Outcome.Tuples)
}

func TestATakeExchangesOnlyWithOffersThatAreAheadOfItsMatch(t *testing.T) {
	for range 50 { // The offers are visited in a map's order, which must not matter.
		r := newRig(t, 1)
		r.do(r.request(outOf(item{"a", 1, 1}, item{"a", 1, 2}, item{"b", 1, 3}, item{"b", 1, 4})))
		for _, tag := range []string{"a", "b", "a"} {
			r.do(&command.Reserve{Query: queryOf(query{tag, -1}.pattern())})
		}
		require.Equal(t, []item{{"b", 1, 3}}, itemsOf(r.do(r.request(&command.Take{Pattern: anyItem}))))
	}
}

func TestABatchWithOfferedMatchesKeepsToItsSize(t *testing.T) {
	r := newRig(t, 1)
	const large, small = 8, 20
	pattern, padding := encode("a", tuple.Int, tuple.String), strings.Repeat("x", limits.BatchBytes/2)
	for n := range large + small {
		if n == large {
			padding = ""
		}
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("a", n, padding)}}}}))
	}
	var offers []*command.Answer
	for range large {
		offers = append(offers, r.do(&command.Reserve{Query: queryOf(pattern)}))
	}
	batch := r.do(r.request(&command.Take{Pattern: pattern, Max: 100})).Outcome
	require.EqualValues(t, 2, batch.Count)
	require.Greater(t, len(batch.Tuples), limits.BatchBytes, "they are the oldest")
	for _, offer := range offers {
		require.EqualValues(t, 1, r.do(r.request(&command.Take{Pattern: pattern, IfNone: command.Once, Token: offer.Token})).Outcome.Count)
	}
	require.EqualValues(t, small-2, r.do(r.request(&command.Take{Pattern: pattern, Max: 100})).Outcome.Count)
}

func TestABlockedTakeGetsAnOfferedMatchBeforeANewOne(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	r.do(&command.Reserve{Query: queryOf(anyItem)})
	blocked := r.do(r.request(&command.Take{Pattern: anyItem}))
	r.do(r.request(outOf(item{"a", 1, 2})))
	require.Equal(t, []item{{"a", 1, 1}}, itemsOf(blocked))
}

func TestATakerThatWaitedByOfferKeepsItsMatchFromLaterTakers(t *testing.T) {
	first, second := item{"a", 1, 1}, item{"a", 2, 2}
	narrow, wide := query{"a", 1}.pattern(), query{"a", -1}.pattern()
	for name, outs := range map[string][][]item{"one out": {{first, second}}, "two outs": {{first}, {second}}} {
		r := newRig(t, 1)
		r.raiseVersion()
		offer := r.do(&command.Queue{Query: queryOf(narrow)})
		later := r.do(r.request(&command.Take{Pattern: wide}))
		for _, items := range outs {
			r.do(r.request(outOf(items...)))
		}
		require.Equal(t, []item{second}, itemsOf(later), name)
		commit := &command.Take{Pattern: narrow, IfNone: command.Once, Token: offer.Token}
		require.Equal(t, []item{first}, itemsOf(r.do(r.request(commit))), name)
	}
}

func TestATakeOfAHotTupleWinsInASpaceThatHasHadAPriority(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	r.outWithUrgent()
	for range 2 {
		r.do(r.request(&command.Take{Pattern: anyItem}))
	}
	r.do(r.request(outOf(item{"total", 1, 0})))
	offer := r.do(&command.Reserve{Query: queryOf(anyItem)})
	r.do(r.request(&command.Update{Update: wire.Update{Kind: wire.Add, Pattern: query{"total", 1}.pattern(), Field: 2, Operand: encode(1)}}))
	r.send(r.request(&command.Update{Update: wire.Update{Kind: wire.Add, Pattern: query{"total", 1}.pattern(), Field: 2, Operand: encode(1)}}))
	commit := &command.Take{Pattern: anyItem, IfNone: command.Once, Token: offer.Token}
	require.Equal(t, []item{{"total", 1, 2}}, itemsOf(r.do(r.request(commit))))
}

func TestACopyOfATakeThatIsStillInTheLogSetsNoMatchAside(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1}, item{"a", 1, 2}, item{"a", 1, 3})))
	take := r.request(&command.Take{Pattern: anyItem})
	first, twin := r.send(take), r.send(take)
	require.Equal(t, []item{{"a", 1, 2}}, itemsOf(r.do(r.request(&command.Take{Pattern: anyItem}))))
	require.Equal(t, []item{{"a", 1, 1}}, itemsOf(first))
	require.Equal(t, itemsOf(first), itemsOf(twin))
}

func TestAFinishClaimsTheUrgentJobAlthoughItIsOffered(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	r.do(r.request(outOf(item{"a", 1, 0})))
	claim := r.do(r.request(&command.Take{Pattern: anyItem, Lease: &wire.Lease{}}))
	_, urgent := r.outWithUrgent()
	r.do(&command.Reserve{Query: queryOf(anyItem)})
	require.Equal(t, urgent, r.do(r.request(finishAndClaim(claim.Outcome.Secret, anyItem))).Outcome.Tuples)
}

func TestATakeGetsTheOldestUrgentMatchHoweverManyAreOffered(t *testing.T) {
	r := newRig(t, 1)
	r.raiseVersion()
	r.do(r.request(outOf(item{"a", -1, 1})))
	for key := range 300 {
		run := command.Run{Count: 1, Tuples: encode("a", key, 1), Schedule: wire.Schedule{Priority: 5}}
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
		require.NotZero(t, r.do(&command.Reserve{Query: queryOf(encode("a", key, tuple.Int))}).Token)
	}
	for key := range 3 {
		require.Equal(t, encode("a", key, 1), r.do(r.request(&command.Take{Pattern: anyItem})).Outcome.Tuples)
	}
}

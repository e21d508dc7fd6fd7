package leader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Reserves for nobody come and go around takes that run one at a time.
func TestNoTakePassesOverAMatchWhateverIsOffered(t *testing.T) {
	takes := 0
	for seed := range uint64(40) {
		r := newRig(t, seed)
		r.raiseVersion()
		var waiting []item
		var stale []*command.Answer
		priorities := map[item]uint8{}
		somePattern := func() []byte {
			return encode([]any{"a", tuple.String, tuple.String}[r.random.IntN(3)], []any{1, tuple.Int, tuple.Int}[r.random.IntN(3)], tuple.Int)
		}
		disturb := func() {
			for range r.random.IntN(5) {
				stale = append(stale, r.do(&command.Reserve{Query: queryOf(somePattern())}))
			}
			stale = slices.DeleteFunc(stale, func(offer *command.Answer) bool {
				declines := offer.Token != 0 && r.random.IntN(3) == 0
				if declines {
					r.send(&command.Decline{Token: offer.Token})
				}
				return declines
			})
		}
		for range 100 {
			for range r.random.IntN(10) {
				it := item{string(rune('a' + r.random.IntN(3))), r.random.Int64N(2), int64(len(priorities))}
				waiting, priorities[it] = append(waiting, it), uint8(r.random.IntN(8)/7)
				run := command.Run{Count: 1, Tuples: encode(it.tag, it.key, it.serial), Schedule: wire.Schedule{Priority: priorities[it]}}
				r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
			}
			disturb()
			take := &command.Take{Pattern: somePattern(), Max: 1 + r.random.Uint32N(2)*r.random.Uint32N(30), IfNone: command.Once}
			if r.random.IntN(4) > 0 {
				offer := r.do(&command.Reserve{Query: queryOf(take.Pattern)})
				if take.Token = offer.Token; take.Token == 0 {
					stale = append(stale, offer)
				}
				disturb()
			}
			pattern := tuple.MustParsePattern(take.Pattern)
			for _, got := range itemsOf(r.do(r.request(take))) {
				waiting, takes = slices.DeleteFunc(waiting, func(it item) bool { return it == got }), takes+1
				for _, left := range waiting {
					isAhead := priorities[left] > priorities[got] || priorities[left] == priorities[got] && left.tag == got.tag && left.serial < got.serial
					if isAhead && (pattern.Fields[0].Wild || left.tag == "a") && (pattern.Fields[1].Wild || left.key == 1) {
						t.Fatalf("seed %d: %v passes over %v", seed, got, left)
					}
				}
			}
		}
	}
	require.Greater(t, takes, 4000)
}

func TestACommitThatOvertakesItsOutGetsAnOlderOfferedMatch(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	stale, early := r.do(&command.Reserve{Query: queryOf(anyItem)}), r.do(&command.Reserve{Query: queryOf(anyItem)})
	r.send(r.request(outOf(item{"a", 1, 2})))
	for r.links.Flush() {
		r.host.Flush()
	}
	for i, offer := range []*command.Answer{early, stale} {
		commit := &command.Take{Pattern: anyItem, IfNone: command.Once, Token: offer.Token}
		require.Equal(t, []item{{"a", 1, int64(i + 1)}}, itemsOf(r.do(r.request(commit))))
	}
}

func TestAnOpenTakerHasItsTurnAmongDirectedOnes(t *testing.T) {
	r := newRig(t, 1)
	directed := &command.Take{Pattern: query{"a", 1}.pattern()}
	for serial := range int64(20) {
		offer, rival := r.do(&command.Reserve{Query: queryOf(anyItem)}), r.do(r.request(directed))
		r.do(r.request(outOf(item{"a", 1, serial})))
		newcomer := r.do(r.request(directed))
		commit := &command.Take{Pattern: anyItem, IfNone: command.Once, Token: offer.Token}
		require.Equal(t, []item{{"a", 1, serial}}, itemsOf(r.do(r.request(commit))))
		r.do(r.request(outOf(item{"a", 1, -1}, item{"a", 1, -2})))
		require.Equal(t, []item{{"a", 1, -1}, {"a", 1, -2}}, append(itemsOf(rival), itemsOf(newcomer)...))
	}
}

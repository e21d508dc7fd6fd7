package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const farShard = 1

// far is the shard that the rig's messages go to. It stores each message once, unless it is down.
type far struct {
	down, full bool
	// discards is for benchmarks.
	discards  bool
	received  uint64
	items     []item
	updates   []wire.Update
	stages    []command.Stage
	reminders []*command.Abandon
}

func (f *far) Serve(ticket link.Ticket, _ consensus.TermAttestation, encoded []byte) ([]byte, error) {
	c, rest, err := command.Decode(encoded)
	if err != nil {
		return nil, err
	}
	if reminder, ok := c.(*command.Abandon); ok {
		f.reminders = append(f.reminders, reminder)
		return rest, nil
	}
	if f.full {
		ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Missed}})
		return rest, nil
	}
	delivery := c.(*command.Deliver)
	if delivery.Skips() && !f.down {
		f.received = max(f.received, delivery.First-1)
	}
	for i := range delivery.Messages {
		if f.down || delivery.First+uint64(i) != f.received+1 {
			continue
		}
		f.received++
		if f.discards {
			continue
		}
		if announcement, _ := delivery.Messages[i].Announcement(); announcement.Stage != 0 {
			f.stages = append(f.stages, announcement.Stage)
		}
		parcel, err := new(command.Opener).Open(&delivery.Messages[i])
		if err != nil {
			return nil, err
		}
		for _, run := range parcel.Runs {
			f.items = append(f.items, itemsIn(run.Tuples)[:run.Count]...)
		}
		f.updates = append(f.updates, parcel.Updates...)
	}
	ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done, Count: f.received}})
	return rest, nil
}

// group is one group of a Settle. A finish stores `near` on the rig's shard and `far` on the other.
type group struct {
	ending    wire.Ending
	claims    []uint64
	near, far []item
	updates   []wire.Update
}

// settlement is one request of a Settle.
type settlement struct {
	id     command.Request
	groups []group
	next   uint32
	whole  bool
}

func (r *rig) newID() command.Request { return *command.RequestOf(r.request(&command.Keep{})) }

func (r *rig) batch(next uint32, groups ...group) settlement {
	return settlement{r.newID(), groups, next, false}
}

// lone is a finish that claims the next job.
func (r *rig) lone(g group) settlement { return settlement{r.newID(), []group{g}, 1, true} }

func pack(pattern []byte, requests ...settlement) *command.Settle {
	var p command.Packer
	p.Begin(0, 0)
	for _, request := range requests {
		request.id.Space = space
		p.AddRequest(request.id, request.next, request.whole)
		for _, g := range request.groups {
			var effects []command.Parcel
			if len(g.near)+len(g.updates) > 0 {
				effects = append(effects, command.Parcel{Runs: parcels(g.near...)[0].Runs, Updates: g.updates})
			}
			if len(g.far) > 0 {
				effects = append(effects, command.Parcel{Shard: farShard, Runs: parcels(g.far...)[0].Runs})
			}
			p.AddGroup(g.ending, g.claims, "failed", effects)
		}
	}
	c := p.Settle()
	c.Pattern = pattern
	return c
}

// finishOf finishes job n with results that bear its number. They are enough to be compressed in a batch.
func finishOf(claim uint64, n int64) group {
	return group{ending: wire.EndFinish, claims: []uint64{claim}, near: []item{{"near", n, 0}}, far: farResults(n)}
}

func farResults(jobs ...int64) (results []item) {
	for _, n := range jobs {
		for serial := range int64(20) {
			results = append(results, item{"far", n, serial})
		}
	}
	return results
}

func endOf(ending wire.Ending, claims ...uint64) group { return group{ending: ending, claims: claims} }

func jobs(numbers ...int64) (items []item) {
	for _, n := range numbers {
		items = append(items, jobNumber(n))
	}
	return items
}

// startCampaign stores jobs numbered from 0, and returns the secrets of claims on the first of them.
func (r *rig) startCampaign(stored, claimed int) (claims []uint64) {
	r.do(r.request(&command.Renew{Alone: true})) // This logs the version.
	for n := range int64(stored) {
		r.send(r.request(outOf(jobNumber(n))))
	}
	r.settle()
	for range claimed {
		claims = append(claims, r.claim(1).Outcome.Secret)
	}
	return claims
}

func (r *rig) claim(most uint32) *command.Answer {
	return r.do(r.request(&command.Take{Pattern: anyJob.pattern(), Max: most, IfNone: command.Probe, Lease: &wire.Lease{Tries: 1000}}))
}

func (r *rig) keysOf(tag string) (keys []int64) {
	for _, it := range itemsOf(r.do(&command.Scan{Query: queryOf(query{tag, -1}.pattern()), Max: 1000})) {
		keys = append(keys, it.key)
	}
	return keys
}

func TestARefusalInTheMiddleOfABatchCutsOutOnlyItsOwnEffects(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(9, 6)
	r.do(r.request(settleOne(wire.EndRelease, claims[1])))
	both := finishOf(claims[3], 3)
	both.claims = append(both.claims, claims[0]) // which an earlier group ends
	batch := pack(anyJob.pattern(), r.batch(2,
		finishOf(claims[0], 0), finishOf(claims[1], 1), finishOf(claims[2], 2), both, endOf(wire.EndFail, claims[4]), finishOf(claims[5], 5)))

	for range 3 {
		answer := r.do(batch)
		require.Equal(t, command.Done, answer.Outcome.Status)
		require.Equal(t, []uint32{1, 3}, answer.Outcome.LostGroups)
		require.Equal(t, jobs(6, 7), itemsOf(answer))
		require.Equal(t, []int64{0, 2, 5}, r.keysOf("near"))
		require.Equal(t, farResults(0, 2, 5), r.far.items)
		r.restart()
		r.checkpoint()
	}
	require.Equal(t, command.Done, r.do(r.request(settleOne(wire.EndFinish, claims[3]))).Outcome.Status, "a refused group keeps its other claims")
}

func TestMergedFinishesAreEachRunOnceHoweverTheyAreRetried(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(9, 4)
	early, lost, third, named := r.lone(finishOf(claims[0], 0)), r.lone(finishOf(12345, 1)), r.lone(finishOf(claims[2], 2)), r.lone(finishOf(claims[3], 3))
	named.id.Name = "mine"
	twin := named
	twin.id.Client = r.newID().Client

	alone := r.do(pack(anyJob.pattern(), early))
	merged := r.do(pack(anyJob.pattern(), early, lost, third, named, twin, third))
	require.Equal(t, &alone.Outcome, merged.OutcomeOf(0))
	require.EqualValues(t, errcode.ClaimLost, merged.OutcomeOf(1).Code)
	require.Zero(t, merged.OutcomeOf(1).Count)
	require.Equal(t, jobs(5), itemsIn(merged.OutcomeOf(2).Tuples))
	require.Equal(t, jobs(6), itemsIn(merged.OutcomeOf(3).Tuples))
	require.Equal(t, merged.OutcomeOf(3).Secret, merged.OutcomeOf(4).Secret)
	require.Equal(t, merged.OutcomeOf(2), merged.OutcomeOf(5))

	r.restart()
	require.Equal(t, merged.OutcomeOf(2), &r.do(pack(anyJob.pattern(), third)).Outcome)
	require.Equal(t, []int64{0, 2, 3}, r.keysOf("near"))
	require.Equal(t, farResults(0, 2, 3), r.far.items)
	require.Equal(t, jobs(7, 8), itemsOf(r.claim(10)))
}

func TestEachMergedFinishGetsItsOwnNextJobAndNote(t *testing.T) {
	for _, padding := range []int{0, 20_000} {
		r := newRig(t, 1)
		r.startCampaign(0, 0)
		pattern, job := encode("job", tuple.Int, tuple.Bytes), func(n int) []byte { return encode("job", n, make([]byte, padding+n)) }
		for n := range 7 {
			r.do(r.request(outOfOne("job", n, make([]byte, padding+n))))
		}
		first := r.do(r.request(&command.Take{Pattern: pattern, Max: 5, Lease: &wire.Lease{}})).Outcome.Secret
		r.do(pack(nil, r.batch(0, endOf(wire.EndReturn, first+3), endOf(wire.EndFail, first+4))))
		merged := pack(pattern, r.lone(endOf(wire.EndFinish, first)), r.lone(endOf(wire.EndFinish, first+1)), r.lone(endOf(wire.EndFinish, first+2)))
		r.do(merged)
		r.checkpoint()
		r.restart()

		answer := r.do(merged)
		for i, notes := range [][]wire.Note{nil, {{Failures: 1}}, nil} {
			next := answer.OutcomeOf(i)
			require.Equal(t, job(3+i), next.Tuples)
			require.Equal(t, notes, next.Notes)
			r.do(r.request(settleOne(wire.EndReturn, next.Secret)))
			require.Equal(t, job(3+i), r.do(r.request(&command.Take{Pattern: pattern})).Outcome.Tuples)
		}
	}
}

func TestABatchSurvivesALeaderThatFailsAtAnyStep(t *testing.T) {
	for name, interrupt := range map[string]func(*rig){
		"before the commit":   func(r *rig) { r.failOver(false) },
		"before the apply":    func(r *rig) { r.failOver(true) },
		"before the delivery": func(r *rig) { r.settle(); r.checkpoint(); r.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			claims := r.startCampaign(6, 3)
			requests := []settlement{r.lone(finishOf(claims[0], 0)), r.lone(finishOf(12345, 1)), r.lone(finishOf(claims[2], 2))}
			r.far.down = true
			first := r.send(pack(anyJob.pattern(), requests...))
			interrupt(r)

			retry := r.do(pack(anyJob.pattern(), requests[2]))
			again := r.do(pack(anyJob.pattern(), requests...))
			require.Equal(t, []command.Status{0, 0, 0}, []command.Status{first.Outcome.Status, retry.Outcome.Status, again.Outcome.Status})
			finishing := r.do(&command.Watch{Query: queryOf(query{"job", 2}.pattern()), InProgress: true})
			require.Equal(t, command.Done, finishing.Outcome.Status, "a wait must see each job whose results are on their way")

			r.far.down = false
			r.pass(time.Second, env.TickInterval)
			require.Equal(t, &retry.Outcome, again.OutcomeOf(2))
			require.ElementsMatch(t, jobs(3, 4), slices.Concat(itemsOf(again), itemsOf(retry)))
			require.ElementsMatch(t, farResults(0, 2), r.far.items)
			require.ElementsMatch(t, []int64{0, 2}, r.keysOf("near"))
		})
	}
}

func TestAMergedAnswerWaitsForTheResultsOfEveryRequest(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(2, 2)
	delivered := r.lone(finishOf(claims[0], 0))
	r.do(pack(anyJob.pattern(), delivered))
	r.far.down = true
	answer := r.do(pack(anyJob.pattern(), delivered, r.lone(finishOf(claims[1], 1))))
	require.Equal(t, command.Undecided, answer.Outcome.Status)

	r.far.down = false
	r.pass(time.Second, env.TickInterval)
	require.Equal(t, command.Done, answer.OutcomeOf(1).Status)
	require.Equal(t, farResults(0, 1), r.far.items)
}

func TestAllTheJobsThatABatchClaimsLastWhileItsResultsWait(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(7, 3)
	r.far.down = true
	merged := pack(anyJob.pattern(), r.lone(finishOf(claims[0], 0)), r.lone(finishOf(claims[1], 1)))
	batch := pack(anyJob.pattern(), r.batch(2, finishOf(claims[2], 2)))
	merged.Lease.Millis, batch.Lease.Millis = 1000, 1000
	r.send(merged)
	r.send(batch)
	r.pass(20*time.Second, env.TickInterval)
	require.Empty(t, r.keysOf("job"))
}

func TestAFullDiskRefusesOnlyTheRequestsThatStore(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(2, 2)
	r.diskFull = true
	answer := r.do(pack(anyJob.pattern(), r.lone(finishOf(claims[0], 0)), r.lone(endOf(wire.EndFinish, claims[1]))))
	require.EqualValues(t, errcode.DiskFull, answer.OutcomeOf(0).Code)
	require.Equal(t, command.Done, answer.OutcomeOf(1).Status)
	require.Empty(t, r.keysOf("near"))
	require.Empty(t, r.far.items)
}

func TestAMergedFinishIsNotToldThatNoJobIsFreeWhileOneIs(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(3, 2)
	r.do(r.request(outOf(item{"other", 1, 1})))
	anyTag := encode(tuple.String, tuple.Int, tuple.Int)
	second := r.lone(endOf(wire.EndFinish, claims[1]))
	answer := r.do(pack(anyTag, r.lone(endOf(wire.EndFinish, claims[0])), second))
	require.EqualValues(t, 1, answer.OutcomeOf(0).Count)
	require.Equal(t, command.Undecided, answer.OutcomeOf(1).Status)
	require.EqualValues(t, 1, r.do(pack(anyTag, second)).Outcome.Count)
}

func TestAGroupsUpdateDoesNotSeeTheTuplesOfLaterGroups(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(2, 2)
	adds := func(key int64) []wire.Update {
		return []wire.Update{{Kind: wire.Add, Pattern: query{"a", key}.pattern(), Field: 2, Operand: encode(1), Initial: encode("a", key, 0)}}
	}
	r.do(pack(nil, r.batch(0,
		group{ending: wire.EndFinish, claims: claims[:1], near: []item{{"a", 1, 100}}, updates: adds(2)},
		group{ending: wire.EndFinish, claims: claims[1:], near: []item{{"a", 2, 200}}, updates: adds(1)})))
	stored := itemsOf(r.do(&command.Scan{Query: queryOf(query{"a", -1}.pattern()), Max: 10}))
	require.Equal(t, []item{{"a", 2, 1}, {"a", 2, 200}, {"a", 1, 101}}, stored)
}

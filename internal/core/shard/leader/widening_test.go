package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// policyRig is a wideRig of four shards with a catalog, in which bag A is still narrow.
type policyRig struct {
	*wideRig
	home   uint32
	record catalog.Bag
}

func newPolicyRig(t *testing.T) *policyRig {
	if threshold.Small {
		t.Skip("the loads are sized for the usual thresholds")
	}
	p := &policyRig{wideRig: &wideRig{rig: newRig(t, 1)}, record: catalog.Bag{Space: space, Signature: bagA.Signature}}
	for range 4 {
		p.shards = append(p.shards, new(ledShard))
	}
	p.choose("")
	p.home = new(p.view.Placement(p.view.Spaces()[0])).Home(bagA.Signature)
	p.open()
	t.Cleanup(p.close)
	p.host.ListBag = func(uint64, tuple.Signature, func(error)) {
		p.record.Token = 1
		p.choose(p.record.Width)
	}
	return p
}

func (p *policyRig) choose(width string) {
	p.record.Width = width
	p.view = topology.NewView(&catalog.State{
		Shards: uint32(len(p.shards)), ClusterVersion: wire.LatestVersion,
		Spaces: []catalog.Space{{ID: space, Name: "default", Width: admin.Auto}}, Bags: []catalog.Bag{p.record},
	})
}

// parts returns the shards that bag A's home has listed with this order.
func (p *policyRig) parts(order command.Order) (shards []uint32) {
	for _, bag := range p.at(p.home, &command.Spans{Space: space}).Wide.Bags {
		for _, part := range bag.Parts {
			if part.Order == order {
				shards = append(shards, part.Shard)
			}
		}
	}
	return shards
}

// finishFor has a shard finish this many jobs each second, each with ten results for bag A, which are taken at once.
func (p *policyRig) finishFor(seconds int, shard uint32, jobs int) {
	p.finishInto("a", seconds, shard, jobs, 10)
}

func (p *policyRig) finishInto(results string, seconds int, shard uint32, jobs, each int) {
	const batch = 500
	runOf := func(name string, count int) []command.Run {
		return []command.Run{{Count: uint32(count), Tuples: slices.Repeat(encode(name, 1, 1), count)}}
	}
	for range seconds {
		for range jobs / batch {
			p.at(shard, p.request(&command.Out{Parcel: command.Parcel{Shard: shard, Runs: runOf("job", batch)}}))
			claim := p.at(shard, p.request(&command.Take{Pattern: anyJobTuple, Max: batch, Lease: &wire.Lease{Millis: 3600_000}})).Outcome
			settle := command.SettleOne(command.Request{}, wire.EndFinish, claim.Secret, "")
			for i := uint64(1); i < claim.Count; i++ {
				settle.Claims, settle.Groups[0].Claims = append(settle.Claims, claim.Secret+i), uint32(i+1)
			}
			settle.Messages = []command.Message{command.Seal(space, &command.Parcel{Shard: p.home, Runs: runOf(results, each*batch)})}
			require.Equal(p.t, command.Done, p.at(shard, p.request(settle)).Outcome.Status)
			p.at(p.home, attempt(1, p.request(&command.Take{Pattern: anyA, Max: 10 * batch, IfNone: command.Once})))
		}
		if results == "a" {
			p.pass(time.Second)
		}
	}
}

func TestTheJobsOfAnotherCampaignWidenNoBag(t *testing.T) {
	p := newPolicyRig(t)
	for range 6 {
		p.finishInto("other", 1, (p.home+1)%4, 5000, 1)
		p.finishFor(1, (p.home+1)%4, 500)
	}
	require.Empty(t, p.parts(command.Open))
}

func TestABagOfResultsWidensByItsJobsAndNarrowsWhenIdle(t *testing.T) {
	p := newPolicyRig(t)
	source := (p.home + 1) % 4
	p.finishFor(6, source, 500)
	require.Zero(t, p.at(p.home, &command.Spans{Space: space}).Epoch, "many results, but few jobs")
	p.finishFor(6, source, 5000)
	require.Equal(t, []uint32{source}, p.parts(command.Open))

	p.pass(50 * time.Second)
	require.Equal(t, []uint32{source}, p.parts(command.Open))
	p.pass(15 * time.Second)
	require.Empty(t, slices.Concat(p.parts(command.Open), p.parts(command.Drain)))
}

func TestAnOwnersChoiceOverridesThePolicy(t *testing.T) {
	p := newPolicyRig(t)
	p.choose(admin.Ordered)
	p.finishFor(6, (p.home+1)%4, 5000)
	require.Zero(t, p.at(p.home, &command.Spans{Space: space}).Epoch)

	p.choose(admin.Wide)
	p.pass(70 * time.Second)
	require.Len(t, p.parts(command.Open), 3, "idle parts stay")

	p.shards[p.home].slow = true
	for _, width := range []string{admin.Ordered, admin.Wide} {
		p.choose(width)
		p.pass(100 * time.Millisecond)
	}
	p.shards[p.home].slow = false
	p.pass(time.Second)
	require.Len(t, p.parts(command.Open), 3, "the later choice came while the earlier one's order was in the log")
}

func TestAVeryBusyBagWidensSooner(t *testing.T) {
	for jobs, parts := range map[int]int{5000: 0, 15_000: 1} {
		p := newPolicyRig(t)
		p.finishFor(2, (p.home+1)%4, jobs)
		p.pass(500 * time.Millisecond)
		require.Len(t, p.parts(command.Open), parts)
	}
}

func TestThePartsOfABagThatIsToStayWideDoNotAskToBeDrained(t *testing.T) {
	p := newPolicyRig(t)
	p.choose(admin.Wide)
	p.pass(time.Second)
	before, _, _ := p.host.Load(p.home)
	p.pass(70 * time.Second)
	after, _, _ := p.host.Load(p.home)
	require.Equal(t, before, after)
}

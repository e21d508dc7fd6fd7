package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// groupRig has a wide bag of jobs on four shards, and their last job on another.
type groupRig struct {
	*spanRig
	writer *worker
	last   []byte
	// hint is from the latest reply.
	hint *wire.Attempt
}

func newGroupRig(t *testing.T) *groupRig {
	r := &groupRig{spanRig: newSpanRig(t).list(), last: encode("done", 1)}
	r.view.ClusterVersion = wire.Version5
	r.respan(r.part(1), r.part(2), r.part(3))
	require.NotContains(t, []uint32{r.home, r.part(1), r.part(2), r.part(3)}, r.shardOf(r.last))
	r.writer = r.connect(1)
	r.writer.send(wire.Request{Op: wire.OpRdp, Pattern: anyJob}) // The gateway learns the span.
	r.play(nil)
	r.writer.expectReply()
	r.sendGroup(encode("job", 1), "")
	r.play(nil)
	r.hint = r.writer.expectReply().Hint
	require.NotNil(t, r.hint)
	return r
}

func (r *groupRig) sendGroup(members []byte, name string) {
	request := wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, r.last, members), Name: name}
	if name == "" {
		request.Attempt = r.hint
	}
	r.writer.send(request)
}

func TestAGroupIgnoresTheHintForAnotherBagsMembers(t *testing.T) {
	r := newGroupRig(t)
	r.sendGroup(encode("plot", 1), "")
	require.Equal(t, map[command.Kind][]uint32{command.KindOut: {r.shardOf(r.last)}}, r.play(nil))
}

// writeBeside writes a large group while some shards are full, and returns the shards that its runs were stored on or posted to.
func (r *groupRig) writeBeside(name string, full ...uint32) (reply wire.Reply, homes []uint32) {
	r.sendGroup(slices.Repeat(encode("job", 1), 1000), name)
	r.play(func(call *leaderCall, a *command.Answer) {
		switch c := call.command.(type) {
		case *command.Redirect:
			a.Outcome.Attempt, a.Outcome.Shard = c.Attempt+1, c.Shard
		case *command.Close:
			if a.Outcome.Status = c.Ending; c.Ending == command.TargetFull {
				a.Outcome = command.Refuse(errcode.New(errcode.DiskFull, "the target is full"))
			}
		case *command.CheckRoom:
			if slices.Contains(full, call.shard) {
				a.Outcome = command.DiskFullOn(call.shard)
			}
		case *command.Out:
			switch {
			case !slices.Contains(full, call.shard):
				homes = append(append(homes, call.shard), c.Parcel.OtherHomes(call.shard)...)
			case call.shard == r.shardOf(r.last):
				a.Outcome = command.DiskFullOn(call.shard)
			default:
				*a = status(command.Missed)
			}
		}
	})
	reply = r.writer.expectReply()
	r.hint = reply.Hint
	return reply, homes
}

func TestNoPartStoresMembersWhileTheirLastJobsShardIsFull(t *testing.T) {
	for _, name := range []string{"", "named"} {
		r := newGroupRig(t)
		reply, homes := r.writeBeside(name, r.shardOf(r.last))
		require.Empty(t, homes)
		require.EqualValues(t, errcode.DiskFull, reply.Code)
		require.False(t, reply.Elsewhere, "a last job has only one shard")
	}
}

func TestNoPartStoresMembersWhileTheirLastJobsShardIsSilent(t *testing.T) {
	r := newGroupRig(t)
	r.sendGroup(encode("job", 1), "")
	_, call := expectCall[*command.CheckRoom](r.rig)
	require.Equal(t, r.shardOf(r.last), call.shard)
	r.pass(1500 * time.Millisecond)
	require.Empty(t, r.play(nil)[command.KindOut])
	call.answer(status(command.Done))
	require.Equal(t, []uint32{r.hint.Shard}, r.play(nil)[command.KindOut])
}

func TestARepeatedGroupIsAnsweredWhileItsBagsHomeIsSilent(t *testing.T) {
	r := newGroupRig(t)
	r.sendGroup(encode("job", 1), "named")
	_, call := expectCall[*command.CheckRoom](r.rig)
	require.Equal(t, r.home, call.shard)
	r.pass(1500 * time.Millisecond)
	r.play(nil)
	require.Empty(t, r.writer.expectReply().Code)
}

func TestGroupsPassOverTheFullHomeOfTheirBag(t *testing.T) {
	for _, name := range []string{"", "named"} {
		r := newGroupRig(t)
		r.hint = nil
		refusals := 0
		for range 40 {
			reply, homes := r.writeBeside(name, r.home, r.part(1), r.part(3))
			if reply.Code == "" {
				require.Equal(t, []uint32{r.part(2), r.shardOf(r.last)}, homes)
				continue
			}
			require.Empty(t, homes)
			require.True(t, reply.Elsewhere)
			refusals++
		}
		require.LessOrEqual(t, refusals, 3, "one for each full shard")
	}
}

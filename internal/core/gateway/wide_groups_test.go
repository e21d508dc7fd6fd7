package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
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

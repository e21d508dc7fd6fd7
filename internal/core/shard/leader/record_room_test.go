package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// untilRefused counts the requests that succeed before one is refused for a full disk.
func untilRefused(t *testing.T, most int, do func(i int) command.Outcome) int {
	for i := range most {
		if code := do(i).Code; code != "" {
			require.EqualValues(t, errcode.DiskFull, code)
			return i
		}
	}
	require.Fail(t, "their records fill the disk")
	return most
}

func TestTheRecordsOfUpdatesCountAsGrowth(t *testing.T) {
	r, state := newRig(t, 1), encode("state", make([]byte, 500_000))
	set := func() command.Command {
		return &command.Update{Update: wire.Update{Kind: wire.Set, Pattern: encode("state", tuple.Bytes), Operand: state, Initial: state}}
	}
	named := func(i int) command.Outcome { return r.do(r.request(withName(fmt.Sprint(i), set()))).Outcome }
	r.do(r.request(set()))
	r.diskFull = true
	refused := untilRefused(t, 20, named)
	require.Positive(t, refused)
	require.Empty(t, named(0).Code, "a retry gets its answer")
	require.Empty(t, r.do(r.request(set())).Outcome.Code)

	r.diskFull = false
	r.pass(time.Second, env.TickInterval)
	r.diskFull = true
	require.Empty(t, named(refused).Code, "the count starts again")

	r.leaveFree(20)
	require.EqualValues(t, errcode.DiskFull, named(100).Code)
	stranger := set()
	*command.RequestOf(stranger) = *command.RequestOf(r.request(set()))
	command.RequestOf(stranger).Client += 1000
	require.EqualValues(t, errcode.DiskFull, r.do(stranger).Outcome.Code)
}

func blobsInTheLastOfADisk(t *testing.T) (r *rig, take func(name string) command.Outcome) {
	r = newRig(t, 1)
	r.raiseVersion()
	for range 50 {
		r.do(r.request(outOfOne("blob", make([]byte, 500_000))))
	}
	r.diskFull = true
	r.leaveFree(20)
	take = func(name string) command.Outcome {
		return r.do(r.request(withName(name, &command.Take{Pattern: encode("blob", tuple.Bytes)}))).Outcome
	}
	untilRefused(t, 20, func(i int) command.Outcome { return take(fmt.Sprint(i)) })
	return r, take
}

func TestEveryDrainGoesOnInTheLastOfADisk(t *testing.T) {
	r, take := blobsInTheLastOfADisk(t)
	for _, drain := range []string{"a", "b", "c"} {
		// A later take may win before an earlier one.
		require.EqualValues(t, 1, take(wire.DrainName(drain, 1)).Count)
		require.EqualValues(t, errcode.DiskFull, take(wire.DrainName(drain, 2)).Code)
	}
	for number := range uint64(5) {
		for _, drain := range []string{"a", "b", "c"} {
			name := wire.DrainName(drain, number)
			require.EqualValues(t, 1, take(name).Count)
			r.do(r.request(withName(name, &command.Acknowledge{})))
		}
	}
	require.EqualValues(t, 1, take("0").Count, "a retry gets what it has won")
	require.EqualValues(t, errcode.DiskFull, take("other").Code)
}

func TestNamedTakesThatFindNothingDoNotFillTheLastOfADisk(t *testing.T) {
	r, _ := blobsInTheLastOfADisk(t)
	probe := func(name string) command.Outcome {
		return r.do(r.request(withName(name, &command.Take{Pattern: encode("absent"), IfNone: command.Probe}))).Outcome
	}
	openProbe := func(name string) command.Outcome {
		return r.do(r.request(withName(name, &command.Advance{Ending: command.None}))).Outcome
	}
	for i, ask := range []func(string) command.Outcome{probe, openProbe} {
		require.EqualValues(t, errcode.DiskFull, ask("poll").Code)
		require.Equal(t, command.None, ask(wire.DrainName("a", uint64(i))).Status)
	}
	r.leaveFree(100)
	require.Equal(t, command.None, probe("poll").Status)
	require.Equal(t, command.None, openProbe("poll").Status)
}

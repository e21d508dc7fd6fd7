package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestTheTuplesInRecordsLeaveTheDiskWithTheirSpaceOrTheirAcknowledgement(t *testing.T) {
	const now, answerBytes = 1e9, 100_000
	r := newSavingRig(t, wire.Version3)
	r.Stamp = now
	take := func(client, space uint64) *command.Request {
		request := &command.Request{Space: space, Client: client, Seq: 1, Stamp: now}
		r.Requests.Keep(request, nil, &command.Outcome{Status: command.Done, Count: 1, Tuples: r.newJob(answerBytes)})
		return request
	}
	dropped, acknowledged, kept := take(1, 1), take(3, 2), take(5, 2)
	r.Requests.Spill(&command.Spill{Before: now + 1, Parts: 1})
	_, spilled, _ := r.Requests.Save()
	g := spilled[0]
	take(7, 1)
	answersKept := func() int {
		r.checkpoint()
		r.restart()
		bytes := r.Requests.RecordBytes()
		for _, space := range []uint64{g.Space(), g.Shelf(1), g.Shelf(2)} {
			r.store.Records(space, "", func(_ string, value []byte) { bytes += len(value) })
		}
		return bytes / answerBytes
	}
	require.Equal(t, 4, answersKept())
	require.Greater(t, len(r.Requests.Decided(dropped).Tuples), answerBytes)

	r.drop(1)
	require.Equal(t, 2, answersKept())
	require.EqualValues(t, errcode.NoSpace, r.Requests.Decided(dropped).Code)
	r.Requests.Acknowledge(acknowledged)
	require.Equal(t, 1, answersKept())
	require.EqualValues(t, errcode.OutcomeUnknown, r.Requests.Decided(acknowledged).Code, "a late copy takes nothing")
	require.Greater(t, len(r.Requests.Decided(kept).Tuples), answerBytes)
	r.Requests.Forget(now + 1)
	require.Zero(t, answersKept())
}

package server_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The callers read in an order of their own, so the node must hold all the replies at once.
func TestOneLargeTupleReachesACrowdOfHTTPCallersWithNoHangUp(t *testing.T) {
	t.Parallel()
	f := start(t, 1, "--memory", "128MiB")
	const crowd = 100
	var callers []*rawConn
	for range crowd {
		callers = append(callers, f.dial(0, nil).post(f.token, "rd", `{"pattern":["big",{"any":"string"}]}`))
	}
	text := strings.Repeat("x", 1_000_000)
	require.NoError(t, f.connect().Out(f.ctx, shardline.Tuple{"big", text}))
	for _, caller := range callers {
		status, body := caller.answer()
		require.Equal(t, http.StatusOK, status)
		require.True(t, strings.Contains(body, text), "the reply is cut short")
	}
	require.Zero(t, f.metric(0, "shardline_slow_readers_total"))
}

func TestDifferentLargeRepliesThatDoNotFitAreEachDeliveredOnce(t *testing.T) {
	t.Parallel()
	f := start(t, 1, "--memory", "128MiB")
	const count = 80 // ten times the pacer's room
	client, payload := f.connect(), largePayload()
	for i := range count {
		require.NoError(t, client.Out(f.ctx, shardline.Tuple{fmt.Sprint("big", i%2), i, payload}))
	}
	var taken sync.Map
	var takers errgroup.Group
	for i := range count {
		takers.Go(func() error {
			got, err := client.In(f.ctx, shardline.Pattern{fmt.Sprint("big", i%2), shardline.Int, shardline.Bytes})
			if err != nil {
				return err
			}
			if _, twice := taken.LoadOrStore(got[1], true); twice {
				return fmt.Errorf("tuple %v was taken twice", got[1])
			}
			return nil
		})
	}
	require.NoError(t, takers.Wait())
	require.Zero(t, f.metric(0, "shardline_slow_readers_total"))
}

// askForMuch returns a connection that has asked for count different large tuples, and has read none.
func (f *fixture) askForMuch(count int) *rawConn {
	greeting := wire.Hello{Version: wire.Version, Client: rand.Uint64(), Resends: true}
	c := f.dial(0, nil).greet(wire.AppendFrame([]byte(wire.ClientPreamble), &greeting))
	read := wire.Request{Op: wire.OpRd, Space: c.defaultSpace()}
	other := f.connect()
	for i := range count {
		read.Slot, read.Pattern = uint32(i+1), encoded(f.t, fmt.Sprintf(`("big", %d, ?bytes)`, i))
		c.write(c.frame(read))
		f.roundTrip(other) // The replies come one by one, so they fill the socket first and the pacer next.
	}
	return c
}

func TestAClientThatPausesIsHungUpOnOnlyForAnothersSake(t *testing.T) {
	t.Parallel()
	f := start(t, 1, "--memory", "128MiB")
	const count = 24
	client, payload := f.connect(), largePayload()
	for i := range count {
		require.NoError(t, client.Out(f.ctx, shardline.Tuple{"big", i, payload}))
	}
	lone := f.askForMuch(count)
	time.Sleep(2 * time.Second) // This outlasts what a client gets while others wait.
	for range count {
		_, err := wire.ReadFrame(lone.reader, limits.FrameBytes)
		require.NoError(t, err)
	}
	require.Zero(t, f.metric(0, "shardline_slow_readers_total"))

	f.askForMuch(count)
	f.askForMuch(count)
	f.eventually(func() bool { return f.metric(0, "shardline_slow_readers_total") > 0 })
}

// Such a client loses what waits in the pacer when it is hung up on, but not what its socket has.
func TestAClientThatCannotRepeatRequestsIsSentItsLargeRepliesAhead(t *testing.T) {
	t.Parallel()
	f := start(t, 1, "--memory", "2GiB")
	c := f.open(0)
	read := wire.Request{Op: wire.OpRd, Space: c.defaultSpace(), Pattern: encoded(t, `("big", ?bytes)`)}
	for slot := range uint32(48) {
		read.Slot = slot + 1
		c.write(c.frame(read))
	}
	require.Empty(t, c.call(wire.Request{Op: wire.OpSpace, Seq: 2, Name: admin.DefaultSpace}).Code)
	require.NoError(t, f.connect().Out(f.ctx, shardline.Tuple{"big", largePayload()}))
	f.eventually(func() bool { return f.metric(0, "shardline_unsent_bytes") > 16<<20 })
}

package httpapi

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

type brokenPipe struct{ http.ResponseWriter }

func (brokenPipe) Write([]byte) (int, error) { return 0, errors.New("broken pipe") }

func post(ctx context.Context, operation, body string) *http.Request {
	return httptest.NewRequestWithContext(ctx, "POST", inDefault+operation, strings.NewReader(body))
}

func TestAReplyThatCannotBeSentIsReleasedOrKeptForARepeat(t *testing.T) {
	a := startNode(t)
	h := a.handler()
	a.ok("out", `{"tuples":[["job",1],["job",2]]}`)
	h.ServeHTTP(brokenPipe{httptest.NewRecorder()}, post(t.Context(), "claim", `{`+anyJob+`,"max":2}`))
	a.expect("count", `{`+anyJob+`}`, `{"waiting":2,"claimed":0,"parked":0,"delayed":0}`)
	const named = `{"pattern":["job",2],"id":"take"}`
	h.ServeHTTP(brokenPipe{httptest.NewRecorder()}, post(t.Context(), "in", named))
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
	a.expect("in", named, `{"tuple":["job",2]}`)
}

func TestATakeWithNoIDIsRefusedAndShownHowToAddOne(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["job",1]}`)
	for _, take := range []string{"in", "inp"} {
		a.refused("POST", inDefault+take, `{`+anyJob+`}`, 400, "invalid", `as in "id": "`)
	}
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
}

func TestHangUpsThatRaceWithOutsLoseNoTuple(t *testing.T) {
	const tuples = 300
	a := startNode(t)
	h := a.handler()
	var want, got []string
	for i := range tuples {
		pattern := []string{anyJob, `"pattern":[{"any":"any"},{"any":"int"}]`}[i%2]
		ctx, hangUp := context.WithTimeout(t.Context(), rand.N(2*time.Millisecond))
		reply := httptest.NewRecorder()
		var take sync.WaitGroup
		body := fmt.Sprintf(`{%s,"id":"take-%d"}`, pattern, i)
		take.Go(func() { h.ServeHTTP(reply, post(ctx, "in", body)) })
		a.ok("out", fmt.Sprintf(`{"tuple":["job",%d]}`, i))
		take.Wait()
		hangUp()
		want = append(want, fmt.Sprintf(`{"tuple":["job",%d]}`, i))
		if reply.Code == http.StatusOK {
			got = append(got, strings.TrimSpace(reply.Body.String()))
		} else {
			got = append(got, a.ok("in", body))
		}
	}
	require.ElementsMatch(t, want, got)
	a.expect("rdp", `{`+anyJob+`}`, `{"tuple":null}`)
}

func TestThePoolIsBoundedAndMakesRoomByClosingIdleSessions(t *testing.T) {
	p := newPool(nil)
	var entries []*pooled
	for i := range limits.HTTPSessions {
		entry, isNew, err := p.reserve(fmt.Sprint("token", i))
		require.NoError(t, err)
		require.True(t, isNew)
		entries = append(entries, entry)
	}
	_, _, err := p.reserve("one more")
	require.ErrorIs(t, err, &errcode.Error{Code: errcode.Overloaded})
	p.giveBack(entries[7], nil)
	_, _, err = p.reserve("one more")
	require.NoError(t, err)
	require.Len(t, p.sessions, limits.HTTPSessions)
	require.NotContains(t, p.sessions, entries[7].key)
}

func TestAClosedHandlerIsUnavailable(t *testing.T) {
	h, reply := New(nil, allowAll, 1, NewUnwritten(16<<20)), httptest.NewRecorder()
	require.NoError(t, h.Close())
	h.ServeHTTP(reply, post(t.Context(), "count", `{`+anyJob+`}`))
	require.Equal(t, http.StatusServiceUnavailable, reply.Code)
}

func TestClosingTheSocketWithdrawsABlockedTake(t *testing.T) {
	a := startNode(t)
	awaitBlocked := func(want int) {
		for {
			_, bags := a.do("GET", "/v1/bags", "")
			if len(decode[struct{ Blocked []any }](t, bags).Blocked) == want {
				return
			}
		}
	}
	conn, err := net.Dial("tcp", a.addr)
	require.NoError(t, err)
	request, err := http.NewRequest("POST", "http://"+a.addr+inDefault+"in", strings.NewReader(`{"id":"left",`+anyJob+`}`))
	require.NoError(t, err)
	require.NoError(t, request.Write(conn))
	awaitBlocked(1)
	require.NoError(t, conn.Close())
	awaitBlocked(0)
	a.ok("out", `{"tuple":["job",1]}`)
	a.expect("inp", `{"id":"next",`+anyJob+`}`, `{"tuple":["job",1]}`)
}

func TestABodyOverTheLimitIsRefusedWithOrWithoutALength(t *testing.T) {
	h := startNode(t).handler()
	body := `{"tuple":["job",1]}` + strings.Repeat(" ", limits.HTTPBodyBytes)
	for _, length := range []int64{int64(len(body)), -1} {
		request, reply := post(t.Context(), "out", body), httptest.NewRecorder()
		request.ContentLength = length
		h.ServeHTTP(reply, request)
		require.Equal(t, http.StatusRequestEntityTooLarge, reply.Code)
	}
	requireEmpty(t, h.rooms.bodies, uploadBytes)
}

func TestLargeBodiesTakeTurnsWithinTheirRoom(t *testing.T) {
	h := startNode(t).handler()
	body := `{"tuple":["job",1]}` + strings.Repeat(" ", 2*smallBodyBytes)
	status := func(ctx context.Context, body string) int {
		reply := httptest.NewRecorder()
		h.ServeHTTP(reply, post(ctx, "out", body))
		return reply.Code
	}
	heavy := bookNow(t, h.rooms.bodies, "heavy", uploadBytes*3/4)
	bookNow(t, h.rooms.bodies, "other", uploadBytes/4-smallBodyBytes)
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.Equal(t, http.StatusTooManyRequests, status(brief, body))
	require.Equal(t, http.StatusOK, status(t.Context(), `{"tuple":["job",1]}`))
	heavy.giveBack()
	require.Equal(t, http.StatusOK, status(t.Context(), body+strings.Repeat(" ", uploadBytes)))
}

func TestASessionWithARequestUnderWayIsNotEvicted(t *testing.T) {
	a := startNode(t)
	p := a.handler().sessions
	a.ok("out", `{"tuple":["job",1]}`)
	entry, err := p.borrow("")
	require.NoError(t, err)
	space, err := entry.session.SpaceID(t.Context(), "default")
	require.NoError(t, err)
	pattern, err := tuple.Append(nil, "job", 1)
	require.NoError(t, err)
	taken, err := entry.session.Take(t.Context(), &wire.Request{Op: wire.OpIn, Space: space, Pattern: pattern})
	require.NoError(t, err)
	p.giveBack(entry, nil)

	require.False(t, p.evictIdle())
	require.NoError(t, taken.Undo(t.Context(), 0))
	require.True(t, p.evictIdle())
}

func TestABodyOfUnknownLengthAwaitsOnlyTheMemoryThatItTakes(t *testing.T) {
	h, awaited := startNode(t).handler(), 0
	h.AwaitMemory = func(bytes int) { awaited += bytes }
	body := `{"tuple":["job",1]}` + strings.Repeat(" ", 2*smallBodyBytes)
	request, reply := post(t.Context(), "out", body), httptest.NewRecorder()
	request.ContentLength = -1
	h.ServeHTTP(reply, request)
	require.Equal(t, http.StatusOK, reply.Code)
	require.Equal(t, len(body), awaited)
}

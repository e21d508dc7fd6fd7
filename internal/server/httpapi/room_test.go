package httpapi

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func bookNow(t *testing.T, r *room, token string, size int64) *booking {
	t.Helper()
	b := r.book(t.Context(), token, size, size, 0)
	require.NotNil(t, b)
	return b
}

func requireEmpty(t *testing.T, r *room, bytes int64) {
	t.Helper()
	require.Equal(t, bytes, r.free)
	require.Equal(t, bytes/4, r.freeOutOfTurn)
	require.Empty(t, r.tokens)
	require.Empty(t, r.queue)
}

func TestLightRequestsPassAHeavyOneWithoutStarvingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, heavy := newRoom(1000), make(chan *booking, 1)
		stalled := bookNow(t, r, "stalled", 750)
		go func() { heavy <- r.book(t.Context(), "heavy", 750, 750, time.Minute) }()
		synctest.Wait()
		bookNow(t, r, "light", 100)
		for i := range 100 {
			r.book(t.Context(), strconv.Itoa(i), 10, 10, 0)
		}
		stalled.giveBack()
		require.NotNil(t, <-heavy)
	})
}

func TestBodiesThatGrowTogetherAllEndAndKeepToTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, random := newRoom(1000), rand.New(rand.NewPCG(1, 2))
		var used atomic.Int64
		var bodies sync.WaitGroup
		for i := range 200 {
			steps := 1 + random.Int64N(75)
			bodies.Go(func() {
				b := r.book(t.Context(), strconv.Itoa(i%20), 10, 2000, time.Hour)
				defer b.giveBack()
				for step := range steps {
					assert.True(t, b.grow(t.Context(), 10*(step+1)))
					assert.LessOrEqual(t, used.Add(10), int64(1000))
					time.Sleep(time.Millisecond)
				}
				used.Add(-10 * steps)
			})
		}
		bodies.Wait()
		requireEmpty(t, r, 1000)
	})
}

func TestABodyThatOutgrowsTheFreeRoomIsRefusedAsOverloaded(t *testing.T) {
	h := startNode(t).handler()
	stalled := bookNow(t, h.rooms.bodies, "stalled", uploadBytes)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	h.AwaitMemory = func(int) { cancel() }
	request, reply := post(ctx, "out", `{"tuple":["job",1]}`+strings.Repeat(" ", uploadBytes)), httptest.NewRecorder()
	request.ContentLength = -1
	h.ServeHTTP(reply, request)
	require.Equal(t, http.StatusTooManyRequests, reply.Code)
	stalled.giveBack()
	requireEmpty(t, h.rooms.bodies, uploadBytes)
}

package order_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/order"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestOnlyTheClaimsOfConnectedWorkersAreCompany(t *testing.T) {
	live, gone := wire.Holding{}, wire.Holding{Gone: true}
	page := func(cursor string, held ...wire.Holding) wire.Reply {
		return wire.Reply{Held: held, Cursor: []byte(cursor)}
	}
	for name, c := range map[string]struct {
		replies    []wire.Reply
		hasCompany bool
	}{
		"its own claim":      {[]wire.Reply{{Claimed: 1}}, false},
		"delayed jobs":       {[]wire.Reply{{Claimed: 500, Delayed: 499}}, false},
		"a second worker":    {[]wire.Reply{{Claimed: 2}, page("", live, live)}, true},
		"on a later page":    {[]wire.Reply{{Claimed: 2}, page("more", live), page("", live)}, true},
		"a dead predecessor": {[]wire.Reply{{Claimed: 2}, page("", gone, live)}, false},
		"a fleet":            {[]wire.Reply{{Claimed: 1_000_000}, page("more", live, live)}, true},
		"a dead fleet":       {[]wire.Reply{{Claimed: 1000}, page("more", gone, gone), page("", live, gone)}, false},
		"no count":           {nil, false},
		"no list":            {[]wire.Reply{{Claimed: 2}}, false},
	} {
		hasCompany := order.Question{Own: 1}.HasCompany(func(*wire.Request) (reply wire.Reply, err error) {
			if len(c.replies) == 0 {
				return reply, errors.New("timed out")
			}
			reply, c.replies = c.replies[0], c.replies[1:]
			return reply, nil
		})
		require.Equal(t, c.hasCompany, hasCompany, name)
		require.Empty(t, c.replies, name)
	}
}

// slot is a lone one whose jobs are all alike.
type slot struct{ claimWait, job, wait, question time.Duration }

func (s slot) run(jobs int) (questions, advices int) {
	var idling order.Idling
	var now time.Duration
	for range jobs {
		if now += s.claimWait + s.job; idling.BeginWait(now, s.claimWait, s.wait >= time.Second) {
			idling.Asked(s.question)
			if _, isDue := idling.Advice(now); isDue {
				advices++
			}
			questions++
		}
		idling.EndWait(s.wait)
		now += s.wait
	}
	return questions, advices
}

func TestASlotAsksAndAdvisesOnlyWhenItsWaitsCostSomething(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		slot
		questions, advices int
	}{
		"short scripts":                {slot{job: ms, wait: time.Second, question: ms}, 1000, 1},
		"long scripts":                 {slot{job: time.Minute, wait: time.Second, question: ms}, 1000, 0},
		"scripts that wait for jobs":   {slot{claimWait: 5 * time.Second, wait: time.Second, question: ms}, 1, 0},
		"short functions":              {slot{wait: 10 * ms, question: 5 * ms}, 50, 1},
		"functions that wait for jobs": {slot{claimWait: 50 * ms, wait: 10 * ms, question: 5 * ms}, 0, 0},
		"a shard that is down":         {slot{wait: 10 * ms, question: 2 * time.Second}, 1, 0},
	} {
		questions, advices := c.run(1000)
		require.Equal(t, []int{c.questions, c.advices}, []int{questions, advices}, name)
	}
}

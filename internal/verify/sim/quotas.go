package sim

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const quotaBytes = 8000

// quotaRun is a space that writers keep at its quota, beside one that has none. No job's result is larger than the job.
type quotaRun struct {
	*simulation
	limited admin.Space
	// bytes is the size of the space by what clients were told.
	bytes  int64
	tuples int
}

var anyRow = encode(tuple.String, tuple.Int, tuple.Bytes)

// RunQuotas is Run for a space with a quota.
func RunQuotas(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) { (&quotaRun{simulation: s}).play(t) })
}

func (q *quotaRun) play(t *world.Task) {
	operator := q.foundWithSpace(t, "limited")
	q.limited = admin.Space{ID: q.space, Name: "limited"}
	q.setQuota(t, operator, quotaBytes)
	for _, operation := range []func(*world.Task, *client){q.write, q.write, q.write, q.moveIn, q.take, q.work} {
		q.actor(q.newClient(), operation)
	}
	q.raceFaults(t, func() {
		q.require(t.Await(progressTime, func() bool { return q.busy == 0 }), "requests are stuck beside a quota", q.openCalls)
		q.checkAtRest(t, operator)
	})
	q.stopped = true
}

// foundWithSpace starts a cluster whose work is in a plain space, a keyed one, or one with wide bags.
func (s *simulation) foundWithSpace(t *world.Task, name string) (operator *client) {
	space := admin.Space{Name: name}
	if s.Chance(0.4) {
		s.startWidths()
	} else if s.Chance(0.5) {
		space.Keys = map[string]int{"a": 1}
	}
	s.found(t)
	operator, s.pace = s.newClient(), world.Pick(s.World, 5*time.Millisecond, 40*time.Millisecond)
	s.space = operator.createSpace(t, space).ID
	return operator
}

func (q *quotaRun) setQuota(t *world.Task, c *client, bytes int64) {
	c.admin(t, admin.SetSpace, admin.SpaceChange{Name: q.limited.Name, MaxBytes: &bytes})
}

func (q *quotaRun) newRow() []byte {
	q.tuples++
	return encode(world.Pick(q.World, "a", "b", "c"), q.tuples, make([]byte, q.Rand.IntN(300)))
}

func isOverQuota(reply *wire.Reply) bool {
	return reply.Code == string(errcode.DiskFull) && strings.Contains(reply.Message, "quota")
}

// succeeded allows for a full disk, and for the quota if that may refuse the request.
func (q *quotaRun) succeeded(what string, reply *wire.Reply, mayBeOver bool) bool {
	switch {
	case isOverQuota(reply) && mayBeOver:
		q.counts["refused by a quota: "+what]++
	case isOverQuota(reply) || reply.Code != "" && reply.Code != string(errcode.DiskFull):
		q.unexpected(what, reply)
	}
	return reply.Code == ""
}

func (q *quotaRun) write(t *world.Task, c *client) { q.awaitOut(t, q.startOut(c)) }

func (q *quotaRun) startOut(c *client) *call {
	out := wire.Request{Op: wire.OpOut, Space: q.space, Tuples: q.newRow()}
	if q.Chance(0.3) {
		out.Name = q.newName()
	}
	return c.start(out, forever)
}

func (q *quotaRun) awaitOut(t *world.Task, out *call) (stored bool) {
	if stored = q.succeeded("an out", out.wait(t), true); stored {
		q.bytes += int64(len(out.request.Tuples))
	}
	return stored
}

func (q *quotaRun) moveIn(t *world.Task, c *client) {
	const other = 1
	row := q.newRow()
	if q.succeeded("an out to another space", c.do(t, wire.Request{Op: wire.OpOut, Space: other, Tuples: row}), false) &&
		q.succeeded("a move", c.do(t, wire.Request{Op: wire.OpMove, Space: other, Pattern: row, ToSpace: q.space}), true) {
		q.bytes += int64(len(row))
	}
}

func (q *quotaRun) take(t *world.Task, c *client) {
	reply := c.do(t, wire.Request{Op: wire.OpInp, Space: q.space, Pattern: anyRow, Max: 2})
	q.succeeded("a take", reply, false)
	q.bytes -= int64(len(reply.Tuples))
}

func (q *quotaRun) claim(t *world.Task, c *client) *wire.Reply {
	lease := &wire.Lease{Millis: uint64(forever.Milliseconds())}
	return c.start(wire.Request{Op: wire.OpClaim, Space: q.space, Pattern: anyRow, Lease: lease}, progressTime/2).wait(t)
}

func (q *quotaRun) work(t *world.Task, c *client) {
	if job := q.claim(t, c); job.Code != string(errcode.Timeout) && q.succeeded("a claim", job, true) {
		q.end(t, c, job)
	}
}

func (q *quotaRun) end(t *world.Task, c *client, job *wire.Reply) {
	ending := wire.Request{Op: wire.OpRelease, Space: q.space, Claim: &job.Claims[0]}
	if fields := decodeAll(job.Tuples)[0]; q.Chance(0.7) {
		ending.Op, ending.Tuples = wire.OpFinish, encode("r", fields[1], fields[2])
	}
	for !q.succeeded("an ending", c.do(t, ending), false) {
		t.Sleep(100*time.Millisecond, 300*time.Millisecond)
	}
	c.claims = nil
}

// checkAtRest is for a whole cluster, in which the limits are exact.
func (q *quotaRun) checkAtRest(t *world.Task, c *client) {
	size := func() string { return fmt.Sprint(q.bytes, " bytes") }
	q.clearFlood(t, c)
	for q.bytes > quotaBytes/2 {
		q.take(t, c)
	}
	t.Sleep(3*time.Second, 3*time.Second) // Each leader must have booked since the last fault.
	var burst []*call
	for range 60 {
		burst = append(burst, q.startOut(world.Pick(q.World, q.clients...)))
	}
	for _, out := range burst {
		q.awaitOut(t, out)
	}
	t.Sleep(time.Second, time.Second) // The room of those that were refused is given back.
	for q.bytes <= 2*quotaBytes && q.awaitOut(t, q.startOut(c)) {
		q.counts["outs that topped a space up"]++
	}
	q.require(q.bytes <= quotaBytes+quotaBytes/limits.QuotaWriteMargin, "outs have taken a space past its quota", size)
	q.require(q.bytes >= quotaBytes-quotaBytes/50, "outs were refused below the quota", size)

	var spaces []admin.Space
	_ = json.Unmarshal(c.admin(t, admin.ListSpaces, admin.SpaceQuery{Sizes: true}), &spaces) // a bad reply lists none
	listed := spaces[len(spaces)-1]
	q.require(listed.AtLeast || *listed.Bytes == q.bytes, fmt.Sprint("a space is listed with ", *listed.Bytes, " bytes"), size)

	job := q.claim(t, c)
	q.require(job.Code == "", "a space that outs have filled does not run", func() string { return job.Message })
	q.setQuota(t, c, quotaBytes/4)
	q.require(isOverQuota(q.claim(t, c)), "a claim far above the quota was not refused", size)
	q.end(t, c, job)
	q.setQuota(t, c, quotaBytes)
}

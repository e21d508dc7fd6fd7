package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// suspended is the connection of a client that reads nothing.
type suspended struct{}

func (suspended) Reply(*wire.Request, *wire.Reply) {}

func (s *simulation) suspendTaker(v *server, pattern []byte) { s.startOn(v, suspended{}, pattern) }

// startOn begins a take on a connection that no fault of the network touches.
func (s *simulation) startOn(v *server, conn gateway.Conn, pattern []byte) {
	id := s.Rand.Uint64() | 1
	v.Life().Post(func() {
		c, _ := v.node.Gateway().Connect(conn, &wire.Hello{Version: wire.Version, Client: id})
		c.Handle(v.node.Gateway().Prepare(&wire.Request{Op: wire.OpIn, Space: s.space, Seq: 1, Pattern: pattern}, v.node.Cluster().View()))
	})
}

var openJob = encode(tuple.String, tuple.Int, tuple.Int)

// expectWakeUpWithin has the worker wait behind whoever waits already. A match comes after the mishap.
func (l *leaseScript) expectWakeUpWithin(most time.Duration, mishap func()) {
	l.pass(time.Second)
	take := l.worker.start(wire.Request{Op: wire.OpIn, Space: l.space, Pattern: openJob}, time.Minute)
	l.pass(time.Second)
	mishap()
	began := l.Now()
	l.observer.must(l.task, wire.Request{Op: wire.OpOut, Tuples: encode("open", 1, 1)})
	if reply := take.wait(l.task); reply.Count != 1 || l.Now()-began > most {
		l.Failf("the live taker got %d tuples after %v, and not one within %v", reply.Count, l.Now()-began, most)
	}
}

func TestSuspendedTakersDoNotHoldUpALiveOne(t *testing.T) {
	t.Parallel()
	playLeaseScript(t, 3, func(l *leaseScript) {
		for _, v := range l.servers {
			for range 90 {
				l.suspendTaker(v, openJob)
			}
		}
		l.expectWakeUpWithin(3*time.Second, func() {})
	})
}

func TestASilentNodesTakersHoldUpAMatchOnlyOnce(t *testing.T) {
	t.Parallel()
	playLeaseScript(t, 3, func(l *leaseScript) {
		for _, pattern := range [][]byte{openJob, encode(tuple.Any, 1, 1), encode(tuple.Any, tuple.Int, 1), encode("open", tuple.Any, 1)} {
			l.suspendTaker(l.other, pattern)
		}
		l.expectWakeUpWithin(600*time.Millisecond, func() { l.Net.Isolate(l.other.Machine) })
	})
}

func TestTheWaitForAShortCampaignEndsSoonAfterIt(t *testing.T) {
	t.Parallel()
	playOnSmallCluster(t, 1, 1, 1, func(s *simulation, task *world.Task, c *client) {
		job := encode("job", 1)
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: job})
		wait := c.start(wire.Request{Op: wire.OpWait, Space: s.space, Pattern: job}, forever)
		task.Sleep(10*time.Millisecond, 10*time.Millisecond)
		s.require(wait.open(), "the wait ended before its job", s.openCalls)
		c.must(task, wire.Request{Op: wire.OpIn, Pattern: job})
		if reply := wait.wait(task); reply.Code != "" || s.Now()-wait.began > 50*time.Millisecond {
			s.Failf("the wait was answered with %q after %v", reply.Code, s.Now()-wait.began)
		}
	})
}

// leaver counts the workers that have heard of their campaign's end.
type leaver struct{ left *int }

func (l leaver) Reply(_ *wire.Request, reply *wire.Reply) {
	if reply.Final() && reply.Code == "" {
		*l.left++
	}
}

func TestAWholeFleetHearsOfItsCampaignsEndWithinASecond(t *testing.T) {
	t.Parallel()
	playOnSmallCluster(t, 1, 1, 1, func(s *simulation, task *world.Task, c *client) {
		const workers = 6000
		job, v, left := encode("job", 1), s.servers[0], 0
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: job})
		for i := range uint64(workers) {
			wait := &wire.Request{Op: wire.OpWait, Space: s.space, Seq: 1, Pattern: job}
			if i%2 == 0 {
				wait.Judging = &wire.Judging{HasClaimed: true}
			}
			v.Life().Post(func() {
				worker, _ := v.node.Gateway().Connect(leaver{&left}, &wire.Hello{Version: wire.Version, Client: 1000 + i})
				worker.Handle(v.node.Gateway().Prepare(wait, v.node.Cluster().View()))
			})
		}
		task.Sleep(2*time.Second, 2*time.Second)
		s.require(left == 0, "a wait ended before its job", s.openCalls)
		c.must(task, wire.Request{Op: wire.OpIn, Pattern: job})
		if !task.Await(time.Second, func() bool { return left == workers }) {
			s.Failf("only %d of %d workers have heard", left, workers)
		}
	})
}

func TestEveryNodeOfARingServes(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 5, replicas: 3, shards: 32, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		s.space = 1
		task.Sleep(5*time.Second, 5*time.Second)
		var workers []*client
		var claims []wire.ClaimID
		for i := range 20 {
			c, job := s.newClientAt(s.servers[i%5]), encode(i, "job")
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: job})
			claim := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: job, Lease: &wire.Lease{Millis: 1000}}).Claims[0]
			workers, claims = append(workers, c), append(claims, claim)
		}
		for i, v := range s.servers {
			s.Net.Split([]*world.Machine{v.Machine}, []*world.Machine{s.servers[(i+2)%5].Machine})
		}
		task.Sleep(15*time.Second, 15*time.Second)
		for i, c := range workers {
			for _, request := range []wire.Request{
				{Op: wire.OpRdp, Space: 1, Pattern: encode(tuple.Any, "absent")}, {Op: wire.OpFinish, Space: 1, Claim: &claims[i]},
			} {
				call := c.start(request, forever)
				s.require(task.Await(5*time.Second, func() bool { return !call.open() }), "a request is stuck", s.openCalls)
				if call.reply.Code != "" {
					s.unexpected("a request in the ring", call.reply)
				}
			}
		}
	})
	require.NoError(t, err)
}

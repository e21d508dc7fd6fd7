package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestShardsWithAMajorityServeWhileOthersAreDown(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			report, err := perform(seed, nil, (*simulation).playOutage)
			require.NoError(t, err)
			require.Positive(t, report.Counts["loops sent elsewhere"])
			require.Positive(t, report.Counts["requests asked for again"])
		})
	}
}

func TestAnOlderLibraryWaitsForTheShardOfItsResults(t *testing.T) {
	t.Parallel()
	_, err := perform(0, nil, func(s *simulation, t *world.Task) {
		o, operator := s.newOutage(t)
		heal := o.begin()
		c := s.newClientAt(o.gateway)
		c.cannotResend = true
		c.reconnect()
		finishes := o.pileUpFinishes(c)
		o.waiting = append(o.waiting, c.start(wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("k", o.down[0], true)}, forever))
		state := encode("k", o.down[0], 1)
		set := wire.Update{Kind: wire.Set, Pattern: encode("k", o.down[0], tuple.Int), Operand: state, Initial: state}
		o.waiting = append(o.waiting, c.start(wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{set}}, forever))
		t.Sleep(2*time.Second, 2*time.Second)
		backlog := o.gateway.node.Gateway().Backlog
		s.require(backlog() >= heavyBytes, "nothing bounds the finishes past the share", s.openCalls)
		heal()
		o.requireResults(operator, finishes)
		s.require(backlog() == 0, "answered finishes still count as backlog", s.openCalls)
	})
	require.NoError(t, err)
}

func TestFewGroupsAreKeptForAShardThatIsDown(t *testing.T) {
	t.Parallel()
	for _, cannotResend := range []bool{false, true} {
		_, err := perform(0, nil, func(s *simulation, t *world.Task) {
			const groups = 100
			o, operator := s.newOutage(t)
			heal := o.begin()
			c, last := s.newClientAt(o.gateway), encode("k", o.up[0], "last")
			c.cannotResend = cannotResend
			c.reconnect()
			for range groups {
				group := wire.Schedule{}.AppendGroup(nil, last, encode("k", o.down[0], "result", o.heavy()))
				o.waiting = append(o.waiting, c.start(wire.Request{Op: wire.OpOut, Space: s.space, Tuples: group}, forever))
				t.Sleep(100*time.Millisecond, 100*time.Millisecond)
			}
			logged := o.serve(s.newClientAt(o.gateway), wire.Request{Op: wire.OpCount, Pattern: last}).Delayed
			s.require(logged < groups/2, "nothing bounds an outbox", func() string { return fmt.Sprint(logged) })
			heal()
			o.requireResults(operator, groups)
			s.require(cannotResend || s.counts["requests asked for again"] > 0, "a gateway keeps any number of groups", s.openCalls)
		})
		require.NoError(t, err)
	}
}

func TestFewReportsAreKeptForTheShardOfALastJobThatIsDown(t *testing.T) {
	t.Parallel()
	_, err := perform(0, nil, func(s *simulation, t *world.Task) {
		const members = 100
		o, operator := s.newOutage(t)
		heal := o.begin()
		c, parent, last := s.newClientAt(o.gateway), encode("k", o.up[0], "parent"), encode("k", o.down[0], "result", []byte{})
		finish := func(pattern, effects []byte) *call {
			claim := o.serve(c, wire.Request{Op: wire.OpClaim, Pattern: pattern}).Claims[0]
			o.waiting = append(o.waiting, c.start(wire.Request{Op: wire.OpFinish, Space: s.space, Claim: &claim, Tuples: effects}, forever))
			t.Sleep(50*time.Millisecond, 50*time.Millisecond)
			return o.waiting[len(o.waiting)-1]
		}
		for range members / 25 {
			o.serve(c, wire.Request{Op: wire.OpOut, Tuples: parent})
			finish(parent, wire.Schedule{}.AppendGroup(nil, last, slices.Repeat(encode("k", o.up[0], o.heavy()), 25)))
		}
		member, answered := encode("k", o.up[0], tuple.Bytes), 0
		for ; answered < members; answered++ {
			if call := finish(member, nil); !t.Await(progressTime, func() bool { return !call.open() }) {
				break
			}
		}
		s.require(answered < members/2, "nothing bounds the reports", func() string { return fmt.Sprint(answered) })
		heal()
		s.mend(t)
		for range members - answered - 1 {
			finish(member, nil).wait(t)
		}
		o.serve(operator, wire.Request{Op: wire.OpWait, Pattern: member})
		o.requireResults(operator, members/25)
	})
	require.NoError(t, err)
}

// No node of one leader's shard reaches a node of the other's, and only a gateway reaches both.
func TestAFinishIsAnsweredIfItsGatewayReachesBothShards(t *testing.T) {
	t.Parallel()
	playLeaseScript(t, 1, func(l *leaseScript) {
		finish, thaw := l.stallFinish(wire.Lease{})
		for i, v := range l.servers[:3] {
			l.Net.Split([]*world.Machine{v.Machine}, []*world.Machine{l.servers[(i+1)%3].Machine})
		}
		l.pass(time.Second)
		thaw()
		l.require(l.task.Await(progressTime, func() bool { return !finish.open() }), "the finish is stuck", l.openCalls)
		results := l.worker.must(l.task, wire.Request{Op: wire.OpCount, Pattern: encode(tuple.String)}).Count
		if finish.reply.Code != "" || results != 1 {
			l.Failf("the finish ended with %q and left %d results", finish.reply.Code, results)
		}
	})
}

// heavyBytes is the size of which a hundred writes fill every window and share of a simulated node.
const heavyBytes = 100 << 10

// outage is a time in which some shards have no majority. The others must serve all the while.
type outage struct {
	s       *simulation
	t       *world.Task
	gateway *server
	// up and down are keys whose bags are on shards with and without a majority.
	up, down []int
	// waiting are the writes that need a shard which is down.
	waiting []*call
}

func (s *simulation) newOutage(t *world.Task) (_ *outage, operator *client) {
	s.shape = shape{nodes: 5, gateways: 1, replicas: 3, shards: 16, logBytes: 64 << 20, rebuildAfter: time.Hour}
	s.startServers()
	s.mend(t)
	t.Sleep(5*time.Second, 5*time.Second) // the replicas spread
	operator = s.newClient()
	s.space = operator.createSpace(t, admin.Space{Name: "keyed", Keys: map[string]int{"job": 1, "k": 1}}).ID
	var jobs []byte
	for number := range 8000 {
		jobs = append(jobs, encode("job", number)...)
	}
	o := &outage{s: s, t: t}
	o.serve(operator, wire.Request{Op: wire.OpOut, Tuples: jobs})
	return o, operator
}

// playOutage asks for progress before the cluster is healed.
func (s *simulation) playOutage(t *world.Task) {
	o, operator := s.newOutage(t)
	heal := o.begin()
	o.tour()
	finishes := o.pileUpFinishes(s.newClientAt(o.gateway))
	o.requireService()
	o.pileUpUpdates()
	o.requireService()
	t.Sleep(10*time.Second, 10*time.Second) // longer than the maximum age of the finished jobs
	heal()
	o.requireResults(operator, finishes)
}

func (o *outage) requireResults(operator *client, finishes int) {
	s, t := o.s, o.t
	for _, call := range o.waiting {
		s.require(t.Await(mendTime, func() bool { return !call.open() }), "a write is stuck after an outage", s.openCalls)
		if call.reply.Code != "" {
			s.unexpected("a write that waited for an outage's end", call.reply)
		}
	}
	results := o.serve(operator, wire.Request{Op: wire.OpCount, Pattern: encode("k", o.down[0], "result", tuple.Bytes)}).Count
	s.require(results == uint64(finishes), "results were lost or doubled", func() string { return fmt.Sprint(results, " of ", finishes) })
}

// begin stops two of the five nodes, and finds out which shards that leaves.
func (o *outage) begin() (heal func()) {
	s := o.s
	for {
		servers := slices.DeleteFunc(s.shuffledServers(), func(v *server) bool { return v.gatewayOnly })
		o.gateway = world.Pick(s.World, servers[2], s.servers[5])
		heal = s.stopSomehow(servers[:2])
		o.t.Sleep(3*time.Second, 3*time.Second)
		var probes []*call
		c := s.newClientAt(o.gateway)
		for key := range 60 {
			probes = append(probes, c.start(wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: encode("k", key)}, 2*time.Second))
		}
		o.up, o.down = nil, nil
		for key, probe := range probes {
			if probe.wait(o.t).Code == "" {
				o.up = append(o.up, key)
			} else {
				o.down = append(o.down, key)
			}
		}
		if len(o.down) > 0 && len(o.up) > 0 {
			return heal
		}
		heal()
		s.mend(o.t)
	}
}

func (s *simulation) stopSomehow(victims []*server) (heal func()) {
	if s.Chance(0.5) {
		return s.Net.Isolate(victims[0].Machine, victims[1].Machine)
	}
	for _, v := range victims {
		v.Kill()
	}
	return func() {
		for _, v := range victims {
			v.start()
		}
	}
}

// serve makes a request that needs only shards with a majority.
func (o *outage) serve(c *client, request wire.Request) *wire.Reply {
	s := o.s
	request.Space = s.space
	call := c.start(request, forever)
	s.require(o.t.Await(progressTime, func() bool { return !call.open() }), "a shard with a majority does not serve", func() string { return describe(&request) })
	if call.reply.Code != "" {
		s.unexpected("a request for a shard with a majority", call.reply)
	}
	return call.reply
}

// tour is a loop that works ahead, and follows every hint.
func (o *outage) tour() {
	c := o.s.newClientAt(o.gateway)
	request := wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int), Lease: &wire.Lease{Ahead: true}}
	reply := o.serve(c, request)
	request.Op, request.Shard, request.Max = wire.OpSettle, reply.Claims[0].Shard, 1
	for range 2500 {
		if len(reply.Claims) > 0 {
			request.Groups = []wire.Group{{Ending: wire.EndReturn, Claims: []uint64{reply.Claims[0].Secret}}}
		}
		if hint := reply.Hint; hint != nil && hint.Shard != request.Shard {
			o.s.counts["loops sent elsewhere"]++
			request.Shard, request.Groups = hint.Shard, nil
		}
		request.Space = o.s.space
		call := c.start(request, progressTime)
		o.s.After(progressTime, func() { o.s.require(!call.open(), "a loop was sent to a shard that is down", o.s.openCalls) })
		reply, request.Groups = call.wait(o.t), nil
	}
}

func (o *outage) heavy() []byte {
	bytes := make([]byte, heavyBytes)
	for i := range bytes {
		bytes[i] = byte(o.s.Rand.Uint32())
	}
	return bytes
}

// pileUpFinishes has jobs of a healthy shard write their results to one that is down, at once and then one by one.
func (o *outage) pileUpFinishes(c *client) (finishes int) {
	job := encode("k", o.up[0], "job")
	for _, burst := range []int{100, 1, 1, 1} {
		o.serve(c, wire.Request{Op: wire.OpOut, Tuples: slices.Repeat(job, burst)})
		lease := &wire.Lease{MaxAgeMillis: 8000, Tries: 1}
		for _, claim := range o.serve(c, wire.Request{Op: wire.OpClaim, Pattern: job, Max: uint32(burst), Lease: lease}).Claims {
			finish := wire.Request{Op: wire.OpFinish, Space: o.s.space, Claim: &claim, Tuples: encode("k", o.down[0], "result", o.heavy())}
			o.waiting = append(o.waiting, c.start(finish, forever))
			finishes++
		}
		o.t.Sleep(time.Second, time.Second)
	}
	return finishes
}

// pileUpUpdates sends more than a node has room for. Only a client that cannot send them again is turned away.
func (o *outage) pileUpUpdates() {
	s := o.s
	set := func() wire.Request {
		state := encode("k", o.down[0], o.heavy())
		update := wire.Update{Kind: wire.Set, Pattern: encode("k", o.down[0], tuple.Bytes), Operand: state, Initial: state}
		return wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{update}}
	}
	library, plain := s.newClientAt(o.gateway), s.newClientAt(o.gateway)
	plain.cannotResend, plain.servesHTTP = true, true
	plain.reconnect()
	for range 30 {
		out := wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("k", o.down[0], true)}
		o.waiting = append(o.waiting, library.start(set(), forever), library.start(out, forever))
		o.t.Sleep(100*time.Millisecond, 100*time.Millisecond)
	}
	last := plain.start(set(), forever)
	s.require(o.t.Await(progressTime, func() bool { return !last.open() }), "a node keeps any number of updates", s.openCalls)
	if last.reply.Code != string(errcode.OutcomeUnknown) {
		s.unexpected("an update that there is no room for", last.reply)
	}
}

// requireService writes and takes on the shards with a majority, through the node at which the other writes wait.
func (o *outage) requireService() {
	c := o.s.newClientAt(o.gateway)
	for _, key := range o.up[:min(len(o.up), 8)] {
		o.serve(c, wire.Request{Op: wire.OpOut, Tuples: encode("k", key, "probe", o.heavy())})
		o.serve(c, wire.Request{Op: wire.OpIn, Pattern: encode("k", key, "probe", tuple.Bytes)})
	}
	backlog := o.gateway.node.Gateway().Backlog()
	o.s.require(backlog < heavyBytes, "writes that wait for a shard that is down count as backlog", func() string { return fmt.Sprint(backlog) })
}

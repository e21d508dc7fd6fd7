package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// recallTime is how long a leader and then a gateway may take to notice that a stock is wanted.
const recallTime = 300 * time.Millisecond

// keepingLoop stands for a loop with one unstarted job.
type keepingLoop struct {
	*client
	renewal wire.Request
	recalls int
}

// keepAJob claims ahead until its node renews the stock.
func (s *simulation) keepAJob(task *world.Task, at *server) *keepingLoop {
	l := &keepingLoop{client: s.newClientAt(at)}
	l.onRecall = func() { l.recalls++ }
	jobs := encode("job", tuple.Int)
	shard := l.must(task, wire.Request{Op: wire.OpClaim, Pattern: jobs}).Claims[0].Shard
	l.renewal = wire.Request{Op: wire.OpSettle, Shard: shard, Pattern: jobs, Stock: 1}
	ask := l.renewal
	ask.Max, ask.Lease = 1, &wire.Lease{Ahead: true}
	for tries := 0; !l.must(task, ask).Renewed; tries++ {
		s.require(tries < 5, "no stock was renewed", s.openCalls)
		task.Sleep(recallTime, recallTime)
	}
	return l
}

// stockBag founds a cluster whose jobs are on one shard, or on all.
func (s *simulation) stockBag(task *world.Task, isKeyed bool, jobs int) (operator *client) {
	if operator = s.stockKeyedBag(task, 4, jobs); !isKeyed {
		s.space = 1
		var batch []byte
		for number := range jobs {
			batch = append(batch, encode("job", number)...)
		}
		operator.must(task, wire.Request{Op: wire.OpOut, Tuples: batch})
	}
	return operator
}

func addUrgentJob(task *world.Task, c *client) {
	c.must(task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{Priority: 1}.Before(encode("job", -1))})
}

func TestAStockIsRecalledOnceItIsWanted(t *testing.T) {
	t.Parallel()
	jobs := encode("job", tuple.Int)
	for cause, want := range map[string]func(*world.Task, *client){
		"no job is free": func(task *world.Task, c *client) {
			for c.must(task, wire.Request{Op: wire.OpInp, Pattern: jobs, Max: 1000}).Count > 0 {
			}
		},
		"a job is urgent": addUrgentJob,
		"a tag is required": func(task *world.Task, c *client) {
			c.must(task, wire.Request{Op: wire.OpSetBag, Pattern: jobs, Body: []byte(`{"require_tag":"new"}`)})
		},
		"the bag is paused": func(task *world.Task, c *client) {
			name := map[bool]string{true: "default", false: "keyed"}[c.s.space == 1]
			if reply := c.set(task, pauseSetting(admin.Pause, name, jobs)); reply.Code != "" {
				c.s.unexpected("a pause", reply)
			}
		},
	} {
		for _, isKeyed := range []bool{false, true} {
			if isKeyed && cause == "a tag is required" { // A keyed bag has no settings.
				continue
			}
			for _, failsOver := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, keyed %v, failover %v", cause, isKeyed, failsOver), func(t *testing.T) {
					t.Parallel()
					_, err := perform(1, nil, func(s *simulation, task *world.Task) {
						operator := s.stockBag(task, isKeyed, 400)
						l := s.keepAJob(task, s.servers[0])
						if failsOver {
							l = s.outliveALeader(task, l)
						}
						for range 5 {
							reply := l.must(task, l.renewal)
							s.require(reply.Renewed && reply.Count == 0 && l.recalls == 0, "a stock that nobody wants was not just renewed", s.openCalls)
							task.Sleep(time.Second, time.Second)
						}
						want(task, operator)
						s.require(task.Await(recallTime, func() bool { return l.recalls == 1 }), "the stock was not recalled", s.openCalls)
						s.require(!l.must(task, l.renewal).Renewed, "a recalled stock was renewed", s.openCalls)
					})
					require.NoError(t, err)
				})
			}
		}
	}
}

// outliveALeader returns a loop whose node has seen the leader of its shard die.
func (s *simulation) outliveALeader(task *world.Task, l *keepingLoop) *keepingLoop {
	for i := 1; ; i++ {
		leader, _ := l.only.node.Cluster().Leader(l.renewal.Shard)
		for _, v := range s.servers {
			if v != l.only && v.node.Cluster().Self() == leader {
				v.PowerOff()
				l.must(task, l.renewal)
				return l
			}
		}
		// A narrow bag has one leader, so another node is far from it. In a keyed one, the loop asks on the next shard.
		if s.space == 1 {
			l = s.keepAJob(task, s.servers[i%len(s.servers)])
			continue
		}
		l.renewal.Shard = (l.renewal.Shard + 1) % uint32(s.shape.shards)
		ask := l.renewal
		ask.Max = 1
		l.must(task, ask)
	}
}

func TestOneUrgentJobRecallsFewStocks(t *testing.T) {
	t.Parallel()
	var recalls int
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		operator := s.stockBag(task, false, 1000)
		var loops []*keepingLoop
		for range 30 {
			loops = append(loops, s.keepAJob(task, s.servers[0]))
		}
		addUrgentJob(task, operator)
		task.Sleep(recallTime, recallTime)
		operator.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int)})
		task.Sleep(time.Second, time.Second)
		for _, l := range loops {
			recalls += l.recalls
		}
	})
	require.NoError(t, err)
	require.Positive(t, recalls)
	require.LessOrEqual(t, recalls, 5)
}

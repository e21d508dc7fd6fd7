package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/node"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const dataDir, memoryDir = "/node", "/memory"

// shape is the cluster that a run starts with.
type shape struct {
	nodes, gateways, replicas, shards int
	memoryBytes                       int64
	logBytes                          int64
	rebuildAfter                      time.Duration
	keyed                             bool
}

// server is one machine and the node on it.
type server struct {
	*world.Machine
	s           *simulation
	node        *node.Node
	gatewayOnly bool
	id          cluster.NodeID

	// outages counts the faults that keep it stopped.
	outages int
	// leaving servers are being removed, and gone ones never start again.
	leaving, gone bool
	// harmed is set once its disk has been tampered with. No other node may change its identity.
	harmed bool
	// Of a lost disk: mayBeOlder is set until the node has started afresh, and restored if it is a copy.
	mayBeOlder, restored bool
	backup               *vfs.MemFS
	// formerAddrs are where it was before it moved.
	formerAddrs []string
	// usurper is set if it started at the address that another server had just left.
	usurper bool
	// copyOf is the member whose folder it runs a copy of, if it does.
	copyOf cluster.NodeID
	// checkedNode and checkedChanges say how far checkCopies has followed its memberships.
	checkedNode    *node.Node
	checkedChanges uint64

	probation probation
}

// found starts the cluster, in some runs under faults.
func (s *simulation) found(t *world.Task) {
	replicas := world.Pick(s.World, 1, 3, 3, 3, 3, 3, 3, 5, 5)
	s.shape = shape{
		replicas: replicas, nodes: replicas + world.Pick(s.World, 0, 0, 1, 2), gateways: world.Pick(s.World, 0, 0, 1),
		shards: world.Pick(s.World, 1, 2, 4, 4, 8, 16), keyed: s.Chance(0.5),
		logBytes:     world.Pick[int64](s.World, 16<<10, 64<<10, 1<<20),
		rebuildAfter: world.Pick(s.World, 500*time.Millisecond, 3*time.Second, time.Minute),
	}
	if s.isWide() {
		s.shape.shards, s.shape.keyed = max(s.shape.shards, 3), false
	}
	s.startServers()
	if s.Chance(0.2) {
		s.strike(t, time.Second, passingFaults)
	}
	s.mend(t)
}

func (s *simulation) startServers() {
	s.Logf("shape %+v", s.shape)
	for i := range s.shape.nodes + s.shape.gateways {
		s.addServer(i >= s.shape.nodes)
	}
	for _, server := range s.servers {
		s.After(s.Between(0, 300*time.Millisecond), server.start)
	}
}

func (s *simulation) newAddr() string {
	s.counts["addresses"]++
	return fmt.Sprintf("n%d:7400", s.counts["addresses"])
}

func (s *simulation) addServer(gatewayOnly bool) *server {
	v := &server{Machine: s.AddMachine(s.newAddr()), s: s, gatewayOnly: gatewayOnly}
	v.Open, v.Ended = v.open, v.ended
	v.TicksAtOnce = func() int {
		if v.node.Cluster().Quiet() && v.node.Gateway().Stats.Clients == 0 {
			return cluster.QuietTicks
		}
		return 1
	}
	s.servers = append(s.servers, v)
	return v
}

func (v *server) open(e env.Env) (world.Process, error) {
	s := v.s
	config := node.Config{
		Dir: dataDir, MemoryDir: memoryDir, Addr: v.Addr(), GatewayOnly: v.gatewayOnly,
		PlaceOf: func(dir string) string { return dir }, // Simulated disks are copied block by block.
		Join:    []string{world.Anyone},                 // the others may all have moved by the time they are needed
		Found:   v == s.servers[0], Shards: s.shape.shards, Replicas: s.shape.replicas,
		MemoryBytes: cmp.Or(s.shape.memoryBytes, 16<<20), LogBytes: s.shape.logBytes, RebuildAfter: s.shape.rebuildAfter, Log: s.Logger(v.Addr()),
	}
	if s.supports != nil {
		config.Supports = s.supports(v)
	}
	for _, other := range s.servers {
		if !other.gone {
			config.Join = append(config.Join, other.Addr())
		}
	}
	n, err := node.Open(e, config)
	if err != nil {
		return nil, err
	}
	n.WatchEntries(v.checkSpans)
	n.ApplyFollowersOffLoop(s.appliesOffLoop || threshold.Small && slices.Index(s.servers, v)%2 == 0)
	v.countStats()
	if id := n.Cluster().Self(); v.id != 0 && id != v.id {
		s.counts["new identities"]++
		s.require(v.harmed, "a node with a sound disk gave up its data", v.Addr)
		v.mayBeOlder = v.mayBeOlder && v.restored // A copy may be of an earlier identity.
	}
	v.node, v.id = n, n.Cluster().Self()
	e.(*world.Life).OnEnd(func(bool) { v.countStats() })
	return n, nil
}

// countStats adds to the report what the node has done in this life, once.
func (v *server) countStats() {
	if v.node == nil {
		return
	}
	stats := v.node.Cluster().Stats()
	v.s.counts["elections"] += int(stats.Elections)
	v.s.counts["snapshots"] += int(stats.SnapshotsReceived)
	v.s.counts["checkpoints"] += int(stats.Consensus.Checkpoints)
	v.s.counts["entries off the loop"] += int(v.node.Stats().Shards.OffLoop)
	v.node = nil
}

// ended is the supervisor of a node that stopped by itself.
func (v *server) ended(err error) {
	s := v.s
	s.Logf("%s stopped: %v", v.Addr(), err)
	switch {
	case v.leaving && strings.Contains(err.Error(), "was removed"):
		v.gone = true
	case v.restored && slices.Contains(s.removedIDs, catalog.MemberName(uint64(v.id))) && strings.Contains(err.Error(), "was removed"):
		v.Disk.Wipe() // as the message says
		s.After(s.Between(0, 200*time.Millisecond), v.start)
	case slices.Contains(s.twins, v) && slices.Contains(s.usurped, v.id) && strings.Contains(err.Error(), "taken this one's place"):
		v.gone = true // A copy is replaced along with its original.
	case slices.Contains(s.twins, v) && slices.Contains(s.removedCopies, v.id) && strings.Contains(err.Error(), "was removed"):
		v.gone = true // It is a copy of a copy that had started afresh.
	case errors.Is(err, cluster.ErrRestart), errors.Is(err, syscall.ENOSPC):
		s.After(s.Between(0, 200*time.Millisecond), v.start)
	default:
		s.Failf("%s stopped: %v", v.Addr(), err)
	}
}

func (v *server) start() {
	if v.outages == 0 && !v.gone {
		v.Start()
	}
}

// members are the servers that are meant to stay.
func (s *simulation) members() []*server {
	return slices.DeleteFunc(slices.Clone(s.servers), func(v *server) bool { return v.leaving || v.gone })
}

func (s *simulation) shuffledServers() []*server {
	servers := slices.Clone(s.servers)
	s.Rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

var errNoAnswer = errcode.New(errcode.Unavailable, "the node did not answer")

// admin runs an administrative command on the node itself.
func (v *server) admin(t *world.Task, command string, request, reply any) error {
	life, n := v.Life(), v.node
	if life == nil {
		return errNoAnswer
	}
	body, _ := json.Marshal(request) // plain data
	answered, outcome := false, error(errNoAnswer)
	life.Post(func() {
		n.Cluster().Admin(command, body, func(body []byte, err error) {
			answered, outcome = true, err
			if err == nil && reply != nil {
				outcome = json.Unmarshal(body, reply)
			}
		})
	})
	t.Await(10*time.Second, func() bool { return answered || v.Life() != life })
	return outcome
}

// ask reports whether admin succeeded.
func (v *server) ask(t *world.Task, command string, request, reply any) bool {
	return v.admin(t, command, request, reply) == nil
}

// whole reports whether every member is ready and the status has nothing to remark on but slow nodes.
func (s *simulation) whole(t *world.Task, status *admin.Status) bool {
	members := s.members()
	*status = (admin.Status{})
	if !slices.ContainsFunc(s.shuffledServers(), func(v *server) bool { return v.ask(t, admin.GetStatus, nil, status) }) {
		return false
	}
	unready := func(v *server) bool { return !v.gone && (v.leaving || v.node == nil || !v.node.Cluster().Ready()) }
	unsound := func(n admin.NodeStatus) bool { return !n.Up || n.State != "active" && n.State != "gateway" }
	partial := func(shard admin.ShardStatus) bool {
		return len(shard.Replicas) != s.shape.replicas || len(shard.Learners) > 0
	}
	return remarksOnlyOnSlowNodes(status) && len(status.Nodes) == len(members) && !slices.ContainsFunc(s.servers, unready) &&
		!slices.ContainsFunc(status.Nodes, unsound) && !slices.ContainsFunc(status.Shards, partial)
}

// mend waits until the cluster has been whole for a moment, with no slow node. Only a probation may outlast mendTime.
func (s *simulation) mend(t *world.Task) {
	s.Logf("healed")
	const operatorsDelay, steadyTime = 4 * time.Second, 500 * time.Millisecond
	var status admin.Status
	healedAt := s.Now()
	nextVisit, troubledAt, brokenAt := healedAt+operatorsDelay, healedAt, healedAt
	isMended := func() bool {
		if !s.whole(t, &status) {
			brokenAt = s.Now()
		} else if len(status.Advice) == 0 {
			return s.Now()-troubledAt >= steadyTime
		}
		if len(s.nemesis.lost) > 0 && s.Now() >= nextVisit {
			nextVisit = s.Now() + operatorsDelay
			s.followAdvice(t, &status)
		}
		troubledAt = s.Now()
		return false
	}
	mended := t.Await(mendTime, isMended)
	if left := healedAt + s.longestProbation() + progressTime - s.Now(); !mended && left > 0 {
		mended = t.Await(left, isMended) && brokenAt+steadyTime <= healedAt+mendTime
	}
	s.require(mended, "the cluster did not mend", func() string { return fmt.Sprintf("%+v", status) })
	s.nemesis, s.spans.isRecovering = nemesis{}, false
}

// followAdvice is the operator, who is needed only after a disk was lost: to vouch for the
// sound ones after a power cut, to confirm that it was restored, and to remove a lost node if it is listed under an old address.
func (s *simulation) followAdvice(t *world.Task, status *admin.Status) {
	for _, v := range s.nemesis.lost {
		if v.mayBeOlder && strings.Contains(strings.Join(status.Advice, ""), "node catch-up "+v.Addr()+"`") {
			s.counts["restores confirmed"]++
			v.ask(t, admin.CatchUpNode, nil, nil)
		}
	}
	if s.nemesis.cutPower && strings.Contains(strings.Join(status.Advice, ""), "node vouch") {
		s.vouch(t, strings.Join(status.Advice, ""))
	}
	for _, listed := range status.Nodes {
		if slices.ContainsFunc(s.nemesis.lost, func(v *server) bool { return slices.Contains(v.formerAddrs, listed.Addr) }) {
			s.removedIDs = append(s.removedIDs, listed.ID)
			world.Pick(s.World, s.members()...).ask(t, admin.RemoveNode, admin.NodeRef{Addr: listed.Addr}, nil)
		}
	}
}

// vouch gives the operator's word for the sound disks. Once that has twice been in vain, it first stops the nodes that the advice names.
func (s *simulation) vouch(t *world.Task, advice string) {
	s.counts["vouches"]++
	s.nemesis.vouches++
	_, named, _ := strings.Cut(advice, "the longest log may be on ")
	named, _, _ = strings.Cut(named, "which cannot lead")
	for _, v := range s.nemesis.lost {
		if s.nemesis.vouches > 2 && strings.Contains(named, v.Addr()) {
			s.counts["old disks stopped for a vouch"]++
			v.Kill()
			defer v.start()
			t.Sleep(time.Second, time.Second)
		}
	}
	for _, v := range s.servers {
		if !v.lost() || !v.mayBeOlder {
			v.ask(t, admin.VouchNode, nil, nil)
		}
	}
}

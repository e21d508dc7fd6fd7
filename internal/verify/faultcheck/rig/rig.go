// Package rig runs a cluster of node processes on this machine and does things to it.
// Each host has a loopback address of its own, which needs Linux.
package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Config describes a cluster.
type Config struct {
	// Binary is a build of internal/verify/faultcheck/faultnode.
	Binary string
	// Dir is absolute, and gets each node's folders and log.
	Dir                     string
	Nodes, Shards, Replicas int
	// Args are further flags for every node.
	Args []string
	// SmallThresholds sends little data down the paths that are meant for much; see package threshold.
	SmallThresholds bool
	// RestlessSpans has bags widen and narrow by themselves all the time.
	RestlessSpans bool
	// Seed decides the faults, but not how they interleave with the load.
	Seed uint64
	// Hold is how long a fault usually lasts.
	Hold time.Duration
}

// Rig is a running cluster. One goroutine drives it. Its methods report trouble to
// the verdict, and return early once its context has ended.
type Rig struct {
	Config
	*verdict.Verdict
	Network *network.Network
	// Members are the nodes that should be in the cluster.
	Members []*Node

	ctx    context.Context
	stalls *verdict.Stalls
	random *rand.Rand
	subnet subnet
	// hosts has one more than there are members, for nodes that join or move, and then those that only growAndShrink uses.
	hosts   []*host
	clients []netip.Addr
	made    []*Node
}

// host is a place for a node: it listens at one address, and is reached at another
// through the network's proxy.
type host struct {
	ip                 netip.Addr
	listen, advertised string
}

// Start returns a cluster that is whole.
func Start(ctx context.Context, c Config, v *verdict.Verdict, stalls *verdict.Stalls) (*Rig, error) {
	r := &Rig{Config: c, Verdict: v, Network: network.New(), ctx: ctx, stalls: stalls, random: rand.New(rand.NewPCG(c.Seed, 0))}
	var err error
	// A random start keeps a rig away from the last connections of one that has just ended.
	if r.subnet, err = reserveSubnet(rand.IntN(subnets)); err != nil {
		return nil, err
	}
	ip := r.subnet.host
	r.clients = []netip.Addr{ip(201), ip(202), netip.MustParseAddr("127.0.0.1")} // the last is the worker processes'
	for i := range c.Nodes + addedNodes {
		h := &host{ip: ip(1 + i), listen: netip.AddrPortFrom(ip(1+i), listenPort).String()}
		if h.advertised, err = r.Network.Proxy(h.ip, h.listen); err != nil {
			r.Close()
			return nil, err
		}
		r.hosts = append(r.hosts, h)
	}
	for _, h := range r.hosts[:c.Nodes] {
		r.Members = append(r.Members, r.newNode(h))
	}
	r.Members[0].Start("--found", "--shards", strconv.Itoa(c.Shards), "--replicas", strconv.Itoa(c.Replicas))
	for _, n := range r.Members[1:] {
		n.Start()
	}
	if !r.AwaitWhole() {
		r.Close()
		return nil, fmt.Errorf("the cluster did not form; see the logs in %s", c.Dir)
	}
	return r, nil
}

// Close kills the nodes.
func (r *Rig) Close() {
	for _, n := range r.made {
		n.Kill()
	}
	r.Network.Close()
	r.subnet.release()
}

// Addrs returns every address that a node has or may keep. Clients learn of any other from the cluster.
func (r *Rig) Addrs() (addrs []string) {
	for _, h := range r.hosts[:r.Nodes+1] {
		addrs = append(addrs, h.advertised)
	}
	return addrs
}

// Dial connects from one of two client hosts.
func (r *Rig) Dial(ctx context.Context, client int, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(r.clients[client%2], 0))}
	return dialer.DialContext(ctx, "tcp", addr)
}

// Clients returns the hosts that clients connect from.
func (r *Rig) Clients() []netip.Addr { return r.clients }

// Hosts returns the nodes' hosts.
func Hosts(nodes ...*Node) (ips []netip.Addr) {
	for _, n := range nodes {
		ips = append(ips, n.host.ip)
	}
	return ips
}

// Others returns the members that are not among nodes.
func (r *Rig) Others(nodes ...*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(r.Members), func(n *Node) bool { return slices.Contains(nodes, n) })
}

// At returns the member with this address, or nil.
func (r *Rig) At(addr string) *Node {
	if i := slices.IndexFunc(r.Members, func(n *Node) bool { return n.Addr() == addr }); i >= 0 {
		return r.Members[i]
	}
	return nil
}

func (r *Rig) spareHost() *host {
	return r.hosts[slices.IndexFunc(r.hosts, func(h *host) bool { return r.At(h.advertised) == nil })]
}

func (r *Rig) shuffled() []*Node {
	nodes := slices.Clone(r.Members)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (r *Rig) check(err error) {
	if err != nil && r.ctx.Err() == nil {
		r.Violate(verdict.Checked, "the rig failed: %v", err)
	}
}

func (r *Rig) sleep(d time.Duration) {
	select {
	case <-r.ctx.Done():
	case <-time.After(d):
	}
}

// repairBound is how long a repair or a change of members may take.
const repairBound = 90 * time.Second

// await polls until lacking returns nil.
func (r *Rig) await(what string, lacking func() error) bool {
	for deadline := r.Now() + repairBound; r.ctx.Err() == nil; r.sleep(100 * time.Millisecond) {
		err := lacking()
		if err == nil {
			return true
		}
		if r.Now() > deadline {
			r.Violate(verdict.Repairs, "waited %v for %s: %v", repairBound, what, err)
			break
		}
	}
	return false
}

// AwaitWhole waits until every member says that each shard has all its replicas, on
// members that are up and vouched for. Only then may another disk be lost.
func (r *Rig) AwaitWhole() bool {
	return r.await("the cluster to be whole", func() error {
		for _, n := range r.Members {
			if err := r.whole(n); err != nil {
				return fmt.Errorf("%v says: %w", n, err)
			}
		}
		for _, n := range r.Members {
			n.isRestored.Store(false)
		}
		return nil
	})
}

func (r *Rig) whole(asked *Node) error {
	status, err := asked.Status()
	if err != nil {
		return err
	}
	advice := strings.Join(status.Advice, " ")
	for _, n := range r.Members {
		if n.isRestored.Load() && strings.Contains(advice, "node catch-up "+n.Addr()+"`") {
			r.Logf("confirming that the folder of %v was restored: %v", n, n.Admin(admin.CatchUpNode, nil))
		}
	}
	if len(status.Nodes) != len(r.Members) || len(status.Shards) != r.Shards {
		return fmt.Errorf("there are %d shards, and the nodes are %+v. %s", len(status.Shards), status.Nodes, advice)
	}
	for _, n := range status.Nodes {
		if member := r.At(n.Addr); member == nil || member.PID() != n.PID || !n.Up || n.State != "active" || n.DiskFull {
			return fmt.Errorf("a node is %+v. %s", n, advice)
		}
	}
	for _, shard := range status.Shards {
		distinct := slices.Compact(slices.Sorted(slices.Values(shard.Replicas)))
		elsewhere := slices.ContainsFunc(distinct, func(addr string) bool { return r.At(addr) == nil })
		if shard.Leader == "" || len(shard.Replicas) != r.Replicas || len(distinct) != r.Replicas || elsewhere || len(shard.Learners) > 0 {
			return fmt.Errorf("a shard is %+v. %s", shard, advice)
		}
	}
	return nil
}

// replicasOn counts the shards that have a replica at addr, as asked sees it.
func replicasOn(asked *Node, addr string) (count int, err error) {
	status, err := asked.Status()
	for _, shard := range status.Shards {
		if slices.Contains(shard.Replicas, addr) {
			count++
		}
	}
	return count, err
}

// ask runs do on a connection to n that no fault of the network touches.
func (n *Node) ask(do func(context.Context, *shardline.Client) error) error {
	ctx, cancel := context.WithTimeout(n.rig.ctx, verdict.Bound)
	defer cancel()
	c, err := shardline.Connect(ctx, []string{n.host.listen}, shardline.WithFixedAddrs())
	if err != nil {
		return err
	}
	defer func() { _ = c.Close() }()
	return do(ctx, c)
}

// Status is the cluster as n sees it.
func (n *Node) Status() (status shardline.Status, err error) {
	err = n.ask(func(ctx context.Context, c *shardline.Client) (err error) {
		status, err = c.Status(ctx)
		return err
	})
	return status, err
}

// Bags is what the shards' leaders tell n.
func (n *Node) Bags() (bags shardline.Bags, err error) {
	err = n.ask(func(ctx context.Context, c *shardline.Client) (err error) {
		bags, err = c.Bags(ctx)
		return err
	})
	return bags, err
}

// Admin sends n a command.
func (n *Node) Admin(command string, body any) error {
	return n.ask(func(ctx context.Context, c *shardline.Client) error { return c.Admin(ctx, command, body, nil) })
}

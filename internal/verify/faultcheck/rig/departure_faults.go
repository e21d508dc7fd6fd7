package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/operator"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// operator runs the code of the node commands through n, and gives up after timeout.
func (n *Node) operator(timeout time.Duration) operator.Operator {
	r := n.rig
	deadline := r.Now() + timeout
	return operator.Operator{
		Ask: func(command string, request, reply any) error {
			return n.ask(func(ctx context.Context, c *shardline.Client) error { return c.Admin(ctx, command, request, reply) })
		},
		Pause: func(admin.Member) error {
			r.sleep(20 * time.Millisecond)
			if r.Now() > deadline {
				return context.DeadlineExceeded
			}
			return r.ctx.Err()
		},
	}
}

// hastyOperators retires two nodes at once if two can be spared, while copies are slow. Each
// operator tries drain and remove in turn, and switches the machine off as soon as one succeeds.
func hastyOperators(r *Rig, nodes []*Node) {
	leaving, asked := nodes[:min(2, 1+len(nodes)-r.Replicas)], nodes[len(nodes)-1]
	r.add()
	r.Mend()
	for _, n := range r.Members {
		n.Set(Conditions{Disk: disk.Condition{SyncDelay: 30 * time.Millisecond}})
	}
	var operators sync.WaitGroup
	for _, n := range leaving {
		n.mayExit.Store(true)
		operators.Go(func() { r.switchOffWhenTold(asked, n) })
	}
	operators.Wait()
	r.Members = r.Others(leaving...)
	for _, n := range leaving {
		r.check(os.RemoveAll(n.path("")))
		r.await(fmt.Sprint("the removal of ", n), func() error { return asked.operator(0).Remove(n.Addr()) })
	}
	if len(r.Members) < len(nodes) {
		r.add()
	}
}

func (r *Rig) switchOffWhenTold(asked, n *Node) {
	commands, tries := []func(operator.Operator, string) error{operator.Operator.Drain, operator.Operator.Remove}, 0
	told := r.await(fmt.Sprint("word that it is safe to switch off ", n), func() error {
		tries++
		return commands[(tries-1)%2](asked.operator(rand.N(100*time.Millisecond)), n.Addr())
	})
	n.Kill()
	r.stalls.Disturb()
	status, err := asked.Status()
	r.check(err)
	for _, shard := range status.Shards {
		if told && shard.Leader != "" && slices.Contains(shard.Replicas, n.Addr()) {
			r.Violate(verdict.CopiesKept, "command %d said that %v may be switched off, but a shard is %+v", tries, n, shard)
			return
		}
	}
}

// usurp moves a node, and lets an empty one join at its old address and hang before it has a
// copy of anything. The moved node has lost nothing, so every shard must get all its voters back.
func usurp(r *Rig, nodes []*Node) {
	// A copy takes several messages to the empty node, so it has none for two of these delays.
	const delay = 300 * time.Millisecond
	moved, asked := nodes[0], nodes[1]
	id, empty := r.byID(asked, moved).Node, r.newNode(moved.host)
	readdress(r, nodes)
	r.Members = append(r.Members, empty)
	r.Network.Set(Hosts(nodes...), Hosts(empty), network.State{Delay: delay})
	empty.Start()
	joinedAfter := r.Now()
	r.await(fmt.Sprint(empty, " to take its place"), func() error {
		var members []admin.Member
		began := r.Now()
		if err := asked.operator(0).Ask(admin.ListMembers, nil, &members); err != nil {
			return err
		}
		if slices.ContainsFunc(members, func(m admin.Member) bool { return m.ID == id && m.State == admin.Replaced }) {
			return nil
		}
		joinedAfter = began
		return fmt.Errorf("the members are %+v", members)
	})
	empty.Signal(syscall.SIGSTOP)
	hasNoCopy := r.Now()-joinedAfter < 2*delay
	r.stalls.Disturb()
	r.holdBriefly()
	moved.Start()
	if hasNoCopy {
		r.Add("empty nodes stopped before they had a copy", 1)
		r.requireAllVoters(asked)
	}
	r.Mend()
	r.remove(asked, empty, byAddr(empty), func() {})
}

func (r *Rig) requireAllVoters(asked *Node) {
	for deadline := r.Now() + 2*verdict.Bound; r.ctx.Err() == nil; r.sleep(100 * time.Millisecond) {
		status, err := asked.Status()
		short := slices.IndexFunc(status.Shards, func(s admin.ShardStatus) bool { return s.Leader == "" || len(s.Replicas) < r.Replicas })
		switch {
		case err == nil && short < 0:
			return
		case r.Now() < deadline:
		case err != nil:
			r.check(err)
			return
		default:
			r.Violate(verdict.CopiesKept, "no disk was lost, but a shard is %+v", status.Shards[short])
			return
		}
	}
}

package node

import (
	"bytes"
	"sync/atomic"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/topology"
)

// front is the half of a node that faces clients. It shares nothing with the other
// half, the back, but the catalog's immutable views and the mail that passes between
// them. So the two can take their turns at the same time.
type front struct {
	links    *link.Links
	gateway  *gateway.Gateway
	balancer *gateway.Balancer
	// cluster belongs to the back. Only View, Unheard and AreOnlyBusy may be used from here.
	cluster *cluster.Cluster
	back    *back

	self    atomic.Uint64
	leaders map[uint32]cluster.NodeID
	// neighbour is drawn anew whenever a shard is silent, which is when a relay may be needed.
	neighbour atomic.Uint64
	// holdup is what the back has last been told.
	holdup cluster.Holdup
	mailbox
}

// flush reports whether it has more to do, and whether it has mailed the back.
func (f *front) flush() (more, mailed bool) {
	f.open()
	more = f.gateway.Flush()
	f.links.Flush()
	return more, f.passTo(&f.back.mailbox)
}

func (f *front) tick() {
	f.links.Tick()
	f.gateway.Tick()
	f.balancer.Tick(f.reportCensus)
	f.reportHoldup()
}

func (f *front) leaderChanged(shard uint32, leader cluster.NodeID) {
	f.leaders[shard] = leader
	f.links.LeaderChanged(shard)
}

// The rest stands in for the cluster, as a link.Router and a gateway.Cluster.

func (f *front) View() *topology.View { return f.cluster.View() }
func (f *front) Self() cluster.NodeID { return cluster.NodeID(f.self.Load()) }

func (f *front) Leader(shard uint32) (cluster.NodeID, bool) {
	return f.leaders[shard], f.leaders[shard] != 0
}

func (f *front) AreOnlyBusy() bool { return f.cluster.Peers().AreOnlyBusy() }

func (f *front) Unheard() map[cluster.NodeID]string { return f.cluster.Peers().Unheard() }

func (f *front) Neighbour() cluster.NodeID { return cluster.NodeID(f.neighbour.Load()) }

func (f *front) Refresh(shard uint32) {
	f.post(func() {
		f.cluster.Refresh(shard)
		f.neighbour.Store(uint64(f.cluster.Neighbour()))
	})
}

func (f *front) Send(to cluster.NodeID, head, tail []byte) {
	if to == f.Self() { // The leader keeps these bytes, so a packet's memory would never be recycled.
		batch := bytes.Join([][]byte{head, tail}, nil)
		f.post(func() { f.back.links.Receive(to, batch) })
		return
	}
	packet := cluster.NewPacket(head, tail)
	f.post(func() {
		link.AddAttestation(packet.Payload(), f.cluster.AttestTerm)
		f.cluster.SendPacket(to, packet)
	})
}

func (f *front) Sync(done func(error)) {
	f.post(func() {
		f.cluster.Sync(func(err error) { f.back.post(func() { done(err) }) })
	})
}

func (f *front) Admin(command string, body []byte, done func([]byte, error)) {
	f.post(func() {
		f.cluster.Admin(command, body, func(reply []byte, err error) { f.back.post(func() { done(reply, err) }) })
	})
}

// frontEnv gives the front a source of chance of its own.
type frontEnv struct {
	env.Env
	random func() uint64
}

func (e frontEnv) Random() uint64 { return e.random() }

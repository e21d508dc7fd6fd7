package cluster

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// This file says which shards lack room, and measures them for placement. disk.go watches the node's own disk.

const (
	sizesGap = 5 * time.Second
	// sizeStep is what sizes are rounded up to, so that none is zero.
	sizeStep = 1 << 20
)

// dueSizes returns the led groups that should be measured now, without their sizes.
func (c *Cluster) dueSizes() (sizes []groupSize) {
	for _, r := range c.replicas.led {
		if r.bytes == 0 || c.awake-r.sizedAt >= sizesGap {
			sizes = append(sizes, groupSize{Group: r.group})
		}
	}
	return sizes
}

// measureSizes blocks.
func (c *Cluster) measureSizes(sizes []groupSize) {
	for i := range sizes {
		sizes[i].Bytes = (c.engine.GroupBytes(sizes[i].Group)/sizeStep + 1) * sizeStep
	}
}

func (c *Cluster) noteSizes(sizes []groupSize) {
	for _, size := range sizes {
		if at, ok := c.ledIndex(size.Group); ok {
			c.replicas.led[at].bytes, c.replicas.led[at].sizedAt = size.Bytes, c.awake
		}
	}
}

func (c *Cluster) ledSizes() (sizes []groupSize) {
	for _, r := range c.replicas.led {
		if r.bytes > 0 {
			sizes = append(sizes, groupSize{r.group, r.bytes})
		}
	}
	return sizes
}

// DiskFull reports whether some live replica of a shard led here is near a full disk.
func (c *Cluster) DiskFull(shard uint32) bool {
	return c.disk.full || c.hasFullHolder(shard, func(*liveness.Peer) bool { return true })
}

// OutOfRoom reports whether some live replica of a shard led here is in the last bytes of its disk. A follower
// that went on past them could write no checkpoint, and so would never apply the entries that free its disk.
func (c *Cluster) OutOfRoom(shard uint32) bool {
	return c.engine.OutOfRoom() || c.hasFullHolder(shard, c.peers.SaysOutOfRoom)
}

// MajorityOutOfRoom reports whether a shard led here has no majority without the replicas that are in the last bytes of their disks.
func (c *Cluster) MajorityOutOfRoom(shard uint32) bool {
	if !c.OutOfRoom(shard) {
		return false
	}
	voters, withRoom := c.state.Groups[shard].Settled.Replicas, 0
	for _, voter := range voters {
		if c.isUpWithRoom(NodeID(voter.Node)) {
			withRoom++
		}
	}
	return withRoom <= len(voters)/2
}

func (c *Cluster) isUpWithRoom(node NodeID) bool {
	if node == c.me.ID {
		return !c.engine.OutOfRoom()
	}
	p := c.peers.Find(node)
	return p != nil && !p.Down && !c.peers.SaysOutOfRoom(p)
}

// hasFullHolder counts a replica that is moving away too, since it stores all that is written until it has left.
// Only one that an operator has sent away holds nothing up.
func (c *Cluster) hasFullHolder(shard uint32, test func(*liveness.Peer) bool) bool {
	if !c.peers.AnyDiskFull() {
		return false
	}
	isFull := func(id uint64) bool {
		p := c.peers.Find(NodeID(id))
		return p != nil && p.Watched && p.DiskFull && !p.Down && test(p)
	}
	group := &c.state.Groups[shard]
	return slices.ContainsFunc(group.Voters, isFull) || slices.ContainsFunc(group.Leaving, func(id uint64) bool {
		member := c.state.Member(id)
		return member != nil && member.State == catalog.Active && isFull(id)
	})
}

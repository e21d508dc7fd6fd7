package cluster

import (
	"fmt"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const catalogRecord = "catalog"

// catalogReplica is the state machine of the catalog's group.
type catalogReplica struct {
	c     *Cluster
	shard *store.Shard
	group consensus.Group
	// state is nil until the first entry, and may lag behind the node's copy.
	state             *catalog.State
	unsaved           bool
	catalogLeadership *catalogLeadership
}

func openCatalogReplica(c *Cluster, shard *store.Shard, group consensus.Group) *catalogReplica {
	k := &catalogReplica{c: c, shard: shard, group: group}
	if encoded, ok := shard.Get(0, catalogRecord); ok {
		state, err := catalog.Decode(encoded)
		if err != nil {
			c.condemn(fmt.Errorf("reading the catalog's replica: %w", err))
			return k
		}
		k.state = state
		c.advance(state, nil)
	}
	return k
}

// catalogLeadership returns the leader's duties, if this node leads the catalog.
func (c *Cluster) catalogLeadership() *catalogLeadership {
	if c.catalogReplica == nil {
		return nil
	}
	return c.catalogReplica.catalogLeadership
}

func (k *catalogReplica) Apply(index uint64, data []byte) {
	var entry catalog.Entry
	if _, err := entry.UnmarshalMsg(data); err != nil {
		k.c.condemn(fmt.Errorf("reading the catalog's log: %w", err))
	}
	if k.c.err != nil {
		return
	}
	if entry.Successor != nil {
		k.succeed(index, entry.Successor)
		return
	}
	if k.state == nil {
		k.state = entry.Genesis
	}
	var results []catalog.Result
	k.state, results = k.state.Apply(entry.Changes)
	k.unsaved = true
	k.c.advance(k.state, [][]byte{data})
	if k.catalogLeadership != nil {
		k.catalogLeadership.applied(results)
	}
}

// succeed applies the entry with which release 0.3 ended the log after an accepted loss. Only the first such entry counts.
func (k *catalogReplica) succeed(index uint64, first *catalog.State) {
	if k.state == nil || catalog.Base(k.state.Version) == catalog.Base(index) {
		k.state, k.unsaved = first, true
		k.c.advance(first, nil)
	}
}

// propose offers one entry. Until there has been one, the node's copy can only be
// the first version, and the entry carries it.
func (k *catalogReplica) propose(changes []catalog.Change) bool {
	entry := catalog.Entry{Changes: changes}
	if k.state == nil {
		if status, _ := k.c.host.Status(k.c.state.OwnGroup()); catalog.Base(status.Index) != catalog.Base(k.c.state.Version) {
			return false // The copy is of another generation.
		}
		entry.Genesis = k.c.state
	}
	return k.group.Propose(wire.Append(nil, &entry))
}

func (k *catalogReplica) Save() {
	if k.unsaved {
		k.unsaved = false
		k.shard.Put(0, catalogRecord, wire.Append(nil, k.state))
	}
}

func (k *catalogReplica) Lead(term uint64)        { k.catalogLeadership = newCatalogLeadership(k, term) }
func (k *catalogReplica) Follow()                 { k.catalogLeadership = nil }
func (k *catalogReplica) Confirmed(ticket uint64) { k.catalogLeadership.confirmed(ticket) }

func (k *catalogReplica) Close() {
	if k.c.catalogReplica == k {
		k.c.catalogReplica = nil
	}
}

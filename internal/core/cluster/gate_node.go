package cluster

import (
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// gateNode is the Cluster as an identity.Node.
type gateNode struct{ *Cluster }

func (n gateNode) Awake() time.Duration     { return n.awake }
func (n gateNode) Host() *consensus.Host    { return n.host }
func (n gateNode) Version() uint32          { return n.version() }
func (n gateNode) Supports() uint32         { return n.supports() }
func (n gateNode) Catalog() *catalog.State  { return n.state }
func (n gateNode) EncodedCatalog() []byte   { return n.encodedState() }
func (n gateNode) InTouch() bool            { return !n.outOfTouch() }
func (n gateNode) InTouchAt() time.Duration { return max(n.copy.freshAt, n.joinedAt) }
func (n gateNode) Saving() bool             { return n.copy.saving }
func (n gateNode) Stop(err error)           { n.err = err }
func (n gateNode) Condemn(cause error)      { n.condemn(cause) }

func (n gateNode) StopServing() {
	for _, r := range n.replicas.led {
		r.stopServing()
	}
}

func (n gateNode) SendCatalog(addr string, to NodeID) {
	if n.mayPassOn() {
		n.gate.SendAt(addr, to, env.Fast, wire.Append(n.gate.Seal(envelope.News, to, 0), n.newsSince(0)))
	}
}

func (n gateNode) MissesReports(id NodeID) bool {
	catalogLeadership := n.catalogLeadership()
	return catalogLeadership != nil && !catalogLeadership.isUp(id)
}

func (n gateNode) Save(me folder.Identity, state []byte, done func(error)) {
	n.copy.saving = true
	var err error
	n.env.Go(func() {
		if state != nil {
			err = n.folder.WriteCatalog(state)
		}
		if err == nil {
			err = n.folder.WriteIdentity(me)
		}
	}, func() {
		n.copy.saving = false
		done(err)
	})
}

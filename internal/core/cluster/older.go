package cluster

import (
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A disk that is proved older catches up, at an operator's word if only a minority has the newer history. But it may be the
// original, and its peers clones that a rehearsal has used. So it first keeps what it has, as a folder from which an operator
// can recover. The cluster matters more than that copy, so a failure to make it, or a lack of room, gives it up.

type olderCopy struct {
	// catalog is the one that the node started with. News from the clone may come before the proof.
	catalog *catalog.State
	// tried is set if this process began by making a copy.
	tried bool
}

// beginOlderCopy reports whether the node must start again to make the copy. It blocks, since the node is about to stop.
func (c *Cluster) beginOlderCopy() bool {
	if c.older.tried || c.disk.yielded || c.older.catalog == nil || !c.me.MayRepair() || c.me.GatewayOnly {
		return false
	}
	c.older.tried = true
	err := c.folder.BeginOlderCopy(wire.Append(nil, c.older.catalog))
	if err != nil {
		c.log.Warn("cannot keep a copy of this node's older data", "error", err)
	}
	return err == nil
}

func (c *Cluster) finishOlderCopy(state *catalog.State) {
	path, err := c.folder.FinishOlderCopy(c.me)
	c.older = olderCopy{catalog: state, tried: path != "" || err != nil}
	if err != nil {
		c.log.Warn("cannot keep a copy of this node's older data", "error", err)
	} else if path != "" {
		c.log.Warn("this node's disk is older than one that has run in its place, so it keeps a copy before it catches up; "+
			"delete that unless the other was a rehearsal's clone", "dir", path)
	}
}

// yieldOlderCopies is called off the loop.
func (c *Cluster) yieldOlderCopies() (deleted []string, err error) {
	if deleted, err = c.folder.OlderCopies(); err != nil {
		return nil, err
	}
	return deleted, c.folder.RemoveOlderCopies(deleted)
}

// allowCatchingUp takes an operator's word that this node's disk was restored.
func (c *Cluster) allowCatchingUp() error {
	switch d := c.host.Dispute(); {
	case c.halted() != nil:
		return errcode.New(errcode.Invalid, "%s", c.halted().Message)
	case d != nil && d.Older != c.me.ID:
		return errcode.New(errcode.Invalid, "%s", c.dispute())
	case c.host.KnownOlder() == 0:
		return errcode.New(errcode.Invalid, "nothing shows that this node's disk is out of date; `shardline status` names the node whose disk is")
	}
	c.log.Warn("an operator said that this node's disk was restored, so it catches up")
	c.host.CatchUp()
	return nil
}

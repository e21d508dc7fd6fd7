package consensus

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
)

// A cut is this node's share of one instant of the whole cluster. Its caller takes
// every leading node through three steps, and starts each only when all have done the
// one before:
//
//  1. PrepareCut lets the running checkpoint end and puts off the next, so that the
//     pause below never waits for a disk.
//  2. Freeze stops the leaders from applying. They go on proposing and replicating.
//  3. Capture has a checkpoint take the frozen state, and lets them apply again at once.
//
// Between the last Freeze and the first Capture lies an instant at which every leader was
// frozen. All that a shard has ever told a client or another shard came from its
// leader's applied state, so those states together are the cluster at that instant,
// unless some shard already had a newer leader. Each leader rules that out afterwards,
// by committing an entry that it proposed after Capture: a majority was then still in
// its term. That entry has the cut's mark (cut_marks.go).
const (
	preparedTicks = 300
	// frozenTicks is the longest that a caller that has died can hold clients up, unless it had asked for slack.
	frozenTicks   = 20
	capturedTicks = 1000
)

// Errors of a cut. Another may succeed.
var (
	errCutOver    = errors.New("the node's turn in the backup ran out")
	errCutDeposed = errors.New("a shard's leader changed")
	errCutUnsaved = errors.New("the node cannot write a checkpoint")
)

type cutStage uint8

const (
	preparing cutStage = iota
	prepared
	frozen
	capturing // still frozen
	saving
	confirming
)

// Cut is a cut in progress. A Host has at most one.
type Cut struct {
	host     *Host
	stage    cutStage
	deadline int
	parts    []cutPart
	mark     CutMark
	// done waits for the end of the present step, if it is not nil.
	done func(error)
}

type cutPart struct {
	leader *leadership
	// index is the last entry applied at Freeze, and proof the one proposed after Capture, or zero until then.
	index, proof uint64
	exporter     *store.Exporter
}

// PrepareCut starts a cut, and calls done from Flush. It gives ErrBusy if there is one already.
func (h *Host) PrepareCut(done func(error)) (*Cut, error) {
	if h.cut != nil {
		return nil, ErrBusy
	}
	h.cut = &Cut{host: h, deadline: h.ticks + preparedTicks, done: done}
	return h.cut, nil
}

// Freeze holds the groups below end that this node leads, and returns them in order. A caller that is far away gets some slack.
func (c *Cut) Freeze(end uint32, slack time.Duration) (groups []uint32, err error) {
	h := c.host
	if h.cut != c || c.stage != prepared {
		return nil, errCutOver
	}
	c.stage, c.deadline = frozen, h.ticks+frozenTicks+int(slack/env.TickInterval)
	for _, r := range h.inOrder() {
		if r.group < end && r.leads() {
			r.frozen = true
			c.parts, groups = append(c.parts, cutPart{leader: r.leadership, index: r.applied.index}), append(groups, r.group)
		}
	}
	return groups, nil
}

// Capture ends the freeze, and gives done the frozen states by group. The caller closes them.
// The mark must be zero while some node has a version that does not know marks.
func (c *Cut) Capture(mark CutMark, done func(map[uint32]*store.Exporter, error)) {
	if c.host.cut != c || c.stage != frozen {
		done(nil, errCutOver)
		return
	}
	c.stage, c.mark = capturing, mark
	c.done = func(err error) {
		exporters := map[uint32]*store.Exporter{}
		for _, part := range c.parts {
			exporters[part.leader.r.group] = part.exporter
		}
		done(exporters, err)
	}
}

// Abort ends the cut, unless it has ended.
func (c *Cut) Abort() {
	if c.host.cut == c {
		c.end(errCutOver)
	}
}

func (c *Cut) end(err error) {
	c.thaw()
	c.host.cut = nil
	if err != nil {
		for _, part := range c.parts {
			if part.exporter != nil {
				c.host.env.Go(part.exporter.Close, func() {})
			}
		}
		c.parts = nil
	}
	c.report(err)
}

func (c *Cut) report(err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(err)
	}
}

func (c *Cut) thaw() {
	for _, part := range c.parts {
		part.leader.r.frozen = false
		part.leader.r.wantApply()
	}
}

// timesCheckpoints reports whether the cut decides when a checkpoint is due. A store
// that must save before it can go on is not made to wait.
func (c *Cut) timesCheckpoints() bool {
	return c != nil && (c.stage == capturing || c.stage < capturing && !c.host.engine.Backlogged())
}

// advanceCut is the cut's part of a Flush. It comes before any other checkpoint can begin.
func (h *Host) advanceCut() {
	if h.cut == nil {
		return
	}
	if ended, err := h.cut.advance(); ended || err != nil {
		h.cut.end(err)
	}
}

func (c *Cut) advance() (ended bool, err error) {
	h := c.host
	for _, part := range c.parts {
		if part.leader.r.leadership != part.leader {
			return false, errCutDeposed
		}
	}
	if h.ticks >= c.deadline {
		return false, errCutOver
	}
	if c.stage == preparing && !h.checkpoints.running {
		c.stage = prepared
		c.report(nil)
	}
	if c.stage == capturing && !h.checkpoints.running {
		h.checkpointIfDue()
		c.stage, c.deadline = saving, h.ticks+capturedTicks
		c.thaw()
	}
	if c.stage == saving && !h.checkpoints.running {
		c.stage, err = confirming, c.pin()
	}
	return c.stage >= saving && c.proven() && c.stage == confirming, err
}

func (c *Cut) pin() (err error) {
	for i := range c.parts {
		part := &c.parts[i]
		r := part.leader.r
		if r.saved.Applied != part.index {
			return errCutUnsaved
		}
		if part.exporter, err = r.shard.Export(); err != nil {
			return fmt.Errorf("export group %d: %w", r.group, err)
		}
	}
	return nil
}

// proven reports whether every leader has applied its proof, and has them propose it. A busy Machine would leave that no room.
func (c *Cut) proven() bool {
	all := true
	for i := range c.parts {
		part := &c.parts[i]
		r := part.leader.r
		if part.proof == 0 && r.proposeAtAnyLoad(c.mark.entry()) {
			r.advance()
			part.proof = r.log.lastIndex()
		}
		all = all && r.leadership == part.leader && part.proof > 0 && r.applied.index >= part.proof
	}
	return all
}

// CannotSave reports that the last checkpoint failed. Until one works, this node's share of a cut fails too.
func (h *Host) CannotSave() bool { return h.checkpoints.failing }

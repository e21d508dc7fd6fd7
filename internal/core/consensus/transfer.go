package consensus

const (
	transferTicks = 25
	// outrunTicks is how long a follower must keep up, and be ahead of a leader with
	// a stuck disk, to take over. Nodes that share one disk stall together, and then stay put.
	outrunTicks = 5
)

type transfer struct {
	// to is the replica that is to take over, or zero.
	to            uint64
	ticks, outrun int
}

// Transfer starts handing leadership to node's voter, which must have caught up,
// or to the best such voter if node is zero. It gives up after half a second.
func (h *Host) Transfer(group uint32, node NodeID) error {
	l, err := h.leadershipOf(group)
	if err != nil || node == h.config.Self {
		return err
	}
	target := l.bestSuccessor(l.caughtUp)
	if node != 0 {
		member, ok := l.r.members.On(node)
		if !ok || member.Learner {
			return ErrNotMember
		}
		target = l.follower(member.ID)
	}
	switch {
	case l.transfer.to != 0 && (node == 0 || l.transfer.to == target.ID):
		return nil
	case l.busy():
		return ErrBusy
	case target == nil || !l.caughtUp(target):
		return ErrBehind
	}
	l.startTransfer(target)
	return nil
}

func (h *Host) leadershipOf(group uint32) (*leadership, error) {
	r := h.replicas[group]
	if r == nil {
		return nil, ErrNotLeader
	}
	r.advance()
	if r.leadership == nil {
		return nil, ErrNotLeader
	}
	return r.leadership, nil
}

func (l *leadership) bestSuccessor(fit func(*follower) bool) (best *follower) {
	for _, f := range l.followers {
		if f.Learner || !fit(f) {
			continue
		}
		if best == nil || f.match > best.match || f.match == best.match && l.r.rank(f.ID) > l.r.rank(best.ID) {
			best = f
		}
	}
	return best
}

func (l *leadership) startTransfer(to *follower) {
	l.transfer = transfer{to: to.ID}
	l.r.host.stats.Transfers++
	l.r.raft.TransferLeader(to.ID)
	l.r.touch()
	l.r.keepTicking()
}

// tickTransfer gives up a slow transfer, or starts one if this node's disk is stuck.
func (l *leadership) tickTransfer() {
	r, t := l.r, &l.transfer
	if t.to != 0 {
		t.ticks++
		if t.ticks >= transferTicks {
			*t = transfer{}
			r.raft.TransferLeader(r.id) // This cancels it.
			r.touch()
		}
		return
	}
	var successor *follower
	if r.host.stuckNow() {
		successor = l.bestSuccessor(func(f *follower) bool {
			keepsUp := l.answers(f) && f.match >= max(l.lasts[0], l.commits[0])
			return keepsUp && (f.match > r.stable || f.applied > r.applied.index)
		})
	}
	if successor == nil {
		t.outrun = 0
	} else if t.outrun++; t.outrun >= outrunTicks {
		l.startTransfer(successor)
	}
}

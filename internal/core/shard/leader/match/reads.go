package match

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (l *Leader) acceptRead(c *Call, asked *command.Read) {
	if c.IfNone = asked.IfNone; c.IfNone == command.Wait {
		c.Ticket.Await(c)
	}
	l.Confirm(&c.Call)
}

func (l *Leader) acceptWatch(c *Call, asked *command.Watch) {
	c.inProgress = asked.InProgress
	c.Ticket.Await(c)
	if asked.Marked && !l.markLasts(c) {
		c.Become(&command.Mark{Query: c.Query, Token: l.Env.Random() | 1})
		l.Propose(&c.Call)
	} else {
		l.Confirm(&c.Call)
	}
}

// markApplied goes on with the Watch that logged a Mark. That entry has confirmed the leader.
func (l *Leader) markApplied(c *Call, _ command.Outcome) {
	c.Become(&command.Watch{Query: c.Query, InProgress: c.inProgress})
	l.ServeConfirmed(&c.Call)
}

// answerRead gives a Read or Watch of c.group the outcome that it has at this instant.
func (c *Call) answerRead(outcome command.Outcome) {
	answer := command.Answer{Outcome: outcome}
	if read, ok := c.Command.(*command.Read); ok && read.WantVersion {
		answer.Versions = []command.BagVersion{c.leader.versionOf(c.group.Bag)}
	}
	c.Reply(&answer)
}

// lastRead holds until the next entry, so that a crowd's reads of one tuple share one copy.
type lastRead struct {
	group *group
	match []byte
}

func (l *Leader) serveRead(c *Call) {
	g := l.groupFor(c)
	c.group = g
	if l.lastRead.group == g {
		c.answerRead(found(l.lastRead.match))
		return
	}
	budget := l.BeginSearch()
	defer l.EndSearch(&budget)
	if match := g.present.FindAny(&g.Query, l.Store, &budget); match != nil {
		if !l.waiters.applying {
			l.lastRead = lastRead{g, match}
		}
		c.answerRead(found(match))
		return
	}
	if l.turnsAway(c) {
		return
	}
	c.park(c.readQueue())
	g.undecided = append(g.undecided, c)
	l.wake(g)
}

func found(match []byte) command.Outcome {
	return command.Outcome{Status: command.Done, Tuples: match, Count: 1}
}

func answerReads(queue *list.List, match []byte) {
	for queue.Len() > 0 {
		c := queue.Front().Value.(*Call)
		c.unpark()
		c.answerRead(found(match))
	}
}

// serveUndecided tells the calls that need to know that there is no match, or no
// free one. The group's takers have been served. If a search cannot end now, it returns that search's reader.
func (l *Leader) serveUndecided(g *group, budget *int) (unfinished *store.Reader) {
	g.undecided = slices.DeleteFunc(g.undecided, func(c *Call) bool {
		switch {
		case c.place == nil:
		case c.isQueued && l.isOutgrown(c):
			l.turnAway(c)
		case c.Kind == command.KindReserve:
			c.blocked = true
			c.Answer(command.Outcome{Status: command.Dry})
		case c.Kind == command.KindSettle:
			c.unpark()
			l.Propose(&c.Call)
		case c.IfNone == command.Once:
			l.closeWith(c, command.Missed)
		default:
			return false
		}
		return true
	})
	if len(g.undecided) == 0 {
		return nil
	}
	if match := g.present.FindAny(&g.Query, l.Store, budget); match != nil {
		// Probing takes are left: what they found is reserved, and may or may not be taken.
		answerReads(&g.readers, match)
		answerReads(&g.peekers, match)
		if g.takers.Len() > 0 && !g.isUnsure {
			g.isUnsure = true
			l.waiters.unsure = append(l.waiters.unsure, g)
		}
		g.undecided = slices.DeleteFunc(g.undecided, (*Call).reads)
		// They must not wait behind thousands of blocked takers, so the next free match is theirs.
		for _, c := range slices.Backward(g.undecided) {
			if c.place != nil {
				c.Arrival, c.lastInstant = 0, 0
				g.takers.MoveToFront(c.place)
			}
		}
		return nil
	}
	if !g.present.Exhausted() {
		return &g.present.Reader
	}
	unfinished = l.answerWaitsWithDelayed(g, budget)
	g.undecided = slices.DeleteFunc(g.undecided, func(c *Call) bool {
		stays := c.inProgress && unfinished != nil || c.place != nil && (l.awaitsShipment(c) || l.awaitsCreation(c))
		if c.place != nil && !stays {
			l.noMatch(c, budget)
		}
		return !stays
	})
	return unfinished
}

// recheckProbes wakes the probes that waited to see reserved tuples taken.
func (l *Leader) recheckProbes() {
	for _, g := range l.waiters.unsure {
		g.isUnsure = false
		l.wake(g)
	}
	l.waiters.unsure = nil
}

// noMatch acts on there being no match for c at this instant.
func (l *Leader) noMatch(c *Call, budget *int) {
	switch {
	case l.isOutgrown(c):
		l.turnAway(c)
	case c.Kind == command.KindTake:
		l.closeWith(c, command.None)
	case c.Kind == command.KindUpdate:
		c.unpark()
		c.Decision = l.pickNone(c.group)
		l.Propose(&c.Call)
	case c.IfNone == command.Probe:
		c.unpark()
		c.answerRead(command.Outcome{Status: command.None})
	case c.inProgress:
		l.checkProgress(c, budget)
	case c.Kind == command.KindWatch:
		l.tellDry(c)
	}
}

// tellDry tells a Watch that it has no match. It stays, to be answered by the next.
func (l *Leader) tellDry(c *Call) {
	var token uint64
	answer := command.Answer{Outcome: command.Outcome{Status: command.Dry}}
	if !c.isForJobs { // It sees fewer bags, so it must not confirm other watches.
		token, _ = l.Machine.Probes.MarkOf(&c.Query, l.Links.Clock.Now())
		answer.DryFrom, answer.NextEntry = l.Machine.Probes.DryEntries(c.Space, c.Area, c.group.Pattern)
	}
	c.watch = cmp.Or(token, l.Env.Random()|1)
	if c.inProgress {
		c.watch ^= waitTokenBit
	}
	if c.inProgress && c.Area == wire.Waiting {
		answer.Past = l.Machine.Past(c.Space, c.group.Pattern)
	}
	l.waiters.watches[c.watch] = standing{c.group.Pattern, l.waiters.watches[c.watch].calls + 1, c.inProgress && c.Area == wire.Waiting}
	answer.Token = c.watch
	c.Reply(&answer)
}

// refreshWatchesOnStepDown tells each open watch once more that it has had no match. The next leader, whose
// replica may be new, then has to check only the later entries for one.
func (l *Leader) refreshWatchesOnStepDown() {
	for place := l.waiters.all.Front(); place != nil && len(l.waiters.watches) > 0; place = place.Next() {
		g := place.Value.(*group)
		for reader := g.readers.Front(); reader != nil && len(g.undecided) == 0; reader = reader.Next() { // A search may yet answer them.
			if c := reader.Value.(*Call); c.watch != 0 && !c.isForJobs {
				c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: c.watch, DryFrom: 1, NextEntry: l.Machine.Probes.NextEntry()})
			}
		}
	}
}

// The watches of a pattern take their token from its mark, and any of them can then confirm the others. A delayed
// tuple answers only those of waits, so their token differs from the mark's in waitTokenBit.
const waitTokenBit = 2

// markLasts reports whether c's pattern has a mark that will stand for a while.
func (l *Leader) markLasts(c *Call) bool {
	_, lasts := l.Machine.Probes.MarkOf(&c.Query, l.Links.Clock.Now())
	return lasts
}

// recheck is round two of an open probe. Any match would have answered the watch and
// erased its mark, so if either is left, there has been none since it was told Dry.
func (l *Leader) recheck(c *Call, asked *command.Recheck) {
	if pattern := l.StandingWatch(asked.Token); pattern == nil || !l.needs.Rounds.DefersRecheck(&c.Call, pattern) {
		l.AnswerRecheck(c)
	}
}

// AnswerRecheck tells a probe whether its watch still stands.
func (l *Leader) AnswerRecheck(c *Call) {
	token, answer := c.Command.(*command.Recheck).Token, command.Answer{Outcome: command.Outcome{Status: command.Missed}}
	if l.StandingWatch(token) != nil {
		answer.Outcome.Status = command.None
	}
	if watch := l.waiters.watches[token]; watch.isForWait {
		answer.Lacks = uint8(l.lackOf(c.Space, watch.pattern))
	}
	c.Reply(&answer)
}

// StandingWatch returns the pattern of the watch or mark with this token, or nil if neither is left.
func (l *Leader) StandingWatch(token uint64) *tuple.Pattern {
	return cmp.Or(l.waiters.watches[token].pattern, l.Machine.Probes.Marked(token), l.Machine.Probes.Marked(token^waitTokenBit))
}

// BagVersions returns the version of each pattern's bag, by which a gateway checks its copies of reads.
func (l *Leader) BagVersions(space uint64, patterns [][]byte) []command.BagVersion {
	versions := make([]command.BagVersion, len(patterns))
	for i, pattern := range patterns {
		if !l.expectsMatch(space, pattern) { // Otherwise a copy of "none" must not be confirmed.
			versions[i] = l.versionOf(l.Machine.OnlyBag(space, pattern))
		}
	}
	return versions
}

func (l *Leader) acceptSeek(c *Call, asked *command.Seek) {
	c.Become(&asked.Watch)
	c.isSeek = true
	l.acceptWatch(c, &asked.Watch)
}

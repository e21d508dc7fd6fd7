package leader

import (
	"fmt"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/match"
)

// handler is how a leader treats one kind of command. Each function may be nil. The rows below are for
// the commands that cross several features. The others are in their features' own tables.
type handler struct {
	// describe sets what the call looks for, where its Request or Query does not say all.
	describe action
	// serve takes a call that has just arrived. If it is nil, only a leader may make the command.
	serve action
	// confirmed answers a call that has passed the read barrier.
	confirmed action
	// retried replaces confirmed for a logged command, which passes the barrier only to be given its recorded outcome.
	retried action
	// withdrawn precedes the Cancelled that replaces confirmed for a caller that has given up.
	withdrawn action
	// defers sees a call that is about to be logged, and reports whether it has taken the call over.
	defers func(*leader, *call) bool
	// reset clears what was decided for a call that has been applied, since it may be logged again.
	reset action
	// diskFull changes a call that is about to be logged while a disk of the shard is full.
	diskFull action
	// applied answers a logged call. If it is nil, the caller just gets the outcome.
	applied func(*leader, *call, result)
	traits  kernel.Traits
}

type action = func(*leader, *call)

// typed adapts an action that takes the call's command too.
func typed[C command.Command](f func(*leader, *call, C)) action {
	return func(l *leader, c *call) { f(l, c, c.Command.(C)) }
}

var handlers [command.Kinds]handler

// The table is filled here because its functions refer to it.
func init() {
	type l = *leader
	handlers = [command.Kinds]handler{
		// Writes
		command.KindOut: {serve: typed(l.serveOut), diskFull: typed(l.withholdOut), applied: l.outApplied, traits: kernel.WritesBags},
		command.KindUpdate: {
			describe: describing((*match.Call).DescribeUpdate), serve: typed(l.serveUpdate),
			diskFull: typed(l.withholdUpdate), defers: l.defersUpdate, reset: l.resetUpdate, traits: kernel.SearchesAgain | kernel.MayAwaitMatch,
		},
		command.KindInquire: {serve: l.confirm, confirmed: typed(l.answerInquiry), traits: kernel.OutlivesSpace},

		// Takes
		command.KindTake: {
			describe: describing((*match.Call).DescribeTake), serve: l.serveTake,
			diskFull: typed(l.withholdMove), retried: l.answerRetriedTake, applied: l.takeApplied, traits: kernel.SearchesAgain | kernel.MayAwaitMatch,
		},
		command.KindClose:       {serve: l.propose, diskFull: typed(l.withholdClose)},
		command.KindAcknowledge: {serve: l.serveAcknowledge},
		command.KindRequeue:     {serve: typed(l.serveRequeue)},

		// Second copies
		command.KindClaimCopy: {describe: typed(l.describeCopy), serve: typed(l.serveClaimCopy)},

		command.KindAdvance: {serve: l.propose, diskFull: typed(l.withholdAdvance)},

		command.KindCheckRoom: {serve: l.confirm, confirmed: l.checkRoom},
		command.KindFindNotes: {serve: l.confirm, confirmed: l.findNotes},
		command.KindRedirect:  {serve: l.propose, diskFull: l.withholdRedirect},

		command.KindBagVersions: {serve: l.confirm, confirmed: typed(l.answerVersions)},

		command.KindCheckLeader: {serve: l.confirm, confirmed: func(_ *leader, c *call) { c.Answer(command.Outcome{Status: command.Done}) }},

		// Finishes and their outboxes
		command.KindSettle: {
			describe: describing((*match.Call).DescribeSettle), serve: typed(l.serveSettle),
			diskFull: typed(l.withholdEffects), applied: l.settleApplied, traits: kernel.AwaitsReceipts,
		},
		command.KindDeliver: {serve: l.serveDeliver, applied: l.deliverApplied},
		command.KindStandby: {serve: typed(l.serveStandby)},

		// Moves
		command.KindStep:     {serve: typed(l.serveStep)},
		command.KindScout:    {serve: l.confirm, confirmed: typed(l.scout)},
		command.KindTurn:     {serve: l.grantTurn},
		command.KindShip:     {serve: typed(l.serveShip), traits: kernel.MayAwaitMatch},
		command.KindAbandon:  {serve: l.propose},
		command.KindArrivals: {serve: l.confirm, confirmed: l.awaitArrivals},

		// Updates of wide bags
		command.KindTry: {serve: l.serveTry, diskFull: l.noteDiskFull, applied: l.tryApplied},

		command.KindAwaitRuns: {serve: l.confirm, confirmed: l.serveAwaitRuns},

		// Quotas
		command.KindFindTake: {serve: l.confirm, confirmed: typed(l.findTake)},

		// Large values
		command.KindGetState: {serve: l.confirm, confirmed: typed(l.getState)},

		// Stages
		command.KindNoteStage:    {serve: typed(l.serveNoteStage)},
		command.KindAskStage:     {serve: l.confirm, confirmed: l.answerStage},
		command.KindFindOpenJobs: {serve: l.confirm, confirmed: l.findOpenJobs},

		// Upkeep
		command.KindDrop: {serve: typed(l.serveDrop), applied: l.dropApplied},
	}
	installFeatures()
}

// run does nothing if the action is nil.
func (l *leader) run(a action, c *call) {
	if a != nil {
		a(l, c)
	}
}

// describing adapts a method that sets what a call looks for.
func describing[C command.Command](f func(*match.Call, C)) action {
	return func(_ *leader, c *call) { f(&c.matching, c.Command.(C)) }
}

// install adds a feature's rows to the table. of returns a leader's instance of the feature.
func install[F any](rows kernel.Handlers[F], of func(*leader) F) {
	installRows(rows, func(l *leader, c *call) (F, *kernel.Call) { return of(l), &c.Call })
}

func installRows[F, C any](rows map[command.Kind]kernel.Handler[F, C], parts func(*leader, *call) (F, C)) {
	adapt := func(f func(F, C)) action {
		if f == nil {
			return nil
		}
		return func(l *leader, c *call) { f(parts(l, c)) }
	}
	for kind, row := range rows {
		h := &handlers[kind]
		if h.serve != nil || h.applied != nil {
			panic(fmt.Sprintf("command %d has two handlers", kind))
		}
		h.serve, h.confirmed, h.withdrawn, h.diskFull = adapt(row.Serve), adapt(row.Confirmed), adapt(row.Withdrawn), adapt(row.DiskFull)
		h.traits = row.Traits
		if row.Applied != nil {
			h.applied = func(l *leader, c *call, r result) {
				feature, call := parts(l, c)
				row.Applied(feature, call, r.outcome)
			}
		}
	}
}

// Package match finds tuples for takes, reads and updates, and keeps the calls that have to wait for one. It reserves
// what it finds, so that one tuple wakes one taker. Only the log decides who gets a tuple.
package match

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Leader is a term's waiters and reservations.
type Leader struct {
	*kernel.Term
	host  *Host
	needs Needs

	waiters      waiters
	reservations reservations
	preSearches  preSearches
	lastRead     lastRead
	urgencies    urgencies
	demand       demand
	progress     progress
	shipments    shipments
	expecting    expecting
	paused       search.Paused
	aside        []asideLead
	// earlyNotices are in the order of the log.
	earlyNotices []*earlyNotice

	// pickedBytes is this leader's part of what the budget counts as picked.
	pickedBytes      int
	inserts, wakeUps uint64
}

// Host is what the leaders of one node share. Its zero value is ready.
type Host struct {
	waiterBytes   int
	largePatterns map[patternID]*patternText
}

// WaiterBytes is the memory of the patterns and calls that wait.
func (h *Host) WaiterBytes() int { return h.waiterBytes }

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// LogTake proposes a Take that has picked so many bytes.
	LogTake func(c *kernel.Call, bytes int)
	// AfterBarrier is Confirm for a call whose answer needs a new proof that this leader leads.
	AfterBarrier func(*kernel.Call)
	// HasJustCommitted reports whether an offer may do without that proof.
	HasJustCommitted func() bool

	// MemoryBytes is the node's memory, and Leaders counts those that share it.
	MemoryBytes, Leaders func() int
	// HasRoomForStock reports whether workers may claim jobs that they cannot start yet.
	HasRoomForStock func() bool
	// WakeUps and Searches are the node's counters.
	WakeUps, Searches *uint64

	// PauseForSearch keeps a Settle's claims from running out while it waits for a search.
	PauseForSearch func(*kernel.Call)
	// SweepNow brings back the spared jobs that are wanted.
	SweepNow func()

	// AwaitDelivery answers a call once the messages in its outcome's receipts are stored.
	AwaitDelivery func(*kernel.Call, command.Outcome)
	// Send, LogArrivalsOn and Receiver are the outbox's, for the announcements of shipments.
	Send, LogArrivalsOn func(shard uint32)
	Receiver            func(shard uint32) kernel.Receiver

	Rounds Rounds
	Rates  Rates
}

// Rounds are the searches for the matches of pending updates. One that finds none may create a tuple,
// which counts as existing from the round's instant. So a call must not be told meanwhile that there is no match.
type Rounds interface {
	IsIdle() bool
	Instant() uint64
	MayCreate(space uint64, pattern *tuple.Pattern, instant uint64) bool
	NoteWaiters()
	DefersRecheck(*kernel.Call, *tuple.Pattern) bool
}

// New begins a term.
func New(term *kernel.Term, host *Host, needs Needs) Leader {
	return Leader{
		Term: term, host: host, needs: needs, waiters: newWaiters(), reservations: newReservations(), paused: search.Paused{},
		shipments: shipments{takes: map[uint64]*Call{}, abandoned: map[uint64]bool{}, repeats: repeats{firsts: map[attemptID]*Call{}}},
	}
}

// BeginApplying precedes each entry. Until EndApplying, no newcomer is served ahead of the waiters.
func (l *Leader) BeginApplying() { l.waiters.applying, l.lastRead = true, lastRead{} }

// EndApplying serves the waiters that the entry has woken.
func (l *Leader) EndApplying() {
	l.waiters.applying = false
	clear(l.waiters.fields[:cap(l.waiters.fields)]) // They may point into the entry.
	l.recheckProbes()
	l.serveAwake()
}

// Flush serves the waiters that this turn has woken.
func (l *Leader) Flush() {
	l.wakeExpectingIfStored()
	l.serveDueRepeats()
	l.serveAwake()
	l.servePreSearches()
}

// Tick ends old offers and unused groups.
func (l *Leader) Tick() {
	l.expireReservations()
	l.TakeUpLeads()
	l.dropIdleGroups()
}

// TickShipments runs the timers of the moves that leave this shard, and of those that it expects.
func (l *Leader) TickShipments() {
	l.tickShipments()
	l.tickExpecting()
}

// Stop is for the end of a term, while callers can still be told.
func (l *Leader) Stop() {
	l.withdrawReminders()
	l.countPicked(-l.pickedBytes)
	l.refreshWatchesOnStepDown()
}

// typed is kernel.Typed for this package's calls.
func typed[C command.Command](f func(*Leader, *Call, C)) func(*Leader, *Call) {
	return func(l *Leader, c *Call) { f(l, c, c.Command.(C)) }
}

// confirm serves a call that only waits for the read barrier.
func (l *Leader) confirm(c *Call) { l.Confirm(&c.Call) }

// Handlers serve the commands of this feature.
var Handlers = map[command.Kind]kernel.Handler[*Leader, *Call]{
	command.KindReserve:    {Serve: (*Leader).serveReserve, Confirmed: (*Leader).answerReserve, Withdrawn: (*Leader).withdrawOffer},
	command.KindQueue:      {Serve: (*Leader).serveQueue},
	command.KindDecline:    {Serve: typed((*Leader).serveDecline)},
	command.KindHome:       {Serve: (*Leader).confirm, Confirmed: typed((*Leader).answerHome)},
	command.KindRead:       {Serve: typed((*Leader).acceptRead), Confirmed: (*Leader).serveRead, Traits: kernel.IsUrgent},
	command.KindWatch:      {Serve: typed((*Leader).acceptWatch), Confirmed: (*Leader).serveRead, Traits: kernel.IsPoll},
	command.KindMark:       {Applied: (*Leader).markApplied},
	command.KindRecheck:    {Serve: (*Leader).confirm, Confirmed: typed((*Leader).recheck), Traits: kernel.IsPoll},
	command.KindHurry:      {Serve: (*Leader).serveHurry},
	command.KindStarved:    {Serve: (*Leader).serveStarved},
	command.KindSupply:     {Serve: (*Leader).serveUrgency},
	command.KindSeek:       {Serve: typed((*Leader).acceptSeek)},
	command.KindReserveJob: {Serve: typed((*Leader).serveReserveJob), Traits: kernel.MayAwaitMatch},
	command.KindWatchJobs:  {Serve: (*Leader).serveWatchJobs},
}

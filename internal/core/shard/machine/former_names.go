package machine

import (
	"iter"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/core/shard/machine/outbox"
	"github.com/shardline/shardline/internal/core/shard/machine/previews"
	"github.com/shardline/shardline/internal/core/shard/machine/replacements"
	"github.com/shardline/shardline/internal/core/shard/machine/spans"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These keep the former names until the leader has been split, and then go.

func (m *Machine) Accepts(c *command.Out) bool { return m.Spans.Accepts(c) }
func (m *Machine) AsRunning(receipt command.Receipt) outbox.Running {
	return m.Outboxes.AsRunning(receipt)
}
func (m *Machine) BeginEntry(index uint64)           { m.Probes.BeginEntry(index) }
func (m *Machine) BudgetToStart(space uint64) uint32 { return m.Delays.BudgetToStart(space) }
func (m *Machine) Cap(bag store.BagKey) command.Cap  { return m.Caps.Cap(bag) }
func (m *Machine) CappedBags() []store.BagKey        { return m.Caps.CappedBags() }
func (m *Machine) Conversions() []updates.Conversion { return m.Updates.Conversions() }
func (m *Machine) Delivery(shard uint32, after uint64, maxBytes int) *command.Deliver {
	return m.Outboxes.Delivery(shard, after, maxBytes)
}
func (m *Machine) Destinations() []uint32                     { return m.Outboxes.Destinations() }
func (m *Machine) Discarded() iter.Seq2[store.BagKey, uint64] { return m.Caps.Discarded() }
func (m *Machine) DryEntries(space uint64, area wire.Area, p *tuple.Pattern) (from, next uint64) {
	return m.Probes.DryEntries(space, area, p)
}
func (m *Machine) EndEntry()                           { m.Probes.EndEntry() }
func (m *Machine) Epoch(space uint64) uint64           { return m.Spans.Epoch(space) }
func (m *Machine) ExpectedShipments() []moves.Expected { return m.Mover.ExpectedShipments() }
func (m *Machine) FamilyOrders(space uint64, u *wire.Update, shard uint32) (orders []command.Obey) {
	return m.Updates.FamilyOrders(space, u, shard)
}
func (m *Machine) Finished() iter.Seq2[store.BagKey, uint64] { return m.Tallies.Finished() }
func (m *Machine) FinishedIn(bag store.BagKey) uint64        { return m.Tallies.FinishedIn(bag) }
func (m *Machine) HasDelayed(space uint64) bool              { return m.Delays.HasDelayed(space) }
func (m *Machine) HasJobs(bag store.BagKey) bool             { return m.Caps.HasJobs(bag) }
func (m *Machine) HasLoads(space uint64) bool                { return m.Mover.HasLoads(space) }
func (m *Machine) HasOutgrown(space uint64, finding *command.Finding) bool {
	return m.Updates.HasOutgrown(space, finding)
}
func (m *Machine) HasPassed(at command.Instant) bool          { return m.Tenures.HasPassed(at) }
func (m *Machine) HasQueue(space uint64, u *wire.Update) bool { return m.Updates.HasQueue(space, u) }
func (m *Machine) HasShrunk(space uint64, pattern *tuple.Pattern) bool {
	return m.Spans.HasShrunk(space, pattern)
}
func (m *Machine) HasUpdates(message *command.Message) bool { return m.Updates.HasUpdates(message) }
func (m *Machine) HasWideBags() bool                        { return m.Spans.HasWideBags() }
func (m *Machine) Instant() command.Instant                 { return m.Tenures.Instant() }
func (m *Machine) IsOfWideBag(bag store.BagKey) bool        { return m.Spans.IsOfWideBag(bag) }
func (m *Machine) IsPending(r *command.Request) bool        { return m.Updates.IsPending(r) }
func (m *Machine) IsSent(r *command.Request) bool           { return m.Updates.IsSent(r) }
func (m *Machine) IsUntrimmed(bag store.BagKey) bool        { return m.Caps.IsUntrimmed(bag) }
func (m *Machine) IsWide(space uint64, area wire.Area, pattern []byte) bool {
	return m.Spans.IsWide(space, area, pattern)
}
func (m *Machine) LastLoss() uint64 { return m.Outboxes.LastLoss() }
func (m *Machine) LastTry(c *command.Try) (number uint64, outcomes []command.Outcome) {
	return m.Updates.LastTry(c)
}
func (m *Machine) MarkOf(c *command.Query, now uint64) (token uint64, lasts bool) {
	return m.Probes.MarkOf(c, now)
}
func (m *Machine) Marked(token uint64) *tuple.Pattern { return m.Probes.Marked(token) }
func (m *Machine) MayEnter(bag store.BagKey, shard uint32) bool {
	return m.Updates.MayEnter(bag, shard)
}
func (m *Machine) MayPostpone(space uint64, u *wire.Update) bool {
	return m.Updates.MayPostpone(space, u)
}
func (m *Machine) MovedTo(space uint64) (receipts []command.Receipt) { return m.Mover.MovedTo(space) }
func (m *Machine) NeedsPick(space uint64, u *wire.Update) bool       { return m.Updates.NeedsPick(space, u) }
func (m *Machine) NextDue(space uint64) uint64                       { return m.Delays.NextDue(space) }
func (m *Machine) NextEnd(shard uint32, from uint64) *command.Deliver {
	return m.Mover.NextEnd(shard, from)
}
func (m *Machine) NextEntry() uint64 { return m.Probes.NextEntry() }
func (m *Machine) NextNumber(shard uint32, after uint64) (number, gapless uint64) {
	return m.Outboxes.NextNumber(shard, after)
}
func (m *Machine) NextReturned(bag store.BagKey, from uint64) (span command.Span, ok bool) {
	return m.Returned.Next(bag, from)
}
func (m *Machine) Order(bag command.Bag, part command.Listed) *command.Obey {
	return m.Spans.Order(bag, part)
}
func (m *Machine) Outbox(shard uint32) (delivered, posted uint64) { return m.Outboxes.Positions(shard) }
func (m *Machine) Part(space uint64, signature []byte) spans.Part {
	return m.Spans.Part(space, signature)
}
func (m *Machine) Parts() []store.BagKey { return m.Spans.Parts() }
func (m *Machine) PartsWithInts(space uint64, u *wire.Update, fields uint64) (shards []uint32) {
	return m.Updates.PartsWithInts(space, u, fields)
}
func (m *Machine) Pending(bag store.BagKey) []*updates.Pending { return m.Updates.Pending(bag) }
func (m *Machine) PendingBags() []store.BagKey                 { return m.Updates.PendingBags() }
func (m *Machine) PendingBytes() int                           { return m.Updates.PendingBytes() }
func (m *Machine) PositionOf(shard uint32, number uint64) uint64 {
	return m.Outboxes.PositionOf(shard, number)
}
func (m *Machine) PostedBytes(shard uint32, space, after uint64) (bytes int64) {
	return m.Outboxes.PostedBytes(shard, space, after)
}
func (m *Machine) Preview(index uint64, entry []byte, budget *previews.Budget, limit int64) (work func()) {
	return m.Previews.Begin(index, entry, budget, limit)
}
func (m *Machine) RecountNeedsStep() bool { return m.Groups.RecountNeedsStep() }
func (m *Machine) Recounted() uint64      { return m.Groups.Recounted() }
func (m *Machine) Relocations(space, move uint64) []moves.Relocation {
	return m.Mover.Relocations(space, move)
}
func (m *Machine) Removed() iter.Seq2[store.BagKey, uint64]    { return m.Tallies.Removed() }
func (m *Machine) Respanned() uint64                           { return m.Spans.Respanned() }
func (m *Machine) RunningFrom(shard uint32) (numbers []uint64) { return m.Outboxes.RunningFrom(shard) }
func (m *Machine) RunningOn(shard uint32) []outbox.Running     { return m.Outboxes.RunningOn(shard) }
func (m *Machine) Shipments() (shipments []uint64)             { return m.Mover.Shipments() }
func (m *Machine) SoughtPatterns(space uint64, s command.Sought) []string {
	return m.Updates.SoughtPatterns(space, s)
}
func (m *Machine) Span(space uint64, signature []byte) *command.WideBag {
	return m.Spans.Span(space, signature)
}
func (m *Machine) Time() command.ShardTime                        { return m.Delays.Time() }
func (m *Machine) TimedSpaces() []uint64                          { return m.Delays.TimedSpaces() }
func (m *Machine) Tries(bag store.BagKey) map[uint32]*command.Try { return m.Updates.Tries(bag) }
func (m *Machine) UpdateGrows(space uint64, u *wire.Update, d *command.Decision) (grows bool, answerBytes int) {
	return m.Updates.UpdateGrows(space, u, d)
}
func (m *Machine) UpdatesToSearch(effects command.Command, visit func(space uint64, pattern []byte)) {
	m.Updates.UpdatesToSearch(effects, visit)
}
func (m *Machine) UpdatesWideBag(c *command.Settle) bool   { return m.Updates.UpdatesWideBag(c) }
func (m *Machine) UsePreview(index uint64)                 { m.Previews.Use(index) }
func (m *Machine) WasUpdated(bag store.BagKey) bool        { return m.Updates.WasUpdated(bag) }
func (m *Machine) Weight(receipt command.Receipt) int      { return m.Outboxes.Weight(receipt) }
func (m *Machine) WideBags(space uint64) []command.WideBag { return m.Spans.WideBags(space) }
func (m *Machine) WideSpaces() []uint64                    { return m.Spans.WideSpaces() }

type Expected = moves.Expected

var FindRunning = outbox.FindRunning

const NoReplacements = replacements.None

type Part = spans.Part
type Pending = updates.Pending

var PendingWeight = updates.PendingWeight

type PreviewBudget = previews.Budget
type Relocation = moves.Relocation
type Running = outbox.Running

func (m *Machine) Moves(space uint64) uint64 { return m.Mover.Count(space) }
func (m *Machine) Replacements(space uint64, area wire.Area, p *tuple.Pattern) uint64 {
	return m.Replaced.Count(space, area, p)
}

type OutboxSearch struct{ search outbox.Search }

func (s *OutboxSearch) Step(m *Machine, space uint64, p *tuple.Pattern, budget *int) (found, ended bool) {
	return s.search.Step(&m.Outboxes, space, p, budget)
}

type formerHooks struct {
	OnTime func()
	OnPost func(shard uint32)
}

func (m *Machine) wireFormerHooks() {
	m.Delays.OnTime = func() {
		if m.OnTime != nil {
			m.OnTime()
		}
	}
	m.Outboxes.OnPost = func(shard uint32) {
		if m.OnPost != nil {
			m.OnPost(shard)
		}
	}
}

type Priorities = base.Priorities

package machine

import (
	"iter"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The jobs that one command claims have consecutive secrets, one bag and one lease. They share one
// record, a run, which is found by the high bits of any of its secrets. So a batch costs the
// table one insert and one delete, however its jobs end.

// runBits is how many low bits of a secret may differ within a run.
const runBits = 10

// Claim is a tuple that was removed under a lease. Once the command that made it has run, only
// note, alone, ended, stored, usage, standing and mark may change, because checkpoints read the rest off the loop.
type Claim struct {
	Tuple    []byte
	run      *claimRun
	client   uint64
	standing command.Standing
	mark     uint64
	// note is nil for a job that has never failed, been lost or saved.
	note  *wire.Note
	index uint16
	// comebacks is how many times in a row the job has been served ahead of its bag.
	comebacks uint8
	// alone is set once the claim is no longer shared.
	alone, ended bool
	stored       storedAs
	// usage is unknownUsage once the claim has been loaded, unless the ledger had it.
	usage command.Usage
}

// unknownUsage leaves a claim all its time, as the zero Usage does. But other replicas may know of
// less, and this makes a leader log the claim's renewals and its present usage over that.
var unknownUsage = command.Usage{LeaseLeft: math.MaxUint8}

// Secret names the claim.
func (c *Claim) Secret() uint64 { return c.run.first + uint64(c.index) }

// Bag is where the job came from.
func (c *Claim) Bag() store.BagKey { return c.run.bag.key }

// Lease is the claim's terms.
func (c *Claim) Lease() wire.Lease { return c.run.leaseOf(c.alone) }

func (r *claimRun) leaseOf(alone bool) wire.Lease {
	lease := r.lease
	lease.Shared = lease.Shared && !alone
	return lease
}

// Mark is the last that was set, or 0. Marks are a leader's own, and are neither replicated nor saved.
func (c *Claim) Mark() uint64 { return c.mark }

// SetMark has Machine.OnMarkedEnd see the claim's end.
func (c *Claim) SetMark(mark uint64) { c.mark = mark }

// Usage is what the log last said of the claim's time.
func (c *Claim) Usage() command.Usage { return c.usage }

// Standing is what the log knows of the claim's worker.
func (c *Claim) Standing() command.Standing { return c.standing }

// Note is what has gone wrong with the job so far.
func (c *Claim) Note() wire.Note {
	if c.note == nil {
		return wire.Note{}
	}
	return *c.note
}

type claimRun struct {
	first, stamp uint64
	bag          *claimedBag
	lease        wire.Lease
	claims       []Claim
	// next is another run whose secrets have the same high bits.
	next *claimRun
	// older and newer are its neighbours in the order in which runs were made, and serial grows in that order.
	older, newer *claimRun
	serial       uint64
	// copyUntil is 0 unless the run's claim has been a second copy. It is stillCopy while it is one, and then the serial of that moment.
	copyUntil uint64
	// inForce counts the claims that have not ended, and place is the run's index in its bag.
	inForce, place int32
	// memory is what the run holds until its last claim has ended.
	memory int
	// lone saves a run of one claim its second allocation.
	lone [1]Claim
}

// claimedBag is the claims on one bag's jobs.
type claimedBag struct {
	key     store.BagKey
	runs    []*claimRun
	count   int
	space   *claimTotal
	indexes []*claimIndex
	// lengths is nil until one of these claims has finished.
	lengths *jobLengths
}

// claimTotal counts claims and the memory that they hold. That of a space also has the size of their jobs.
type claimTotal struct{ count, bytes, tupleBytes int }

// These are about the sizes of a run, of a claim in it, of a claim's timer and its gateway's hold, of a note, of its save and of a bag.
const runBytes, claimBytes, inForceBytes, noteBytes, savedBytes, claimedBagBytes = 192, 64, 192, 48, 144, 192

// ClaimMemory is about what count claims on jobs of so many bytes hold, if one command makes them.
func ClaimMemory(count, bytes int) int { return runBytes + count*(claimBytes+inForceBytes) + bytes }

type claimTable struct {
	runs base.Table[uint64, claimRun]
	bags map[store.BagKey]*claimedBag
	claimTotal
	// spaces has each space that has had a claim, until it is dropped.
	spaces map[uint64]*claimTotal
	// recent and recentRun save looking for the same bag or run again.
	recent    *claimedBag
	recentRun *claimRun
	// newest is the last run in force of the `made` so far. See claimwalk.go.
	newest *claimRun
	made   uint64
	walks  []*ClaimWalk
	marks  uint64
}

func newClaimTable() claimTable {
	return claimTable{runs: base.NewTable[uint64, claimRun](base.Scramble), bags: map[store.BagKey]*claimedBag{}, spaces: map[uint64]*claimTotal{}}
}

// get returns a claim in force, or nil.
func (t *claimTable) get(secret uint64) *Claim {
	if claim := t.recentRun.claim(secret); claim != nil {
		return claim
	}
	for run := t.runs.Get(secret >> runBits); run != nil; run = run.next {
		if claim := run.claim(secret); claim != nil {
			t.recentRun = run
			return claim
		}
	}
	return nil
}

// claim returns one of the run's claims in force, or nil. The run may be nil.
func (r *claimRun) claim(secret uint64) *Claim {
	if r == nil || secret-r.first >= uint64(len(r.claims)) || r.claims[secret-r.first].ended {
		return nil
	}
	return &r.claims[secret-r.first]
}

// bag returns the claims on a bag's jobs, or nil if there is none.
func (t *claimTable) bag(key store.BagKey) *claimedBag {
	if t.recent == nil || t.recent.key != key {
		t.recent = t.bags[key]
	}
	return t.recent
}

// claimOrigin is by which client, and at which stamp, claims were made.
type claimOrigin struct{ client, stamp uint64 }

// add claims count tuples, which lie end to end, with the secrets from first on.
func (t *claimTable) add(first uint64, origin claimOrigin, key store.BagKey, lease *wire.Lease, count int, tuples []byte) {
	bag := t.bag(key)
	if bag == nil {
		if t.spaces[key.Space()] == nil {
			t.spaces[key.Space()] = new(claimTotal)
		}
		bag = &claimedBag{key: key, space: t.spaces[key.Space()]}
		t.bags[key] = bag
		t.tally(bag, 0, claimedBagBytes+len(key))
	}
	t.tally(bag, count, count*inForceBytes)
	for count > 0 {
		size := min(count, int(1<<runBits-first%(1<<runBits)))
		run := &claimRun{first: first, stamp: origin.stamp, bag: bag, lease: *lease, inForce: int32(size), place: int32(len(bag.runs)), memory: runBytes}
		run.claims = run.lone[:]
		if size > 1 {
			run.claims = make([]Claim, size)
		}
		for i := range run.claims {
			claim := &run.claims[i]
			claim.run, claim.index, claim.Tuple, claim.client = run, uint16(i), tuples, origin.client
			count--
			if count > 0 {
				claim.Tuple, tuples = tuple.Cut(tuples)
			}
			run.memory += claimBytes + len(claim.Tuple)
			bag.space.tupleBytes += len(claim.Tuple)
			if len(bag.indexes) > 0 {
				bag.updateIndexes(claim.Tuple, 1)
			}
		}
		t.tally(bag, 0, run.memory)
		run.next, bag.runs = t.runs.Get(first>>runBits), append(bag.runs, run)
		t.runs.Put(first>>runBits, run)
		t.pushNewest(run)
		first += uint64(size)
	}
}

func (t *claimTable) setNote(claim *Claim, note wire.Note) { t.keepNote(claim, &note) }

// withNewSave returns a copy of a note, with an empty save. As one object, they cost the collector less.
func withNewSave(note *wire.Note) *wire.Note {
	both := &struct {
		note  wire.Note
		saved wire.Saved
	}{note: *note}
	both.note.Saved = &both.saved
	return &both.note
}

func (t *claimTable) keepNote(claim *Claim, note *wire.Note) {
	size := noteMemory(note) - noteMemory(claim.note)
	claim.note = note
	claim.run.memory += size
	t.tally(claim.run.bag, 0, size)
}

func noteMemory(note *wire.Note) int {
	switch {
	case note == nil:
		return 0
	case note.Saved == nil:
		return noteBytes + len(note.Error)
	default:
		return noteBytes + len(note.Error) + savedBytes
	}
}

func (t *claimTable) tally(bag *claimedBag, count, bytes int) {
	bag.count, bag.space.count, t.count = bag.count+count, bag.space.count+count, t.count+count
	bag.space.bytes, t.bytes = bag.space.bytes+bytes, t.bytes+bytes
}

func (t *claimTable) totalIn(space uint64) claimTotal {
	if total := t.spaces[space]; total != nil {
		return *total
	}
	return claimTotal{}
}

// remove ends a claim, which stays readable.
func (t *claimTable) remove(claim *Claim) {
	run, bag := claim.run, claim.run.bag
	if claim.IsCopy() {
		bag.countJob(claim, 1)
	}
	bag.space.tupleBytes -= len(claim.Tuple)
	for _, w := range t.walks {
		w.ending(claim)
	}
	claim.ended = true
	run.inForce--
	t.tally(bag, -1, -inForceBytes)
	if len(bag.indexes) > 0 {
		bag.updateIndexes(claim.Tuple, -1)
	}
	if run.inForce > 0 {
		return
	}
	t.tally(bag, 0, -run.memory)
	t.recentRun = nil
	t.unlink(run)
	t.leaveOrder(run)
	last := len(bag.runs) - 1
	bag.runs[last].place, bag.runs[run.place] = run.place, bag.runs[last]
	bag.runs[last], bag.runs = nil, bag.runs[:last]
	if last == 0 {
		t.tally(bag, 0, -claimedBagBytes-len(bag.key))
		delete(t.bags, bag.key)
		t.recent = nil
	}
}

func (t *claimTable) unlink(run *claimRun) {
	key := run.first >> runBits
	switch before := t.runs.Get(key); {
	case before != run:
		for before.next != run {
			before = before.next
		}
		before.next = run.next
	case run.next != nil:
		t.runs.Put(key, run.next)
	default:
		t.runs.Delete(key)
	}
}

const stillCopy = math.MaxUint64

// IsCopy reports whether the claim is the second on its job. See second_copies.go.
func (c *Claim) IsCopy() bool { return c.run.copyUntil == stillCopy }

// markAsCopy takes a claim, which is alone in its run, out of its bag's counts, and promote puts it back.
func (t *claimTable) markAsCopy(claim *Claim) {
	claim.run.copyUntil = stillCopy
	claim.run.bag.countJob(claim, -1)
}

func (t *claimTable) promote(claim *Claim) {
	t.made++
	claim.run.copyUntil = t.made
	claim.run.bag.countJob(claim, 1)
}

func (b *claimedBag) countJob(claim *Claim, change int) {
	b.count += change
	b.space.tupleBytes += change * len(claim.Tuple)
	b.updateIndexes(claim.Tuple, change)
}

// all yields a claim for each claimed job, in no fixed order. They must not end meanwhile.
func (b *claimedBag) all(yield func(*Claim) bool) {
	for _, run := range b.runs {
		if run.copyUntil != stillCopy && !run.each(yield) {
			return
		}
	}
}

// values yields all the claims in force, run by run from the newest. They must not end meanwhile.
func (t *claimTable) values() iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		for run := t.newest; run != nil && run.each(yield); {
			run = run.older
		}
	}
}

// each reports false if yield has.
func (r *claimRun) each(yield func(*Claim) bool) bool {
	for i := range r.claims {
		if claim := &r.claims[i]; !claim.ended && !yield(claim) {
			return false
		}
	}
	return true
}

// AddClaimedBytes adds each space's part of ClaimedBytes to its sum.
func (m *Machine) AddClaimedBytes(sums map[uint64]int) {
	for space, total := range m.claims.spaces {
		sums[space] += total.bytes
	}
}

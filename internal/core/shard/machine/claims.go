package machine

import (
	"cmp"
	"iter"
	"maps"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Finished jobs are counted, for display, in talliedBags bags with keys of up to talliedKeyBytes.
const talliedBags, talliedKeyBytes = 1024, 512

// Claim is a tuple that was removed under a lease.
type Claim struct {
	Secret uint64
	Bag    store.BagKey
	Tuple  []byte
	Lease  wire.Lease
	Note   wire.Note
	// Timer belongs to the leader. It is not replicated, and the machine ignores it.
	Timer Timer
	tally *uint64 // its bag's, in Machine.claimed
	// comebacks is how many times in a row the job has been served ahead of its bag.
	comebacks uint8
	saved     bool
}

// Timer is a leader's view of when a claim ends. The zero value has not started.
type Timer struct {
	Started, Deadline time.Duration
	Running           bool
	Orphaned          bool
	Expiring          bool
}

// Claim returns a claim in force, or nil.
func (m *Machine) Claim(secret uint64) *Claim { return m.claims.get(secret) }

// Claims yields the claims in force, in no fixed order.
func (m *Machine) Claims() iter.Seq[*Claim] { return m.claims.values() }

// Finished yields how many jobs were finished from each bag, in no fixed order.
func (m *Machine) Finished() iter.Seq2[store.BagKey, uint64] { return maps.All(m.ledger.finished) }

// InProgress reports whether a matching job is claimed, or finished with effects
// still on their way.
func (m *Machine) InProgress(space uint64, pattern *tuple.Pattern) bool {
	for claim := range m.claims.values() {
		if claim.Bag.Space() == space && pattern.Matches(claim.Tuple) {
			return true
		}
	}
	for _, box := range m.outboxes {
		for i := range box.letters {
			if posted := &box.letters[i]; posted.Letter.Space == space && posted.hasJob(pattern) {
				return true
			}
		}
	}
	return false
}

func (m *Machine) addClaims(bag store.BagKey, lease *wire.Lease, haul *command.Outcome) {
	rest := haul.Tuples
	for i := range haul.Count {
		claim := &Claim{Secret: haul.Secret + i, Bag: bag, Lease: *lease}
		claim.Tuple, rest = tuple.Cut(rest)
		m.addClaim(claim)
	}
	for _, note := range haul.Notes {
		claim := m.claims.get(haul.Secret + uint64(note.Index))
		claim.Note = note
		claim.Note.Index = 0
	}
	for _, some := range m.comebacks {
		for i := some.first; i < some.end; i++ {
			m.claims.get(haul.Secret + i).comebacks = some.times
		}
	}
}

// ClaimCount is how many claims are in force.
func (m *Machine) ClaimCount() int { return m.claims.count }

// Claimed is how many claims are in force from a bag.
func (m *Machine) Claimed(bag store.BagKey) uint64 {
	if tally := m.claimed[bag]; tally != nil {
		return *tally
	}
	return 0
}

func (m *Machine) addClaim(claim *Claim) {
	if claim.tally = m.claimed[claim.Bag]; claim.tally == nil {
		claim.tally = new(uint64)
		m.claimed[claim.Bag] = claim.tally
	}
	*claim.tally++
	m.claims.put(claim.Secret, claim)
}

func (m *Machine) removeClaim(claim *Claim) {
	m.claims.delete(claim.Secret)
	if *claim.tally--; *claim.tally == 0 {
		delete(m.claimed, claim.Bag)
	}
	if claim.saved {
		m.store.Delete(noSpace, numberedKey(claimPrefix, claim.Secret))
	}
}

func (m *Machine) hasMostClaims() bool { return m.claims.count >= limits.ShardClaims }

// claimIn returns a claim that is in force in a space, or nil.
func (m *Machine) claimIn(space, secret uint64) *Claim {
	if claim := m.claims.get(secret); claim != nil && claim.Bag.Space() == space {
		return claim
	}
	return nil
}

func (m *Machine) renew(c *command.Renew) command.Outcome {
	claim := m.claimIn(c.Space, c.Claim)
	if claim == nil {
		return command.ClaimLost()
	}
	if c.Alone {
		m.unshare(claim)
	}
	return command.Outcome{Status: command.Done}
}

func (m *Machine) unshare(claim *Claim) {
	claim.Lease.Shared = false
	if claim.saved {
		m.saveClaim(claim)
	}
}

func (m *Machine) finish(claim *Claim) {
	m.removeClaim(claim)
	if finished := m.ledger.finished; len(finished) < talliedBags && len(claim.Bag) <= talliedKeyBytes || finished[claim.Bag] > 0 {
		finished[claim.Bag]++
	}
}

func (m *Machine) expire(charged, orphans []uint64) {
	const reason = "the claim ran out: its worker died, was cut off or took too long"
	for _, secret := range charged {
		if claim := m.claims.get(secret); claim != nil {
			m.fail(claim, reason)
		}
	}
	for _, secret := range orphans {
		switch claim := m.claims.get(secret); {
		case claim == nil:
		case claim.Lease.Shared: // any of the worker's jobs may have killed it
			claim.Note.Losses++
			m.handBackAhead(claim)
		default:
			m.fail(claim, reason)
		}
	}
}

// fail counts a failed try and reports whether that parked the job.
func (m *Machine) fail(claim *Claim, reason string) (parked bool) {
	claim.Note.Failures++
	if claim.Note.Failures >= cmp.Or(claim.Lease.Tries, limits.DefaultTries) {
		claim.Note.Error = reason // only a parked job's error is ever shown
		m.handBack(claim, inArea(claim.Bag, wire.Parked))
		return true
	}
	claim.Note.Error = ""
	m.handBackAhead(claim)
	return false
}

// handBack ends a claim, stores a new tuple with the same fields, and returns that tuple's number.
func (m *Machine) handBack(claim *Claim, bag store.BagKey) uint64 {
	m.removeClaim(claim)
	seq := m.insert(bag, 1, claim.Tuple)
	if claim.Note != (wire.Note{}) {
		m.putNote(bag, seq, claim.Note)
	}
	return seq
}

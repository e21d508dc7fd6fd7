package machine

import (
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/tallies"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Every entry already has a stamp and every request a client, so a claim knows when and by whom it was
// made without a byte more in the log. All of this is for display, and changes no outcome.

const (
	// timedBags bounds the bags whose jobs' lengths are counted.
	timedBags = 256
	// The counts of lengths are halved whenever they reach rememberedLengths, so that they follow recent jobs.
	rememberedLengths = 8192
	// Where jobs end slowly, over fewestLengths of them are halved once fadeMillis have passed.
	fewestLengths, fadeMillis = 64, 5000
	// The lengths start anew once newWorkJobs jobs in a row have each taken newWorkFactor times as long as the
	// median, and over newWorkMillis.
	newWorkJobs, newWorkFactor, newWorkMillis = 3, 4, 3000
)

// jobLengths counts the run times of finished jobs. Every replica does, so that a new leader knows. It is not saved.
type jobLengths struct {
	counts  command.Histogram
	total   int
	fadedAt uint64
	// slow has the lengths that may be those of new work, and usualAt is when the last other job ended.
	slow    []uint64
	usualAt uint64
}

// add counts a job that has ended now. Far slower jobs that began when the others had ended are new work.
// The stragglers of the old work began earlier.
func (l *jobLengths) add(millis, now uint64) {
	l.counts.Add(command.BucketOf(millis), 1)
	l.total++
	pause, usual := now-min(now, l.usualAt), uint64(newWorkMillis)
	if min(millis, pause) > usual {
		usual = max(usual, newWorkFactor*l.counts.Percentile(50))
	}
	switch {
	case min(millis, pause) <= usual:
		l.slow, l.usualAt = l.slow[:0], now
	case millis < pause+usual:
		l.slow = append(l.slow, millis)
	}
	if len(l.slow) == newWorkJobs {
		l.counts = nil
		for _, millis := range l.slow {
			l.counts.Add(command.BucketOf(millis), 1)
		}
		l.total, l.slow, l.usualAt = newWorkJobs, l.slow[:0], now
	}
}

// fade halves the counts if that is due. Odd counts are rounded up and down in turns, so that rare lengths keep their share.
func (l *jobLengths) fade(now uint64) {
	if l.total < rememberedLengths && (l.total <= fewestLengths || now < l.fadedAt+fadeMillis) {
		return
	}
	l.total, l.fadedAt = l.total/2, now
	var rest uint32
	for i, count := range l.counts {
		l.counts[i], rest = (count+rest)/2, (count+rest)%2
	}
}

// originOf gives no stamp where a checkpoint would not keep it, since all replicas must list claims in one order.
func (m *Machine) originOf(client uint64) claimOrigin {
	if m.Version() < wire.Version2 {
		return claimOrigin{client: client}
	}
	return claimOrigin{client, m.Stamp}
}

// Client is the ID of the client that made the claim, and Stamp the cluster's clock at that time.
// A claim from before cluster version 2 has no stamp, and may have no client.
func (c *Claim) Client() uint64 { return c.client }

// Stamp is explained at Client.
func (c *Claim) Stamp() uint64 { return c.run.stamp }

// Age is the milliseconds from the claim to a stamp, or 0 if that is not known.
func (c *Claim) Age(now uint64) uint64 {
	if c.run.stamp == 0 {
		return 0
	}
	return now - min(now, c.run.stamp)
}

// IsNear reports whether one command made both claims. That may be denied of a large batch's.
func (c *Claim) IsNear(other *Claim) bool { return other != nil && c.run == other.run }

// downtime is the gap in a shard's log in which this node started. If the whole shard was down, no job could finish in it.
type downtime struct{ startStamp, millis uint64 }

// SetStartStamp gives the cluster's clock at this node's start.
func (m *Machine) SetStartStamp(stamp uint64) { m.downtime.startStamp = stamp }

// note sees the stamp of each entry, after the highest before it.
func (d *downtime) note(before, stamp uint64) {
	if before < d.startStamp && d.startStamp <= stamp {
		d.millis = stamp - before
	}
}

// blurs reports whether a claim may have spent a notable share of its length waiting for the shard to return.
func (d *downtime) blurs(claimStamp, millis uint64) bool {
	const notableShare = 8
	return claimStamp < d.startStamp && d.millis > millis/notableShare
}

// timeJobs counts the lengths of finished claims, which are all of one bag.
func (m *Machine) timeJobs(bag *claimedBag, claims []*Claim) {
	if bag.lengths == nil {
		key := bag.key.Plain()
		if m.lengths[key] == nil {
			// A job with a bag of its own takes no other's place.
			if len(key) > tallies.KeyBytes || len(m.lengths) >= timedBags && m.Tallies.FinishedIn(key) <= 1 {
				return
			}
			if len(m.lengths) >= timedBags {
				m.dropLeastLengths()
			}
			m.lengths[key] = new(jobLengths)
		}
		bag.lengths = m.lengths[key]
	}
	lengths := bag.lengths
	for _, claim := range claims {
		if length := claim.RunTime(m.Stamp); claim.run.stamp != 0 && !m.downtime.blurs(claim.run.stamp, length) {
			lengths.add(length, m.Stamp)
		}
	}
	lengths.fade(m.Stamp)
}

func (m *Machine) dropLeastLengths() {
	for _, bag := range tallies.LeastOfCrowded(m.lengths, func(lengths *jobLengths) uint64 { return uint64(lengths.total) }) {
		delete(m.lengths, bag)
		for part := range m.EachPriority(bag) {
			if claimed := m.claims.bag(part); claimed != nil {
				claimed.lengths = nil
			}
		}
	}
}

// JobLengths returns the run times of a bag's recently finished jobs.
func (m *Machine) JobLengths(bag store.BagKey) command.Histogram {
	if lengths := m.lengths[bag]; lengths != nil {
		return slices.Clone(lengths.counts)
	}
	return nil
}

// ClaimsOn yields the claims in force from a bag, with all its priorities. Old ones tend to come first.
func (m *Machine) ClaimsOn(bag store.BagKey) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		for part := range m.EachPriority(bag) {
			claimed := m.claims.bag(part)
			if claimed == nil {
				continue
			}
			for claim := range claimed.all {
				if !yield(claim) {
					return
				}
			}
		}
	}
}

// rememberedTakeBacks is how many of the claims that were taken back a replica remembers at least.
const rememberedTakeBacks = 16384

// takenBack has the secrets of claims that were taken back. It is not saved.
type takenBack struct{ recent, earlier map[uint64]bool }

func (t *takenBack) add(secret uint64) {
	if t.recent == nil || len(t.recent) == rememberedTakeBacks {
		t.recent, t.earlier = map[uint64]bool{}, t.recent
	}
	t.recent[secret] = true
}

func (t *takenBack) has(secret uint64) bool { return t.recent[secret] || t.earlier[secret] }

// AnyTakenBack reports whether WasTakenBack, WasOutrun or WasOvertaken may be true of some claim.
func (m *Machine) AnyTakenBack() bool {
	return m.takenBack.recent != nil || m.outrun.recent != nil || m.overtaken.recent != nil
}

// WasTakenBack reports whether this replica remembers that a claim was taken back.
func (m *Machine) WasTakenBack(secret uint64) bool { return m.takenBack.has(secret) }

func (m *Machine) tallyFinished(claims []*Claim) {
	for len(claims) > 0 {
		bag, alike := claims[0].run.bag, 1
		for alike < len(claims) && claims[alike].run.bag == bag {
			alike++
		}
		m.Tallies.CountFinished(bag.key.Plain(), uint64(alike))
		m.timeJobs(bag, claims[:alike])
		claims = claims[alike:]
	}
}

package reads

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// SteadyAfter is how long a bag must have kept its version before its copies are tried. A copy
// that turns out to be stale costs its read a second round trip. That is seldom enough, too, if the
// version before has lasted half as long. Otherwise each lone change would have every read fetched for a while.
var SteadyAfter = threshold.Of(100*time.Millisecond, 0)

// lookup is a directed pattern that has been read lately, and what is known of its oldest match.
type lookup struct {
	query command.Query
	shard uint32
	// bag is nil if the match is never copied, and copy if it has not been.
	bag  *bag
	copy *matchCopy
	// matched says whether the last fetch found a match.
	matched bool
	// firstUse is where it first occurs in the last reply that has it.
	firstUse readPlace
	// unsent are this turn's fetches, by what they do if there is no match.
	unsent [command.Probe + 1]*fetch
}

// matchCopy is a read's outcome at one version of its bag, which is not zero.
type matchCopy struct {
	version command.BagVersion
	outcome readOutcome
}

func (l *lookup) hasLikelyCopyFor(r *Read) bool {
	switch {
	case l.copy == nil || l.copy.version != l.bag.version:
		return false
	case l.copy.outcome.isOnlyDigest():
		return r.takesDigest
	default:
		return l.bag.isSteady
	}
}

// bag is the tuples of one signature on one shard.
type bag struct {
	pattern []byte
	checker *checker
	// listedIn is the unsent check that covers the bag, or nil.
	listedIn *versionCheck
	// lastCheck is the latest that has left the queue, or nil.
	lastCheck *versionCheck
	// confirmed is a version that the bag had at some time after the end of turn confirmedAfter.
	confirmed      command.BagVersion
	confirmedAfter uint64
	// version is the last that was heard, first at since and last at until.
	version      command.BagVersion
	since, until time.Duration
	isSteady     bool
}

func (b *bag) hear(version command.BagVersion, now time.Duration) {
	if version != b.version {
		b.version, b.since, b.isSteady = version, now, b.until-b.since >= SteadyAfter/2
	}
	b.until, b.isSteady = now, b.isSteady || now-b.since >= SteadyAfter
}

// lookups is the table of a gateway's lookups. It is emptied when it is full. The reads that are
// under way keep theirs, so that only costs one more fetch of each pattern.
type lookups struct {
	// byQuery has keys that are made in key, since a map finds a string faster than a struct.
	byQuery         map[string]*lookup
	key             [128]byte
	bags            map[bagKey]*bag
	checkers        map[bagKey]*checker
	bytes, maxBytes int
}

type bagKey struct {
	space     uint64
	shard     uint32
	signature string
}

func newLookups(maxBytes int) lookups {
	return lookups{
		byQuery: map[string]*lookup{}, bags: map[bagKey]*bag{}, checkers: map[bagKey]*checker{},
		maxBytes: threshold.Of(maxBytes, 64*memory.EntryBytes),
	}
}

func (ls *lookups) charge(bytes int) {
	if ls.bytes+bytes > ls.maxBytes {
		*ls = newLookups(ls.maxBytes)
	}
	ls.bytes += bytes
}

// find returns the lookup of a query, or nil if its pattern is open or not valid. It keeps no part of q.
func (ls *lookups) find(q command.Query, placement *tuple.Placement) *lookup {
	key := append(append(binary.LittleEndian.AppendUint64(ls.key[:0], q.Space), byte(q.Area)), q.Pattern...)
	if known := ls.byQuery[string(key)]; known != nil {
		return known
	}
	pattern, text := bytes.Clone(q.Pattern), string(key)
	to, err := routing.NewRoute(pattern, placement)
	if err != nil || !to.Span.IsDirected() {
		return nil
	}
	ls.charge(memory.EntryBytes + 2*len(pattern))
	l := &lookup{query: command.Query{Space: q.Space, Area: q.Area, Pattern: pattern}, shard: to.Span.Home()}
	if q.Area == wire.Waiting && to.Signature != nil && len(pattern) <= routing.KeptPatternBytes {
		l.bag = ls.bagOf(q.Space, l.shard, to.Signature)
	}
	ls.byQuery[text] = l
	return l
}

func (ls *lookups) bagOf(space uint64, shard uint32, signature tuple.Signature) *bag {
	key, shardKey := bagKey{space, shard, string(signature)}, bagKey{space: space, shard: shard}
	if known := ls.bags[key]; known != nil {
		return known
	}
	ls.charge(memory.EntryBytes + 2*len(signature))
	if ls.checkers[shardKey] == nil {
		ls.checkers[shardKey] = &checker{space: space, shard: shard}
	}
	b := &bag{pattern: signature.Pattern(), checker: ls.checkers[shardKey]}
	ls.bags[key] = b
	return b
}

// keepCopy copies a fetch's outcome, unless its bag is changing or its tuple would crowd out the others.
// Of a large tuple that nobody needs here it keeps only the digest, which is worth trying in any case.
func (ls *lookups) keepCopy(l *lookup, version command.BagVersion, outcome *readOutcome, needsTuple bool) {
	kept := readOutcome{Outcome: outcome.Outcome, isCopy: true}
	switch {
	case version == command.BagVersion{}:
		return
	case !needsTuple && outcome.isLarge():
		kept.Tuples, kept.knownDigest = nil, outcome.digest()
	case !l.bag.isSteady || len(outcome.Tuples) > ls.maxBytes/8:
		return
	}
	ls.charge(memory.EntryBytes + len(kept.Tuples))
	kept.Tuples = bytes.Clone(kept.Tuples) // they lie in a whole batch of answers
	l.copy = &matchCopy{version, kept}
}

package machine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const scriptShards = 2

// scriptSpaces are the spaces of scripts. In the first two, jobs and scores are on shard 0, and results and last jobs on shard 1.
var scriptSpaces = []scriptSpace{{"main", spaceWithJobsOn(0, 1)}, {"near", spaceWithJobsOn(0, 2)}, {"far", spaceWithJobsOn(1, 3)}}

type scriptSpace struct {
	name string
	id   uint64
}

func spaceWithJobsOn(shard uint32, series uint64) uint64 {
	for space := series * firstClockSpace; ; space++ {
		isOn := func(text string, shard uint32) bool { return homeOf(space, parseShort(text)) == shard }
		if isOn("job(0)", shard) && isOn("score(0,0)", shard) && isOn("result(0)", 1-shard) && isOn("last(0)", 1-shard) {
			return space
		}
	}
}

func signatureOf(encoded []byte) tuple.Signature {
	return tuple.AppendSignature(nil, tuple.Fields(encoded, nil))
}

func placementOf(space uint64) tuple.Placement {
	return tuple.Placement{Space: space, Shards: scriptShards}
}

func homeOf(space uint64, encoded []byte) uint32 {
	return new(placementOf(space)).Home(signatureOf(encoded))
}

// variant is a way to play a script.
type variant struct {
	// repeatsRequests logs each request again at the start of the next step, and each delivery twice.
	repeatsRequests bool
	// isStrict gives every space a pause, a quota, a rate and a required tag. Only leaders enforce those,
	// so a replica must keep them, and still apply whatever its leader has logged.
	isStrict bool
	// version is the one that the shards begin at, or 0 for the latest.
	version   uint32
	afterStep func(r *scriptRig, step int)
}

// scriptRig is two shards in one store. It stands in for their leaders and for a gateway.
type scriptRig struct {
	env.Env // Only the methods below are called.
	variant
	t       *testing.T
	fs      vfs.FS
	engine  *store.Engine
	pending []func()
	shards  [scriptShards]*Machine
	// logs have the entries since the last checkpoint.
	logs [scriptShards][][]byte

	now, serial uint64
	// isCutOff keeps the shards' messages from each other.
	isCutOff bool
	policies map[uint64]policy.Policy
	claims   map[string]*scriptClaim
	values   map[string]command.OwnedValue
	// lastTake is what an undo is for.
	lastTake sentRequest
	// sent are the requests of the last step.
	sent []sentRequest
}

// scriptClaim is a claim that a script has named. Each has a client of its own.
type scriptClaim struct {
	shard                        uint32
	space, secret, client, saves uint64
	lease                        wire.Lease
}

type sentRequest struct {
	shard   uint32
	logged  command.Logged
	outcome []byte
}

func (r *scriptRig) Disk() vfs.FS         { return r.fs }
func (r *scriptRig) Now() time.Duration   { return 0 }
func (r *scriptRig) Go(work, done func()) { r.pending = append(r.pending, work, done) }

func newScriptRig(t *testing.T, v variant) *scriptRig {
	r := &scriptRig{
		variant: v, t: t, fs: vfs.NewMem(), now: 1000,
		policies: map[uint64]policy.Policy{}, claims: map[string]*scriptClaim{}, values: map[string]command.OwnedValue{},
	}
	r.open()
	t.Cleanup(r.close)
	r.runOnAll(&command.Version{Number: cmp.Or(v.version, wire.LatestVersion)})
	for _, space := range scriptSpaces {
		p := policy.Policy{Space: space.id}
		if jobs := signatureOf(parseShort("job(0)")); v.isStrict {
			p.Quota, p.Jobs = policy.Quota{Bytes: 1, SpaceName: space.name}, []policy.JobRule{{Bags: string(jobs.Pattern())}}
			p.Tags = []policy.RequiredTag{{Signature: string(jobs), Tag: "nobody"}}
			p.Rates = []policy.Rate{{Signature: string(jobs), PerSecond: 0.001}}
		}
		r.setPolicy(p)
	}
	return r
}

func (r *scriptRig) open() {
	r.engine = must(store.Open(r, store.Options{Dir: "store", MemoryBytes: 8 << 20}))
	for shard := range uint32(scriptShards) {
		r.shards[shard] = Open(shard, must(r.engine.Shard(shard)))
	}
}

func (r *scriptRig) runPending() {
	for ; len(r.pending) > 0; r.pending = r.pending[1:] {
		r.pending[0]()
	}
}

func (r *scriptRig) close() {
	r.runPending()
	require.NoError(r.t, r.engine.Close())
}

func (r *scriptRig) checkpoint() {
	var stores []*store.Shard
	for _, m := range r.shards {
		m.Save()
		stores = append(stores, m.store)
	}
	r.engine.Checkpoint(stores, slices.Repeat([][]byte{{1}}, scriptShards), func(err error) { require.NoError(r.t, err) })
	r.runPending()
	r.logs = [scriptShards][][]byte{}
}

// crash opens the last checkpoint, and applies the later entries as a follower does.
func (r *scriptRig) crash() {
	r.close()
	r.open()
	for shard, m := range r.shards {
		for _, entry := range r.logs[shard] {
			m.Apply(slices.Clone(entry))
			m.Leave()
		}
	}
}

// log encodes a command, and applies it as a leader does.
func (r *scriptRig) log(shard uint32, logged *command.Logged) command.Outcome {
	m, entry := r.shards[shard], command.AppendLogged(BeginEntry(nil, r.now), logged, nil)
	r.logs[shard] = append(r.logs[shard], slices.Clone(entry))
	var decoded command.Logged
	must(new(command.Decoder).Next(&decoded, m.Enter(entry)))
	defer m.Leave()
	outcome, _ := m.Execute(&decoded)
	return outcome
}

func (r *scriptRig) run(shard uint32, c command.Command) command.Outcome {
	return r.log(shard, &command.Logged{Command: c})
}

func (r *scriptRig) runOnAll(c command.Command) {
	for shard := range uint32(scriptShards) {
		r.run(shard, c)
	}
}

// request returns the first of a new slot.
func (r *scriptRig) request(space, client uint64) command.Request {
	r.serial++
	return command.Request{Space: space, Client: client, Slot: uint32(r.serial), Seq: 1, Stamp: r.now}
}

// send logs a client's request, which must have the same outcome if it is repeated.
func (r *scriptRig) send(shard uint32, c command.Command, pick *command.Pick) command.Outcome {
	logged := command.Logged{Command: c, Decision: command.Decision{Pick: pick}}
	outcome := r.log(shard, &logged)
	if outcome.Status != command.Undecided {
		r.sent = append(r.sent, sentRequest{shard, logged, wire.Append(nil, &outcome)})
	}
	return outcome
}

func (r *scriptRig) repeatRequests() {
	for _, sent := range r.sent {
		var first command.Outcome
		must(first.UnmarshalMsg(sent.outcome))
		require.Equal(r.t, first, r.log(sent.shard, &sent.logged), "a repeated request has another outcome")
	}
}

// play runs a step and all the work that it makes due, and returns its outcome.
func (r *scriptRig) play(s step) string {
	if r.repeatsRequests {
		r.repeatRequests()
	}
	r.sent, s.options = nil, maps.Clone(s.options)
	require.Contains(r.t, scriptVerbs, s.verb, s.place)
	outcome := scriptVerbs[s.verb](r, &s)
	require.Empty(r.t, s.options, "%s: unknown options", s.place)
	r.settle()
	r.checkSizes(s.place)
	r.checkPolicies(s.place)
	return outcome
}

// settle does what leaders do by themselves: it trims capped bags, runs timers, and delivers messages.
func (r *scriptRig) settle() {
	for isBusy := true; isBusy; {
		isBusy = false
		for shard := range uint32(scriptShards) {
			r.tend(shard)
			for to := range uint32(scriptShards) {
				isBusy = r.deliver(shard, to) || isBusy
			}
		}
	}
}

func (r *scriptRig) tend(shard uint32) {
	m := r.shards[shard]
	for _, bag := range m.Caps.CappedBags() {
		for m.Caps.IsUntrimmed(bag) {
			r.run(shard, &command.Trim{Bag: command.Bag{Space: bag.Space(), Signature: bag.Signature()}, Max: 2})
		}
	}
	for _, space := range m.Delays.TimedSpaces() {
		if m.Delays.NextDue(space) <= r.now {
			r.run(shard, &command.Promote{Space: space, At: command.ShardTime{Now: r.now, Wall: r.now}, Budget: 1000})
		}
	}
}

func (r *scriptRig) deliver(from, to uint32) (hadAny bool) {
	if r.isCutOff && from != to {
		return false
	}
	sender, receiver := &r.shards[from].Outboxes, &r.shards[to].Outboxes
	delivered, posted := sender.Positions(to)
	if hadAny = posted > delivered; hadAny {
		delivery := sender.Delivery(to, delivered, math.MaxInt)
		if r.run(to, delivery); r.repeatsRequests {
			r.run(to, delivery)
		}
	}
	if hadAny || len(sender.RunningOn(to)) > 0 {
		r.run(from, &command.Arrived{To: to, Through: receiver.Received(from), Running: receiver.RunningFrom(from)})
	}
	return hadAny
}

func (r *scriptRig) setPolicy(p policy.Policy) {
	p.Catalog++
	r.policies[p.Space] = p
	r.runOnAll(&command.SetPolicy{Policy: p})
}

// checkPolicies requires that each shard still has the latest policy of each space.
func (r *scriptRig) checkPolicies(place string) {
	for _, m := range r.shards {
		kept := map[uint64]policy.Policy{}
		for _, p := range m.Policies.All() {
			kept[p.Space] = p
		}
		require.Equal(r.t, r.policies, kept, place)
	}
}

// pick finds the first match in the order in which a leader serves a bag, or returns nil.
func (r *scriptRig) pick(space uint64, area wire.Area, encoded []byte) *command.Pick {
	m, pattern := r.shards[homeOf(space, encoded)], tuple.MustParsePattern(encoded)
	for bag := range m.EachPriority(m.Bag(space, area, signatureOf(encoded))) {
		for _, seq := range servingOrder(m, bag) {
			if match, isFound := m.FirstMatch(bag, pattern, seq); isFound && match == seq {
				spans := []command.Span{{First: seq, End: seq + 1}}
				return &command.Pick{Signature: bag.Signature(), Spans: spans, From: math.MaxUint64, Priority: bag.Priority()}
			}
		}
	}
	return nil
}

// servingOrder returns the numbers of a bag's tuples, with those of returned jobs first.
func servingOrder(m *Machine, bag store.BagKey) []uint64 {
	var ahead, others []uint64
	m.store.Visit(bag, 0, math.MaxUint64, func(seq uint64, _ []byte) {
		if span, isFound := m.Returned.Next(bag, seq); isFound && span.First <= seq {
			ahead = append(ahead, seq)
		} else {
			others = append(others, seq)
		}
	})
	return append(ahead, others...)
}

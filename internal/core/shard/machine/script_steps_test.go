package machine

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// scriptVerbs turn each step into the commands that a gateway and a leader would log for it.
var scriptVerbs = map[string]func(*scriptRig, *step) string{
	"out": (*scriptRig).out, "group": (*scriptRig).group, "take": (*scriptRig).take, "undo": (*scriptRig).undo,
	"set": (*scriptRig).set, "add": (*scriptRig).add,

	"claim": (*scriptRig).claim, "copy": (*scriptRig).copy, "finish": (*scriptRig).finish, "batch": (*scriptRig).batch,
	"fail": ending(wire.EndFail), "park": ending(wire.EndPark), "interrupt": ending(wire.EndInterrupt),
	"release": ending(wire.EndRelease), "later": ending(wire.EndLater), "take-back": ending(wire.EndTakeBack),
	"die":    expiry(func(secrets []uint64) *command.Expire { return &command.Expire{Orphans: secrets} }),
	"expire": expiry(func(secrets []uint64) *command.Expire { return &command.Expire{Charged: secrets} }),
	"save":   (*scriptRig).save, "put": (*scriptRig).put, "delete": (*scriptRig).delete,

	"move": (*scriptRig).move, "cancel": (*scriptRig).cancel, "requeue": (*scriptRig).requeue, "drop": (*scriptRig).drop,
	"cap": (*scriptRig).cap, "empty": (*scriptRig).empty,

	"tick": func(r *scriptRig, s *step) string { r.now += must(strconv.ParseUint(s.args[0], 10, 64)); return "ok" },
	"cut":  func(r *scriptRig, _ *step) string { r.isCutOff = true; return "ok" },
	"heal": func(r *scriptRig, _ *step) string { r.isCutOff = false; return "ok" },
	"show": func(r *scriptRig, _ *step) string { return r.show() },
	"past": (*scriptRig).past,
	"version": func(r *scriptRig, s *step) string {
		r.runOnAll(&command.Version{Number: uint32(must(strconv.Atoi(s.args[0])))})
		return "ok"
	},
}

// operator is the client of all requests that are not a worker's.
const operator = 1

// parseShort encodes job(1) as ("job", 1), and job(?) as ("job", ?int).
func parseShort(text string) []byte {
	name, fields, _ := strings.Cut(text, "(")
	return must(notation.ParsePattern(nil, fmt.Appendf(nil, "(%q, %s", name, strings.ReplaceAll(fields, "?", "?int"))))
}

func spaceNamed(name string) uint64 {
	return scriptSpaces[slices.IndexFunc(scriptSpaces, func(s scriptSpace) bool { return s.name == cmp.Or(name, "main") })].id
}

func (s *step) space() uint64 { return spaceNamed(s.option("in")) }

// pattern is the i'th argument, or else that of all jobs.
func (s *step) pattern(i int) []byte {
	if i < len(s.args) {
		return parseShort(s.args[i])
	}
	return parseShort("job(?)")
}

func (s *step) schedule() wire.Schedule {
	return wire.Schedule{Priority: uint8(s.number("priority")), DelayMillis: s.number("delay")}
}

func (s *step) lease() wire.Lease {
	return wire.Lease{Tries: uint32(s.number("tries")), Tag: s.option("tag"), Shared: s.is("shared"), SecondCopies: s.option("copies") != "no"}
}

func (r *scriptRig) claimNamed(name string) *scriptClaim {
	require.Contains(r.t, r.claims, name)
	return r.claims[name]
}

// runsOf has one run for each stretch of tuples of one bag.
func runsOf(texts []string, schedule wire.Schedule) (runs []command.Run) {
	for _, text := range texts {
		t := parseShort(text)
		if last := len(runs) - 1; last >= 0 && slices.Equal(signatureOf(runs[last].Tuples), signatureOf(t)) {
			runs[last].Count, runs[last].Tuples = runs[last].Count+1, append(runs[last].Tuples, t...)
		} else {
			runs = append(runs, command.Run{Count: 1, Tuples: t, Schedule: schedule})
		}
	}
	return runs
}

func parcelsOf(space uint64, runs []command.Run, updates ...wire.Update) []command.Parcel {
	parcels := make([]command.Parcel, scriptShards)
	for _, run := range runs {
		home := homeOf(space, run.Tuples)
		parcels[home].Shard, parcels[home].Runs = home, append(parcels[home].Runs, run)
	}
	for _, u := range updates {
		home := homeOf(space, u.Pattern)
		parcels[home].Shard, parcels[home].Updates = home, append(parcels[home].Updates, u)
	}
	return slices.DeleteFunc(parcels, func(p command.Parcel) bool { return len(p.Runs)+len(p.Updates) == 0 })
}

func (r *scriptRig) out(s *step) (outcome string) {
	space := s.space()
	for _, parcel := range parcelsOf(space, runsOf(s.args, s.schedule())) {
		outcome = statusOf(r.send(parcel.Shard, &command.Out{Request: r.request(space, operator), Parcel: parcel}, nil))
	}
	return outcome
}

// group sends all its tuples to the shard of its last job, which is its first argument.
func (r *scriptRig) group(s *step) string {
	request, schedule := r.request(s.space(), operator), s.schedule()
	schedule.Member, schedule.AllowParked = true, s.is("allow-parked")
	runs := append(runsOf(s.args[:1], wire.Schedule{Priority: schedule.Priority, DelayMillis: wire.UntilGroupEnds}), runsOf(s.args[1:], schedule)...)
	shard := homeOf(request.Space, runs[0].Tuples)
	for i := range runs {
		runs[i].FanIn = command.FanIn{ID: 1<<63 + r.serial, Shard: shard, Home: homeOf(request.Space, runs[i].Tuples)}
	}
	runs[0].FanIn.Members = uint32(len(s.args) - 1)
	return statusOf(r.send(shard, &command.Out{Request: request, Parcel: command.Parcel{Shard: shard, Runs: runs}}, nil))
}

// newSecret also names shipments.
func (r *scriptRig) newSecret() uint64 {
	r.serial++
	return r.serial << 20
}

// takeOne logs a take of the first match, if there is one.
func (r *scriptRig) takeOne(c command.Take) command.Outcome {
	shard, pick := homeOf(c.Space, c.Pattern), r.pick(c.Space, c.Area, c.Pattern)
	if pick == nil {
		return command.Outcome{Status: command.None}
	}
	if c.Max, c.IfNone = 1, command.Once; c.Lease != nil || c.Ships() {
		pick.Secret = r.newSecret()
	}
	outcome := r.send(shard, &c, pick)
	if outcome.Status == command.Undecided { // A shipment has been announced.
		r.settle()
		outcome = r.send(shard, &c, pick)
	}
	return outcome
}

// takeAll repeats a take for as many matches as there are at first.
func (r *scriptRig) takeAll(c command.Take) (count uint64, refusal string) {
	m := r.shards[homeOf(c.Space, c.Pattern)]
	if c.Area == wire.Waiting && c.Move != nil && c.Move.Space == c.Space {
		require.True(r.t, tuple.MustParsePattern(c.Pattern).Selective(), "a move within a space must name one tuple")
		c.Request = r.request(c.Space, operator)
		return r.takeOne(c).Count, ""
	}
	for range m.Live(m.Bag(c.Space, c.Area, signatureOf(c.Pattern))) {
		c.Request = r.request(c.Space, operator)
		outcome := r.takeOne(c)
		if count += outcome.Count; outcome.Status == command.Refused || outcome.Status == command.Undecided {
			return count, statusOf(outcome)
		}
	}
	return count, ""
}

func countOr(count uint64, refusal string) string { return cmp.Or(refusal, fmt.Sprint(count)) }

func (r *scriptRig) take(s *step) string {
	c := command.Take{Request: r.request(s.space(), operator), Pattern: s.pattern(0)}
	r.lastTake = sentRequest{shard: homeOf(c.Space, c.Pattern), logged: command.Logged{Command: &c}}
	return r.taken(r.lastTake.shard, c.Space, r.takeOne(c))
}

func (r *scriptRig) undo(*step) string {
	request := *command.RequestOf(r.lastTake.logged.Command)
	request.Seq++
	return statusOf(r.send(r.lastTake.shard, &command.Undo{Request: request}, nil))
}

func (r *scriptRig) move(s *step) string {
	c := command.Take{Request: command.Request{Space: s.space()}, Pattern: s.pattern(0)}
	to := c.Space
	if name := s.option("to"); name != "" {
		to = spaceNamed(name)
	}
	if c.Move = command.NewMove(placementOf(to), nil); s.options["priority"] != "" {
		c.Move.Priority = new(uint8(s.number("priority")))
	}
	return countOr(r.takeAll(c))
}

func (r *scriptRig) cancel(s *step) string {
	c := command.Take{Request: command.Request{Space: s.space()}, Pattern: s.pattern(0), Area: wire.Delayed, Move: command.Discard()}
	delayed, refusal := r.takeAll(c)
	c.Area = wire.Waiting
	waiting, other := r.takeAll(c)
	return countOr(delayed+waiting, cmp.Or(refusal, other))
}

func (r *scriptRig) requeue(s *step) string {
	return countOr(r.takeAll(command.Take{Request: command.Request{Space: s.space()}, Pattern: s.pattern(0), Area: wire.Parked, Requeue: true, Afresh: s.is("afresh")}))
}

func (r *scriptRig) drop(s *step) string {
	return countOr(r.takeAll(command.Take{Request: command.Request{Space: s.space()}, Pattern: s.pattern(0), Area: wire.Parked}))
}

func (r *scriptRig) update(space uint64, u wire.Update) string {
	return statusOf(r.send(homeOf(space, u.Pattern), &command.Update{Request: r.request(space, operator), Update: u}, nil))
}

func (r *scriptRig) set(s *step) string {
	return r.update(s.space(), wire.Update{Kind: wire.Set, Pattern: s.pattern(0), Operand: s.pattern(1), Initial: s.pattern(1)})
}

// addition adds a tuple's last field to that of the tuple with the same other fields.
func addition(text string) wire.Update {
	fields := tuple.Fields(parseShort(text), nil)
	return rule.Update(wire.Add, len(fields)-1, fields)
}

func (r *scriptRig) add(s *step) string { return r.update(s.space(), addition(s.args[0])) }

// granted names the claim that an outcome has, and describes its job.
func (r *scriptRig) granted(name string, c scriptClaim, outcome command.Outcome) string {
	if c.secret = outcome.Secret; outcome.Count > 0 {
		require.NotContains(r.t, r.claims, name, "each claim needs a name of its own")
		r.claims[name] = &c
	}
	return r.taken(c.shard, c.space, outcome)
}

func (r *scriptRig) claim(s *step) string {
	c := scriptClaim{space: s.space(), client: r.newSecret(), lease: s.lease()}
	c.shard = homeOf(c.space, s.pattern(1))
	return r.granted(s.args[0], c, r.takeOne(command.Take{Request: r.request(c.space, c.client), Pattern: s.pattern(1), Lease: &c.lease}))
}

func (r *scriptRig) copy(s *step) string {
	holder := r.claimNamed(s.option("of"))
	c := scriptClaim{shard: holder.shard, space: holder.space, client: r.newSecret(), lease: s.lease()}
	if name := s.option("worker"); name != "" {
		c.client = r.claimNamed(name).client
	}
	asked := &command.ClaimCopy{Request: r.request(c.space, c.client), Holder: holder.secret, Lease: c.lease, Secret: r.newSecret()}
	asked.Yields, asked.Ousts, asked.IsProven = !s.is("relieves"), s.is("ousts"), s.is("proven")
	if name := s.option("replaces"); name != "" {
		asked.Replaces = r.claimNamed(name).secret
	}
	return r.granted(s.args[0], c, r.send(c.shard, asked, nil))
}

// settleOf ends one claim.
func (r *scriptRig) settleOf(c *scriptClaim, ending wire.Ending, next uint32, effects []command.Parcel) *command.Settle {
	var p command.Packer
	p.Begin(c.shard, 1)
	p.AddRequest(r.request(c.space, c.client), next, true)
	p.AddGroup(ending, []uint64{c.secret}, "it failed", effects)
	return p.Settle()
}

func ending(how wire.Ending) func(*scriptRig, *step) string {
	return func(r *scriptRig, s *step) string {
		c := r.claimNamed(s.args[0])
		settle := r.settleOf(c, how, 0, nil)
		settle.Groups[0].DelayMillis = s.number("delay")
		outcome := r.send(c.shard, settle, nil)
		if outcome.Changed {
			return "parked"
		}
		return statusOf(outcome)
	}
}

func expiry(of func(secrets []uint64) *command.Expire) func(*scriptRig, *step) string {
	return func(r *scriptRig, s *step) string {
		c := r.claimNamed(s.args[0])
		return statusOf(r.run(c.shard, of([]uint64{c.secret})))
	}
}

func (r *scriptRig) finish(s *step) string {
	c, next := r.claimNamed(s.args[0]), s.option("next")
	var updates []wire.Update
	if text := s.option("add"); text != "" {
		updates = append(updates, addition(text))
	}
	effects := parcelsOf(c.space, runsOf(s.args[1:], s.schedule()), updates...)
	if next == "" {
		return statusOf(r.send(c.shard, r.settleOf(c, wire.EndFinish, 0, effects), nil))
	}
	settle := r.settleOf(c, wire.EndFinish, 1, effects)
	settle.Pattern, settle.Lease = parseShort("job(?)"), c.lease
	pick := r.pick(c.space, wire.Waiting, settle.Pattern)
	if pick != nil {
		pick.Secret = r.newSecret()
	}
	return r.granted(next, scriptClaim{shard: c.shard, space: c.space, client: c.client, lease: c.lease}, r.send(c.shard, settle, pick))
}

// batch finishes several claims in one request. Its arguments are each claim's name and result.
func (r *scriptRig) batch(s *step) string {
	first := r.claimNamed(s.args[0])
	var p command.Packer
	p.Begin(first.shard, len(s.args))
	p.AddRequest(r.request(first.space, first.client), 0, false)
	for pair := range slices.Chunk(s.args, 2) {
		p.AddGroup(wire.EndFinish, []uint64{r.claimNamed(pair[0]).secret}, "", parcelsOf(first.space, runsOf(pair[1:], wire.Schedule{})))
	}
	outcome := r.send(first.shard, p.Settle(), nil)
	text := statusOf(outcome)
	for _, lost := range outcome.LostGroups {
		text += ", but not " + s.args[2*lost]
	}
	return text
}

// putValue stores a text as a value of one piece. The claim may be nil.
func (r *scriptRig) putValue(space uint64, c *scriptClaim, text string) (command.OwnedValue, command.Outcome) {
	begin, shard := &command.BeginPut{Request: r.request(space, operator), Data: []byte(text)}, uint32(0)
	if c != nil {
		begin.Claim, shard = &c.secret, c.shard
	}
	outcome := r.send(shard, begin, nil)
	value := wire.Value{Shard: shard, Serial: outcome.Count, Size: uint64(len(text)), Hash: new(sha256.Sum256(begin.Data))[:]}
	if outcome.Status == command.Done {
		outcome = r.send(shard, &command.SealPut{Request: r.request(space, operator), Value: value, ForJob: c != nil}, nil)
	}
	return command.OwnedValue{Space: space, Value: value}, outcome
}

func (r *scriptRig) put(s *step) string {
	var c *scriptClaim
	space := s.space()
	if name := s.option("for"); name != "" {
		c = r.claimNamed(name)
		space = c.space
	}
	value, outcome := r.putValue(space, c, s.args[0])
	r.values[s.args[0]] = value
	return statusOf(outcome)
}

func (r *scriptRig) delete(s *step) string {
	v := r.values[s.args[0]]
	return statusOf(r.send(v.Value.Shard, &command.DeleteValue{Request: r.request(v.Space, operator), Value: &v.Value}, nil))
}

func (r *scriptRig) save(s *step) string {
	c := r.claimNamed(s.args[0])
	c.saves++
	save := command.Save{Claim: c.secret, Serial: cmp.Or(s.number("serial"), c.saves), State: []byte(s.args[1])}
	if s.is("tentative") {
		save.Refusal = command.SaveShadowed
	}
	if s.is("large") {
		state, outcome := r.putValue(command.StateSpace(c.space), c, s.args[1])
		if save.State, save.Put = nil, state.Value.Serial; outcome.Status != command.Done {
			return statusOf(outcome)
		}
	}
	outcome := r.send(c.shard, &command.Settle{Requests: []command.Settlement{{Request: r.request(c.space, c.client)}}, Saves: command.Saves{save}}, nil)
	switch {
	case len(outcome.Serials) > 0:
		return fmt.Sprint("not above ", outcome.Serials[0])
	case len(outcome.Unsaved) > 0:
		return string(outcome.Unsaved[0].Reason.Err().Code)
	case len(outcome.HandOn) > 0:
		return "hand on"
	}
	return statusOf(outcome)
}

// cap ranks a bag by its last field. Like a leader, it first has the bag's claims barred.
func (r *scriptRig) cap(s *step) string {
	p, pattern := r.policies[s.space()], s.pattern(0)
	signature := signatureOf(pattern)
	c := policy.Cap{Signature: string(signature), Serial: p.Catalog + 1, Keep: uint32(s.number("keep")), Field: uint32(len(tuple.Fields(pattern, nil)) - 1)}
	if c.Keep > 0 {
		bar := &command.BarClaims{Bag: command.Bag{Space: p.Space, Signature: signature}, After: p.Catalog}
		if r.run(homeOf(p.Space, pattern), bar).Status == command.Missed {
			return "a bag of jobs"
		}
	}
	p.Caps = append(slices.DeleteFunc(slices.Clone(p.Caps), func(old policy.Cap) bool { return old.Signature == c.Signature }), c)
	r.setPolicy(p)
	return "ok"
}

func (r *scriptRig) empty(s *step) string {
	space := spaceNamed(s.args[0])
	delete(r.policies, space)
	r.runOnAll(&command.Drop{Space: space})
	return "ok"
}

func (r *scriptRig) past(s *step) string {
	space, pattern := s.space(), s.pattern(0)
	answers := map[uint8]string{wire.PastNone: "no", wire.PastUnknown: "unknown", wire.PastSome: "yes"}
	return answers[r.shards[homeOf(space, pattern)].Past(space, tuple.MustParsePattern(pattern))]
}

package routing

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Checker is the memory that one goroutine at a time reuses to check patterns, tuples and updates.
type Checker struct {
	routes
	lastKeepBest checkedUpdate
	transposer   tuple.Transposer
	blocks       []byte
}

// NewChecker returns a checker that remembers no route.
func NewChecker() Checker {
	return Checker{transposer: tuple.Transposer{Eager: threshold.Small}}
}

// ForgetRoutes is for when the spaces may have changed.
func (p *Checker) ForgetRoutes() { p.routes, p.lastKeepBest = routes{}, checkedUpdate{} }

// Router checks tuples and updates, and gathers them into one parcel for each shard.
type Router struct {
	checker   *Checker
	placement *tuple.Placement
	// parcels are those of the effects that are being routed. Their spare room, and that of
	// firstRuns, serves the next effects, so that a batch needs few allocations.
	parcels   []command.Parcel
	firstRuns []command.Run
	// lastRuns is made only for effects with a second run.
	lastRuns map[uint32]lastRun
	// runs and operands count those of all effects so far.
	runs, operands int
	// scheduled is set once any effects have had a schedule.
	scheduled bool
	// columnsSaved is how much more the request's column blocks would take as rows, and room is the limit of that.
	columnsSaved, room int
	// transposed is the memory of the runs that have been turned into columns.
	transposed []byte
	fanIns     fanIns
}

// NewRouter returns the router for one request, whose tuples and updates have EffectBytes.
func (p *Checker) NewRouter(placement *tuple.Placement, effectBytes int) Router {
	return Router{checker: p, placement: placement, room: limits.RequestBytes - effectBytes}
}

// UseMemory has the router fill the spare room of two empty slices before it allocates.
func (r *Router) UseMemory(parcels []command.Parcel, runs []command.Run) {
	r.parcels, r.firstRuns = parcels, runs
}

// Runs counts those of all effects so far.
func (r *Router) Runs() int { return r.runs }

// HasSchedule reports whether any tuples so far have had a priority or a delay.
func (r *Router) HasSchedule() bool { return r.scheduled }

// LastJobShard returns the shard of the latest group's last job, if the effects have had a group.
func (r *Router) LastJobShard() (shard uint32, ok bool) {
	return r.fanIns.open.Shard, r.fanIns.open.ID != 0
}

// RouteFinish is route for the effects of a finish. The secret of one of its claims makes the IDs of its groups unique.
func (r *Router) RouteFinish(secret uint64, tuples []byte, updates []wire.Update) ([]command.Parcel, error) {
	r.fanIns = fanIns{seed: secret}
	return r.Route(tuples, updates)
}

type lastRun struct {
	parcel    int
	signature string
	schedule  wire.Schedule
}

// Route returns the parcels of one out's or one group's effects.
func (r *Router) Route(tuples []byte, updates []wire.Update) ([]command.Parcel, error) {
	r.parcels, r.lastRuns, r.fanIns.lastRuns = r.parcels[len(r.parcels):], nil, nil
	if err := r.routeTuples(tuples, wire.Schedule{}, 0); err != nil {
		return nil, err
	}
	if err := r.fanIns.close(r.parcels); err != nil {
		return nil, err
	}
	for i := range updates {
		to, err := r.checkOperands(&updates[i])
		checked := updates[i : i+1 : i+1]
		if err == nil && updates[i].Numbers != 0 {
			checked, err = r.checkNumbers(updates[i], to)
		}
		if err != nil {
			return nil, err
		}
		r.addUpdate(to.Span.Home(), checked)
	}
	return slices.Clip(r.parcels), nil
}

// checkOperands is checkEffect for an update whose operand may be a batch.
func (r *Router) checkOperands(u *wire.Update) (to *Route, err error) {
	for one, rest := *u, u.Operand; ; {
		size := tuple.Size(rest)
		if size < 0 || !u.MayHaveOperands() {
			size = len(rest)
		}
		one.Operand, rest = rest[:size], rest[size:]
		if to, err = r.checker.checkEffect(&one, r.placement); err != nil {
			return nil, err
		}
		// An add's amounts are alike only if they are equal.
		var alike int
		if len(rest) > 0 {
			arity, _ := tuple.Header(one.Operand)
			alike, rest = tuple.SkipAlike(one.Operand, min(to.keyField, arity-1), rest, limits.BatchClaims)
		}
		if r.operands += 1 + alike; r.operands > limits.BatchClaims {
			return nil, errcode.New(errcode.TooLarge, "the updates of a request have at most %d operands", limits.BatchClaims)
		}
		if len(rest) == 0 {
			return to, nil
		}
	}
}

// routeTuples splits a mixed batch into runs of one signature, schedule and shard. index is that of its first tuple.
func (r *Router) routeTuples(batch []byte, schedule wire.Schedule, index int) error {
	var (
		scratch       [8]tuple.Field
		buffers       [2][64]byte
		fields        = scratch[:]
		current, last = tuple.Signature(buffers[0][:0]), tuple.Signature(buffers[1][:0])
		run           command.Run
		runShard      uint32
		runStart      int
	)
	for rest := batch; len(rest) > 0; {
		var err error
		for wire.StartsWithSchedule(rest) {
			if schedule, rest, err = wire.CutSchedule(rest); err != nil {
				return err
			}
			r.addRun(runShard, last, run)
			r.scheduled, run, last = true, command.Run{}, last[:0]
		}
		if len(rest) == 0 {
			break
		}
		start, count, opens := len(batch)-len(rest), 1, false
		if tuple.StartsWithColumns(rest) {
			fields, count, rest, opens, err = r.checkColumns(rest, fields)
		} else if fields, rest, err = tuple.ReadInput(rest, fields); err == nil {
			err = tuple.CheckValues(fields)
		}
		if err != nil {
			return errcode.New(errcode.From(err).Code, "tuple %d: %v", index, err)
		}
		if index += count; index > limits.RequestTuples {
			return errcode.New(errcode.TooLarge, "a request holds at most %d tuples", limits.RequestTuples)
		}
		if opens {
			r.addRun(runShard, last, run)
			run, last = command.Run{}, last[:0]
			if err := r.routeTuples(tuple.Rows(batch[start:len(batch)-len(rest)]), schedule, index-count); err != nil {
				return err
			}
			continue
		}
		current = tuple.AppendSignature(current[:0], fields)
		shard, same := runShard, bytes.Equal(current, last)
		if !same || len(r.placement.Keys) > 0 {
			shard = r.placement.Shard(fields, current)
		}
		if !same || shard != runShard {
			r.addRun(runShard, last, run)
			run, runShard, runStart = command.Run{Schedule: schedule}, shard, start
		}
		if count == 1 && (run.Count > 0 || start == 0 && len(rest) > 0) { // in other places, the next tuple is seldom alike
			var alike int
			alike, rest = tuple.SkipAlike(batch[start:], r.placement.KeyField(fields), rest, limits.RequestTuples-index)
			index, run.Count = index+alike, run.Count+uint32(alike)
		}
		end := len(batch) - len(rest)
		run.Count, run.Tuples = run.Count+uint32(count), batch[runStart:end:end]
		current, last = last, current
	}
	r.addRun(runShard, last, run)
	return nil
}

// addRun joins a run to the last one of its shard if they have the same signature, as in a batch of keyed tuples.
func (r *Router) addRun(shard uint32, signature tuple.Signature, run command.Run) {
	if run.Count == 0 {
		return
	}
	r.runs++
	r.fanIns.tie(&run, shard)
	r.transpose(&run)
	if len(r.parcels) == 0 {
		r.firstRuns = append(r.firstRuns[len(r.firstRuns):], run)
		r.parcels = append(r.parcels, command.Parcel{Shard: shard, Runs: slices.Clip(r.firstRuns)})
		return
	}
	if r.lastRuns == nil {
		r.lastRuns = map[uint32]lastRun{r.parcels[0].Shard: {}}
	}
	last, ok := r.lastRuns[shard]
	if !ok {
		last.parcel = len(r.parcels)
		r.parcels = append(r.parcels, command.Parcel{Shard: shard})
	}
	runs := &r.parcels[last.parcel].Runs
	if r.fanIns.open.ID != 0 && r.fanIns.joins(*runs, shard, signature, &run) {
		return
	}
	if last.signature == string(signature) && last.schedule == run.Schedule && !run.Schedule.IsLastJob() && run.FanIn == (*runs)[len(*runs)-1].FanIn {
		joined := &(*runs)[len(*runs)-1]
		joined.Count, joined.Tuples = joined.Count+run.Count, append(joined.Tuples, run.Tuples...)
		return
	}
	*runs = append(*runs, run)
	r.lastRuns[shard] = lastRun{last.parcel, string(signature), run.Schedule}
}

// addUpdate takes a slice of one update, with no spare room.
func (r *Router) addUpdate(shard uint32, update []wire.Update) {
	at := slices.IndexFunc(r.parcels, func(parcel command.Parcel) bool { return parcel.Shard == shard })
	if at < 0 {
		r.parcels = append(r.parcels, command.Parcel{Shard: shard, Updates: update})
	} else {
		r.parcels[at].Updates = append(r.parcels[at].Updates, update[0])
	}
}

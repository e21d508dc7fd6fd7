package gateway

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// routeTuples checks the batch and splits it into runs of one signature and shard.
func (p *Request) routeTuples() error {
	if err := p.checkSize(); err != nil {
		return err
	}
	var (
		scratch       [8]tuple.Field
		buffers       [2][64]byte
		fields        = scratch[:]
		current, last = tuple.Signature(buffers[0][:0]), tuple.Signature(buffers[1][:0])
		run           command.Run
		runShard      uint32
		runStart      int
		router        = runRouter{request: p}
	)
	for index, rest := 0, p.Tuples; len(rest) > 0; index++ {
		start := len(p.Tuples) - len(rest)
		var err error
		if fields, rest, err = tuple.ReadInput(rest, fields); err == nil {
			err = tuple.CheckValues(fields)
		}
		if err != nil {
			return errcode.New(errcode.From(err).Code, "tuple %d: %v", index, err)
		}
		if index == limits.RequestTuples {
			return errcode.New(errcode.TooLarge, "a request holds at most %d tuples", limits.RequestTuples)
		}
		current = tuple.AppendSignature(current[:0], fields)
		shard, same := runShard, bytes.Equal(current, last)
		if !same || len(p.placement.Keys) > 0 {
			shard = p.placement.Shard(fields, current)
		}
		if !same || shard != runShard {
			router.add(runShard, last, run)
			run, runShard, runStart = command.Run{}, shard, start
		}
		if run.Count > 0 {
			var alike int
			alike, rest = tuple.SkipAlike(p.Tuples[start:], p.placement.KeyField(fields), rest, limits.RequestTuples-1-index)
			index, run.Count = index+alike, run.Count+uint32(alike)
		}
		end := len(p.Tuples) - len(rest)
		run.Count, run.Tuples = run.Count+1, p.Tuples[runStart:end:end]
		current, last = last, current
	}
	router.add(runShard, last, run)
	return nil
}

func (p *Request) checkSize() error {
	size := len(p.Tuples)
	for i := range p.Updates {
		u := &p.Updates[i]
		size += len(u.Pattern) + len(u.Operand) + len(u.Expected) + len(u.Initial)
	}
	if size > limits.RequestBytes {
		return errcode.New(errcode.TooLarge, "a request of %d bytes is over the limit of %d", size, limits.RequestBytes)
	}
	return nil
}

// runRouter gathers runs into parcels. It joins a run to the last one of its shard if
// they have the same signature, as in a batch of keyed tuples.
type runRouter struct {
	request *Request
	// lastRuns is made only for a batch with a second run.
	lastRuns map[uint32]lastRun
}

type lastRun struct {
	parcel    int
	signature string
}

func (r *runRouter) add(shard uint32, signature tuple.Signature, run command.Run) {
	p := r.request
	switch {
	case run.Count == 0:
		return
	case len(p.parcels) == 0:
		p.parcels = append(make([]command.Parcel, 0, 1+len(p.Updates)), command.Parcel{Shard: shard, Runs: []command.Run{run}})
		return
	case r.lastRuns == nil:
		r.lastRuns = map[uint32]lastRun{p.parcels[0].Shard: {}}
	}
	last, ok := r.lastRuns[shard]
	if !ok {
		last.parcel = len(p.parcels)
		p.parcels = append(p.parcels, command.Parcel{Shard: shard})
	}
	runs := &p.parcels[last.parcel].Runs
	if last.signature == string(signature) {
		joined := &(*runs)[len(*runs)-1]
		joined.Count, joined.Tuples = joined.Count+run.Count, append(joined.Tuples, run.Tuples...)
		return
	}
	*runs = append(*runs, run)
	r.lastRuns[shard] = lastRun{last.parcel, string(signature)}
}

func (p *Request) routeUpdates() error {
	for i := range p.Updates {
		shard, err := checkUpdate(&p.Updates[i], &p.placement)
		if err != nil {
			return err
		}
		at := slices.IndexFunc(p.parcels, func(parcel command.Parcel) bool { return parcel.Shard == shard })
		if at < 0 {
			p.parcels = append(p.parcels, command.Parcel{Shard: shard, Updates: p.Updates[i : i+1 : i+1]})
		} else {
			p.parcels[at].Updates = append(p.parcels[at].Updates, p.Updates[i])
		}
	}
	return nil
}

// sealLetters turns a finish's parcels for other shards into letters, but for one challenge.
func (p *Request) sealLetters() {
	local := p.parcels[:0]
	for i := range p.parcels {
		switch parcel := &p.parcels[i]; {
		case parcel.Shard == p.Claim.Shard:
			local = append(local, *parcel)
		case isChallenge(parcel) && i == len(p.parcels)-1:
			p.challenge = parcel
		default:
			p.seal(parcel)
		}
	}
	p.parcels = local
}

func (p *Request) seal(parcel *command.Parcel) {
	p.letters = append(p.letters, command.Seal(p.Space, parcel))
}

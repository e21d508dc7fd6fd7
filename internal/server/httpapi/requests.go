package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Each function here fills in part of a request from a body.

func readID(m *members, r *wire.Request) {
	if !m.decode("id", &r.Name, "a string") {
		return
	}
	if r.Name == "" {
		m.fail("id", errors.New("it is empty"))
	} else if !jsontext.Value(m.raw("id")).IsValid() {
		// Any such half is decoded as U+FFFD, which would make two IDs one.
		m.fail("id", errors.New("it holds half of a surrogate pair"))
	}
}

// requireID follows readID for a take. No node can tell whether its reply has reached the caller, so only a repeat keeps the tuple safe.
func requireID(m *members, r *wire.Request) {
	if r.Name == "" {
		m.fail("id", errors.New(`a take needs one, since its tuple would be lost with its reply. Add a new one for each take, as in "id": "worker7-1", `+
			`repeat the request until it is answered, and then send "acknowledge" with the same body. For jobs, use "claim" instead`))
	}
}

// requireCancelID follows readID for a cancel. A try without an answer may still run, and only a repeat under its ID makes that harmless.
func requireCancelID(m *members, r *wire.Request) {
	if r.Name == "" {
		m.fail("id", errors.New(`a cancel needs one, since a delayed try could remove later tuples. Add a new one for each request, `+
			`as in "id": "cancel-1", and repeat the request until it is answered`))
	}
}

// version reads the one that a setting must name.
func (m *members) version() (version admin.Version) {
	if m.decode("version", &version, "a string of digits"); version == 0 {
		m.fail("version", errors.New(`a setting needs the one that GET /v1/spaces/{space} gives, as in "version": "17", so that it cannot undo a later setting`))
	}
	return version
}

// ignoreID accepts the ID of a request that changes nothing, and so needs none.
func ignoreID(m *members, _ *wire.Request) { readID(m, &wire.Request{}) }

func readPattern(m *members, r *wire.Request) { r.Pattern = m.pattern() }

func readBagSettings(m *members, r *wire.Request) {
	var choice admin.BagChoice
	m.decode("width", &choice.Width, `"auto", "ordered" or "wide"`)
	if choice.Keep = admin.KeepAll; string(m.raw("keep")) != `"all"` {
		choice.Keep = int(m.number("keep", 1, limits.KeptTuples))
	}
	m.decode("field", &choice.Field, "a whole number")
	m.decode("lowest", &choice.Lowest, "true or false")
	m.decode("confirm", &choice.Confirm, "true or false")
	m.decode("require_tag", &choice.RequiredTag, "a string")
	if rate := m.raw("rate"); string(rate) == `"none"` {
		choice.Rate = admin.NoRate
	} else if m.decode("rate", &choice.Rate, `a number or "none"`); rate != nil && choice.Rate <= 0 {
		m.fail("rate", errcode.New(errcode.Invalid, `give jobs a second above 0, or "none"; to start no job, pause the bag`))
	}
	choice.Version = m.version()
	r.Body, _ = json.Marshal(choice) // plain data
}

func readStages(m *members, r *wire.Request) {
	m.each("after", func(item []byte) error {
		if len(r.After) == limits.Stages {
			return errcode.New(errcode.TooLarge, "a wait may name %d earlier stages", limits.Stages)
		}
		stage, err := notation.ParseJSONPattern(nil, item)
		r.After = append(r.After, stage)
		return err
	})
}

func readMax(m *members, r *wire.Request) { r.Max = uint32(m.number("max", 1, limits.BatchTuples)) }

func readRanking(m *members, r *wire.Request) {
	m.require("field")
	r.Field = uint32(m.number("field", 0, limits.Fields-1))
	m.decode("lowest", &r.Lowest, "true or false")
}

// defaultMax sets Max for a request that leaves it out.
func defaultMax(most uint32) func(*members, *wire.Request) {
	return func(_ *members, r *wire.Request) {
		if r.Max == 0 {
			r.Max = most
		}
	}
}

func requireTuples(m *members, _ *wire.Request) {
	if (m.raw("tuple") == nil) == (m.raw("tuples") == nil) {
		m.fail("tuple", errors.New(`give either this key or "tuples"`))
	}
}

func readTuples(m *members, r *wire.Request) {
	r.Tuples = slices.Grow(m.tuple("tuple"), min(len(m.raw("tuples")), limits.RequestBytes))
	m.each("tuples", func(item []byte) (err error) {
		if r.Tuples, err = notation.ParseJSONTuple(r.Tuples, item); len(r.Tuples) > limits.RequestBytes {
			return errcode.New(errcode.TooLarge, "one request's tuples may take %d bytes once encoded", limits.RequestBytes)
		}
		return err
	})
}

func readDelay(m *members, r *wire.Request) {
	r.DelayMillis = m.number("delay_ms", 0, uint64(limits.Delay.Milliseconds()))
}

func readPriority(m *members) uint8 { return uint8(m.number("priority", 0, limits.Priority)) }

// readSchedule gives the tuples that have been read their priority and delay, and makes them a group if there is a last job.
func readSchedule(m *members, r *wire.Request) {
	var delayed wire.Request
	readDelay(m, &delayed)
	schedule := wire.Schedule{Priority: readPriority(m), DelayMillis: delayed.DelayMillis}
	m.decode("allow_parked", &schedule.AllowParked, "true or false")
	switch last := m.tuple("then"); {
	case last != nil:
		r.Tuples = schedule.AppendGroup(nil, last, r.Tuples)
	case schedule.AllowParked:
		m.fail("allow_parked", errors.New(`this key needs "then"`))
	default:
		r.Tuples = schedule.Before(r.Tuples)
	}
}

// readTarget leaves the name of a move's space in Body, for callInSpace to look up.
func readTarget(m *members, r *wire.Request) {
	if m.raw("priority") != nil {
		r.ToPriority = new(readPriority(m))
	}
	r.Body = []byte(m.text("to_space"))
}

func readLease(m *members, r *wire.Request) {
	r.Max = uint32(m.number("max", 1, limits.BatchClaims))
	shortest, longest := uint64(limits.MinLease.Milliseconds()), uint64(limits.MaxLease.Milliseconds())
	r.Lease = &wire.Lease{
		Detached:     true,
		Millis:       m.number("lease_ms", shortest, longest),
		MaxAgeMillis: m.number("max_age_ms", 1, longest),
		Tries:        uint32(m.number("tries", 1, math.MaxUint32)),
	}
	m.decode("tag", &r.Lease.Tag, "a string")
}

func readClaim(m *members, r *wire.Request) {
	m.require("claim")
	handle, err := claimid.Parse(m.text("claim"))
	m.fail("claim", err)
	r.Space, r.Claim = handle.Space, &handle.Claim
}

// readFinished reads a finish's one claim, or the list of claims that its effects end together.
func readFinished(m *members, r *wire.Request) {
	if m.raw("claims") == nil {
		readClaim(m, r)
		return
	}
	if m.raw("claim") != nil {
		m.fail("claim", errors.New(`give either this key or "claims"`))
	}
	group := wire.Group{Ending: wire.EndFinish, TupleBytes: uint32(len(r.Tuples)), Updates: uint32(len(r.Updates))}
	m.each("claims", func(item []byte) error {
		var text string
		if json.Unmarshal(item, &text) != nil {
			return fmt.Errorf("expected a string, not %.40s", item)
		}
		handle, err := claimid.Parse(text)
		switch {
		case err != nil:
			return err
		case len(group.Claims) == limits.BatchClaims:
			return errcode.New(errcode.TooLarge, "a finish may have %d claims", limits.BatchClaims)
		case len(group.Claims) > 0 && (handle.Space != r.Space || handle.Claim.Shard != r.Shard):
			return errors.New("the claims of a finish must come from one claim request")
		}
		r.Space, r.Shard, group.Claims = handle.Space, handle.Claim.Shard, append(group.Claims, handle.Claim.Secret)
		return nil
	})
	if len(group.Claims) == 0 {
		m.fail("claims", errors.New("it is empty"))
	}
	r.Op, r.Groups = wire.OpSettle, []wire.Group{group}
}

func readError(m *members, r *wire.Request) {
	reason := m.text("error")
	r.Error = strings.ToValidUTF8(reason[:min(len(reason), limits.ErrorBytes)], "")
}

func inDelayed(_ *members, r *wire.Request) { r.Area = wire.Delayed }

func inParked(_ *members, r *wire.Request) { r.Area = wire.Parked }

func readUpdates(m *members, r *wire.Request) {
	m.each("updates", func(item []byte) error {
		if len(r.Updates) == limits.Updates {
			return errcode.New(errcode.TooLarge, "a finish may have %d updates", limits.Updates)
		}
		return parseObject(item, func(update *members) { readUpdate(update, r) })
	})
}

var updateKinds = map[string]wire.UpdateKind{"add": wire.Add, "keep_max": wire.KeepMax, "keep_min": wire.KeepMin, "swap": wire.Swap, "set": wire.Set}

func readUpdate(m *members, r *wire.Request) {
	m.require("kind")
	name := m.text("kind")
	u := wire.Update{Kind: updateKinds[name], Pattern: m.pattern(), Initial: m.tuple("initial")}
	switch u.Kind {
	case wire.Add:
		m.require("field", "delta")
		u.Operand = m.fields("delta", slices.Concat([]byte("["), m.raw("delta"), []byte("]")), notation.ParseJSONTuple)
	case wire.KeepMax, wire.KeepMin:
		m.require("field", "tuple")
		u.Operand = m.tuple("tuple")
	case wire.Swap:
		m.require("expected", "tuple")
		u.Expected, u.Operand = m.tuple("expected"), m.tuple("tuple")
	case wire.Set:
		m.require("tuple")
		u.Operand = m.tuple("tuple")
		u.Initial = u.Operand
	default:
		m.fail("kind", fmt.Errorf("expected add, keep_max, keep_min, swap or set, not %.40q", name))
		m.require("field", "delta", "tuple", "expected") // so that none is reported as unknown
	}
	if u.Kind != wire.Swap && u.Kind != wire.Set {
		u.Field = uint32(m.number("field", 0, limits.Fields-1))
	}
	r.Updates = append(r.Updates, u)
}

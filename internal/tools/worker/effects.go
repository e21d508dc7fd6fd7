package worker

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/protocol/workmsg"
	"github.com/shardline/shardline/internal/server/httpapi"
)

// finish is what a job has made, as [loop.Results].
type finish struct {
	job     *claimed.Job
	effects claimed.Effects
	// err is why the effects cannot be stored.
	err error
}

func (f *finish) Encoded() (claimed.Effects, error) {
	if count := len(f.effects.Updates); count > limits.Updates {
		return f.effects, errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", count, limits.Updates)
	}
	return f.effects, f.err
}

func (f *finish) Release() {}

// finishOf applies the rules to a job's results. Schedules has one for each result, or is nil.
func (w *worker) finishOf(job *claimed.Job, made []shardline.Tuple, schedules []wire.Schedule) *finish {
	f := &finish{job: job, effects: w.Results.Effects(made, schedules, w.Schedule)}
	w.sums.Note(f.effects.Updates)
	w.keepForLauncher(f)
	return f
}

func (w *worker) keepForLauncher(f *finish) {
	if w.Launcher != nil && w.Launcher.wantsFinishes {
		f.effects.Tuples = bytes.Clone(f.effects.Tuples) // the child's next message takes their place
		w.finishes.Store(&f.job.Tuple[0], f)
	}
}

// answer is the results that a child has given for a job, unchecked.
type answer struct {
	outs    []byte
	updates []wire.Update
	err     error
}

// readAnswer reads a child's done. The answer shares its memory.
func readAnswer(m *workmsg.Message) answer {
	outs, outsErr := readOuts(m)
	updates, updatesErr := readUpdates(m)
	return answer{outs, updates, cmp.Or(outsErr, updatesErr)}
}

func (w *worker) finishOfAnswer(job *claimed.Job, a answer) *finish {
	var made []shardline.Tuple
	var schedules []wire.Schedule
	isPlain := w.Results.IsEmpty() && w.Schedule == wire.Schedule{}
	var fit func([]byte, wire.Schedule) error
	if !isPlain {
		fit = func(encoded []byte, schedule wire.Schedule) error {
			values, _, _ := tuple.Decode(encoded) // it has been checked
			result, err := w.Results.Fit(values)
			made, schedules = append(made, result), append(schedules, schedule)
			return err
		}
	}
	err := cmp.Or(a.err, checkOuts(a.outs, fit))
	if err == nil && !isPlain {
		f := w.finishOf(job, made, schedules)
		f.effects.Updates = append(f.effects.Updates, a.updates...)
		return f
	}
	f := &finish{job: job, effects: claimed.Effects{Tuples: a.outs, Updates: a.updates}}
	if err != nil {
		f.effects, f.err = claimed.Effects{}, errcode.New(cmp.Or(errcode.Code(shardline.ErrorCode(err)), errcode.Invalid), "%v", err)
	}
	w.keepForLauncher(f)
	return f
}

// readOuts returns the batch of a done, unchecked.
func readOuts(m *workmsg.Message) (batch []byte, err error) {
	switch {
	case m.Outs == nil:
	case m.IsJSON:
		err = workmsg.EachItem(m.Outs, true, func(item []byte) (err error) {
			batch, err = appendJSONOut(batch, item)
			return err
		})
	default:
		batch, _, err = msgp.ReadBytesZC(m.Outs)
	}
	if err != nil {
		return nil, fmt.Errorf("outs: %w", err)
	}
	return batch, nil
}

func appendJSONOut(batch, item []byte) ([]byte, error) {
	if item[0] != '{' {
		return notation.ParseJSONTuple(batch, item)
	}
	var schedule struct {
		wire.Schedule
		Then bool `json:"then"`
	}
	err := json.Unmarshal(item, &schedule, json.RejectUnknownMembers(true))
	if schedule.Then {
		schedule.DelayMillis = wire.UntilGroupEnds
	}
	return wire.Append(batch, &schedule.Schedule), err
}

// checkOuts checks each tuple of a batch, and then passes it to also, unless that is nil.
func checkOuts(batch []byte, also func(encoded []byte, schedule wire.Schedule) error) (err error) {
	var schedule wire.Schedule
	var scratch [8]tuple.Field
	for n := 0; len(batch) > 0 && err == nil; {
		if wire.StartsWithSchedule(batch) {
			schedule, batch, err = wire.CutSchedule(batch)
			continue
		}
		fields, rest, err := tuple.ReadInput(batch, scratch[:])
		if err = cmp.Or(err, tuple.CheckValues(fields)); err == nil && also != nil {
			err = also(batch, schedule)
		}
		if err != nil {
			return fmt.Errorf("tuple %d: %w", n, err)
		}
		alike := 0
		if also == nil {
			alike, rest = tuple.SkipAlike(batch, 0, rest, len(rest))
		}
		batch, n = rest, n+1+alike
	}
	return err
}

// readUpdates returns the updates of a done, whose parts are well formed. The cluster checks the rest.
func readUpdates(m *workmsg.Message) (updates []wire.Update, err error) {
	err = workmsg.EachItem(m.Updates, m.IsJSON, func(item []byte) (err error) {
		var u wire.Update
		if m.IsJSON {
			u, err = httpapi.ParseUpdate(item)
		} else {
			_, err = u.UnmarshalMsg(item)
		}
		parts := [][]byte{u.Pattern, u.Operand, u.Initial}
		if len(u.Initial) == 0 {
			u.Initial, parts = nil, parts[:2]
		}
		for _, part := range parts {
			if err == nil {
				_, err = tuple.ParsePattern(part)
			}
		}
		updates = append(updates, u)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("updates: %w", err)
	}
	return updates, nil
}

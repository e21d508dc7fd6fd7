package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Every operation is on ("item", number, score, payload), or on ("total", n).
var (
	items   = shardline.Pattern{"item", shardline.Int, shardline.Float, shardline.Any}
	open    = shardline.Pattern{shardline.Any, shardline.Int, shardline.Float, shardline.Any}
	results = shardline.Pattern{"result", shardline.Int}
	total   = shardline.Pattern{"total", shardline.Int}
)

// A shape is what one call carries: count tuples with a payload of about size bytes.
type shape struct {
	name               string
	count, size, calls int
	binary             bool
	// letters replaces the usual alphabet.
	letters []rune
}

var (
	tiny      = shape{name: "tiny", count: 1, size: 8, calls: 200}
	kibibyte  = shape{name: "1 KiB", count: 1, size: 1 << 10, calls: 200}
	largeText = shape{name: "1 MiB of text", count: 1, size: limits.TupleBytes - 64, calls: 15}
	largeData = shape{name: "1 MiB of bytes", count: 1, size: limits.TupleBytes - 64, calls: 15, binary: true}
	batch     = shape{name: "50,000 small", count: 50_000, size: 30, calls: 7}
	wideBatch = shape{name: "200 of 16 KiB", count: 200, size: 16 << 10, calls: 7}
	jobs      = shape{name: "300 jobs", count: 300, size: 30, calls: 3}
	handful   = shape{name: "10 small", count: 10, size: 20, calls: 50}
	blobs     = shape{name: "4,000 of 512 bytes", count: 4000, size: 512, calls: 7, binary: true}
	chinese   = shape{name: "8,000 in Chinese", count: 8000, size: 300, calls: 7, letters: []rune("分子对接筛选受体配能量")}
	fewJobs   = shape{name: "3 jobs", count: 3, size: 30, calls: 7}
	manyJobs  = shape{name: "2,000 jobs", count: 2000, size: 30, calls: 3}
	largeJobs = shape{name: "100 jobs of 32 KiB", count: 100, size: 32 << 10, calls: 3}
)

// alphabet makes text of which about a tenth needs an escape or several bytes.
var alphabet = []rune(strings.Repeat("CNOcno()=#123456 ", 3) + "\"\\\n,é分")

func (s shape) draw(random *rand.Rand) (tuples []shardline.Tuple) {
	letters := alphabet
	if s.letters != nil {
		letters = s.letters
	}
	for range s.count {
		text := []byte{'C'}
		for len(text) < s.size {
			text = append(text, string(letters[random.IntN(len(letters))])...)
		}
		text = append(text, 'O')
		var payload any = string(text)
		if s.binary {
			for i := range text {
				text[i] = byte(random.Uint32())
			}
			payload = text
		}
		tuples = append(tuples, shardline.Tuple{"item", random.Int64N(1 << 40), random.NormFloat64(), payload})
	}
	return tuples
}

// A row is an operation, what it needs, and what it must do.
type row struct {
	op string
	shape
	// stocked is whether the tuples are in the space before the call, and not its input.
	stocked bool
	// answer is what the call must return, and left what the space must then hold.
	answer, left func([]shardline.Tuple) []shardline.Tuple
}

func (r row) String() string { return r.op + ", " + r.name }

func rows() (all []row) {
	same := func(tuples []shardline.Tuple) []shardline.Tuple { return tuples }
	none := func([]shardline.Tuple) []shardline.Tuple { return nil }
	counted := func(tuples []shardline.Tuple) []shardline.Tuple { return []shardline.Tuple{{"total", len(tuples)}} }
	done := func(tuples []shardline.Tuple) (results []shardline.Tuple) {
		for _, t := range tuples {
			results = append(results, shardline.Tuple{"result", t[1]})
		}
		return results
	}
	add := func(r row, shapes ...shape) {
		for _, r.shape = range shapes {
			all = append(all, r)
		}
	}
	add(row{op: "out", answer: none, left: same}, tiny, kibibyte, largeText, largeData, handful, batch, wideBatch, blobs, chinese)
	add(row{op: "in", stocked: true, answer: same, left: none}, tiny, kibibyte, largeText, largeData, handful, batch, wideBatch, blobs, chinese)
	add(row{op: "open in", stocked: true, answer: same, left: none}, tiny)
	add(row{op: "rd", stocked: true, answer: same, left: same}, tiny, largeText)
	add(row{op: "inp", stocked: true, answer: same, left: none}, tiny)
	add(row{op: "rdp of nothing", answer: none, left: none}, tiny)
	add(row{op: "update", answer: counted, left: counted}, tiny)
	add(row{op: "claim and finish", stocked: true, answer: same, left: done}, tiny, largeText)
	add(row{op: "count", stocked: true, answer: counted, left: same}, batch)
	add(row{op: "scan", stocked: true, answer: same, left: same}, handful, batch, wideBatch, chinese)
	add(row{op: "load", answer: none, left: same}, handful, batch, wideBatch, chinese)
	add(row{op: "export", stocked: true, answer: same, left: same}, handful, batch, wideBatch, chinese)
	add(row{op: "work", stocked: true, answer: none, left: done}, fewJobs, jobs, largeJobs)
	add(row{op: "work ahead", stocked: true, answer: none, left: done}, fewJobs, manyJobs, largeJobs)
	return all
}

// measure returns the time of each call, or none if the door lacks the operation.
func (r row) measure(ctx context.Context, client *shardline.Client, door door) (times []time.Duration, err error) {
	random := rand.New(rand.NewPCG(*seed, uint64(r.size)))
	for range r.calls {
		tuples := r.draw(random)
		if r.stocked {
			if err := client.OutMany(ctx, tuples); err != nil {
				return nil, err
			}
		}
		output, took, err := door.do(ctx, r.op, encode(tuples...))
		left, emptyErr := takeAll(ctx, client)
		switch {
		case errors.Is(err, errors.ErrUnsupported):
			return nil, emptyErr
		case err != nil || emptyErr != nil:
			return nil, errors.Join(err, emptyErr)
		case !sameTuples(output, encode(r.answer(tuples)...)):
			return nil, errors.New("the answer is wrong")
		case !sameTuples(encode(left...), encode(r.left(tuples)...)):
			return nil, errors.New("the space holds the wrong tuples")
		}
		times = append(times, took)
	}
	return times, nil
}

func takeAll(ctx context.Context, client *shardline.Client) (all []shardline.Tuple, err error) {
	for _, pattern := range []shardline.Pattern{items, results, total} {
		for more := true; more; {
			taken, err := client.InpMany(ctx, pattern, limits.BatchTuples)
			if err != nil {
				return nil, err
			}
			all, more = append(all, taken...), len(taken) > 0
		}
	}
	return all, nil
}

func encode(tuples ...shardline.Tuple) (batch []byte) {
	for _, t := range tuples {
		batch, _ = tuple.Append(batch, t...) // they were drawn here, or came from the cluster
	}
	return batch
}

func split(batch []byte) (tuples [][]byte) {
	for len(batch) > 0 {
		var first []byte
		first, batch = tuple.Cut(batch)
		tuples = append(tuples, first)
	}
	return tuples
}

func decode(batch []byte) (tuples []shardline.Tuple) {
	for _, encoded := range split(batch) {
		values, _, _ := tuple.Decode(encoded) // it was encoded here
		tuples = append(tuples, values)
	}
	return tuples
}

func sameTuples(a, b []byte) bool {
	sorted := func(batch []byte) [][]byte { return slices.SortedFunc(slices.Values(split(batch)), bytes.Compare) }
	return slices.EqualFunc(sorted(a), sorted(b), bytes.Equal)
}

func resultOf(job shardline.Tuple) string { return fmt.Sprintf(`["result",%d]`, job[1]) }

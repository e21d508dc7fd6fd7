package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/ledger"
)

const (
	// defaultPayloadBytes is the length of a typical SMILES string.
	defaultPayloadBytes = 50
	payloadVariants     = 4093
	// spreadSignatures is enough signatures to reach every shard of a default cluster.
	spreadSignatures = 1024
)

// items is a bag of (first, ID, payload) tuples, each of which must be taken exactly once.
type items struct {
	pattern shardline.Pattern
	text    string
	size    int
	written atomic.Int64
	taken   ledger.Ledger
}

// itemPattern matches items with this first field. With the wildcard Int, the items
// have many first fields, and so lie on all shards.
func itemPattern(first any) shardline.Pattern {
	return shardline.Pattern{first, shardline.Int, shardline.String}
}

func newItems(first any, payloadBytes int) *items {
	text := make([]byte, payloadBytes+payloadVariants)
	for i := range text {
		text[i] = '!' + rand.N[byte]('~'-'!')
	}
	return &items{pattern: itemPattern(first), text: string(text), size: payloadBytes}
}

func (bag *items) payload(id int64) string { return bag.text[uint64(id)%payloadVariants:][:bag.size] }

// tuple returns the item with this ID.
func (bag *items) tuple(id int64) shardline.Tuple {
	first := bag.pattern[0]
	if first == shardline.Int {
		first = id % spreadSignatures
	}
	return shardline.Tuple{first, id, bag.payload(id)}
}

func (bag *items) newID() int64 { return bag.written.Add(1) - 1 }

func (bag *items) put(ctx context.Context, client *shardline.Client) error {
	if err := client.Out(ctx, bag.tuple(bag.newID())); err != nil {
		return fmt.Errorf("out: %w", err)
	}
	return nil
}

// fill writes count new items.
func (bag *items) fill(ctx context.Context, client *shardline.Client, count int) error {
	return bag.write(ctx, client, count, func(int) int64 { return bag.newID() })
}

// write writes the items with the IDs id(0) to id(count-1), whose payload must be small.
func (bag *items) write(ctx context.Context, client *shardline.Client, count int, id func(int) int64) error {
	const batchTuples = 10_000
	for first := 0; first < count; first += batchTuples {
		batch := make([]shardline.Tuple, min(count-first, batchTuples))
		for i := range batch {
			batch[i] = bag.tuple(id(first + i))
		}
		if err := client.OutMany(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (bag *items) take(ctx context.Context, client *shardline.Client) (id int64, err error) {
	t, err := client.In(ctx, bag.pattern)
	if err != nil {
		return 0, fmt.Errorf("in: %w", err)
	}
	return t.Int(1), bag.record(t.Int(1), t.Text(2))
}

func (bag *items) checkPayload(id int64, payload string) error {
	if payload != bag.payload(id) {
		return fmt.Errorf("item %d came back changed", id)
	}
	return nil
}

func (bag *items) record(id int64, payload string) error {
	if err := bag.checkPayload(id, payload); err != nil {
		return err
	}
	return bag.taken.Mark(id, 1)
}

// verify takes what is left, and checks that every item has then been taken once.
func (bag *items) verify(ctx context.Context, b *bench) error {
	if err := b.drain(ctx, bag.pattern, func(row shardline.Row) error { return bag.record(row.Int(1), row.Text(2)) }); err != nil {
		return err
	}
	return bag.taken.CheckEach(bag.written.Load())
}

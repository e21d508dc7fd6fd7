// Worker loads jobs, does four at a time, and sums the results. A job
// would survive the crash of its worker, and count once.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/shardline/shardline"
)

var (
	jobs    = shardline.Pattern{"number", shardline.Int}
	results = shardline.Pattern{"square", shardline.Int, shardline.Int}
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	space, err := shardline.Connect(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, space.Close()) }()

	const count = 100
	var batch shardline.Batch
	for n := range int64(count) {
		batch.Text("number").Int(n + 1).End()
	}
	if err := space.OutBatch(ctx, &batch); err != nil {
		return err
	}

	if err := space.Work(ctx, jobs, square, shardline.WithSlots(4), shardline.UntilDone()); err != nil {
		return err
	}

	sum := int64(0)
	for taken := 0; taken < count; {
		batch, err := space.InBatch(ctx, results, count)
		if err != nil {
			return err
		}
		for row := range batch.Rows() {
			sum += row.Int(2)
		}
		taken += batch.Len()
	}
	fmt.Println("the squares of 1 to 100 add up to", sum)
	return nil
}

func square(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
	n := job.Int(1)
	return shardline.Effects{Outs: []shardline.Tuple{{"square", n, n * n}}}, nil
}

// Command saver adds up numbers in steps, saves after each, and signs its results with its argument.
// A job's first run hangs half way, so only a second copy can finish it.
// It is built against both the released library and the present one.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"time"

	"github.com/shardline/shardline"
)

const steps = 10

func main() {
	ctx := context.Background()
	client, err := shardline.Connect(ctx, nil)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(client.Work(ctx, shardline.Pattern{"sum", shardline.Int, shardline.Bool}, add, shardline.WithSlots(8), shardline.WithSecondCopies()))
}

func add(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
	var state struct{ Step, Sum int }
	claim := shardline.ClaimOf(ctx)
	saved, err := claim.Saved(ctx)
	if saved != nil {
		err = json.Unmarshal(saved, &state)
	}
	resumedAt := state.Step
	for err == nil && state.Step < steps {
		if job[2].(bool) && resumedAt == 0 && state.Step == steps/2 {
			<-ctx.Done()
			return shardline.Effects{}, ctx.Err()
		}
		time.Sleep(10 * time.Millisecond)
		state.Step++
		state.Sum += state.Step
		saved, _ = json.Marshal(state)
		err = claim.SaveAndWait(ctx, saved)
	}
	return shardline.Effects{Outs: []shardline.Tuple{{"total", job[1], state.Sum, resumedAt, os.Args[1]}}}, err
}

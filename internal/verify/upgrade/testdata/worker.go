// Command worker does jobs until it is killed, and signs their results with its argument.
// It is built against both the released library and the present one.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/shardline/shardline"
)

func main() {
	ctx := context.Background()
	client, err := shardline.Connect(ctx, nil)
	if err != nil {
		log.Fatal(err)
	}
	count := shardline.Add(shardline.Pattern{"done", shardline.Int}, 1, 1).OrCreate(shardline.Tuple{"done", 0})
	var options []shardline.Option
	if os.Args[1] == "doomed" { // It dies with its nodes, so its jobs return only after six leases.
		options = append(options, shardline.WithLease(time.Second))
	}
	log.Fatal(client.Work(ctx, shardline.Pattern{"job", shardline.Int}, func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
		time.Sleep(time.Millisecond)
		return shardline.Effects{Outs: []shardline.Tuple{{"result", job[1], os.Args[1]}}, Updates: []shardline.Update{count}}, nil
	}, options...))
}

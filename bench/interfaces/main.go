// Command interfaces times each feature through Go, Python, HTTP and the command line,
// with one caller, and checks every answer. ../README.md says how to run it.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/shardline/shardline"
)

// A door is one way to reach the cluster.
type door interface {
	// do runs op once with the input, an encoded batch, and returns the tuples that it got.
	// The time leaves out converting between those batches and the door's own form.
	do(ctx context.Context, op string, input []byte) (output []byte, took time.Duration, err error)
}

var (
	addr    = flag.String("addr", "127.0.0.1:7400", "a node of a cluster without credentials")
	program = flag.String("program", "shardline", "the shardline program")
	python  = flag.String("python", "python3", "a Python that has the client")
	only    = flag.String("only", "", "a regular expression that picks rows")
	seed    = flag.Uint64("seed", uint64(time.Now().Unix()), "picks the tuples")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	space := "interfaces-" + rand.Text()[:8]
	cli := cliDoor{flags: []string{"--addr", *addr, "--space", space}}
	if _, err := cli.run(ctx, nil, "space", "create", space); err != nil {
		return err
	}
	defer func() { _, _ = cli.run(ctx, nil, "space", "drop", space) }() // the figures stand without it
	client, err := shardline.Connect(ctx, []string{*addr}, shardline.WithSpace(space))
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }() // each call has reported its own outcome
	py, err := startPython(space)
	if err != nil {
		return err
	}
	defer py.stop()

	doors := []door{goDoor{client}, py, httpDoor{"http://" + *addr + "/v1/spaces/" + space + "/"}, cli}
	fmt.Fprintln(os.Stderr, "seed", *seed)
	fmt.Println("| Median ms for a call | Go | Python | HTTP | Command |\n|---|--:|--:|--:|--:|")
	for _, row := range rows() {
		if !wanted.MatchString(row.String()) {
			continue
		}
		line := "| " + row.String() + " |"
		for _, door := range doors {
			times, err := row.measure(ctx, client, door)
			if err != nil {
				return fmt.Errorf("%v through %T: %w", row, door, err)
			}
			line += " " + median(times) + " |"
		}
		fmt.Println(line)
	}
	return nil
}

func median(times []time.Duration) string {
	if len(times) == 0 {
		return ""
	}
	slices.Sort(times)
	ms := times[len(times)/2].Seconds() * 1000
	if ms < 10 {
		return fmt.Sprintf("%.2f", ms)
	}
	return fmt.Sprintf("%.0f", ms)
}

// Command values times the put and the get of one large value, and small requests meanwhile. It uses the cluster of $SHARDLINE_ADDR.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
)

func main() {
	size := flag.Int("bytes", 500e6, "the value's size")
	rounds := flag.Int("rounds", 3, "how many values to time")
	flag.Parse()
	for range *rounds {
		if err := round(context.Background(), *size); err != nil {
			log.Fatal(err)
		}
	}
}

func round(ctx context.Context, size int) error {
	client, err := shardline.Connect(ctx, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	cache, err := os.MkdirTemp("", "shardline-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(cache)
	os.Setenv("SHARDLINE_CACHE", cache)

	data := make([]byte, size)
	_, _ = rand.Read(data) // never fails
	var ref string
	get := func(cacheSize string) func() error {
		return func() error {
			os.Setenv("SHARDLINE_CACHE_GIB", cacheSize)
			rest := expected(data)
			if err := client.Get(ctx, ref, &rest); err != nil || len(rest) == 0 {
				return err
			}
			return errWrong
		}
	}
	for _, step := range []struct {
		name  string
		bytes int
		run   func() error
	}{
		{"idle", 0, func() error { time.Sleep(time.Second); return nil }},
		{"put", size, func() (err error) { ref, err = client.Put(ctx, bytes.NewReader(data)); return err }},
		{"first get", size, get("100")},
		{"cached get", size, get("100")},
		{"get, no cache", size, get("0")},
	} {
		took, p99, err := beside(ctx, step.run)
		if err != nil {
			return err
		}
		fmt.Printf("%-14s %7.1f ms %5.0f MB/s, small p99 %5.2f ms\n", step.name, took.Seconds()*1e3, float64(step.bytes)/took.Seconds()/1e6, p99.Seconds()*1e3)
	}
	return nil
}

var errWrong = errors.New("the value came back with other bytes")

// expected is the bytes that have yet to be written to it.
type expected []byte

func (e *expected) Write(p []byte) (int, error) {
	rest, matches := bytes.CutPrefix(*e, p)
	if *e = rest; !matches {
		return 0, errWrong
	}
	return len(p), nil
}

// beside times a step, and the small writes that another client starts meanwhile, one each millisecond.
func beside(ctx context.Context, step func() error) (took, p99 time.Duration, err error) {
	client, err := shardline.Connect(ctx, nil)
	if err != nil {
		return 0, 0, err
	}
	defer client.Close()
	var writers errgroup.Group
	stepping, end := context.WithCancel(ctx)
	defer end()
	writers.Go(func() error {
		defer func(began time.Time) { took = time.Since(began); end() }(time.Now())
		return step()
	})
	var waits []*time.Duration
	for tick := time.Tick(time.Millisecond); len(waits) == 0 || stepping.Err() == nil; <-tick {
		wait, bag, began := new(time.Duration), len(waits)%256, time.Now()
		waits = append(waits, wait)
		writers.Go(func() error {
			defer func() { *wait = time.Since(began) }()
			return client.Out(ctx, shardline.Tuple{bag, "small"})
		})
	}
	err = writers.Wait()
	slices.SortFunc(waits, func(a, b *time.Duration) int { return int(*a - *b) })
	return took, *waits[len(waits)*99/100], err
}

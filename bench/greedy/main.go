// Command greedy times small requests beside each kind of greedy client, on a new local cluster of three nodes.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// settleTime passes between a load's preparation and its start.
const settleTime = 500 * time.Millisecond

var (
	binary   = flag.String("binary", "bin/shardline", "the shardline program")
	cpus     = flag.String("server-cpus", "", "the CPUs of the nodes, as taskset takes them")
	port     = flag.Int("port", 0, "the first node's port, or 0 for free ones")
	duration = flag.Duration("duration", 5*time.Second, "how long each load runs")
	warmUp   = flag.Duration("warm-up", 0, "how much of that to leave out of the greedy clients' rate, as for building an index")
	tuples   = flag.Int64("tuples", 1_000_000, "how many are searched, moved or drained, in whole batches of 10,000")
	greedyAt = flag.String("be-greedy-at", "", "only run the greedy clients, at these addresses")
)

func main() {
	flag.Parse()
	run := measure
	if *greedyAt != "" {
		run = beGreedy
	}
	for _, l := range loads {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), l.name) {
			continue
		}
		if err := run(context.Background(), l); err != nil {
			log.Fatalf("%s: %v", l.name, err)
		}
	}
}

func connect(ctx context.Context, addr string) (*shardline.Client, error) {
	return shardline.Connect(ctx, []string{addr}, shardline.WithFixedAddrs(), shardline.WithoutEnvironment())
}

// beGreedy runs in a process of its own, so that its goroutines do not delay the timed ones. It prints its rate.
func beGreedy(ctx context.Context, l load) error {
	addrs := strings.Split(*greedyAt, ",")
	var done atomic.Int64
	failed := make(chan error, l.clients*l.each)
	for i := range l.clients {
		c, err := connect(ctx, addrs[i%len(addrs)])
		if err != nil {
			return err
		}
		for j := range l.each {
			go func() {
				var err error
				for ; err == nil; done.Add(1) {
					err = l.request(ctx, c, i*l.each+j)
				}
				failed <- err
			}()
		}
	}
	time.Sleep(*warmUp)
	done.Store(0)
	counted := *duration - *warmUp
	select {
	case err := <-failed:
		return err
	case <-time.After(counted):
		fmt.Printf("%.0f", float64(done.Load())/counted.Seconds())
		return nil
	}
}

func measure(ctx context.Context, l load) error {
	dir, err := os.MkdirTemp("", "greedy")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	options := localcluster.Options{Binary: *binary, Dir: dir, MemoryDir: dir + "/memory", Port: *port, Open: true}
	if *cpus != "" {
		options.Wrap = []string{"taskset", "-c", *cpus}
	}
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	addrs := cluster.Addrs()
	if err := prepare(ctx, l, addrs[0]); err != nil {
		return err
	}

	electionsBefore, errBefore := localcluster.UnplannedElections(addrs)
	var rate bytes.Buffer
	greedy := exec.Command(os.Args[0], "-be-greedy-at", strings.Join(addrs, ","), "-duration", duration.String(), "-warm-up", warmUp.String(), "-tuples", fmt.Sprint(*tuples), l.name)
	greedy.Stdout, greedy.Stderr = &rate, os.Stderr
	if err := greedy.Start(); err != nil {
		return err
	}
	waits, errSmall := timeSmallRequests(ctx, addrs)
	errGreedy := greedy.Wait()
	electionsAfter, errAfter := localcluster.UnplannedElections(addrs)
	if err := errors.Join(errBefore, errSmall, errGreedy, errAfter); err != nil {
		return err
	}
	ms := func(quantile float64) float64 { return waits[int(quantile*float64(len(waits)-1))].Seconds() * 1000 }
	fmt.Printf("%-8s p50 %5.1f p99 %5.1f max %4.0f ms; %d elections; greedy %s/s\n", l.name, ms(.5), ms(.99), ms(1), electionsAfter-electionsBefore, &rate)
	return nil
}

func prepare(ctx context.Context, l load, addr string) error {
	defer time.Sleep(settleTime)
	if l.prepare == nil {
		return nil
	}
	c, err := connect(ctx, addr)
	if err != nil {
		return err
	}
	defer c.Close()
	return l.prepare(ctx, c)
}

// timeSmallRequests has each node asked for an out and an inp every 10 ms, whether or not the last are answered.
// They go to many shards. The waits are returned in order.
func timeSmallRequests(ctx context.Context, addrs []string) ([]time.Duration, error) {
	const gap, tags = 10 * time.Millisecond, 32
	var clients []*shardline.Client
	for _, addr := range addrs {
		c, err := connect(ctx, addr)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		clients = append(clients, c)
	}
	rounds := len(clients) * int(*duration/gap)
	waits, start := make([]time.Duration, 2*rounds), time.Now()
	var asking errgroup.Group
	for i := range rounds {
		time.Sleep(time.Until(start.Add(time.Duration(i) * gap / time.Duration(len(clients)))))
		asking.Go(func() error {
			c, tag, began := clients[i%len(clients)], fmt.Sprint("small", i%tags), time.Now()
			errOut := c.Out(ctx, shardline.Tuple{tag, i})
			waits[2*i] = time.Since(began)
			_, _, errIn := c.Inp(ctx, shardline.Pattern{tag, shardline.Int})
			waits[2*i+1] = time.Since(began) - waits[2*i]
			return errors.Join(errOut, errIn)
		})
	}
	err := asking.Wait()
	slices.Sort(waits)
	return waits, err
}

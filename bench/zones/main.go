// Command zones measures a saturated campaign while one of three zones is lost, and while the others rebuild its replicas.
// With -joiners, the zones grow instead.
//
// The lost nodes are frozen, so nothing tells the others. Every connection has the round trip between zones.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

type config struct {
	binary                            string
	nodes, joiners, cores, storedMiB  int
	roundTrip, rebuildAfter, duration time.Duration
	campaignFlags                     []string
}

// The zone is lost, or the nodes join, strikeAt after the first job has been done.
const strikeAt = 15 * time.Second

const campaignSpace = "bench-zones"

func main() {
	var c config
	flag.StringVar(&c.binary, "binary", "shardline", "the program of the nodes and the campaign")
	flag.IntVar(&c.nodes, "nodes", 9, "nodes, which are dealt out to the zones")
	flag.IntVar(&c.joiners, "joiners", 0, "nodes that join, in place of the loss")
	flag.IntVar(&c.cores, "node-cores", 2, "CPUs of its own for each node, from CPU 0 on; 0 shares them all")
	flag.IntVar(&c.storedMiB, "stored-mib", 6000, "other data, which makes the rebuilding last")
	flag.DurationVar(&c.roundTrip, "rtt", 2*time.Millisecond, "round trip between zones")
	flag.DurationVar(&c.rebuildAfter, "rebuild-after", 15*time.Second, "the nodes' flag")
	flag.DurationVar(&c.duration, "duration", 90*time.Second, "length of the campaign; further arguments are its flags")
	flag.Parse()
	c.campaignFlags = flag.Args()
	if err := run(context.Background(), &c); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, c *config) error {
	dir, err := os.MkdirTemp("", "shardline-zones-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	all, err := planNodes(c, dir)
	if err != nil {
		return err
	}
	for _, n := range all {
		defer n.kill()
	}
	nodes, joiners := all[:c.nodes], all[c.nodes:]
	if err := start(nodes); err != nil {
		return err
	}
	survivors := addrsOf(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.zone == 0 }))
	client, err := prepare(ctx, c, survivors)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()

	var output, problems bytes.Buffer
	campaign := exec.Command(c.binary, slices.Concat([]string{
		"bench", "campaign", "--json", "--form", "work", "--space", campaignSpace,
		"--addr", strings.Join(addrsOf(nodes), ","), "--duration", c.duration.String(),
	}, c.campaignFlags)...)
	campaign.Stdout, campaign.Stderr = &output, &problems
	if err := campaign.Start(); err != nil {
		return err
	}
	defer func() { _ = campaign.Process.Kill() }() // It has usually ended.
	events, err := follow(ctx, client, c.duration, func() ([]string, error) {
		if len(joiners) > 0 {
			return nil, start(joiners)
		}
		return freezeZone(nodes), nil
	})
	if err != nil {
		return err
	}
	if err := campaign.Wait(); err != nil {
		return fmt.Errorf("the campaign failed: %w: %s", err, &problems)
	}
	var r report
	if err := json.Unmarshal(output.Bytes(), &r); err != nil {
		return err
	}
	if r.printTimeline(events); len(joiners) > 0 {
		return r.summarizeJoin(events)
	}
	return r.summarizeLoss(events)
}

// prepare waits until the replicas are spread evenly, and stores the other data. It returns a client of the campaign's space.
func prepare(ctx context.Context, c *config, addrs []string) (*shardline.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	time.Sleep(time.Second)
	connect := func(space string) (*shardline.Client, error) {
		return shardline.Connect(ctx, addrs, shardline.WithoutEnvironment(), shardline.WithFixedAddrs(), shardline.WithSpace(space))
	}
	client, err := connect("default")
	for calm := 0; err == nil && calm < 3; time.Sleep(time.Second) {
		var status shardline.Status
		status, err = client.Status(ctx)
		if calm++; len(status.Nodes) < c.nodes || isCopying(status, nil) {
			calm = 0
		}
	}
	if err == nil {
		_, err = client.CreateSpace(ctx, "stored", map[string]int{"blob": 1})
	}
	if err == nil {
		_, err = client.CreateSpace(ctx, campaignSpace, nil)
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = client.Close() }()
	const writers, blobsInMiB = 12, 256
	var group errgroup.Group
	for writer := range writers {
		group.Go(func() error {
			store, err := connect("stored")
			if err != nil {
				return err
			}
			defer func() { _ = store.Close() }()
			for mib := writer; mib < c.storedMiB && err == nil; mib += writers {
				var blobs []shardline.Tuple
				data := make([]byte, 1<<20)
				_, _ = rand.Read(data) // It cannot fail.
				for blob := range slices.Chunk(data, len(data)/blobsInMiB) {
					blobs = append(blobs, shardline.Tuple{"blob", mib*blobsInMiB + len(blobs), blob})
				}
				err = store.OutMany(ctx, blobs)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return connect(campaignSpace)
}

// isCopying reports whether a replica is being made, or is still on one of the lost nodes.
func isCopying(status shardline.Status, lost []string) bool {
	return slices.ContainsFunc(status.Shards, func(s shardline.ShardStatus) bool {
		return len(s.Learners) > 0 || slices.ContainsFunc(s.Replicas, func(addr string) bool { return slices.Contains(lost, addr) })
	})
}

// events are seconds from the first job: the loss or join, the first copy after it, and the end of the last.
type events struct{ struck, copying, settled int }

// follow strikes at strikeAt, and watches the copies that follow.
func follow(ctx context.Context, client *shardline.Client, duration time.Duration, strike func() (lost []string, err error)) (e events, err error) {
	started, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if _, err := client.Rd(started, screen.BestPattern); err != nil {
		return e, fmt.Errorf("waiting for the first job: %w", err)
	}
	began := time.Now()
	time.Sleep(strikeAt)
	e.struck = int(strikeAt / time.Second)
	lost, err := strike()
	for ticks := time.Tick(time.Second); err == nil && time.Since(began) < duration; <-ticks {
		brief, cancel := context.WithTimeout(ctx, time.Second)
		if status, err := client.Status(brief); err == nil && isCopying(status, lost) {
			second := int(time.Since(began) / time.Second)
			if e.settled = second + 1; e.copying == 0 && isCopying(status, nil) {
				e.copying = second - 1
			}
		}
		cancel()
	}
	return e, err
}

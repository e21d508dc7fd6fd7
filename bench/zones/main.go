// Command zones measures a saturated campaign while one of three zones is lost, and while the others rebuild its replicas.
//
// The lost nodes are frozen, so nothing tells the others. Every connection has the round trip between zones.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
)

type config struct {
	binary                            string
	nodes, cores, storedMiB           int
	roundTrip, rebuildAfter, duration time.Duration
	campaignFlags                     []string
}

const (
	// The zone is lost lossAt after the first job has been done.
	lossAt = 15 * time.Second
	// window is the number of samples, a second apart, over which a rate is taken.
	window = 5
)

func main() {
	var c config
	flag.StringVar(&c.binary, "binary", "shardline", "the program of the nodes and the campaign")
	flag.IntVar(&c.nodes, "nodes", 9, "nodes, which are dealt out to the zones")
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
	nodes, err := startNodes(c, dir)
	for _, n := range nodes {
		defer n.kill()
	}
	if err != nil {
		return err
	}
	survivors := addrsOf(slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.zone == 0 }))
	client, err := prepare(ctx, c, survivors)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()

	var report bytes.Buffer
	campaign := exec.Command(c.binary, slices.Concat([]string{
		"bench", "campaign", "--json", "--form", "work", "--addr", strings.Join(addrsOf(nodes), ","), "--duration", c.duration.String(),
	}, c.campaignFlags)...)
	campaign.Stdout, campaign.Stderr = &report, &report
	if err := campaign.Start(); err != nil {
		return err
	}
	samples := follow(ctx, client, c.duration, nodes)
	if err := campaign.Wait(); err != nil {
		return fmt.Errorf("the campaign failed: %w: %s", err, &report)
	}
	return summarize(samples)
}

// prepare waits until the replicas are spread evenly, and stores the other data.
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
	if err != nil {
		return nil, err
	}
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
	return client, group.Wait()
}

// isCopying reports whether a replica is being made, or is still on one of the lost nodes.
func isCopying(status shardline.Status, lost []string) bool {
	return slices.ContainsFunc(status.Shards, func(s shardline.ShardStatus) bool {
		return len(s.Learners) > 0 || slices.ContainsFunc(s.Replicas, func(addr string) bool { return slices.Contains(lost, addr) })
	})
}

// sample is how many jobs were done at some time after the first.
type sample struct {
	at   time.Duration
	done uint64
	// isLost is set from the loss on, hasBegun from the first copy after it, and isRebuilt once the last has ended.
	isLost, hasBegun, isRebuilt bool
}

// follow samples the campaign each second, and freezes a zone on the way.
func follow(ctx context.Context, client *shardline.Client, duration time.Duration, nodes []*node) (samples []sample) {
	var lost []string
	var s sample
	began := time.Now()
	for ticks := time.Tick(time.Second); time.Since(began) < duration-2*time.Second; <-ticks {
		if len(samples) > 0 && !s.isLost && time.Since(began) >= lossAt {
			for _, n := range nodes {
				if n.zone == 0 {
					_ = n.process.Process.Signal(syscall.SIGSTOP)
					lost = append(lost, n.addr)
				}
			}
			s.isLost = true
		}
		done, ok := jobsDone(ctx, client)
		if s.at, s.done = time.Since(began), done; !ok || done == 0 {
			continue
		}
		if len(samples) == 0 {
			began, s.at = time.Now(), 0
		}
		brief, cancel := context.WithTimeout(ctx, time.Second/2)
		if status, err := client.Status(brief); err == nil && s.isLost {
			s.hasBegun, s.isRebuilt = s.hasBegun || isCopying(status, nil), s.isRebuilt || !isCopying(status, lost)
		}
		cancel()
		samples = append(samples, s)
	}
	return samples
}

// jobsDone reports false unless every shard has answered.
func jobsDone(ctx context.Context, client *shardline.Client) (done uint64, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	bags, err := client.Bags(ctx)
	for _, bag := range bags.Bags {
		if strings.HasPrefix(notation.Text(bag.Pattern), `("job"`) {
			done += bag.Done
		}
	}
	return done, err == nil && len(bags.Missing) == 0
}

// Command crowd times a crowd of clients with TLS that connect at once, and then lose their node. It also gives the
// rate that other clients keep meanwhile, which work flat out on the other two of three new local nodes. It needs taskset.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

const (
	// Rates are taken over calmTime before and after an event.
	calmTime = 4 * time.Second
	maxWait  = time.Minute
)

var (
	binary     = flag.String("binary", "bin/shardline", "the shardline program")
	serverCPUs = flag.String("server-cpus", "0-11", "the CPUs of the nodes, as taskset takes them")
	crowdCPUs  = flag.String("crowd-cpus", "12-23", "the CPUs of the crowd")
	clients    = flag.Int("clients", 16_000, "the size of the crowd")
	others     = flag.Int("others", 2000, "the other clients' requests at a time")
	crowdFile  = flag.String("be-the-crowd-with", "", "only run the crowd, with this connection file and the addresses that follow")
)

func main() {
	flag.Parse()
	run := measure
	if *crowdFile != "" {
		run = beTheCrowd
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func connect(ctx context.Context, file string, addrs []string, options ...shardline.ConnectOption) (*shardline.Client, error) {
	return shardline.Connect(ctx, addrs, append(options, shardline.WithCredentials(file), shardline.WithFixedAddrs(), shardline.WithLog(func(string) {}))...)
}

func measure(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "crowd")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folder := auth.Folder(dir + "/credentials")
	cluster, err := startCluster(ctx, dir, folder)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var done counter
	if err := startOthers(ctx, folder.Path(auth.WorkerFile), cluster.Addrs()[1:], &done, stop); err != nil {
		return err
	}
	time.Sleep(calmTime)

	args := []string{"-c", *crowdCPUs, os.Args[0], "-clients", strconv.Itoa(*clients), "-be-the-crowd-with", folder.Path(auth.WorkerFile)}
	crowd := exec.CommandContext(ctx, "taskset", append(args, cluster.Addrs()...)...)
	crowd.Stderr = os.Stderr
	output, err := crowd.StdoutPipe()
	if err != nil {
		return err
	}
	served := bufio.NewScanner(output)
	if err := report("connect at once", &done, served, crowd.Start); err != nil {
		return err
	}
	defer func() { _ = crowd.Process.Kill() }()
	served.Scan() // The crowd has gathered on the first node.
	if err := report("lose their node", &done, served, func() error { cluster.Kill(0); return nil }); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func startCluster(ctx context.Context, dir string, folder auth.Folder) (*localcluster.Cluster, error) {
	if err := folder.Create(nil, nil, 365*24*time.Hour); err != nil {
		return nil, err
	}
	file, err := connfile.Read(folder.Path(auth.WorkerFile))
	if err != nil {
		return nil, err
	}
	options := localcluster.Options{
		Binary: *binary, Dir: dir + "/nodes", MemoryDir: dir + "/memory", Wrap: []string{"taskset", "-c", *serverCPUs},
		Args: []string{"--credentials", folder.Path(auth.NodeFile), "--memory", "4GiB"},
	}
	if options.TLS, err = file.TLS(); err != nil {
		return nil, err
	}
	return localcluster.Start(ctx, options)
}

func startOthers(ctx context.Context, file string, addrs []string, done *counter, fail func(error)) error {
	const perClient = 50
	for i := range *others / perClient {
		c, err := connect(ctx, file, addrs[i%len(addrs):][:1])
		if err != nil {
			return err
		}
		for range perClient {
			go func() {
				var err error
				for name := "other" + strconv.Itoa(i); err == nil; done.Add(1) {
					if err = c.Out(ctx, shardline.Tuple{name}); err == nil {
						_, err = c.In(ctx, shardline.Pattern{name})
					}
				}
				fail(err)
			}()
		}
	}
	return nil
}

type counter struct{ atomic.Int64 }

func (c *counter) rateDuring(f func()) (perSecond float64, took time.Duration) {
	began, before := time.Now(), c.Load()
	f()
	took = time.Since(began)
	return float64(c.Load()-before) / took.Seconds(), took
}

// report times an event until the crowd says that all of it has been served.
func report(name string, done *counter, served *bufio.Scanner, event func() error) (err error) {
	calm := func() { time.Sleep(calmTime) }
	before, _ := done.rateDuring(calm)
	during, took := done.rateDuring(func() {
		if err = event(); err == nil && !served.Scan() {
			err = fmt.Errorf("%s: the crowd was not served", name)
		}
	})
	if err != nil {
		return err
	}
	after, _ := done.rateDuring(calm)
	fmt.Printf("%d clients %s: all served in %.1f s; the others kept %.0f%% of their %.0f/s, and had %.0f%% afterwards\n",
		*clients, name, took.Seconds(), 100*during/before, before, 100*after/before)
	return nil
}

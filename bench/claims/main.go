//go:build linux

// Command claims measures what held claims cost three real nodes. It needs Linux and taskset.
//
//	claims -bin shardline idle    the processor time and the log while claims are only held
//	claims -bin shardline join    a saturated campaign's rate in each period, while more nodes join
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

const founders = 3

var (
	binary  = flag.String("bin", "bin/shardline", "the nodes' program")
	cores   = flag.Int("cores", 2, "cores for each node, or 0 to leave them unpinned")
	first   = flag.Int("first-core", 0, "the first node's first core")
	workers = flag.Int("workers", 1000, "connections")
	slots   = flag.Int("slots", 1000, "claims of each worker, or with join its slots")
	joiners = flag.Int("joiners", 6, "with join, how many nodes come")
	length  = flag.Duration("job-length", time.Second, "with join, the mean length of a job")
	singly  = flag.Bool("singly", false, "with join, make one request for each job. The library's loop costs the servers too little to saturate them from one machine")
	verbose = flag.Bool("v", false, "print the nodes' addresses, and with join their state after each period")
	stock   = flag.Int("jobs", 12_000_000, "with join, how many jobs are loaded")

	ctx  = context.Background()
	jobs = shardline.Pattern{"job", shardline.Int}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	measure := map[string]func(*cluster){"idle": idle, "join": join}[flag.Arg(0)]
	if measure == nil {
		fmt.Fprintln(os.Stderr, "give idle or join after the flags")
		os.Exit(2)
	}
	c := &cluster{dir: must(os.MkdirTemp("", "claims-"))}
	defer c.stop()
	for range founders + *joiners {
		c.addrs = append(c.addrs, must(localcluster.FreeAddr()))
	}
	for range founders {
		c.addNode()
	}
	for _, addr := range c.addrs[:founders] {
		for began := time.Now(); get(addr, "/readyz") == nil; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				panic("a node has not become ready")
			}
		}
	}
	if *verbose {
		fmt.Println(strings.Join(c.addrs, " "))
	}
	measure(c)
}

func idle(c *cluster) {
	const batch, period = 10, 15 * time.Second
	c.load(*workers * *slots)
	var claiming sync.WaitGroup
	for range *workers {
		worker := c.connect()
		claiming.Go(func() {
			for held := 0; held < *slots; {
				held += len(must(worker.ClaimMany(ctx, jobs, min(batch, *slots-held))))
			}
		})
	}
	claiming.Wait()
	time.Sleep(period) // A checkpoint saves the claims.
	cpu, log := sum(c.processorSeconds()), c.logBytes()
	time.Sleep(period)
	cpu, log = sum(c.processorSeconds())-cpu, c.logBytes()-log
	fmt.Printf("claimed=%d cores=%.3f log_bytes_per_s=%.0f\n", must(c.connect().Count(ctx, jobs)).Claimed, cpu/period.Seconds(), log/period.Seconds())
}

func join(c *cluster) {
	const period = 2 * time.Second
	c.load(*stock)
	var done atomic.Int64
	handle := func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
		time.Sleep(*length/2 + rand.N(*length))
		done.Add(1)
		return shardline.Effects{Outs: []shardline.Tuple{{"result", job[1]}}}, nil
	}
	for range *workers {
		worker := c.connect()
		if !*singly {
			go func() { must(0, worker.Work(ctx, jobs, handle, shardline.WithSlots(*slots))) }()
			continue
		}
		for range *slots {
			go func() {
				for claim := must(worker.Claim(ctx, jobs)); ; {
					claim = must(claim.FinishAndClaim(ctx, must(handle(ctx, claim.Tuple))))
				}
			}()
		}
	}
	rates := func(periods int) (perSecond []int64) {
		for range periods {
			done.Store(0)
			began, used := time.Now(), c.processorSeconds()
			time.Sleep(period)
			perSecond = append(perSecond, int64(float64(done.Load())/time.Since(began).Seconds()))
			if *verbose {
				fmt.Printf("%d jobs/s, cores %.2f, leaders %v, clients %v\n",
					perSecond[len(perSecond)-1], c.coresSince(began, used), c.metric("leaders"), c.metric("clients"))
			}
		}
		return perSecond
	}
	before := rates(8)[3:]
	for range *joiners {
		c.addNode()
	}
	after := rates(int(30 * time.Second / period))
	began, used := time.Now(), c.processorSeconds()
	grown := rates(5)
	busy := c.coresSince(began, used)
	median := func(rates []int64) float64 { return float64(max(slices.Sorted(slices.Values(rates))[len(rates)/2], 1)) }
	fmt.Printf("jobs/s before: %v\njobs/s after: %v\njobs/s from 30 s on: %v\ncores of each node: %.2f\n", before, after, grown, busy)
	fmt.Printf("worst_percent=%.0f gain=%.2f busiest_to_mean=%.2f\n",
		100*float64(slices.Min(after))/median(before), median(grown)/median(before), slices.Max(busy)*float64(len(busy))/sum(busy))
}

type cluster struct {
	dir   string
	addrs []string
	nodes []*exec.Cmd
}

func (c *cluster) addNode() {
	i := len(c.nodes)
	core, dir := *first+i**cores, filepath.Join(c.dir, strconv.Itoa(i))
	others := slices.DeleteFunc(slices.Clone(c.addrs[:founders]), func(addr string) bool { return addr == c.addrs[i] })
	args := []string{*binary, "serve", "--data", dir, "--memory-dir", dir + "-memory", "--memory", "8GiB", "--listen", c.addrs[i], "--join", strings.Join(others, ",")}
	if *cores > 0 {
		args = append([]string{"taskset", "-c", fmt.Sprintf("%d-%d", core, core+*cores-1)}, args...)
	}
	node := exec.Command(args[0], args[1:]...)
	if i == 0 {
		node.Args = append(node.Args, "--found")
	}
	node.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(0, node.Start())
	c.nodes = append(c.nodes, node)
}

func (c *cluster) stop() {
	for _, node := range c.nodes {
		_ = node.Process.Kill() // It may have ended already.
		_ = node.Wait()
	}
	must(0, os.RemoveAll(c.dir))
}

func (c *cluster) connect() *shardline.Client {
	return must(shardline.Connect(ctx, c.addrs[:founders], shardline.WithLog(func(string) {})))
}

func (c *cluster) load(count int) {
	loader := c.connect()
	var batch shardline.Batch
	for i := range count {
		if batch.Text("job").Int(int64(i)).End(); batch.Len() == 10_000 || i == count-1 {
			must(0, loader.OutBatch(ctx, &batch))
			batch.Reset()
		}
	}
}

func sum(numbers []float64) (total float64) {
	for _, number := range numbers {
		total += number
	}
	return total
}

// processorSeconds returns what each node has used.
func (c *cluster) processorSeconds() []float64 {
	const ticksPerSecond = 100
	seconds := make([]float64, len(c.nodes))
	for i, node := range c.nodes {
		_, stat, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.Process.Pid)))), ") ")
		for _, ticks := range strings.Fields(stat)[11:13] { // utime and stime
			seconds[i] += must(strconv.ParseFloat(ticks, 64)) / ticksPerSecond
		}
	}
	return seconds
}

// coresSince returns how busy each node has been since it had used so many seconds.
func (c *cluster) coresSince(began time.Time, used []float64) []float64 {
	busy := c.processorSeconds()
	for i := range busy {
		busy[i] = (busy[i] - used[i]) / time.Since(began).Seconds()
	}
	return busy
}

func (c *cluster) logBytes() float64 { return sum(c.metric("log_bytes_total")) }

// metric returns each node's value, or 0 for a node that does not serve yet.
func (c *cluster) metric(name string) []float64 {
	line, values := regexp.MustCompile(`(?m)^shardline_`+name+` (\S+)`), make([]float64, len(c.nodes))
	for i := range values {
		if match := line.FindSubmatch(get(c.addrs[i], "/metrics")); match != nil {
			values[i] = must(strconv.ParseFloat(string(match[1]), 64))
		}
	}
	return values
}

// get returns nil unless the node answers with success.
func get(addr, path string) []byte {
	response, err := http.Get("http://" + addr + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil
	}
	return must(io.ReadAll(response.Body))
}

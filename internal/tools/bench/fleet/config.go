package fleet

import (
	"cmp"
	"errors"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/bench/screen"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// Config describes a run. Its times count from the first machine's boot.
type Config struct {
	Work
	// Slots is the size of the fleet. Its machines have each of Sizes equally often.
	Slots int
	Sizes []int
	Sites []Site
	// Boot is the time within which the machines start.
	Boot       time.Duration
	Preemption Preemption
	// SlowPercent of the machines run their jobs at a fifth of their speed, and HungPercent never end one.
	SlowPercent, HungPercent float64
	// PythonMachines of the machines run a real space.work with the interpreter Python, and CommandMachines a real "shardline work".
	PythonMachines, CommandMachines int
	Python                          string
	// Meet is where [Run] listens for a [RunSite] of each site. Without it, Run has all the machines.
	Meet string
	// Processes is how many share one computer's machines. With 0, that follows from Slots.
	Processes int
	// HostArgs make the cluster's program call [Host].
	HostArgs []string

	// ParamChange is how often one parameter is replaced. With 0, none is.
	ParamChange time.Duration
	Collectors  int
	Keyed       bool
	// Steps divides a whole campaign. The jobs of each are loaded once the results of the one before are in.
	Steps int
	// Stock is the most jobs that the bag holds. With 0, that follows from Slots.
	Stock int64

	// Outside is a running cluster, and the space to make there. If that has no name, the run starts Cluster.
	Outside Access
	Cluster localcluster.Options
	TLS     bool
	Fault   bench.Fault
	// Join is how many more nodes start at JoinAt.
	Join   int
	JoinAt time.Duration

	// Interval is the length of a line of the timeline.
	Interval time.Duration
	// Log gets progress lines.
	Log io.Writer
}

// Work is the part of a Config that the machines need.
type Work struct {
	screen.Campaign
	// The figures cover the time from WarmUp to Duration.
	WarmUp, Duration time.Duration
	// PerSlot makes the run a whole campaign, with this much work for each slot. Its workers run until
	// the campaign is over, and Duration is when the run gives up on that.
	PerSlot time.Duration
	// IsHeld replaces every lost machine of a whole campaign. Otherwise one is replaced only while jobs are waiting.
	IsHeld bool
	// MaxWait bounds each wait that follows.
	MaxWait time.Duration
	// Jobs have log-normal lengths, with this mean and sigma, less those outside the bounds. A LongestJob of 0 is none.
	JobLength, ShortestJob, LongestJob time.Duration
	Sigma                              float64
	// ParamBytes is added to each parameter.
	ParamBytes int
	// A job saves a state of StateBytes each SaveEvery, unless that is 0.
	StateBytes int
	SaveEvery  time.Duration
	// SecondCopies is the workers' switch for those.
	SecondCopies bool
	// Lease is the workers', and the nodes hear of a vanished machine after HangUpAfter. With 0, both are as usual.
	Lease, HangUpAfter time.Duration
}

func (w *Work) saves() bool { return canSave && w.SaveEvery > 0 }

// Preemption takes machines away in waves.
type Preemption struct {
	// Percent of the machines go in all. Of those, NoticedPercent are told first, and CrashedPercent close their connections. The others vanish.
	Percent, NoticedPercent, CrashedPercent float64
	// Lifetime stands in for Percent. Waves then keep coming, so that a machine lives this long on average.
	Lifetime time.Duration
	// The waves divide the time from From to To evenly. With zeros, that is from the end of the boot to the end of the run.
	Waves    int
	From, To time.Duration
	// A machine that is told stops its worker, and lets running jobs go on for Grace. It is off when the worker has ended, or after Notice.
	Notice, Grace time.Duration
	// ReplaceAfter is when another machine of the same size boots at the same site.
	ReplaceAfter time.Duration
}

// Site is a group of machines that share one link to the cluster.
type Site struct {
	// Share is its weight among the sites.
	Share     int
	RoundTrip time.Duration
	// Mbit is the link's speed each way. 0 is no limit.
	Mbit float64
	// The link passes nothing from CutAt on, for CutFor.
	CutAt, CutFor time.Duration
	// IsReal says that the network itself has this round trip and this cut, so they are not simulated.
	IsReal bool
}

// ParseSite reads settings such as "rtt=240ms,mbit=1000,cut-at=1m,cut-for=1m,share=2".
func ParseSite(text string) (Site, error) {
	var s Site
	set := pflag.NewFlagSet("site", pflag.ContinueOnError)
	set.IntVar(&s.Share, "share", 1, "")
	set.DurationVar(&s.RoundTrip, "rtt", 0, "")
	set.Float64Var(&s.Mbit, "mbit", 0, "")
	set.DurationVar(&s.CutAt, "cut-at", 0, "")
	set.DurationVar(&s.CutFor, "cut-for", 0, "")
	set.BoolVar(&s.IsReal, "real", false, "")
	for setting := range strings.SplitSeq(text, ",") {
		if key, value, _ := strings.Cut(setting, "="); set.Set(key, value) != nil {
			return s, invalid("%q is not like share=1, rtt=240ms, mbit=1000, cut-at=1m, cut-for=1m or real=true", setting)
		}
	}
	return s, nil
}

func invalid(format string, args ...any) error { return errcode.New(errcode.Invalid, format, args...) }

const mostSlots, mostMachineSlots, mostShare, mostParamBytes = 100_000_000, 10_000, 1000, 1_000_000

// By default a run lasts usualDuration, and a whole campaign is given patience times its work as well.
const usualDuration, patience = time.Minute, 4

// ShortestLease is the least that a cluster allows.
const ShortestLease = time.Second

// mostLifetimes bounds the plan, which has every machine that a run may need.
const mostLifetimes = 1000

func (c *Config) isOutside() bool { return c.Outside.Space != "" }

// isWhole reports whether the run is a whole campaign, and not a stretch of an endless one.
func (w *Work) isWhole() bool { return w.PerSlot > 0 }

func (c *Config) complete() error {
	expected := cmp.Or(c.PerSlot, c.Duration, usualDuration)
	if c.Duration == 0 && c.isWhole() {
		c.Duration = (patience*c.PerSlot + c.Boot + usualDuration).Truncate(step)
	}
	c.Duration = cmp.Or(c.Duration, usualDuration)
	if len(c.Sites) == 0 {
		c.Sites = []Site{{Share: 1}}
	}
	if c.Fault.Kind != "" {
		c.Fault.At = cmp.Or(c.Fault.At, expected/3)
	}
	if c.Join > 0 {
		c.JoinAt = cmp.Or(c.JoinAt, expected/3)
	}
	c.Stock = cmp.Or(c.Stock, max(leastStock, 10*int64(c.Slots)))
	return cmp.Or(c.Cluster.Complete(), c.check())
}

func (c *Config) check() error {
	p, f := c.Preemption, c.Fault
	isPercent := func(x float64) bool { return x >= 0 && x <= 100 }
	areShares := func(a, b float64) bool { return isPercent(a) && isPercent(b) && isPercent(a+b) }
	isWithinRun := func(at, length time.Duration) bool { return at >= 0 && length >= 0 && length < c.Duration-at }
	switch {
	case runtime.GOOS != "linux":
		return errors.New("a simulated fleet needs Linux")
	case c.Slots < 1 || c.Slots > mostSlots:
		return invalid("--slots must be from 1 to %d", mostSlots)
	case len(c.Sizes) == 0 || slices.Min(c.Sizes) < 1 || slices.Max(c.Sizes) > mostMachineSlots:
		return invalid("--machine-slots must each be from 1 to %d", mostMachineSlots)
	case c.Collectors < 1 || p.Waves < 1:
		return invalid("--collectors and --waves must be at least 1")
	case min(c.Processes, c.Join, c.PythonMachines, c.CommandMachines) < 0 || c.Stock < 0 || min(c.ParamChange, c.PerSlot, p.Notice, p.Grace, p.ReplaceAfter, p.Lifetime, c.SaveEvery, c.HangUpAfter) < 0:
		return invalid("no count or time can be negative")
	case c.JobLength < time.Millisecond || !(c.Sigma >= 0 && c.Sigma <= 3):
		return invalid("--job-length must be at least 1ms, and --sigma from 0 to 3")
	case c.ShortestJob > c.JobLength || cmp.Or(c.LongestJob, never) < c.JobLength:
		return invalid("--job-length must be from --shortest-job to --longest-job")
	case c.Keys < 1 || c.Keys > screen.Params || c.ParamBytes < 0 || c.ParamBytes > mostParamBytes:
		return invalid("--params must be from 1 to %d, and --param-bytes from 0 to %d", screen.Params, mostParamBytes)
	case c.StateBytes < stateHeaderBytes || c.StateBytes > mostStateBytes:
		return invalid("--state-bytes must be from %d to %d", stateHeaderBytes, mostStateBytes)
	case c.Lease != 0 && c.Lease < ShortestLease:
		return invalid("--lease must be at least %v", ShortestLease)
	case !isPercent(p.Percent) || !areShares(p.NoticedPercent, p.CrashedPercent) || !areShares(c.SlowPercent, c.HungPercent):
		return invalid("--preempt must be from 0 to 100, and so must the sums of --noticed and --crashed, and of --slow and --hung")
	case p.Lifetime > 0 && (p.Percent > 0 || p.Lifetime < c.Duration/mostLifetimes):
		return invalid("--lifetime stands in for --preempt, and must be at least 1/%d of --duration", mostLifetimes)
	case c.Steps < 1 || !c.isWhole() && (c.Steps > 1 || c.IsHeld):
		return invalid("--steps must be at least 1, and it and --hold need --work")
	case c.isWhole() && c.WarmUp > 0:
		return invalid("a whole campaign leaves nothing out, so --work cannot go with --warm-up")
	case c.Interval <= 0 || c.Interval%step != 0 || c.Duration%step != 0 || c.WarmUp%step != 0:
		return invalid("--duration, --warm-up and --interval must be multiples of %v", step)
	case !isWithinRun(c.WarmUp, 0) || !isWithinRun(c.Boot, 0):
		return invalid("--boot and --warm-up must end within --duration")
	case p.From < 0 || p.To > c.Duration || cmp.Or(p.From, c.Boot) >= cmp.Or(p.To, c.Duration):
		return invalid("--waves-from must come before --waves-to, and both within --duration")
	case !isWithinRun(c.JoinAt, 0) || !isWithinRun(f.At, f.For):
		return invalid("the join, the fault and the restart must come within --duration")
	case f.Kind == "" && (f.At != 0 || f.For != 0) || c.Join == 0 && c.JoinAt != 0:
		return invalid("--fault-at and --restart-after need --kill-leader or --freeze-leader, and --join-at needs --join")
	case f.Kind != "" && c.Cluster.Replicas < 3:
		return invalid("a cluster needs 3 nodes and 3 replicas to survive a fault")
	case c.isOutside() && (f.Kind != "" || c.Join > 0):
		return invalid("the benchmark cannot start or stop a running cluster's nodes, so do that yourself")
	case c.isOutside() && !strings.HasPrefix(c.Outside.Space, "bench-"):
		return invalid(`the benchmark makes and drops its space, so --space must start with "bench-"`)
	case c.Meet != "" && !c.isOutside():
		return invalid("--meet needs a running cluster, so give --addr or --credentials")
	}
	for i, s := range c.Sites {
		switch {
		case s.Share < 1 || s.Share > mostShare || s.RoundTrip < 0 || !(s.Mbit >= 0 && s.Mbit <= 1e6):
			return invalid("site %d needs a share from 1 to %d, an rtt from 0, and mbit from 0 to a million", i, mostShare)
		case s.IsReal && s.Mbit > 0:
			return invalid("site %d has a real link, so leave out mbit", i)
		case !isWithinRun(s.CutAt, s.CutFor) || s.CutAt > 0 && s.CutFor == 0:
			return invalid("the cut of site %d needs a cut-for that ends within --duration", i)
		}
	}
	return nil
}

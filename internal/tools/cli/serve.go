package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/server"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// ServeHook may change the configuration of `serve`. The fault check's own program
// sets it, to give a node a disk and a clock that misbehave.
var ServeHook = func(*server.Config) {}

// foundAfter covers the longest that a cluster takes to call an address again: half a second, and two of redialling.
const foundAfter = 3 * time.Second

type serveOptions struct {
	config        server.Config
	logLevel      slog.Level
	logJSON       bool
	exitWithStdin bool
}

func newServeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve --data DIR",
		Short: "Run one node",
		Long: `Run one node until SIGTERM or Ctrl-C.

Give --found to exactly one node of a new cluster, and --join to the others. Flags are
saved in the data folder, so --data alone starts a node again.`,
		Example: `  shardline serve --data data --found --replicas 1
  shardline serve --data data --listen a:7400 --join b:7400,c:7400 --credentials creds/node.json --found
  shardline serve --data data --listen b:7400 --join a:7400,c:7400 --credentials creds/node.json`,
		Args: exactArgs(0),
	}
	o := &serveOptions{}
	kept := o.keptFlags()
	set, node := cmd.Flags(), &o.config.Node
	set.StringVar(&node.Dir, "data", "", "the node's data folder (required)")
	set.BoolVar(&node.Found, "found", false, "found a new cluster, unless this folder or a node in --join is in one")
	founder := set.String("founder", "", "act as with --found if this `address` is the node's --advertise or --listen, so that all nodes can have the same flags")
	set.IntVar(&node.Shards, "shards", limits.DefaultShards, "with --found: the number of shards, which never changes")
	set.IntVar(&node.Replicas, "replicas", 3, "with --found: the copies of each shard")
	// Dropping the last write lets a lone node of release 0.2 start after a crash. It is off
	// because that write may have been confirmed. Give it when a refusal to start names it. See
	// journal/bugs/379-lone-node-of-02-drops-its-last-write.md.
	set.StringVar(&node.DropLastWrite, "drop-last-write", "", "give up the log's bad last write, which the node has named in its refusal to start")
	set.BoolVar(&o.exitWithStdin, "exit-with-stdin", false, "stop at once when standard input ends")
	_ = set.MarkHidden("exit-with-stdin") // defined just above
	set.AddFlagSet(kept)
	cmd.RunE = func(*cobra.Command, []string) error {
		switch {
		case node.Dir == "":
			return errors.New("serve needs --data DIR; for a trial cluster, use `shardline dev`")
		case !node.Found && *founder == "" && (set.Changed("shards") || set.Changed("replicas")):
			return errors.New("--shards and --replicas go with --found")
		case node.Shards < 1 || node.Replicas < 1:
			return errors.New("--shards and --replicas must be at least 1")
		}
		node.Found = node.Found || *founder == cmp.Or(node.Addr, o.config.Listen)
		return o.serve(cmd, kept)
	}
	return cmd
}

// keptFlags are those that the data folder remembers. --found is not among them, so a
// node that loses its data can only ever join.
func (o *serveOptions) keptFlags() *pflag.FlagSet {
	set, config := pflag.NewFlagSet("kept", pflag.ContinueOnError), &o.config
	config.MemoryBytes = server.DefaultMemory(localcluster.Size())
	set.StringVar(&config.Listen, "listen", session.DefaultAddr, "host:port for clients, peers and HTTP; any but loopback needs --credentials")
	set.StringVar(&config.Node.Addr, "advertise", "", "host:port that others reach this node at (default --listen)")
	set.StringSliceVar(&config.Node.Join, "join", nil, "addresses of other members, separated by commas")
	set.Var((*pathFlag)(&config.Credentials), "credentials", "the node.json from 'shardline credentials create'; turns on TLS and tokens")
	// Trusting local users lets a node without credentials serve them, and start where it cannot tell who calls.
	// The gain is convenience, and was not measured. It is off because any of them could then read, write and
	// steer the cluster. Turn it on where you trust every account. See journal/operations/local-users.md.
	set.BoolVar(&config.TrustLocalUsers, "trust-local-users", false, "without --credentials: serve every user of this machine, not only the node's own")
	set.StringVar(&config.Node.Zone, "zone", "", "the node's rack or zone; a shard's replicas go to different ones")
	// A gateway-only node takes clients off the nodes that store data. No gain was measured: the extra hop cut
	// 182,000 jobs/s to 168,000, so it is off. Turn it on for a machine that clients must use but that should hold
	// no data. See journal/speed/not-adopted.md.
	set.BoolVar(&config.Node.GatewayOnly, "gateway-only", false, "serve clients and hold no replicas")
	set.Var((*sizeFlag)(&config.MemoryBytes), "memory", "memory that the node may use")
	set.Var((*pathFlag)(&config.Node.MemoryDir), "memory-dir", "a folder that a reboot empties, for telling a restart from a reboot (default under /dev/shm)")
	set.DurationVar(&config.Node.RebuildAfter, "rebuild-after", 0, "how long a node may be down before its replicas are rebuilt elsewhere (default 1m)")
	set.Var((*sizeFlag)(&config.Node.LogBytes), "log-size", "how much Raft log calls for a checkpoint (default 384 MiB to 1 GiB)")
	set.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	set.BoolVar(&o.logJSON, "log-json", false, "write the log as JSON Lines")
	return set
}

func (o *serveOptions) serve(cmd *cobra.Command, kept *pflag.FlagSet) error {
	node := &o.config.Node
	saved := savedFlags{dir: node.Dir, set: kept}
	// These go by the command line alone, since another user may have written the saved flags.
	trustsFolders := o.config.TrustLocalUsers
	checkFolders := func() error {
		if trustsFolders {
			return nil
		}
		return cmp.Or(requirePrivateData(node.Dir), requirePrivateMemory(node.MemoryDir))
	}
	node.Forget.Zone, node.Forget.Join = kept.Changed("zone") && node.Zone == "", kept.Changed("join") && len(node.Join) == 0
	node.Forget.GatewayOnly = kept.Changed("gateway-only") && !node.GatewayOnly
	if err := cmp.Or(checkFolders(), saved.refuseForeign()); err != nil {
		return err
	}
	damage := saved.restore()
	if damage != nil && !kept.Changed("listen") {
		return fmt.Errorf("%w; give all the node's flags again, starting with --listen", damage)
	}
	if err := checkFolders(); err != nil { // The saved flags may name --memory-dir.
		return err
	}
	outliveLogReader(cmd, nodeLogPatience, func(out io.Writer, lines int) {
		o.logger(out).Error("dropped part of the log, because nothing was reading it", "lines", lines)
	})
	log := o.logger(cmd.ErrOrStderr())
	slog.SetDefault(log)
	if damage != nil {
		log.Warn("using only the flags that were given", "cause", damage)
	}
	node.Log, o.config.Version = log, version
	if localcluster.Size() == 1 {
		node.Machine, _ = os.Hostname() // Without a name, a status only lacks a warning.
	}
	hasStarted := false
	o.config.Opened = func() error {
		if err := checkFolders(); err != nil { // Another user may have made a missing folder meanwhile.
			return err
		}
		err := saved.save()
		hasStarted = err == nil
		return err
	}
	if node.OnlyJoin = os.Getenv(localcluster.MemberEnv) != ""; !node.OnlyJoin {
		node.FoundAfter = foundAfter
	}
	ServeHook(&o.config)

	ctx, stop := context.WithCancelCause(cmd.Context())
	defer stop(nil)
	if o.exitWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin()) // an error is an end too
			stop(server.ErrClusterStopping)
		}()
	}
	err := server.Run(ctx, o.config)
	if errors.Is(err, cluster.ErrRemoved) { // After a failure a supervisor would start it again, and it would rejoin once wiped.
		log.Warn(err.Error())
		return nil
	}
	if hasStarted {
		return afterChange(err)
	}
	return err
}

func (o *serveOptions) logger(out io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: o.logLevel}
	if o.logJSON {
		return slog.New(slog.NewJSONHandler(out, options))
	}
	return slog.New(slog.NewTextHandler(out, options))
}

// sizeFlag is a number of bytes, such as 512MiB.
type sizeFlag int64

func (*sizeFlag) Type() string { return "size" }

func (f *sizeFlag) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size == 0 || size > math.MaxInt64 {
		return errors.New("give a size such as 512MiB or 4GiB")
	}
	*f = sizeFlag(size)
	return nil
}

// String is exact, because it is saved and read again.
func (f *sizeFlag) String() string {
	if *f > 0 && *f%humanize.MiByte == 0 {
		return fmt.Sprintf("%dMiB", *f/humanize.MiByte)
	}
	return fmt.Sprint(int64(*f))
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/operator"
)

// A node is absent if it lets no connection be made within recoverDialWait, or gives no answer within recoverAnswerWait.
const recoverDialWait, recoverAnswerWait = 2 * time.Second, 30 * time.Second

func newRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Go on with the nodes that are left, after too many disks were lost",
		Long: `Go on with the nodes that answer, after more disks were lost than the cluster can spare.

Without --accept-loss, this only lists the absent nodes and every shard that may lose confirmed writes. With
it, the nodes pause for a moment and start a new branch of the cluster, which ignores the absent nodes
for good. So first start every node that still has its disk. Each listed shard goes on from its best remaining
replica, and the other shards lose nothing. No data folder is deleted. --accept-loss refuses to give up more
than the last run without it has listed.

If this command is interrupted, the nodes may stay paused until it is run again. --timeout bounds the wait for each node.`,
		Args: exactArgs(0),
	}
	flags := addClientFlags(cmd)
	// Accepting a loss restarts shards that have no sound majority. It is off because
	// confirmed writes may vanish. Turn it on once the missing disks are gone for good. See journal/cluster/recover.md.
	acceptLoss := cmd.Flags().Bool("accept-loss", false, "go ahead, and give up what only the absent nodes have")
	cmd.RunE = func(*cobra.Command, []string) error {
		ctx := cmd.Context()
		config, err := session.Config{Addrs: flags.addrs, Token: flags.token, FixedAddrs: true, Operator: true}.Resolve(flags.credentials)
		if err != nil {
			return err
		}
		// With --json, the findings are also shown as they come, in case the command is interrupted.
		out := cmd.OutOrStdout()
		if flags.json {
			out = cmd.ErrOrStderr()
		}
		found, err := operator.Recovery{
			Addrs: config.Addrs, AcceptLoss: *acceptLoss, Now: time.Now, Random: rand.Uint64, Each: eachAtOnce,
			AmendSetting: func(setting admin.Setting) admin.Setting { return auth.DateRecord(setting, time.Now()) },
			Announce:     func(found operator.Findings) { printFindings(out, found) },
			Ask: func(addr, command string, request, reply any) error {
				return flags.askNode(ctx, config, addr, command, request, reply)
			},
			Wait: func(d time.Duration) error {
				pace.Sleep(ctx, d)
				return ctx.Err()
			},
		}.Run()
		if _, unfinished := errors.AsType[operator.UnfinishedError](err); unfinished {
			return stoppedPartway(err, "The nodes may be paused. Start every node that still has its disk, and run this command again.")
		}
		switch {
		case errors.Is(err, operator.ErrNeedsConsent), err == nil && !found.Needed:
			return cmp.Or(flags.report(cmd, found, ""), err)
		case err != nil:
			return err
		}
		next := "`shardline status` says what is left to do."
		if len(found.Absent) > 0 {
			next = "Start an empty node at each absent one's address, or add others and use `shardline node remove`. " + next
		}
		return flags.reportChange(cmd, found, "The cluster goes on in a new branch. A listed shard serves again once most of its replicas have a copy.\n%s", next)
	}
	return cmd
}

// askNode runs an administrative command on one node, over a connection of its own.
func (f *clientFlags) askNode(ctx context.Context, config session.Config, addr, command string, request, reply any) error {
	dialing, cancel := context.WithTimeout(ctx, cmp.Or(f.timeout, recoverDialWait))
	defer cancel()
	s, err := session.Dial(dialing, config.Only(addr))
	if err != nil {
		return err
	}
	defer func() { _ = s.Close() }() // The call has reported its own outcome.
	asking, cancel := context.WithTimeout(ctx, cmp.Or(f.timeout, recoverAnswerWait))
	defer cancel()
	return s.Admin(asking, command, request, reply)
}

func eachAtOnce(count int, do func(i int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() { do(i) })
	}
	all.Wait()
}

func printFindings(out io.Writer, found operator.Findings) {
	fmt.Fprintf(out, "Nodes that answer: %s\n", strings.Join(found.Nodes, ", "))
	for _, absent := range found.Absent {
		fmt.Fprintf(out, "Absent: %s (%s)\n", absent.Addr, absent.Reason)
	}
	for _, loss := range found.Losses {
		if loss.Empty {
			fmt.Fprintf(out, "Shard %d loses all its tuples, since none of these nodes has a sound copy.\n", loss.Shard)
		} else {
			fmt.Fprintf(out, "Shard %d loses any confirmed write that %s lacks.\n", loss.Shard, loss.Source)
		}
	}
	if len(found.Losses) > 0 {
		fmt.Fprintln(out, "A large value that loses a piece on one of these shards is deleted whole, even if a finished job's result names it.")
	}
	for _, id := range found.DeadSpaces {
		fmt.Fprintf(out, "The space with the ID %d was dropped, or the catalog has lost it. What is left of it is deleted.\n", id)
	}
	switch {
	case found.CatalogLost:
		fmt.Fprintln(out, "The catalog loses any change that none of these nodes has heard of: a new space would vanish, a revoked token would work again, and a cap, pause or quota would be as it was before.")
	case !found.Needed:
		fmt.Fprintln(out, "Every shard and the catalog can go on with these nodes, so there is nothing to recover.")
	case len(found.Losses) == 0:
		fmt.Fprintln(out, "An earlier recovery was interrupted. Finishing it loses nothing more.")
	}
	for _, c := range found.Caps {
		fmt.Fprintf(out, "The bag %s of the space %s is capped at %d tuples. If you had lifted or raised that cap, do so again before anything writes to the bag.\n", c.Pattern, c.Space, c.Keep)
	}
}

package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/loader"
)

// bagsWait bounds the parts of a status that need shard leaders, so that it stays
// quick when some are missing.
const bagsWait = 1500 * time.Millisecond

// statusReport is the answer of status --json.
type statusReport struct {
	admin.Status
	Bags    []bagReport      `json:"bags"`
	Blocked []blockedReport  `json:"blocked"`
	Spaces  []spaceReport    `json:"spaces"`
	Loads   []loader.Pending `json:"unfinished_loads,omitempty"`
	Paused  []pauseReport    `json:"paused,omitempty"`
	Tags    []tagsReport     `json:"tags,omitempty"`
	at      time.Time
}

// tagsReport counts the workers of one pattern by their tags.
type tagsReport struct {
	Space   string           `json:"space"`
	Pattern jsonTuple        `json:"pattern"`
	Workers map[string]int64 `json:"workers"`
}

type pauseReport struct {
	Space   string `json:"space"`
	Pattern string `json:"pattern"`
	// EndsMillis is in Unix time, or 0 for a pause that does not end by itself.
	EndsMillis int64 `json:"ends_ms,omitempty"`
}

type bagReport struct {
	admin.Bag
	Space   string          `json:"space"`
	Pattern jsonTuple       `json:"pattern"`
	Oldest  []overdueReport `json:"oldest,omitempty"`
	Longest []overdueReport `json:"longest,omitempty"`
	Later   []laterReport   `json:"later,omitempty"`
}

type laterReport struct {
	admin.LaterJob
	Tuple jsonTuple `json:"tuple,omitempty"`
}

type overdueReport struct {
	admin.OverdueJob
	Tuple jsonTuple `json:"tuple,omitempty"`
}

func reportJobs(jobs []admin.OverdueJob) (reports []overdueReport) {
	for _, job := range jobs {
		reports = append(reports, overdueReport{job, job.Tuple})
	}
	return reports
}

type blockedReport struct {
	Space   string    `json:"space"`
	Pattern jsonTuple `json:"pattern"`
	Waiters uint64    `json:"waiters"`
	AtLeast bool      `json:"at_least,omitempty"`
}

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show nodes, shards, bags, and what needs attention", Args: exactArgs(0)}
	flags := addClientFlags(cmd)
	watch := cmd.Flags().BoolP("watch", "w", false, "refresh until stopped, with rates and the time left")
	interval := cmd.Flags().Duration("interval", time.Second, "the time between refreshes")
	cmd.RunE = func(*cobra.Command, []string) error {
		if *interval < 100*time.Millisecond {
			return errors.New("--interval must be at least 100ms")
		}
		return flags.withOperator(cmd, func(ctx context.Context, space bulk.Space) error {
			if *watch {
				return watchStatus(ctx, cmd, flags, space, *interval)
			}
			return showStatus(ctx, cmd, flags, space)
		})
	}
	return cmd
}

// showStatus fails while the cluster is being restored, after waiting for that as long as --timeout allows.
func showStatus(ctx context.Context, cmd *cobra.Command, flags *clientFlags, space bulk.Space) error {
	ctx, cancel := flags.waiting(ctx)
	defer cancel()
	report, err := readStatus(ctx, cmd, flags, space)
	if err != nil {
		return err
	}
	for report.Restoring != "" && flags.timeout != 0 && pace.Sleep(ctx, drainPoll) {
		if later, err := readStatus(ctx, cmd, flags, space); err == nil {
			report = later
		}
	}
	if err := flags.report(cmd, report, "%s", report.text(nil)); err != nil || report.Restoring == "" {
		return err
	}
	return errcode.New(errcode.Unavailable, "%s", report.Restoring)
}

// rateWindow is how many refreshes a rate looks back over.
const rateWindow = 10

func watchStatus(ctx context.Context, cmd *cobra.Command, flags *clientFlags, space bulk.Space, interval time.Duration) error {
	separator := "\n"
	if isTerminal(cmd.OutOrStdout()) {
		separator = "\x1b[H\x1b[2J"
	}
	var recent []*statusReport
	for ticks := time.Tick(interval); ctx.Err() == nil; {
		report, err := readStatus(ctx, cmd, flags, space)
		switch {
		case err == nil:
			recent = append(recent[max(0, len(recent)-rateWindow):], report)
			err = flags.report(cmd, report, "%s%s", separator, report.text(recent[0]))
		case ctx.Err() != nil:
			return nil
		case noAnswer(err):
			cmd.PrintErrln("shardline:", err)
			err = nil
		}
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
	return nil
}

func callAdmin(ctx context.Context, space bulk.Space, command string, answer any) error {
	reply, err := space.Call(ctx, wire.Request{Op: wire.OpAdmin, Name: command})
	if err != nil {
		return err
	}
	return json.Unmarshal(reply.Body, answer)
}

func readStatus(ctx context.Context, cmd *cobra.Command, flags *clientFlags, space bulk.Space) (*statusReport, error) {
	ctx, cancel := flags.bounded(ctx)
	defer cancel()
	brief, cancel := context.WithTimeout(ctx, bagsWait)
	defer cancel()
	var (
		report             = &statusReport{at: time.Now(), Bags: []bagReport{}, Blocked: []blockedReport{}, Spaces: []spaceReport{}}
		bags               admin.Bags
		spaces, sized      []admin.Space
		bagsErr, spacesErr error
		calls              sync.WaitGroup
	)
	calls.Go(func() { bagsErr = space.Session.Admin(brief, admin.ListBags, admin.BagsQuery{Fleets: true}, &bags) })
	calls.Go(func() {
		spacesErr = callAdmin(brief, space, admin.ListSpaces, &spaces)
		if slices.ContainsFunc(spaces, func(s admin.Space) bool { return s.MaxBytes > 0 }) {
			// A status does without the sizes if a shard is silent.
			_ = space.Session.Admin(brief, admin.ListSpaces, admin.SpaceQuery{Sizes: true}, &sized)
		}
	})
	calls.Go(func() {
		// A status does without this if the space is gone, forbidden or silent.
		own := space
		own.ID, _ = space.Session.SpaceID(brief, flags.space)
		report.Loads, _ = loader.ListPending(brief, own)
	})
	err := callAdmin(ctx, space, admin.GetStatus, &report.Status)
	calls.Wait()
	if err != nil {
		return nil, err
	}
	if report.Restoring != "" {
		report.Advice = append(report.Advice, "Clients must wait: "+report.Restoring+".")
	} else if bagsErr != nil || spacesErr != nil || len(bags.Missing) > 0 {
		report.Advice = append(report.Advice, "Not every shard answered, so some bags may be missing here.")
	}
	shown := spaces
	if cmd.Flags().Changed("space") {
		shown = slices.DeleteFunc(slices.Clone(spaces), func(other admin.Space) bool { return other.Name != flags.space })
	}
	report.addBags(bags, shown)
	report.addBills(&bags, bagsErr == nil && report.ClusterVersion >= wire.Version6, shown)
	for _, other := range sized {
		if advice := other.QuotaAdvice(); advice != "" {
			report.Advice = append(report.Advice, advice)
		}
	}
	for _, load := range report.Loads {
		report.Advice = append(report.Advice, pendingAdvice(load))
	}
	for _, other := range spaces {
		for _, load := range bags.Loads {
			if load.Space == other.ID && other.Name != flags.space {
				report.Advice = append(report.Advice, fmt.Sprintf("In the space %q: %s", other.Name, load.Advice()))
			}
		}
	}
	return report, nil
}

func (r *statusReport) addBags(bags admin.Bags, spaces []admin.Space) {
	names := map[uint64]string{}
	for _, space := range spaces {
		names[space.ID] = space.Name
		for _, pattern := range space.Paused {
			r.Paused = append(r.Paused, pauseReport{space.Name, pattern, space.PauseEnds[pattern]})
		}
	}
	for _, bag := range bags.Bags {
		if name, ok := names[bag.Space]; ok {
			row := bagReport{Bag: bag, Space: name, Pattern: bag.Pattern}
			row.Oldest, row.Longest = reportJobs(bag.Oldest), reportJobs(bag.Longest)
			for _, job := range bag.Later {
				row.Later = append(row.Later, laterReport{job, job.Tuple})
			}
			r.Bags = append(r.Bags, row)
		}
	}
	for _, fleet := range bags.Fleets {
		if name, ok := names[fleet.Space]; ok {
			if r.Advice = append(r.Advice, fleet.Advice(name, bags.Bags)...); len(fleet.Tags) > 0 {
				r.Tags = append(r.Tags, tagsReport{name, fleet.Pattern, fleet.Tags})
			}
		}
	}
	stored := mismatch.NewUnfinishedIndex(bags.Bags)
	for _, blocked := range bags.Blocked {
		name, ok := names[blocked.Space]
		if !ok {
			continue
		}
		r.Blocked = append(r.Blocked, blockedReport{name, blocked.Pattern, blocked.Waiters, blocked.AtLeast})
		if advice := stored.Advice(admin.Space{ID: blocked.Space, Name: name}, tuple.MustParsePattern(blocked.Pattern)); advice != "" {
			r.Advice = append(r.Advice, advice)
		}
	}
}

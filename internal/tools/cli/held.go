package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// heldRow is a line of held --json.
type heldRow struct {
	Tuple     jsonTuple `json:"tuple"`
	Host      string    `json:"host"`
	Process   int       `json:"process"`
	AgeMillis int64     `json:"age_ms"`
	Tries     int       `json:"tries"`
	Priority  int       `json:"priority,omitempty"`
	Detached  bool      `json:"detached,omitempty"`
	Gone      bool      `json:"gone,omitempty"`
	Tag       string    `json:"tag,omitempty"`
	Saved     *heldSave `json:"saved,omitempty"`
}

type heldSave struct {
	Size      int64  `json:"size"`
	RanMillis int64  `json:"ran_ms"`
	AgeMillis int64  `json:"age_ms"`
	Tag       string `json:"tag,omitempty"`
}

func newHeldCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "held PATTERN",
		Short: "List claimed jobs with their workers, or take them back",
		Long: `List the claimed matches, oldest first, with each one's host, process, age, tries and tag,
and the age and size of its last save.
With --take-back, end those claims instead, and print how many. Their jobs are served next, and lose no try.
Their workers stop those runs, and a result that comes too late is refused.`,
		Example: `  shardline held '("job", ?int, ?string)' --older-than 1h
  shardline held '("job", 17, ?string)' --take-back`,
	}
	set := cmd.Flags()
	takeBack := set.Bool("take-back", false, "take back every job that would be listed")
	olderThan := set.Duration("older-than", 0, "only jobs that were claimed at least this long ago, such as 10m")
	host := set.String("host", "", "only jobs of workers on the host of this `name`")
	process := set.Int("process", 0, "only jobs of workers with this process `ID`")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		if *olderThan < 0 {
			return fmt.Errorf("--older-than cannot be negative, as %v is", *olderThan)
		}
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			var jobs []shardline.HeldJob
			unplaced := 0
			for job, err := range client.Held(ctx, valuesOf(pattern.Encoded)) {
				if err != nil {
					return err
				}
				if job.Age >= *olderThan && (!set.Changed("host") || job.Host == *host) && (!set.Changed("process") || job.Process == *process) {
					jobs = append(jobs, job)
				} else if job.Age >= *olderThan && job.Host == "" && job.Process == 0 && !job.Detached {
					unplaced++
				}
			}
			var doubt error
			if unplaced > 0 {
				doubt = exitError{exitFailed, fmt.Errorf("left out %s whose worker no node knows now, as when its node is down; "+
					"--host '' selects those", plural(unplaced, "job"))}
			}
			if !*takeBack {
				return cmp.Or(printHeld(cmd, flags, jobs), doubt)
			}
			taken, err := client.TakeBack(ctx, jobs...)
			switch {
			case err != nil && taken > 0:
				return stoppedPartway(err, "some jobs were taken back; list the rest before you run it again")
			case err != nil:
				return err
			}
			return cmp.Or(flags.reportChange(cmd, map[string]int{"taken_back": taken}, "%d", taken), doubt)
		})
	})
}

func printHeld(cmd *cobra.Command, flags *clientFlags, jobs []shardline.HeldJob) error {
	slices.SortStableFunc(jobs, func(a, b shardline.HeldJob) int { return cmp.Compare(b.Age, a.Age) })
	out := bufio.NewWriter(cmd.OutOrStdout())
	lines, columns := json.NewEncoder(out), tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	lines.SetEscapeHTML(false)
	savedHeading, unsaved := "", ""
	if slices.ContainsFunc(jobs, func(job shardline.HeldJob) bool { return job.Save != nil }) {
		savedHeading, unsaved = "SAVED\t", "-\t"
	}
	tagHeading := ""
	if slices.ContainsFunc(jobs, func(job shardline.HeldJob) bool { return job.Tag != "" }) {
		tagHeading = "TAG\t"
	}
	if len(jobs) > 0 && !flags.json {
		_, _ = fmt.Fprintln(columns, "HOST\tPROCESS\tAGE\tTRIES\t"+tagHeading+savedHeading+"JOB")
	}
	for _, job := range jobs { // out.Flush reports the errors
		encoded := encodeChecked(job.Tuple)
		row, saved := heldRow{encoded, job.Host, job.Process, job.Age.Milliseconds(), job.Tries, job.Priority, job.Detached, job.Gone, job.Tag, nil}, unsaved
		if save := job.Save; save != nil {
			row.Saved = &heldSave{save.Bytes, save.RunTime.Milliseconds(), save.Age.Milliseconds(), save.Tag}
			if saved = fmt.Sprintf("%s, %s ago", humanize.IBytes(uint64(save.Bytes)), roughly(save.Age)); save.Tag != job.Tag {
				saved += ", by " + cmp.Or(save.Tag, "no tag")
			}
			saved += "\t"
		}
		if flags.json {
			_ = lines.Encode(row)
			continue
		}
		worker := workerCells(job.Host, job.Process)
		if job.Gone {
			worker += " (gone)"
		}
		tag := ""
		if tagHeading != "" {
			tag = cmp.Or(job.Tag, "-") + "\t"
		}
		_, _ = fmt.Fprintf(columns, "%s\t%s\t%d\t%s%s%s\n", worker, roughly(job.Age), job.Tries, tag, saved, notation.Text(encoded))
	}
	_ = columns.Flush()
	return out.Flush()
}

// workerCells gives a host and a process as two cells. A name that could pass for something else is quoted.
func workerCells(host string, process int) string {
	if quoted := strconv.Quote(host); quoted != `"`+host+`"` || strings.Contains(host, " ") || host == "-" {
		host = quoted
	}
	if process == 0 {
		return cmp.Or(host, "-") + "\t-"
	}
	return fmt.Sprintf("%s\t%d", cmp.Or(host, "-"), process)
}

// roughly rounds a time to what a person reads at a glance.
func roughly(d time.Duration) time.Duration {
	switch {
	case d >= 10*time.Second:
		return d.Round(time.Second)
	case d >= time.Second:
		return d.Round(100 * time.Millisecond)
	default:
		return d
	}
}

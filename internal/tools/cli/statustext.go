package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/protocol/notation"
)

// tableRows is how much of each list fits a terminal. --json has all of it.
const tableRows = 20

// text lays the report out. Rates count from since, if that is given.
func (r *statusReport) text(since *statusReport) string {
	sections := []string{r.nodesText()}
	unused := func(bag bagReport) bool { return bag.Waiting+bag.Claimed+bag.Done+bag.Parked == 0 }
	if bags := slices.DeleteFunc(slices.Clone(r.Bags), unused); len(bags) > 0 {
		sections = append(sections, r.bagsText(bags, since))
		sections = slices.Concat(sections, workText(bags), overdueText(bags), latersText(bags))
	}
	sections = slices.Concat(sections, tagsText(r.Tags, r.Bags), ratesText(r.Bags), r.billsText(), capsText(r.Bags))
	var paused []string
	for _, p := range r.Paused {
		row := fmt.Sprintf("%s\t%s", p.Space, tupleCell(p.Pattern))
		if p.EndsMillis != 0 {
			row += fmt.Sprintf(", for another %v", max(time.Until(time.UnixMilli(p.EndsMillis)), 0).Round(time.Second))
		}
		paused = append(paused, row)
	}
	if paused != nil {
		sections = append(sections, table("SPACE\tPAUSED", paused))
	}
	var blocked []string
	for _, b := range r.Blocked {
		row := fmt.Sprintf("%s\t%s\t%d", b.Space, tupleCell(notation.Text(b.Pattern)), b.Waiters)
		if b.AtLeast {
			row += " or more"
		}
		blocked = append(blocked, row)
	}
	if blocked != nil {
		sections = append(sections, table("SPACE\tBLOCKED ON\tWAITERS", blocked))
	}
	if len(r.Advice) > 0 {
		sections = append(sections, "! "+strings.Join(r.Advice, "\n! "))
	}
	return strings.Join(sections, "\n\n")
}

func (r *statusReport) nodesText() string {
	leads, holds, load := map[string]int{}, map[string]int{}, map[string]float64{}
	for _, shard := range r.Shards {
		leads[shard.Leader]++
		load[shard.Leader] += shard.Load
		for _, addr := range shard.Replicas {
			holds[addr]++
		}
	}
	var up, down []string
	for _, node := range r.Nodes {
		state, rows := "up", &up
		if !node.Up {
			state, rows = "DOWN", &down
		}
		if node.State != "active" {
			state += ", " + node.State
		}
		if node.Supports > r.ClusterVersion {
			state += ", upgraded"
		}
		if node.DiskFull {
			state += ", disk full"
		}
		*rows = append(*rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%.0f",
			node.Addr, state, cmp.Or(indent(node.Zone), "-"), leads[node.Name()], holds[node.Name()], load[node.Name()]))
	}
	return fmt.Sprintf("%d of %d nodes are up, and %d of %d shards have a leader. The cluster version is %d.\n\n%s",
		len(up), len(r.Nodes), len(r.Shards)-leads[""], len(r.Shards), r.ClusterVersion,
		table("NODE\tSTATE\tZONE\tLEADS\tREPLICAS\tCOMMANDS/S", append(down, up...)))
}

func (r *statusReport) bagsText(bags []bagReport, since *statusReport) string {
	slices.SortStableFunc(bags, func(a, b bagReport) int { // bags of jobs first
		return cmp.Or(cmp.Compare(min(1, b.Claimed-b.Delayed+b.Done), min(1, a.Claimed-a.Delayed+a.Done)), cmp.Compare(b.Waiting, a.Waiting))
	})
	header := "SPACE\tBAG\tWAITING\tCLAIMED\tDONE\tPARKED"
	anyDelayed := slices.ContainsFunc(bags, func(bag bagReport) bool { return bag.Delayed > 0 })
	if anyDelayed {
		header += "\tDELAYED"
	}
	if since != nil {
		header += "\tDONE/S\tTIME LEFT"
	}
	var rows []string
	for _, bag := range bags {
		row := fmt.Sprintf("%s\t%s\t%d\t%d\t%d\t%d", bag.Space, tupleCell(notation.Text(bag.Pattern)), bag.Waiting, bag.Claimed-bag.Delayed, bag.Done, bag.Parked)
		if anyDelayed {
			row += fmt.Sprintf("\t%d", bag.Delayed)
		}
		if since != nil {
			row += "\t" + r.pace(bag, since)
		}
		rows = append(rows, row)
	}
	return table(header, rows)
}

func (r *statusReport) pace(bag bagReport, since *statusReport) string {
	rate := "-"
	i := slices.IndexFunc(since.Bags, func(b bagReport) bool { return b.Space == bag.Space && bytes.Equal(b.Pattern, bag.Pattern) })
	if i >= 0 && bag.Done > since.Bags[i].Done {
		rate = fmt.Sprintf("%.1f", float64(bag.Done-since.Bags[i].Done)/r.at.Sub(since.at).Seconds())
	}
	if bag.LeftMillis == 0 {
		return rate + "\t-"
	}
	return fmt.Sprintf("%s\t%v", rate, max(time.Duration(bag.LeftMillis)*time.Millisecond, time.Second).Round(time.Second))
}

// table aligns tab-separated rows.
func table(header string, rows []string) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprint(w, header, "\n", strings.Join(rows[:min(len(rows), tableRows)], "\n")) // writes to memory
	_ = w.Flush()
	if len(rows) > tableRows {
		fmt.Fprintf(&text, "\nand %d more", len(rows)-tableRows)
	}
	return text.String()
}

// tupleCell cuts a long tuple or pattern to fit a table, and shows that it has.
func tupleCell(text string) string {
	const width = 70
	if letters := []rune(text); len(letters) > width {
		return string(letters[:width-1]) + "…"
	}
	return text
}

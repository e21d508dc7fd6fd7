package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/protocol/notation"
)

// workText returns a section on the bags that have workers or urgent jobs, if there are any.
func workText(bags []bagReport) (sections []string) {
	var rows []string
	anyUrgent := slices.ContainsFunc(bags, func(bag bagReport) bool { return len(bag.Urgent) > 0 })
	for _, bag := range bags {
		if bag.Workers+bag.MedianMillis == 0 && len(bag.Urgent) == 0 {
			continue
		}
		row := fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s", bag.Space, tupleCell(notation.Text(bag.Pattern)),
			bag.orMore(bag.Workers), lengthText(bag.MedianMillis), lengthText(bag.P95Millis), bag.orMore(bag.Overdue))
		if anyUrgent {
			row += "\t" + urgentText(bag.Urgent)
		}
		rows = append(rows, row)
	}
	header := "SPACE\tBAG\tWORKERS\tMEDIAN JOB\t95% WITHIN\tOVERDUE"
	if anyUrgent {
		header += "\tWAITING BY PRIORITY"
	}
	if rows == nil {
		return nil
	}
	return []string{table(header, rows)}
}

// tagsText returns a section on the tags that workers have and that bags require, if there are any.
func tagsText(fleets []tagsReport, bags []bagReport) (sections []string) {
	var rows []string
	for _, bag := range bags {
		if bag.RequiredTag != "" {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\trequired", bag.Space, tupleCell(notation.Text(bag.Pattern)), bag.RequiredTag))
		}
	}
	for _, fleet := range fleets {
		for _, tag := range slices.Sorted(maps.Keys(fleet.Workers)) {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d", fleet.Space, tupleCell(notation.Text(fleet.Pattern)), tag, fleet.Workers[tag]))
		}
	}
	if rows == nil {
		return nil
	}
	return []string{table("SPACE\tJOBS\tTAG\tWORKERS", rows)}
}

// ratesText returns a section on the bags that have a rate, if there are any.
func ratesText(bags []bagReport) (sections []string) {
	var rows []string
	for _, bag := range bags {
		if bag.Rate > 0 {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s", bag.Space, tupleCell(notation.Text(bag.Pattern)), rateText(bag.Rate)))
		}
	}
	if rows == nil {
		return nil
	}
	return []string{table("SPACE\tBAG\tSTARTS AT MOST", rows)}
}

// overdueText returns a section on the jobs that have run far longer than the rest, if there are any.
func overdueText(bags []bagReport) (sections []string) {
	var rows []string
	var advice string
	header := "SPACE\tOVERDUE JOB\tHOST\tPROCESS\tAGE\tTRIES"
	anyProgress := slices.ContainsFunc(bags, func(bag bagReport) bool {
		return slices.ContainsFunc(bag.Oldest, func(job overdueReport) bool { return job.SaveAgeMillis > 0 || job.HasCopy })
	})
	if anyProgress {
		header += "\tAGE OF SAVE\tSECOND COPY"
	}
	for _, bag := range bags {
		for _, job := range bag.Oldest {
			if bag.Waiting == 0 && !job.AllowsCopy {
				advice = "\nNo other job is waiting, so they hold up the end. With 'work --second-copies' on all workers, idle slots would run them again."
			}
			text := "a large tuple of " + notation.Text(bag.Pattern)
			if job.Tuple != nil {
				text = notation.Text(job.Tuple)
			}
			row := fmt.Sprintf("%s\t%s\t%s\t%s\t%d", bag.Space, tupleCell(text), workerCells(job.Host, int(job.Process)), lengthText(job.AgeMillis), job.Tries)
			if anyProgress {
				row += "\t" + lengthText(job.SaveAgeMillis) + "\t" + map[bool]string{true: "running", false: "-"}[job.HasCopy]
			}
			rows = append(rows, row)
		}
	}
	if rows == nil {
		return nil
	}
	return []string{table(header, rows) +
		"\nThese have run far longer than the rest. 'shardline held' lists all claims, and can take them back." + advice}
}

// latersText returns a section on the jobs that keep saying "later", if there are any.
func latersText(bags []bagReport) (sections []string) {
	var rows []string
	for _, bag := range bags {
		for _, job := range bag.Later {
			text := "a large tuple of " + notation.Text(bag.Pattern)
			if job.Tuple != nil {
				text = notation.Text(job.Tuple)
			}
			rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s", bag.Space, tupleCell(text), job.Times, lengthText(job.DueMillis)))
		}
	}
	if rows == nil {
		return nil
	}
	return []string{table("SPACE\tKEEPS SAYING LATER\tTIMES\tDUE IN", rows) + "\nThat costs no try, so these jobs are never parked."}
}

func (b *bagReport) orMore(count uint64) string {
	if b.AtLeast {
		return fmt.Sprintf("%d or more", count)
	}
	return fmt.Sprint(count)
}

func lengthText(millis uint64) string {
	if millis == 0 {
		return "-"
	}
	return roughly(time.Duration(millis) * time.Millisecond).String()
}

func urgentText(counts map[uint8]uint64) string {
	var parts []string
	for _, priority := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
		parts = append(parts, fmt.Sprintf("%d at %d", counts[priority], priority))
	}
	if parts == nil {
		return "-"
	}
	return strings.Join(parts, ", ")
}

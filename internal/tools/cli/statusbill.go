package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// spaceReport has no Bill if that is not known.
type spaceReport struct {
	Name string          `json:"name"`
	Bill *bill.Statement `json:"bill,omitempty"`
}

func (r *statusReport) addBills(bags *admin.Bags, areKept bool, spaces []admin.Space) {
	for _, space := range spaces {
		row := spaceReport{Name: space.Name}
		if found, isKnown := bags.BillOf(space.ID); isKnown && areKept {
			row.Bill = new(found.Times.Statement(found.Partial))
			if advice := found.Times.SavesAdvice(space.Name); advice != "" {
				r.Advice = append(r.Advice, advice)
			}
		}
		r.Spaces = append(r.Spaces, row)
	}
}

// billsText returns a section on the spaces that have had worker loops, if there are any.
func (r *statusReport) billsText() (sections []string) {
	spaces := slices.DeleteFunc(slices.Clone(r.Spaces), func(s spaceReport) bool { return s.Bill == nil || s.Bill.PaidSeconds == 0 })
	slices.SortStableFunc(spaces, func(a, b spaceReport) int { return cmp.Compare(b.Bill.PaidSeconds, a.Bill.PaidSeconds) })
	var rows []string
	var note, holds string
	for _, s := range spaces {
		paid := slotTimeText(s.Bill.PaidSeconds)
		if s.Bill.Partial {
			paid += " or more"
			note = "\nOnly worker loops of release 0.6 or later are billed. Others have finished jobs too, as over HTTP or with Python's jobs."
		}
		holds += r.heldBackText(s) + r.delaysText(s)
		inProgress := 100 * s.Bill.InProgressSeconds / s.Bill.PaidSeconds
		rows = append(rows, fmt.Sprintf("%s\t%s\t%.1f%%\t%.1f%%\t%s", s.Name, paid, inProgress, s.Bill.LostPercent, causesText(s.Bill)))
	}
	if rows == nil {
		return nil
	}
	return []string{table("SPACE\tPAID\tIN PROGRESS\tLOST\tLOST TO", rows) + holds + note}
}

// heldBackText names the pause or the rate for which a space's idle slots are waiting, if there is one.
func (r *statusReport) heldBackText(space spaceReport) string {
	isAwaited := func(bag *bagReport) bool {
		return slices.ContainsFunc(r.Blocked, func(b blockedReport) bool {
			return b.Space == bag.Space && tuple.MustParsePattern(b.Pattern).MayOverlap(tuple.MustParsePattern(bag.Pattern))
		})
	}
	i := slices.IndexFunc(r.Bags, func(bag bagReport) bool {
		return bag.Space == space.Name && bag.Waiting > 0 && (bag.Paused || bag.Rate > 0 && isAwaited(&bag))
	})
	if i < 0 {
		return ""
	}
	cause := "a pause"
	if !r.Bags[i].Paused {
		cause = "a rate of " + rateText(r.Bags[i].Rate)
	}
	return fmt.Sprintf("\nIn the space %q, %s holds jobs back. The slots that wait for them count as idle.", space.Name, cause)
}

// delaysText says when the wait for a space's last jobs is really one for delayed jobs.
func (r *statusReport) delaysText(space spaceReport) string {
	if space.Bill.LostByCause["end"] == 0 || !slices.ContainsFunc(r.Bags, func(bag bagReport) bool {
		return bag.Space == space.Name && bag.Waiting == 0 && bag.Delayed > bag.Claimed-bag.Delayed
	}) {
		return ""
	}
	return fmt.Sprintf("\nIn the space %q, most of the jobs that are left are delayed, and idle slots wait for those.", space.Name)
}

// causesText lists the causes that show in one decimal, largest first.
func causesText(b *bill.Statement) string {
	causes := slices.DeleteFunc(slices.Clone(bill.Causes[:]), func(c bill.Cause) bool { return b.LostByCause[c.Name] < 0.05 })
	slices.SortStableFunc(causes, func(x, y bill.Cause) int { return cmp.Compare(b.LostByCause[y.Name], b.LostByCause[x.Name]) })
	var parts []string
	for _, cause := range causes {
		parts = append(parts, fmt.Sprintf("%s %.1f%%", cause.Title, b.LostByCause[cause.Name]))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}

func slotTimeText(seconds float64) string {
	if seconds < 3600 {
		return fmt.Sprintf("%.0f slot-seconds", seconds)
	}
	return fmt.Sprintf("%.1f slot-hours", seconds/3600)
}

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/exporter"
)

// capsText returns a section on the bags that have a cap or have lost tuples to one, if there are any.
func capsText(bags []bagReport) (sections []string) {
	var rows []string
	for _, bag := range bags {
		keeps := "all"
		if bag.Cap != nil {
			keeps = describeCap(shardline.BagSettings{Keep: int(bag.Cap.Keep), Field: int(bag.Cap.Field), Lowest: bag.Cap.Lowest})
		}
		if bag.Cap != nil || bag.Discarded > 0 {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d", bag.Space, tupleCell(notation.Text(bag.Pattern)), keeps, bag.Discarded))
		}
	}
	if rows == nil {
		return nil
	}
	return []string{table("SPACE\tCAPPED BAG\tKEEPS\tDISCARDED", rows)}
}

// noteDiscarded says what caps have discarded of the bags that an export reads.
func noteDiscarded(cmd *cobra.Command, export *exporter.Export, all admin.Bags, strictTypes bool) {
	export.HasDiscards = len(all.Missing) > 0
	read := tuple.BagSet{Pattern: export.Pattern, JoinsNumbers: !strictTypes}
	for _, bag := range all.Bags {
		if bag.Space != export.Space.ID || bag.Discarded == 0 || !read.Meets(tuple.MustParsePattern(bag.Pattern)) {
			continue
		}
		export.HasDiscards = true
		count := plural(bag.Discarded, "tuple")
		if len(all.Missing) > 0 {
			count = "at least " + count
		}
		cmd.PrintErrf("shardline: a cap has discarded %s of %s\n", count, notation.Text(bag.Pattern))
	}
}

package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/loader"
)

// explainAfter is how long a command waits before it says what may hold it up.
const explainAfter = 5 * time.Second

// explain names the two mistakes that leave a pattern waiting for ever: an interrupted
// load, and tuples of other types. For a worker that has ended, tuples of other names count
// too. It is only a hint, so it keeps its own errors.
func (f *clientFlags) explain(cmd *cobra.Command, pattern *tuple.Pattern, ended bool) {
	connectBy, cancel := context.WithTimeout(cmd.Context(), explainAfter)
	defer cancel()
	_ = f.withSpaceBy(connectBy, cmd, func(ctx context.Context, space bulk.Space) error {
		ctx, cancel := context.WithTimeout(ctx, bagsWait)
		defer cancel()
		pending, _ := loader.ListPending(ctx, space)
		for _, load := range pending {
			if load.As == admin.AnyName || pattern.Fields[0].Accepts(&tuple.Field{Kind: tuple.String, Data: []byte(load.As)}) {
				cmd.PrintErrln("shardline:", pendingAdvice(load))
			}
		}
		var bags admin.Bags
		err := callAdmin(ctx, space, admin.ListBags, &bags)
		for _, bag := range bags.Bags {
			if bag.Paused && bag.Space == space.ID && pattern.MayOverlap(tuple.MustParsePattern(bag.Pattern)) {
				cmd.PrintErrln("shardline:", notation.Text(bag.Pattern), "is paused until: shardline unpause")
			}
		}
		named := admin.Space{ID: space.ID, Name: f.space}
		advice := mismatch.NewIndex(bags.Bags).Advice(named, pattern)
		if advice == "" && ended {
			advice = mismatch.NeverServed(bags, named, pattern)
		}
		if advice != "" {
			cmd.PrintErrln("shardline:", advice)
		}
		return err
	})
}

// explainLater explains once, unless it is stopped first.
func (f *clientFlags) explainLater(cmd *cobra.Command, pattern *tuple.Pattern) (stop func() bool) {
	return time.AfterFunc(explainAfter, func() { f.explain(cmd, pattern, false) }).Stop
}

func pendingAdvice(load loader.Pending) string {
	return admin.Load{As: load.As, File: load.File}.Advice()
}

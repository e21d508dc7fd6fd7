package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/admin"
	"github.com/shardline/shardline/internal/bulk"
	"github.com/shardline/shardline/internal/loader"
	"github.com/shardline/shardline/internal/mismatch"
	"github.com/shardline/shardline/internal/tuple"
)

// explainAfter is how long a command waits before it says what may hold it up.
const explainAfter = 5 * time.Second

// explain names the two mistakes that leave a pattern waiting for ever: an interrupted
// load, and tuples of other types. It reports whether it found the second. It is only a
// hint, so it keeps its own errors.
func (f *clientFlags) explain(cmd *cobra.Command, pattern *tuple.Pattern) (mismatched bool) {
	_ = f.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
		ctx, cancel := context.WithTimeout(ctx, bagsWait)
		defer cancel()
		pending, _ := loader.ListPending(ctx, space)
		for _, load := range pending {
			if pattern.Fields[0].Accepts(&tuple.Field{Kind: tuple.String, Data: []byte(load.As)}) {
				cmd.PrintErrln("shardline:", pendingAdvice(load))
			}
		}
		var bags admin.Bags
		err := callAdmin(ctx, space, admin.ListBags, &bags)
		if advice := mismatch.NewIndex(bags.Bags).Advice(admin.Space{ID: space.ID, Name: f.space}, pattern); advice != "" {
			cmd.PrintErrln("shardline:", advice)
			mismatched = true
		}
		return err
	})
	return mismatched
}

// explainLater explains once, unless it is stopped first.
func (f *clientFlags) explainLater(cmd *cobra.Command, pattern *tuple.Pattern) (stop func() bool) {
	return time.AfterFunc(explainAfter, func() { f.explain(cmd, pattern) }).Stop
}

func pendingAdvice(load loader.Pending) string {
	return fmt.Sprintf("The load of %q as %q is unfinished. If it was interrupted, run it again, or give it up with load --abandon.",
		load.File, load.As)
}

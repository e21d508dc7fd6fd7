package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/admin"
	"github.com/shardline/shardline/internal/bulk"
	"github.com/shardline/shardline/internal/loader"
	"github.com/shardline/shardline/internal/notation"
	"github.com/shardline/shardline/internal/tuple"
)

// explainAfter is how long a command waits before it says what may hold it up.
const explainAfter = 5 * time.Second

// explain names the two mistakes that leave a pattern waiting for ever: an interrupted
// load, and tuples of other types. It is only a hint, so it keeps its own errors.
func (f *clientFlags) explain(cmd *cobra.Command, pattern *tuple.Pattern) {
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
		if advice, ok := mismatchAdvice(bags.Bags, admin.Space{ID: space.ID, Name: f.space}, pattern); ok {
			cmd.PrintErrln("shardline:", advice)
		}
		return err
	})
}

// explainLater explains once, unless it is stopped first.
func (f *clientFlags) explainLater(cmd *cobra.Command, pattern *tuple.Pattern) (stop func() bool) {
	return time.AfterFunc(explainAfter, func() { f.explain(cmd, pattern) }).Stop
}

func pendingAdvice(load loader.Pending) string {
	return fmt.Sprintf("The load of %q as %q is unfinished. If it was interrupted, run it again, or give it up with load --abandon.",
		load.File, load.As)
}

// mismatchAdvice points out a bag with the pattern's name and other types or more or
// fewer fields, unless another bag does fit.
func mismatchAdvice(bags []admin.Bag, space admin.Space, wanted *tuple.Pattern) (advice string, ok bool) {
	for _, bag := range bags {
		switch fields := tuple.Fields(bag.Pattern, nil); {
		case bag.Space != space.ID || wanted.Fields[0].Wild || !wanted.Fields[0].Accepts(&fields[0]):
		case wanted.Admits(tuple.AppendSignature(nil, fields)):
			if bag.Waiting+bag.Claimed+bag.Done > 0 {
				return "", false
			}
		case bag.Waiting > 0:
			advice = fmt.Sprintf("Nothing matches %s in %s, because the tuples there are %s.",
				notation.Text(wanted.Encoded), space.Name, notation.Text(bag.Pattern))
		}
	}
	return advice, advice != ""
}

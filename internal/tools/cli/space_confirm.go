package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// confirmDeletion asks before a space's tuples are deleted, if somebody is there to see the question and answer it.
func (f *clientFlags) confirmDeletion(cmd *cobra.Command, name string) error {
	if !isTerminal(cmd.InOrStdin()) || !isTerminal(cmd.ErrOrStderr()) {
		return nil
	}
	var contents string
	err := f.withSession(cmd, func(ctx context.Context, space bulk.Space) (err error) {
		ctx, cancel := f.bounded(ctx)
		defer cancel()
		contents, err = describeContents(ctx, space, name)
		return err
	})
	if err != nil {
		return fmt.Errorf("nothing was deleted, since the tuples could not be counted: %w", err)
	}
	if contents == "" {
		return nil
	}
	cmd.PrintErrf("Delete %s in the space %q? [y/N] ", contents, name)
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // No answer is no.
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-answer:
		if word == "y" || word == "yes" {
			return nil
		}
	case <-cmd.Context().Done():
	}
	return errors.New("nothing was deleted; --yes deletes without asking")
}

// describeContents returns "" only if there is no such space. Large values belong to no bag, so they are not counted.
func describeContents(ctx context.Context, space bulk.Space, name string) (string, error) {
	var spaces []admin.Space
	err := callAdmin(ctx, space, admin.ListSpaces, &spaces)
	named := slices.IndexFunc(spaces, func(s admin.Space) bool { return s.Name == name })
	if err != nil || named < 0 {
		return "", err
	}
	var all admin.Bags
	if err := callAdmin(ctx, space, admin.ListBags, &all); err != nil {
		return "", err
	}
	var tuples uint64
	for _, bag := range all.Bags {
		if bag.Space == spaces[named].ID {
			tuples += bag.Waiting + bag.Claimed + bag.Parked
		}
	}
	switch {
	case all.Cut || len(all.Missing) > 0:
		return "all tuples and large values", nil
	case tuples > 0:
		return plural(tuples, "tuple") + " and any large values", nil
	}
	return "any large values", nil
}

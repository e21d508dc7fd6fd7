package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
)

func newSpaceCommand() *cobra.Command {
	return commandFamily("space", "Create, set, list, empty and drop spaces", newSpaceCreateCommand(), newSpaceSetCommand(), newSpaceListCommand(),
		endSpaceCommand("empty", "Delete a space's tuples, claims, request IDs and caps, and keep its name and keys", (*shardline.Client).EmptySpace),
		endSpaceCommand("drop", "Delete a space and all that it holds", (*shardline.Client).DropSpace))
}

func newSpaceCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create NAME",
		Short:   "Make a space, unless it exists with the same keys",
		Example: "  shardline space create library --key molecule:1",
		Args:    exactArgs(1),
	}
	flags, keys := addClientFlags(cmd), fieldsFlag{}
	cmd.Flags().Var(keys, "key", "spread the tuples with this name over all shards, by this field")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			space, err := client.CreateSpace(ctx, args[0], keys)
			if err != nil {
				return err
			}
			return flags.reportChange(cmd, space, "")
		})
	}
	return cmd
}

func newSpaceSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME",
		Short:   "Give a space a quota, or a share of workers and servers",
		Example: "  shardline space set kinases --max-bytes 500GiB --share 2",
		Args:    exactArgs(1),
	}
	flags, quota := addClientFlags(cmd), new(quotaFlag)
	cmd.Flags().Var(quota, "max-bytes", "refuse new tuples once the space holds this much; 0 ends the quota")
	share := cmd.Flags().Int("share", 0, "the space's weight where spaces compete, from 1, which it starts with, to 1000")
	cmd.MarkFlagsOneRequired("max-bytes", "share")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var settings shardline.SpaceSettings
		if cmd.Flags().Changed("max-bytes") {
			settings.MaxBytes = new(int64(quota.sizeFlag))
		}
		if cmd.Flags().Changed("share") {
			settings.Share = share
		}
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			space, err := client.SetSpace(ctx, args[0], settings)
			if err != nil {
				return err
			}
			return flags.reportChange(cmd, space, "%s", describeSpace(space))
		})
	}
	return cmd
}

// quotaFlag is a size that may be 0.
type quotaFlag struct{ sizeFlag }

func (f *quotaFlag) Set(text string) error {
	if f.sizeFlag = 0; text == "0" {
		return nil
	}
	return f.sizeFlag.Set(text)
}

// describeSpace separates the name, the keys and the rest by tabs.
func describeSpace(space shardline.SpaceInfo) string {
	var words []string
	if space.AtLeast {
		words = append(words, "at least")
	}
	if space.Bytes != nil {
		words = append(words, humanize.IBytes(uint64(*space.Bytes)))
	}
	if space.MaxBytes > 0 {
		words = append(words, "of", humanize.IBytes(uint64(space.MaxBytes)))
	}
	if space.Share > 1 {
		words = append(words, fmt.Sprintf("(share %d)", space.Share))
	}
	return strings.TrimSpace(space.Name + "\t" + fieldsFlag(space.Keys).String() + "\t" + strings.Join(words, " "))
}

func newSpaceListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Print each space with its keys, size, quota and share", Args: exactArgs(0)}
	flags := addClientFlags(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			spaces, err := client.Usage(ctx)
			if err != nil {
				return err
			}
			var lines []string
			for _, space := range spaces {
				lines = append(lines, describeSpace(space))
			}
			return flags.report(cmd, spaces, "%s", strings.Join(lines, "\n"))
		})
	}
	return cmd
}

func endSpaceCommand(name, short string, end func(*shardline.Client, context.Context, string) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " NAME", Short: short, Args: exactArgs(1)}
	flags := addClientFlags(cmd)
	yes := cmd.Flags().BoolP("yes", "y", false, "do not ask on a terminal before deleting tuples")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if !*yes {
			if err := flags.confirmDeletion(cmd, args[0]); err != nil {
				return err
			}
		}
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			if err := end(client, ctx, args[0]); err != nil {
				return err
			}
			return flags.reportChange(cmd, struct{}{}, "")
		})
	}
	return cmd
}

// fieldsFlag is a repeatable flag that maps a tuple's first field to the number of another, as in job:1.
type fieldsFlag map[string]int

func (fieldsFlag) Type() string { return "name:field" }

func (f fieldsFlag) Set(text string) error {
	colon := strings.LastIndexByte(text, ':')
	field, err := strconv.Atoi(text[colon+1:])
	if colon < 0 || err != nil {
		return errors.New("give a name and a field's number, such as job:1")
	}
	if earlier, ok := f[text[:colon]]; ok && earlier != field {
		return fmt.Errorf("%q already has field %d", text[:colon], earlier)
	}
	f[text[:colon]] = field
	return nil
}

func (f fieldsFlag) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		parts = append(parts, fmt.Sprintf("%s:%d", indent(name), f[name]))
	}
	return strings.Join(parts, " ")
}

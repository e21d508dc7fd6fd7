package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/exporter"
	"github.com/shardline/shardline/internal/tools/worker"
)

func newValueCommand() *cobra.Command {
	return commandFamily("value", "Store, fetch, list and delete large values",
		newValuePutCommand(), newValueGetCommand(), newValuePathCommand(), newValueListCommand(), newValueDeleteCommand())
}

func newValuePutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "put FILE", Short: "Store a file, or - for standard input, and print its reference", Args: cobra.ExactArgs(1),
		Example: `  shardline out "(\"model\", \"$(shardline value put model.pt)\")"`,
	}
	flags := addClientFlags(cmd)
	claimText := cmd.Flags().String("claim", "", "store it only if this claim is finished (default $"+worker.ClaimVariable+", which work sets)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		source, err := openValue(cmd, args[0])
		if err != nil {
			return err
		}
		defer source.Close()
		put := func(ctx context.Context, space bulk.Space, id uint64, claim *wire.ClaimID) error {
			if worker := gate.NewClient(os.Getenv(gate.Variable)); worker != nil && claim != nil {
				defer worker.Close()
				if err := worker.Flush(ctx, *claimText); err != nil {
					return err
				}
			}
			ref, err := space.Values().Put(ctx, id, claim, untilDone(ctx, source))
			if err != nil {
				return err
			}
			return flags.reportChange(cmd, map[string]any{"ref": ref.String(), "size": ref.Size}, "%s", ref)
		}
		if !cmd.Flags().Changed("claim") {
			*claimText = os.Getenv(worker.ClaimVariable)
		}
		if *claimText == "" {
			return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error { return put(ctx, space, space.ID, nil) })
		}
		handle, err := claimid.Parse(*claimText)
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("space") && !cmd.Flags().Changed("claim") {
			return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
				if space.ID != handle.Space { // A job's claim covers only its own space.
					return put(ctx, space, space.ID, nil)
				}
				return put(ctx, space, space.ID, &handle.Claim)
			})
		}
		return flags.withSession(cmd, func(ctx context.Context, space bulk.Space) error {
			space.MaxWait = flags.timeout // An outage must not cost a job its try.
			return put(ctx, space, handle.Space, &handle.Claim)
		})
	}
	return cmd
}

func openValue(cmd *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(cmd.InOrStdin()), nil
	}
	if info, err := os.Stat(path); err == nil && info.Size() > limits.ValueBytes {
		return nil, wire.ErrValueTooLarge
	}
	return os.Open(path)
}

// untilDone makes the reads of a pipe or a terminal end with ctx. A regular file never blocks for long.
func untilDone(ctx context.Context, source io.Reader) io.Reader {
	if file, isFile := source.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file
		}
	}
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader
}

// refCommand completes a command whose arguments are references. They name their own spaces.
func refCommand(cmd *cobra.Command, run func(context.Context, *clientFlags, bulk.Space, []valueref.Ref) error) *cobra.Command {
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		refs := make([]valueref.Ref, len(args))
		for i, text := range args {
			if refs[i], err = valueref.Parse(text); err != nil {
				return err
			}
		}
		return flags.withSession(cmd, func(ctx context.Context, space bulk.Space) error { return run(ctx, flags, space, refs) })
	}
	return cmd
}

func newValueGetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "get REF", Short: "Print a value, or write it to a file", Args: cobra.ExactArgs(1)}
	output := cmd.Flags().StringP("output", "o", "-", "the file to write, which appears only when it is whole")
	return refCommand(cmd, func(ctx context.Context, _ *clientFlags, space bulk.Space, refs []valueref.Ref) error {
		if *output == "-" {
			return space.Values().Get(ctx, refs[0], cmd.OutOrStdout())
		}
		return exporter.GetValue(ctx, space.Values(), refs[0], *output)
	})
}

func newValuePathCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "path REF", Short: "Print the name of a value's file in this machine's cache", Args: cobra.ExactArgs(1)}
	return refCommand(cmd, func(ctx context.Context, flags *clientFlags, space bulk.Space, refs []valueref.Ref) error {
		path, err := space.Values().Path(ctx, refs[0])
		if err != nil {
			return err
		}
		return flags.report(cmd, map[string]string{"path": path}, "%s", path)
	})
}

func newValueListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Print each value's reference, size in bytes and time", Args: cobra.NoArgs}
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
			for v, err := range space.Values().List(ctx, space.ID) {
				if err == nil {
					info := shardline.ValueInfo{Ref: v.String(), Size: int64(v.Size), Stored: v.At}
					err = flags.report(cmd, info, "%s\t%d\t%s", info.Ref, v.Size, v.At.Format(time.RFC3339))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmd
}

func newValueDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete REF...", Short: "Delete values, and print how many existed", Args: cobra.MinimumNArgs(1)}
	return refCommand(cmd, func(ctx context.Context, flags *clientFlags, space bulk.Space, refs []valueref.Ref) error {
		deleted := 0
		for _, ref := range refs {
			switch existed, err := space.Values().Delete(ctx, ref); {
			case err != nil && deleted > 0 && errcode.From(err).Code.Refusal():
				return exitError{exitFailed, errors.Join(fmt.Errorf("deleted %s before this", plural(deleted, "value")), err)}
			case err != nil:
				return err
			case existed:
				deleted++
			}
		}
		return flags.reportChange(cmd, map[string]int{"deleted": deleted}, "%d", deleted)
	})
}

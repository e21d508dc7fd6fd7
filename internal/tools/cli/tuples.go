package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bulk"
)

// patternCommand makes a command whose one argument is a pattern.
func patternCommand(cmd *cobra.Command, run func(*clientFlags, *tuple.Pattern) error) *cobra.Command {
	flags := addClientFlags(cmd)
	cmd.Args, cmd.ValidArgsFunction = exactArgs(1), cobra.NoFileCompletions
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		pattern, err := parsePattern(args[0])
		if err != nil {
			return err
		}
		return run(flags, pattern)
	}
	return cmd
}

// exactArgs is cobra.ExactArgs with the usage in its error.
func exactArgs(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("got %d arguments; the usage is: %s", len(args), cmd.UseLine())
		}
		return nil
	}
}

// commandFamily makes a command that only holds others, and refuses a name that is none of them.
func commandFamily(use, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(*cobra.Command, []string) error { return cmd.Help() }
	cmd.AddCommand(commands...)
	return cmd
}

func parsePattern(text string) (*tuple.Pattern, error) {
	encoded, err := notation.ParsePattern(nil, []byte(text))
	if err != nil {
		return nil, fmt.Errorf("bad pattern: %w", err)
	}
	return tuple.ParsePattern(encoded)
}

func parseTuple(text []byte) (shardline.Tuple, error) {
	encoded, err := appendParsed(nil, text)
	if err != nil {
		return nil, err
	}
	return valuesOf(encoded), nil
}

func appendParsed(batch, text []byte) ([]byte, error) {
	batch, err := notation.ParseTuple(batch, text)
	if err != nil {
		return nil, fmt.Errorf("bad tuple: %w", err)
	}
	return batch, nil
}

// valuesOf decodes a checked tuple or pattern for the library.
func valuesOf(encoded []byte) []any {
	values, _, _ := tuple.Decode(encoded)
	return values
}

// encodeChecked encodes a tuple that came from a cluster.
func encodeChecked(t shardline.Tuple) []byte {
	encoded, _ := tuple.Append(nil, t...)
	return encoded
}

// eachTupleText visits the arguments, and in place of "-" each filled line of standard input.
func eachTupleText(cmd *cobra.Command, args []string, visit func(text []byte) error) error {
	for _, arg := range args {
		if arg != "-" {
			if err := visit([]byte(arg)); err != nil {
				return err
			}
			continue
		}
		input, err := readInput(cmd)
		if err != nil {
			return err
		}
		number := 0
		for line := range bytes.Lines(input) {
			number++
			line = bytes.TrimSpace(line)
			if len(line) > 0 {
				if err := visit(line); err != nil {
					return fmt.Errorf("line %d: %w", number, err)
				}
			}
		}
	}
	return nil
}

// readInput reads standard input to its end, or until Ctrl-C.
func readInput(cmd *cobra.Command) ([]byte, error) {
	input, err := io.ReadAll(io.LimitReader(bulk.Interruptible(cmd.Context(), cmd.InOrStdin()), limits.OutputBytes+1))
	if len(input) > limits.OutputBytes {
		return nil, errcode.New(errcode.TooLarge, "the input is over the limit of %d bytes; use load for large files", limits.OutputBytes)
	}
	return input, err
}

// appendTuple appends the first tuple of a checked batch as text, or as JSON with --json.
func (f *clientFlags) appendTuple(dst, batch []byte) []byte {
	if f.json {
		return notation.AppendJSON(dst, batch)
	}
	return notation.AppendText(dst, batch)
}

// printTuples prints a checked batch, one tuple on each line.
func (f *clientFlags) printTuples(cmd *cobra.Command, batch []byte) error {
	return f.writeTuples(cmd.OutOrStdout(), batch)
}

func (f *clientFlags) writeTuples(to io.Writer, batch []byte) error {
	out := bufio.NewWriterSize(to, 64<<10)
	for line := make([]byte, 0, min(2*len(batch), 2*limits.TupleBytes)); len(batch) > 0; _, batch = tuple.Cut(batch) {
		line = append(f.appendTuple(line[:0], batch), '\n')
		_, _ = out.Write(line) // Flush reports it
	}
	return out.Flush()
}

// report prints value with --json, and otherwise the formatted line, if there is one.
func (f *clientFlags) report(cmd *cobra.Command, value any, format string, args ...any) error {
	if f.json {
		return printJSON(cmd, value)
	}
	if format == "" {
		return nil
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

// jsonTuple is a checked, encoded tuple or pattern inside a JSON answer.
type jsonTuple []byte

func (t jsonTuple) MarshalJSON() ([]byte, error) {
	if t == nil {
		return []byte("null"), nil
	}
	return notation.AppendJSON(nil, t), nil
}

// addIDFlag adds --id to a command that changes something.
func addIDFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("id", "", "name this request, so that repeating it has no further effect and gives the same answer")
}

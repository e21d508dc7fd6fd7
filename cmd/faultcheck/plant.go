package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/verify/faultcheck/planted"
)

func newPlantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plant [BUG...]",
		Short: "Plant bugs one at a time and show that each is caught (run it at the root of the checkout)",
		Args:  cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, names []string) error {
			var missed error
			for _, bug := range planted.Bugs {
				if len(names) > 0 && !slices.Contains(names, bug.Name) {
					continue
				}
				if violation, err := catch(cmd.Context(), bug); err != nil {
					fmt.Printf("MISSED %s\n", bug.Name)
					missed = errors.Join(missed, fmt.Errorf("%s: %w", bug.Name, err))
				} else {
					fmt.Printf("caught %s\n    %s\n", bug.Name, violation)
				}
			}
			return missed
		},
	}
	for _, bug := range planted.Bugs {
		cmd.ValidArgs = append(cmd.ValidArgs, bug.Name)
	}
	return cmd
}

// catch keeps the evidence only if the bug was missed.
func catch(ctx context.Context, bug planted.Bug) (violation string, err error) {
	dir, err := os.MkdirTemp("", "planted-"+bug.Name+"-")
	if err != nil {
		return "", err
	}
	if violation, err = bug.Catch(ctx, dir); err != nil {
		return "", err
	}
	return violation, os.RemoveAll(dir)
}

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"meridian/internal/testing/bench"
)

func benchPhasesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "phases REPORT",
		Short: "Show where the time of a run's moves went",
		Long: `Phases says when half, nine tenths and all of the moves and groups got to each phase,
what the machines did meanwhile, and which moves ended last.`,
		Example: "  meridian bench phases stall.json",
		Args:    arguments("REPORT"),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := bench.ReadReport(args[0])
			if err != nil {
				return err
			}
			phases, err := report.Phases()
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if wantsJSON(cmd) {
				return printJSON(cmd.OutOrStdout(), phases)
			}
			for _, rows := range [][][]string{phases.Reached, phases.Machines, phases.Last} {
				t := newTable(cmd.OutOrStdout(), cellsOf(rows[0])...)
				for _, row := range rows[1:] {
					t.row(cellsOf(row)...)
				}
				t.flush()
				fmt.Fprintln(cmd.OutOrStdout())
			}
			return nil
		},
	}
}

func cellsOf(row []string) (cells []any) {
	for _, cell := range row {
		cells = append(cells, cell)
	}
	return cells
}

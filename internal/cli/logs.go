package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
)

const logPoll = 250 * time.Millisecond

func logsCommand() *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use:   "logs ADDRESS",
		Short: "Print what a service has printed, and how it has failed",
		Long: `Logs prints a service's latest output, its traps with their stacks, the errors of its timers
and outcomes, and the rejects of its Sends. It needs a token that may upgrade the service.

The lines are kept in the replicas' memory, up to 256 KiB for a service or a partition. Where
some are missing, a line in brackets says so. With --json, each line is an object.`,
		Example: `  meridian logs visits
  meridian logs visits --follow`,
		Args:              arguments("ADDRESS"),
		ValidArgsFunction: completeFirst(completeAddresses),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			for request := (&apiv1.LogsRequest{Address: args[0]}); ; {
				page, err := ask(ctx, r, r.api.Logs, request)
				switch {
				case follow && ctx.Err() != nil:
					return nil
				case follow && request.After != "" && mayHaveHappened(err):
					continue // it outlasts any outage
				case err != nil:
					return err
				}
				for _, line := range page.Lines {
					if err := r.print(line, func(w io.Writer) { writeLogLine(w, line) }); err != nil {
						return err
					}
				}
				if request.After = page.Next; !page.More && (!follow || pause(ctx, logPoll) != nil) {
					return nil
				}
			}
		}),
	}
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "go on printing new lines, until interrupted")
	return cmd
}

func writeLogLine(w io.Writer, line *apiv1.LogLine) {
	text := line.Text
	if line.Kind == apiv1.LogLine_KIND_DROPPED {
		text = "[" + text + "]"
	}
	if line.Instance != "" {
		line = proto.CloneOf(line)
		line.Handler = line.Instance + " " + line.Handler
	}
	if line.Time != nil {
		text = fmt.Sprintf("%s %s: %s", line.Time.AsTime().Local().Format(time.DateTime+".000"), line.Handler, text)
	}
	fmt.Fprintln(w, printable(text))
}

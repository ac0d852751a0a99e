package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
)

func abandonCommand() *cobra.Command {
	var olderThan time.Duration
	cmd := &cobra.Command{
		Use:   "abandon ADDRESS --older-than AGE",
		Short: "End the replies that a service has deferred and forgotten",
		Long: `Abandon ends the replies that a service deferred with Defer at least so long ago. Their callers are
told that the call ran and gave no reply, and the service can no longer give them. Replies from
DeferUntil are left alone. It needs a token that may upgrade the service.

Look first with "meridian inspect ADDRESS replies": an old reply may only be waiting for a group that is down.`,
		Example:           `  meridian abandon shop --older-than 1h`,
		Args:              arguments("ADDRESS"),
		ValidArgsFunction: completeFirst(completeAddresses),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if !cmd.Flags().Changed("older-than") || olderThan < 0 {
				return misuse(cmd, errors.New("--older-than needs an age, such as 1h, or 0s for all"))
			}
			return nil
		},
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			var ended atomic.Uint64
			abandon := func(address string) error {
				done, err := ask(ctx, r, r.api.Abandon, &apiv1.AbandonRequest{Address: address, OlderThan: durationpb.New(olderThan)})
				ended.Add(uint64(done.GetAbandoned()))
				return err
			}
			err := r.orItsPartitions(ctx, args[0], func() error { return abandon(args[0]) }, func(partitions []*apiv1.Service) error {
				return r.eachPartition(partitions, "done", func(s *apiv1.Service) error { return abandon(s.Address) })
			})
			if err != nil {
				return err
			}
			done := &apiv1.AbandonResponse{Abandoned: ended.Load()}
			return r.print(done, func(w io.Writer) { fmt.Fprintf(w, "Abandoned %s of %s.\n", repliesText(int(done.Abandoned)), args[0]) })
		}),
	}
	cmd.Flags().DurationVar(&olderThan, "older-than", 0, "end the replies of at least this `age`")
	return cmd
}

func repliesText(n int) string {
	return strings.Replace(counted(n, "deferred reply"), "replys", "replies", 1)
}

package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

func trustDisksCommand() *cobra.Command {
	var sure, all bool
	cmd := &cobra.Command{
		Use:   "trust-disks GROUP... --yes",
		Short: "Vouch that a restarted group's disks are current",
		Long: `A replica can't tell whether its own disk has been put back to an older copy. So when a
whole group restarts, it waits for all of its replicas, unless --old-disks allows fewer.

If the missing machines are not coming back, and you know that no running replica's disk
was restored, rolled back or replaced, this lets a plain majority go on. If you are
wrong, calls that were confirmed as saved can be lost. The command covers the replicas that
are running now, and not one that starts, or starts again, later. GROUP may be "registry".
--all stands for every group that is down.`,
		Example:           "  meridian status 2\n  meridian trust-disks 2 --yes\n  meridian trust-disks --all --yes",
		ValidArgsFunction: completeFirst(completeGroups),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if all == (len(args) > 0) {
				return misuse(r.cmd, errors.New("name each GROUP, or give --all"))
			}
			if !sure {
				return advise(errors.New("if one of the group's disks is an old copy, this can lose saved data"),
					"Read \"meridian trust-disks --help\", and add --yes if you are sure.")
			}
			if all {
				status, err := ask(ctx, r, r.api.Status, new(apiv1.StatusRequest))
				if err != nil {
					return err
				}
				for _, g := range status.Groups {
					if g.Condition == apiv1.Condition_CONDITION_DOWN {
						args = append(args, g.Name)
					}
				}
			}
			if len(args) == 0 {
				return r.say(new(apiv1.TrustDisksResponse), "No group is down.")
			}
			var failures error
			for _, group := range args { // one that can't be reached doesn't keep the others waiting
				failures = errors.Join(failures, trustDisks(ctx, r, group))
			}
			return failures
		}),
	}
	// Gains a group that goes on with a plain majority after a power cut, where it would wait for ever for a dead machine; no
	// time was measured. Off, since vouching for an old disk loses confirmed calls. Give it only if the missing machines won't
	// return, and no running disk was restored. See journal/recovery.md and journal/bugs/L6-old-disks-in-a-power-cut.md.
	cmd.Flags().BoolVar(&sure, "yes", false, "I know that the running replicas' disks are current")
	cmd.Flags().BoolVar(&all, "all", false, "every group that is down")
	return cmd
}

func trustDisks(ctx context.Context, r *remote, group string) error {
	running, err := ask(ctx, r, r.api.TrustDisks, &apiv1.TrustDisksRequest{Group: group})
	if err != nil {
		return err
	}
	heard, err := ask(ctx, r, r.api.TrustDisks, &apiv1.TrustDisksRequest{Group: group, Lives: running.Lives})
	if err != nil {
		return err
	}
	return r.say(heard, "Replicas %v of group %s now trust their disks. See \"meridian status %[2]s\".", heard.Replicas, group)
}

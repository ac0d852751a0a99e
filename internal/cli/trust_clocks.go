package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
)

const untilVouched = `no call whose Meridian-Call has no era, until you check the clocks and run "meridian trust-clocks".`

func trustClocksCommand() *cobra.Command {
	var given bool
	cmd := &cobra.Command{
		Use:   "trust-clocks",
		Short: "Vouch for the time, after a restore or a revival",
		Long: `A service that has come from a backup has forgotten the calls that it ran after that backup.
If a call's Meridian-Call has no era, only its time tells that it is not one of those. So
the service runs no such call until you run this command. The Go and TypeScript clients
use eras, and so does a gateway for a call that has no Meridian-Call.

Run it when this machine's clock and the grid's are right. If they are behind, or the lost
grid's were ahead, the resend of a lost call may run a second time. On a terminal it shows
both clocks, and asks. It returns once a minute has passed since the restore or revival.`,
		Example: "  meridian trust-clocks",
		Args:    cobra.NoArgs,
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			seen, err := ask(ctx, r, r.api.Backup, new(apiv1.BackupRequest))
			if err != nil {
				return err
			}
			showClocks(r, seen)
			// In a script, the command itself is the operator's word.
			if sure, err := askAboutClocks(r.cmd, given || !canAsk(r.cmd)); err != nil {
				return err
			} else if !sure {
				return advise(errors.New("nothing was changed"), "Set the clocks, and run this again.")
			}
			wait, err := trustClocks(ctx, r)
			if err != nil {
				return err
			} else if wait > 0 {
				r.note("Waiting %s, so that no lost call can pass for a new one: its client's clock may be ahead.", durationText(wait))
			}
			if err := pause(ctx, wait); err != nil {
				return err
			}
			return report(r.cmd, map[string]bool{"trusted": true}, "The grid trusts its clocks, and runs calls that have no era.")
		}),
	}
	addClocksFlag(cmd, &given)
	return cmd
}

func addClocksFlag(cmd *cobra.Command, given *bool) {
	// Gains service for calls that have no era. Off, since with wrong clocks a lost call could then run again. Give it once the clocks
	// have been checked. See journal/bugs/L1320-a-restore-cannot-tell-when-its-grid-stopped.md.
	cmd.Flags().BoolVar(given, "clocks-are-right", false, "don't ask: the clocks are right, and were before the loss")
}

// trustClocks returns how long it takes until calls that have no era can run.
func trustClocks(ctx context.Context, r *remote) (time.Duration, error) {
	trusted, err := ask(ctx, r, r.api.Backup, &apiv1.BackupRequest{Step: &apiv1.BackupRequest_TrustClocks{TrustClocks: timestamppb.Now()}})
	return trusted.GetWait().AsDuration(), err
}

// offerTrust ends a run of revive.
func offerTrust(ctx context.Context, r *remote, given bool) error {
	seen, err := ask(ctx, r, r.api.Backup, new(apiv1.BackupRequest))
	if err != nil || seen.Status.GetRevivedUnvouched() == 0 {
		return err
	}
	showClocks(r, seen)
	if sure, err := askAboutClocks(r.cmd, given); err != nil || !sure {
		r.note("The revived services run %s", untilVouched)
		return err
	}
	wait, err := trustClocks(ctx, r)
	if wait > 0 {
		r.note(`For %s, they tell "expired" to a call whose Meridian-Call has no era.`, durationText(wait))
	}
	return err
}

func showClocks(r *remote, seen *apiv1.BackupResponse) {
	r.note("This machine's clock shows %s, and the grid's %s.", clockText(time.Now()), clockText(seen.Now.AsTime()))
}

func clockText(t time.Time) string { return t.Local().Format(time.DateTime + " MST") }

func canAsk(cmd *cobra.Command) bool {
	in, reads := cmd.InOrStdin().(*os.File)
	out, writes := cmd.ErrOrStderr().(*os.File)
	return reads && writes && term.IsTerminal(int(in.Fd())) && term.IsTerminal(int(out.Fd()))
}

// askAboutClocks reports whether the operator vouches for the time that has just been shown.
func askAboutClocks(cmd *cobra.Command, given bool) (bool, error) {
	if given || !canAsk(cmd) {
		return given, nil
	}
	fmt.Fprint(cmd.ErrOrStderr(), "Is that right to a few seconds, and were the clocks right before the loss? [y/N] ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-typed:
		return slices.Contains([]string{"y", "yes"}, answer), nil
	case <-cmd.Context().Done():
		return false, errors.New("interrupted")
	}
}

// clockLines are for status.
func clockLines(s *apiv1.BackupStatus) []string {
	if s.GetRestoreUnvouched() {
		return []string{"this restored grid runs " + untilVouched}
	} else if n := s.GetRevivedUnvouched(); n > 0 {
		return []string{fmt.Sprintf("%s will run %s", counted(int(n), "revived service"), untilVouched)}
	}
	return nil
}

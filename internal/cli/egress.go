package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/egress"
	"meridian/internal/protocol/textfile"
)

const egressHeld = `this restored grid sends no request to the outside until you run "meridian egress resume".`

func egressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "egress",
		Short: "Say which hosts services may send requests to",
		Long: `Nothing is allowed at first. A name reaches only public addresses, and localhost only loopback.
For a name that leads to a private address, allow that address too.`,
		Example: "  meridian egress allow api.example.com:443 --tenant acme\n  meridian egress list",
		Args:    arguments(),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(egressSetCommand(true), egressSetCommand(false), egressListCommand(), egressResumeCommand())
	return cmd
}

func egressSetCommand(allows bool) *cobra.Command {
	var tenant string
	verb, short, may := "allow", "Let a tenant's services send requests to a host", "may"
	if !allows {
		verb, short, may = "deny", "Undo an allow. Requests that are being sent still end", "may no longer"
	}
	cmd := &cobra.Command{
		Use:     verb + " HOST:PORT...",
		Short:   short,
		Example: "  meridian egress " + verb + " api.example.com:443 --tenant acme",
		Args:    arguments("HOST:PORT..."),
		RunE: online(func(ctx context.Context, r *remote, hosts []string) error {
			change := &apiv1.SetEgressRequest{Tenant: tenant, Allow: hosts}
			if !allows {
				change.Allow, change.Deny = nil, hosts
			}
			list, err := ask(ctx, r, r.api.SetEgress, change)
			if err != nil {
				return err
			}
			defer noteWhatWaits(r, list)
			whose := "Services with no tenant"
			if tenant != "" {
				whose = "The services of " + tenant
			}
			return r.say(list, "%s %s send requests to %s.", whose, may, strings.Join(hosts, ", "))
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", "whose services; without it, those that have no tenant")
	return cmd
}

func egressListCommand() *cobra.Command {
	var tenant string
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the allowed hosts, and the names of the secrets",
		Example: "  meridian egress list",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			list, err := ask(ctx, r, r.api.ListEgress, &apiv1.ListEgressRequest{Tenant: tenant})
			if err != nil {
				return err
			}
			defer noteWhatWaits(r, list)
			return r.print(list, func(w io.Writer) { writeEgress(w, list) })
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", "only this tenant's")
	return cmd
}

func writeEgress(w io.Writer, list *apiv1.ListEgressResponse) {
	if len(list.Tenants) == 0 {
		fmt.Fprintln(w, "No host is allowed.")
		return
	}
	t := newTable(w, "TENANT", "RULE", "HOSTS")
	for _, rules := range list.Tenants {
		for _, host := range rules.Hosts {
			t.row(cmp.Or(rules.Tenant, "-"), "allow", host)
		}
		for _, secret := range rules.Secrets {
			t.row(cmp.Or(rules.Tenant, "-"), "secret "+secret.Name, strings.Join(secret.Hosts, " "))
		}
	}
	t.flush()
}

func noteWhatWaits(r *remote, list *apiv1.ListEgressResponse) {
	if list.Held {
		r.note("Note: %s", egressHeld)
	}
	for _, rules := range list.Tenants {
		for _, secret := range rules.Secrets {
			if secret.Unreadable {
				r.note("The secret %s (tenant %s) was set under another token key. Requests that name it wait until it is set again, or deleted.", secret.Name, cmp.Or(rules.Tenant, "-"))
			}
		}
	}
}

func egressResumeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resume",
		Short: "Let a restored grid send requests",
		Long: `A restored grid may be a drill, so its services' requests wait until you run this.
Those that were open in the backup are then sent again, with the Idempotency-Key that they had.
The allowed hosts are those of the backup. So first look at "meridian egress list", and deny again any that was denied since.`,
		Example: "  meridian egress resume",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			list, err := ask(ctx, r, r.api.ResumeEgress, new(apiv1.ResumeEgressRequest))
			if err != nil {
				return err
			}
			defer noteWhatWaits(r, list)
			return r.say(list, "The grid sends requests to the hosts that are allowed.")
		}),
	}
}

func secretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "secret",
		Short: "Keep an API key that services can name and never see",
		Long: `A secret is the whole value of a header. A request names it, and the gateway fills it in.
"meridian egress list" shows the names. Nothing shows a value.`,
		Example: `  echo "Bearer $KEY" | meridian secret set payments --for api.example.com:443`,
		Args:    arguments(),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(secretSetCommand(), secretDeleteCommand())
	return cmd
}

func secretSetCommand() *cobra.Command {
	var secret apiv1.SetSecretRequest
	cmd := &cobra.Command{
		Use:     "set NAME --for HOST:PORT",
		Short:   "Read a secret's value from standard input, and keep it",
		Example: `  echo "Bearer $KEY" | meridian secret set payments --for api.example.com:443`,
		Args:    arguments("NAME"),
		RunE: online(func(ctx context.Context, r *remote, args []string) (err error) {
			if secret.Value, err = readSecret(r.cmd); err != nil {
				return err
			}
			secret.Name = args[0]
			list, err := ask(ctx, r, r.api.SetSecret, &secret)
			if err != nil {
				return err
			}
			return r.say(list, "Requests to %s can name the secret %s.", strings.Join(secret.Hosts, ", "), secret.Name)
		}),
	}
	cmd.Flags().StringSliceVar(&secret.Hosts, "for", nil, "the only hosts that it is sent to, each as HOST:PORT")
	cmd.Flags().StringVar(&secret.Tenant, "tenant", "", "whose it is; by default the token's tenant, or none")
	cmd.MarkFlagsOneRequired("for")
	return cmd
}

func readSecret(cmd *cobra.Command) (string, error) {
	if canAsk(cmd) {
		fmt.Fprint(cmd.ErrOrStderr(), "The secret's value: ")
		defer fmt.Fprintln(cmd.ErrOrStderr())
		value, err := term.ReadPassword(int(cmd.InOrStdin().(*os.File).Fd()))
		return strings.TrimSpace(string(value)), err
	}
	const most = 4 * egress.MaxSecretBytes // it may be in UTF-16
	saved, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), most+1))
	switch {
	case err != nil:
		return "", err
	case len(saved) == 0:
		return "", misuse(cmd, errors.New("standard input is empty: give the secret's value there"))
	case len(saved) > most:
		return "", fmt.Errorf("standard input is too long: a secret has at most %d bytes", egress.MaxSecretBytes)
	}
	value, err := textfile.Decode(saved)
	return strings.TrimSpace(string(value)), err
}

func secretDeleteCommand() *cobra.Command {
	var tenant string
	cmd := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Forget a secret",
		Example: "  meridian secret delete payments",
		Args:    arguments("NAME"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			list, err := ask(ctx, r, r.api.DeleteSecret, &apiv1.DeleteSecretRequest{Tenant: tenant, Name: args[0]})
			if err != nil {
				return err
			}
			return r.say(list, "The secret %s is deleted.", args[0])
		}),
	}
	cmd.Flags().StringVar(&tenant, "tenant", "", "whose it is; by default the token's tenant, or none")
	return cmd
}

package cli

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
)

var completeRoles = cobra.FixedCompletions([]string{"call", "view", "deploy", "operate"}, cobra.ShellCompDirectiveNoFileComp)

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke tokens",
		Long: `A token has one role, which includes those before it, except that view may not call:

  call      call services, and ask where they are
  view      see status, services, moves and plans
  deploy    deploy, and upgrade, delete, export and import what its subject has deployed
  operate   do that to any service, move services, look after groups, and manage tenants and tokens

A tenant's token does that only for the tenant's own services. With the role deploy it also
manages the tenant's tokens, and can make none that is wider than itself.`,
		Example: `  meridian token create shop --role call --life 720h
  meridian token list`,
		Args: arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(tokenCreateCommand(), tokenListCommand(), tokenRevokeCommand(), tokenEndAllCommand(), tokenSignCommand())
	return cmd
}

func tokenCreateCommand() *cobra.Command {
	var role, tenant, service string
	var life time.Duration
	var rate, inFlight uint32
	cmd := &cobra.Command{
		Use:     "create SUBJECT",
		Short:   "Print a new token for a person or a program",
		Long:    "Sessions, services and the audit trail go by SUBJECT, and limits by the token.\nThe grid doesn't keep the token, so it is shown only once.",
		Example: "  SHOP_TOKEN=$(meridian token create shop --role call)\n  meridian token create ann --tenant acme --role deploy\n  meridian token create kiosk --service acme:stock",
		Args:    arguments("SUBJECT"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			for _, flag := range []string{"tenant", "service"} { // an unset variable must not make a wider token
				if f := r.cmd.Flag(flag); f.Changed && f.Value.String() == "" {
					return misuse(r.cmd, fmt.Errorf("--%s is empty", flag))
				}
			}
			issued, err := ask(ctx, r, r.api.IssueToken, &apiv1.IssueTokenRequest{
				Subject: args[0], Role: role, Life: durationpb.New(life), Rate: rate, InFlight: inFlight, Tenant: tenant, Service: service,
			})
			if err != nil {
				return err
			}
			t := issued.Token
			r.note("Token %s lets %s %s until %s.", t.GetId(), subjectText(t.GetSubject(), t.GetTenant()), roleText(t), timeText(t.GetExpires().AsTime()))
			return r.say(issued, "%s", issued.Secret)
		}),
	}
	cmd.Flags().StringVar(&role, "role", "call", "call, view, deploy or operate")
	cmd.Flags().StringVar(&tenant, "tenant", "", "the tenant that it belongs to (default: your own, if you have one)")
	cmd.Flags().StringVar(&service, "service", "", "the only address that it may call")
	cmd.Flags().DurationVar(&life, "life", 30*24*time.Hour, "how long it lasts")
	// A rate keeps one client from taking a gateway's time; what that gains the others was not measured. Off, since no one rate
	// suits all clients, and calls above it are refused. Set it for a client that is not trusted. See
	// journal/bugs/H14-no-flag-for-a-rate.md.
	cmd.Flags().Uint32Var(&rate, "rate", 0, "calls and requests a second, at each gateway; 0 is no limit")
	cmd.Flags().Uint32Var(&inFlight, "in-flight", 0, "calls without an outcome, at each gateway; 0 is 524,288")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("role", completeRoles))
	return cmd
}

func tokenListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the tokens that have not expired",
		Example: "  meridian token list",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			list, err := ask(ctx, r, r.api.ListTokens, &apiv1.ListTokensRequest{})
			if err != nil {
				return err
			}
			return r.print(list, func(w io.Writer) {
				t := newTable(w, "TOKEN", "SUBJECT", "ROLE", "RATE", "IN FLIGHT", "ISSUED BY", "EXPIRES")
				for _, token := range list.Tokens {
					expires := timeText(token.Expires.AsTime())
					if token.Revoked {
						expires = "revoked"
					}
					t.row(token.Id, subjectText(token.Subject, token.Tenant), roleText(token), limitText(token.Rate, "any"), limitText(token.InFlight, "default"), token.IssuedBy, expires)
				}
				t.flush()
			})
		}),
	}
}

func subjectText(subject, tenant string) string {
	if tenant == "" {
		return subject
	}
	return subject + " of " + tenant
}

func roleText(t *apiv1.Token) string { return strings.TrimSpace(t.GetRole() + " " + t.GetService()) }

func limitText[N uint32 | float64](limit N, unset string) string {
	if limit == 0 {
		return unset
	}
	return fmt.Sprint(limit)
}

func tokenRevokeCommand() *cobra.Command {
	var unlisted bool
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "End a token, at every gateway within a few seconds",
		Long: `ID is the token's name in "meridian token list", or the token itself.
The first operator's token is not listed. Give that itself, or its id from "meridian audit --json" with --unlisted.
Revoking a tenant's token also revokes those that it has made.`,
		Example: "  meridian token revoke 7f3a9c01d2e4b856",
		Args:    arguments("ID"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			answer, err := ask(ctx, r, r.api.RevokeToken, &apiv1.RevokeTokenRequest{Id: args[0], Unlisted: unlisted})
			if err != nil {
				return err
			}
			if unlisted {
				return r.say(answer, "If any token has the id %s, it is revoked.", answer.Id)
			}
			return r.say(answer, "Token %s is revoked.", answer.Id)
		}),
	}
	// Gains a way to revoke a token that the registry doesn't list; that was not measured. Off, since a mistyped id would then
	// be "revoked" while the token goes on working. Turn it on if you have only such a token's id. See
	// journal/bugs/H5-revoke-revokes-nothing.md.
	cmd.Flags().BoolVar(&unlisted, "unlisted", false, "take an id that is not listed, and so can't be checked")
	return cmd
}

func auditCommand() *cobra.Command {
	var request apiv1.AuditRequest
	cmd := &cobra.Command{
		Use:     "audit",
		Short:   "List the changes made to the grid, newest first, with who asked",
		Example: "  meridian audit --limit 10",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			trail, err := ask(ctx, r, r.api.Audit, &request)
			if err != nil {
				return err
			}
			return r.print(trail, func(w io.Writer) {
				t := newTable(w, "RECORD", "TIME", "WHO", "ACTION", "")
				for _, a := range trail.Records {
					var notes phrases
					notes.addIf(a.Order != 0, "order %d", a.Order)
					notes.addIf(a.Detail != "", "%s", a.Detail)
					t.row(a.Number, timeText(a.At.AsTime()), subjectText(a.Subject, a.Tenant), a.Action, notes)
				}
				t.flush()
			})
		}),
	}
	cmd.Flags().Uint32VarP(&request.Limit, "limit", "n", 100, "list this many")
	cmd.Flags().Uint64Var(&request.Before, "before", 0, "only records with a lower number")
	return cmd
}

// consoleURL is the address of a gateway's console. The token goes in the
// fragment, which a browser sends to nobody.
func consoleURL(gateway, token string) string {
	return strings.TrimSuffix(gateway, "/") + "/#token=" + url.QueryEscape(token)
}

func consoleCommand() *cobra.Command {
	var role string
	var life time.Duration
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Print the web console's address, with a way in",
		Long: `Console prints an address that signs a browser in with your token, so treat it as one.
With --role it makes a new, short-lived token instead, for someone else or a wall screen.`,
		Example: "  meridian console\n  meridian console --role view --life 8h",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			token := r.config.Token
			if role != "" {
				issued, err := ask(ctx, r, r.api.IssueToken, &apiv1.IssueTokenRequest{Subject: "console", Role: role, Life: durationpb.New(life)})
				if err != nil {
					return err
				}
				token = issued.Secret
			}
			address := consoleURL(r.config.Gateways[0], token)
			if r.json {
				return printJSON(r.out, map[string]string{"url": address})
			}
			_, err := fmt.Fprintln(r.out, address)
			return err
		}),
	}
	cmd.Flags().StringVar(&role, "role", "", "sign in with a new token of this role: view or operate")
	cmd.Flags().DurationVar(&life, "life", 12*time.Hour, "how long that token lasts")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("role", completeRoles))
	return cmd
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

func tenantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tenant",
		Short: "Create, list, change and delete tenants",
		Long: `A tenant owns the addresses that begin with its name and a colon, and makes its own tokens.
Only its own tokens and services, and operators, can see or call its services, until it opens one.`,
		Example: `  meridian tenant create acme --services 100 --bytes 1GiB
  meridian token create ann --tenant acme --role deploy`,
		Args: arguments(),
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(tenantCreateCommand(), tenantListCommand(), tenantShowCommand(), tenantSetCommand(), tenantDeleteCommand())
	return cmd
}

// tenantFlags are a tenant's settings. Only those that are given go in a request.
type tenantFlags struct {
	services, modules, requests uint32
	bytes                       sizeFlag
	cpu                         float64
	origins                     []string
}

func (f *tenantFlags) add(cmd *cobra.Command) *cobra.Command {
	// A quota keeps one tenant from filling the grid. All are off, since no one size suits all tenants, and the groups' time is shared
	// fairly without them. Set them for every tenant that is not trusted. See journal/tenants.md.
	cmd.Flags().Uint32Var(&f.services, "services", 0, "its quota of services; 0 is no limit")
	cmd.Flags().Var(&f.bytes, "bytes", "its quota of stored keys and values, such as 1GiB; 0 is no limit")
	cmd.Flags().Uint32Var(&f.modules, "modules", 0, "its quota of different modules in use; 0 is no limit")
	cmd.Flags().Float64Var(&f.cpu, "cpu", 0, "its quota of handlers' time, in cores, such as 0.5; 0 is no limit")
	cmd.Flags().Uint32Var(&f.requests, "requests", 0, "its quota of requests to the outside that one gateway sends at once; 0 is its share")
	cmd.Flags().StringSliceVar(&f.origins, "origins", nil, `the origins of the web pages that it allows; "*" is any, and "" none`)
	return cmd
}

func (f *tenantFlags) given(r *remote) (*apiv1.Quotas, *apiv1.Origins) {
	quotas := &apiv1.Quotas{
		Services: ifGiven(r, "services", &f.services), Bytes: ifGiven(r, "bytes", (*int64)(&f.bytes)),
		Modules: ifGiven(r, "modules", &f.modules), Cpu: ifGiven(r, "cpu", &f.cpu), Requests: ifGiven(r, "requests", &f.requests),
	}
	if !r.cmd.Flags().Changed("origins") {
		return quotas, nil
	}
	return quotas, &apiv1.Origins{Origins: f.origins}
}

func tenantCreateCommand() *cobra.Command {
	var flags tenantFlags
	return flags.add(&cobra.Command{
		Use:     "create NAME",
		Short:   "Give the addresses that begin with NAME: to a new tenant",
		Long:    "It is refused if a service has such an address already.",
		Example: "  meridian tenant create acme --services 100 --bytes 1GiB --modules 10 --cpu 0.5",
		Args:    arguments("NAME"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			quotas, origins := flags.given(r)
			t, err := ask(ctx, r, r.api.CreateTenant, &apiv1.CreateTenantRequest{Name: args[0], Quotas: quotas, Origins: origins})
			if err != nil {
				return err
			}
			defer r.note("For its first token: meridian token create SUBJECT --tenant %s --role deploy", t.Name)
			return r.say(t, "%s owns the addresses that begin with %[1]s:", t.Name)
		}),
	})
}

func tenantSetCommand() *cobra.Command {
	var flags tenantFlags
	cmd := flags.add(&cobra.Command{
		Use:     "set NAME",
		Short:   "Change a tenant's quotas or origins",
		Long:    "What is not named stays as it is. A tenant may set its own origins. A quota below what is in use takes nothing away.",
		Example: "  meridian tenant set acme --bytes 10GiB\n  meridian tenant set acme --origins https://shop.example",
		Args:    arguments("NAME"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			quotas, origins := flags.given(r)
			t, err := ask(ctx, r, r.api.SetTenant, &apiv1.SetTenantRequest{Name: args[0], Quotas: quotas, Origins: origins})
			if err != nil {
				return err
			}
			return printTenant(r, t)
		}),
	})
	cmd.MarkFlagsOneRequired("services", "bytes", "modules", "cpu", "requests", "origins")
	return cmd
}

func tenantShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show NAME",
		Short:   "Print a tenant's quotas and origins",
		Example: "  meridian tenant show acme",
		Args:    arguments("NAME"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if args[0] == "" {
				return misuse(r.cmd, errors.New("NAME is empty"))
			}
			list, err := ask(ctx, r, r.api.ListTenants, &apiv1.ListTenantsRequest{Name: args[0]})
			if err != nil {
				return err
			}
			return printTenant(r, list.Tenants[0])
		}),
	}
}

func printTenant(r *remote, tenant *apiv1.Tenant) error {
	return r.print(tenant, func(w io.Writer) { writeTenants(w, tenant) })
}

func tenantListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the tenants, with their quotas",
		Example: "  meridian tenant list",
		Args:    arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			list, err := ask(ctx, r, r.api.ListTenants, new(apiv1.ListTenantsRequest))
			if err != nil {
				return err
			}
			return r.print(list, func(w io.Writer) { writeTenants(w, list.Tenants...) })
		}),
	}
}

func writeTenants(w io.Writer, tenants ...*apiv1.Tenant) {
	if len(tenants) == 0 {
		fmt.Fprintln(w, "No tenants.")
		return
	}
	t := newTable(w, "TENANT", "MAX SERVICES", "MAX BYTES", "MAX MODULES", "MAX CPU", "MAX REQUESTS", "ORIGINS")
	for _, tenant := range tenants {
		q, bytes := tenant.Quotas, "any"
		if q.GetBytes() > 0 {
			bytes = sizeText(q.GetBytes())
		}
		t.row(tenant.Name, limitText(q.GetServices(), "any"), bytes, limitText(q.GetModules(), "any"), limitText(q.GetCpu(), "any"),
			limitText(q.GetRequests(), "any"), strings.Join(tenant.Origins, " "))
	}
	t.flush()
}

func tenantDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "delete NAME",
		Short:   "End a tenant and all its tokens, for good",
		Long:    "Delete its services first. Its name and its addresses are never used again.",
		Example: "  meridian tenant delete acme",
		Args:    arguments("NAME"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			deleted, err := ask(ctx, r, r.api.DeleteTenant, &apiv1.DeleteTenantRequest{Name: args[0]})
			if err != nil {
				return err
			}
			return r.say(deleted, "The tenant %s is deleted, and its tokens are revoked.", args[0])
		}),
	}
}

func openCommand() *cobra.Command {
	var audience apiv1.Audience
	cmd := &cobra.Command{
		Use:   "open ADDRESS... (--to TENANT | --all)",
		Short: "Let other tenants' clients and services call a service",
		Long: `The tenants that are named replace those that it was open to. They can call it, and ask where it is,
but not list, watch, export or change it. Its handlers can tell who is calling.`,
		Example:           "  meridian open acme:stock --to zeta,initech\n  meridian open acme:prices --all",
		Args:              arguments("ADDRESS..."),
		ValidArgsFunction: completeAddresses,
		RunE:              setAudience(&audience),
	}
	cmd.Flags().StringSliceVar(&audience.Tenants, "to", nil, "the tenants that may call it")
	cmd.Flags().BoolVar(&audience.All, "all", false, "every token that may call, and every service")
	cmd.MarkFlagsOneRequired("to", "all")
	return cmd
}

func closeCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "close ADDRESS...",
		Short:             "Make a service private to its tenant again",
		Long:              "Calls that have been accepted still run, and get their outcomes.",
		Example:           "  meridian close acme:stock",
		Args:              arguments("ADDRESS..."),
		ValidArgsFunction: completeAddresses,
		RunE:              setAudience(nil),
	}
}

func setAudience(audience *apiv1.Audience) func(*cobra.Command, []string) error {
	return online(func(ctx context.Context, r *remote, addresses []string) error {
		for i, name := range audience.GetTenants() {
			audience.Tenants[i] = strings.TrimSpace(name)
		}
		return forEachAddress(addresses, 1, func(a string) error {
			set := new(apiv1.SetAudienceResponse)
			err := r.orItsPartitions(ctx, a, func() (err error) {
				set, err = ask(ctx, r, r.api.SetAudience, &apiv1.SetAudienceRequest{Address: a, Audience: audience})
				return err
			}, func(partitions []*apiv1.Service) error {
				set = new(apiv1.SetAudienceResponse)
				return r.eachPartition(partitions, "changed", func(s *apiv1.Service) error {
					_, err := ask(ctx, r, r.api.SetAudience, &apiv1.SetAudienceRequest{Address: s.Address, Audience: audience})
					return err
				})
			})
			if err != nil {
				return err
			}
			return r.say(set, "%s is %s", a, audience.Words())
		})
	})
}

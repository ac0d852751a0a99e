package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

func usageCommand() *cobra.Command {
	var request apiv1.UsageRequest
	cmd := &cobra.Command{
		Use:   "usage [TENANT]",
		Short: "Print each tenant's calls, CPU and bytes",
		Long: `Calls and CPU are totals since the tenant was created, and bytes are what it stores now.
A tenant sees its own, and an operator all.`,
		Example: "  meridian usage\n  meridian usage acme --services",
		Args:    arguments("[TENANT]"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			request.Tenant = strings.Join(args, "")
			usage, err := ask(ctx, r, r.api.Usage, &request)
			if err == nil {
				err = r.print(usage, func(w io.Writer) { writeUsage(w, usage.Tenants) })
			}
			if err == nil && slices.ContainsFunc(usage.Tenants, (*apiv1.TenantUsage).GetIncomplete) {
				return advise(fmt.Errorf("some services are left out: groups %v have not answered", usage.Unreachable), `See "meridian status".`)
			}
			return err
		}),
	}
	cmd.Flags().BoolVar(&request.Services, "services", false, "list each service too")
	return cmd
}

func writeUsage(w io.Writer, tenants []*apiv1.TenantUsage) {
	if len(tenants) == 0 {
		fmt.Fprintln(w, "No tenants.")
		return
	}
	count := func(n int64) string { return countText(float64(n)) }
	cpu := func(seconds float64) string { return fmt.Sprintf("%.6fs", seconds) }
	of := func(text func(int64) string, used, quota int64) string {
		if quota == 0 {
			return text(used)
		}
		return text(used) + " of " + text(quota)
	}
	t := newTable(w, "TENANT", "CALLS", "CPU", "BYTES", "SERVICES", "MODULES", "")
	for _, u := range tenants {
		var notes phrases
		notes.addIf(u.Incomplete, "incomplete")
		q := u.Tenant.Quotas
		t.row(u.Tenant.Name, count(int64(u.Calls)), cpu(u.CpuSeconds), of(sizeText, u.Bytes, q.GetBytes()),
			of(count, int64(u.Tenant.Services), int64(q.GetServices())), of(count, int64(u.Tenant.Modules), int64(q.GetModules())), notes)
		for _, s := range u.Services {
			var notes phrases
			notes.addIf(s.Deleted, "deleted")
			t.row("  "+s.Address, count(int64(s.Calls)), cpu(s.CpuSeconds), sizeText(s.Bytes), "", "", notes)
		}
	}
	t.flush()
}

package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
)

func modulesCommand() *cobra.Command {
	var budget sizeFlag
	var group groupFlag
	cmd := &cobra.Command{
		Use:   "modules",
		Short: "Show or set the memory that groups have for their services' code",
		Long: `Each replica of a group keeps the group's modules in memory, within a budget. A module counts
once, however many services have it: for 2 MiB plus 3.5 times its size, or about 10 MiB if
it is written in Go. The default of 8 GiB suits machines of 16 GiB.

A deploy, an upgrade or a move that would go beyond a group's budget is refused. If the
budget is set below what a group has, its modules take turns in memory, and their calls
wait for that, until "meridian rebalance" has moved some away.

Without --group, --budget sets that of every group, and of those that are added later.`,
		Example: `  meridian modules
  meridian modules --budget 2GiB
  meridian modules --budget 24GiB --group 3`,
		Args: arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			if !r.cmd.Flags().Changed("budget") {
				return showModules(ctx, r, group.number)
			}
			answer, err := ask(ctx, r, r.api.SetModuleBudget, &apiv1.SetModuleBudgetRequest{Group: group.number, Bytes: int64(budget)})
			if err != nil {
				return err
			}
			who, size := "Every group", sizeText(int64(budget))
			if group.number != nil {
				who = "Group " + group.String()
			}
			if budget == 0 {
				size = "the default budget"
			}
			return r.say(answer, "%s has %s for modules.", who, size)
		}),
	}
	cmd.Flags().Var(&budget, "budget", "set the budget; 0 for the default")
	group.add(cmd, "group", "only this group")
	return cmd
}

func showModules(ctx context.Context, r *remote, only *uint32) error {
	status, err := ask(ctx, r, r.api.Status, &apiv1.StatusRequest{})
	if err != nil {
		return err
	}
	groups := slices.DeleteFunc(status.Groups, func(g *apiv1.GroupStatus) bool { return g.Name == "registry" || only != nil && g.Group != *only })
	if len(groups) == 0 && only != nil {
		return advise(fmt.Errorf("the grid has no group %d", *only), `"meridian status" lists its groups.`)
	}
	return r.print(&apiv1.StatusResponse{Groups: groups}, func(w io.Writer) {
		t := newTable(w, "GROUP", "MODULES", "LOADED", "FULL", "NEEDED", "BUDGET")
		for _, g := range groups {
			if u := g.Load.GetModuleMemory(); u != nil {
				t.row(g.Name, g.Load.Modules, g.Load.LoadedModules, barText(u.Fullness(), 10)+" "+percentText(u.Fullness()), sizeText(u.Held), sizeText(u.Limit))
			} else {
				t.row(g.Name, "-", "-", "-", "-", "-")
			}
		}
		t.flush()
	})
}

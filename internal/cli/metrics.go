package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/methods"
	"meridian/internal/protocol/grid"
)

func metricsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "metrics",
		Short: "Say which services and classes have metrics for each method",
		Long: fmt.Sprintf(`Each gateway's /metrics then has the calls, errors and waits of their methods, as
meridian_method_*. Those count what clients send, and no calls between services.
There is room for %d services and classes, and %d methods of each.`, grid.MaxMetered, methods.MaxMethods),
		Example: "  meridian metrics add visits cart\n  meridian metrics list",
		Args:    arguments(),
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	meter := func(ctx context.Context, r *remote, change *apiv1.MeterMethodsRequest) error {
		list, err := ask(ctx, r, r.api.MeterMethods, change)
		if err != nil {
			return err
		} else if len(list.Names) == 0 {
			return r.say(list, "No service has metrics for each method.")
		}
		return r.say(list, "These have metrics for each method: %s.", strings.Join(list.Names, ", "))
	}
	cmd.AddCommand(&cobra.Command{
		Use: "add NAME...", Short: "Begin to count for services or classes", Example: "  meridian metrics add visits cart",
		Args: arguments("NAME..."), ValidArgsFunction: completeAddresses,
		RunE: online(func(ctx context.Context, r *remote, names []string) error {
			return meter(ctx, r, &apiv1.MeterMethodsRequest{Add: names})
		}),
	}, &cobra.Command{
		Use: "remove NAME...", Short: "Drop their series", Example: "  meridian metrics remove visits",
		Args: arguments("NAME..."), ValidArgsFunction: completeAddresses,
		RunE: online(func(ctx context.Context, r *remote, names []string) error {
			return meter(ctx, r, &apiv1.MeterMethodsRequest{Remove: names})
		}),
	}, &cobra.Command{
		Use: "list", Short: "Name those that are counted", Example: "  meridian metrics list", Args: arguments(),
		RunE: online(func(ctx context.Context, r *remote, _ []string) error {
			return meter(ctx, r, new(apiv1.MeterMethodsRequest))
		}),
	})
	return cmd
}

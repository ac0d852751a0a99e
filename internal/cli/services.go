package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/internal/guestbuild"
)

func deployCommand() *cobra.Command {
	var addresses []string
	var group groupFlag
	cmd := &cobra.Command{
		Use:   "deploy MODULE --address A",
		Short: "Create a service from a .wasm file or a Go package's folder",
		Long: `Deploy creates a service, and returns when it can be called. A Go package is built
first, with the go command. An address is for ever: it stays the same wherever the
service moves, and is not used again after the service is deleted.`,
		Example: `  meridian deploy ./examples/counter --address visits
  meridian deploy bank.wasm --address alice,bob --group 2`,
		Args: arguments("MODULE"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			code, err := readModule(ctx, args[0])
			if err != nil {
				return err
			}
			request := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Key: rand.Text()}
			for _, a := range addresses {
				request.Services = append(request.Services, &apiv1.NewService{Address: a, Group: group.number})
			}
			deployed, err := ask(ctx, r, r.api.Deploy, request)
			if err != nil {
				return err
			}
			return r.print(deployed, func(w io.Writer) {
				for _, s := range deployed.Services {
					fmt.Fprintf(w, "%s runs on group %d (module %.6x, %s)\n", s.Address, s.Group, s.Module, sizeText(int64(len(code))))
				}
			})
		}),
	}
	cmd.Flags().StringSliceVar(&addresses, "address", nil, "the new service's address; several make several services")
	group.add(cmd, "group", "the group to run it on (default: the one with the fewest services)")
	cobra.CheckErr(cmd.MarkFlagRequired("address"))
	return cmd
}

func upgradeCommand() *cobra.Command {
	var addresses []string
	cmd := &cobra.Command{
		Use:     "upgrade MODULE --address A",
		Short:   "Give a service new code, and keep its state",
		Example: "  meridian upgrade ./examples/counter --address visits",
		Args:    arguments("MODULE"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			code, err := readModule(ctx, args[0])
			if err != nil {
				return err
			}
			module := &apiv1.Module{Code: code}
			for _, a := range addresses {
				upgraded, err := ask(ctx, r, r.api.Upgrade, &apiv1.UpgradeRequest{Address: a, Module: module})
				if err != nil {
					return err
				}
				module = &apiv1.Module{Hash: upgraded.Service.GetModule()}
				if err := r.say(upgraded, "%s now runs module %.6x", a, module.Hash); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	cmd.Flags().StringSliceVar(&addresses, "address", nil, "the service's address; several are upgraded one by one")
	cobra.CheckErr(cmd.MarkFlagRequired("address"))
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("address", completeAddresses))
	return cmd
}

// readModule reads a .wasm file, or builds the Go package in a folder.
func readModule(ctx context.Context, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, advise(err, "Give a .wasm file, or the folder of a Go package such as ./examples/counter.")
	}
	if info.IsDir() {
		return guestbuild.Dir(ctx, path)
	}
	return os.ReadFile(path)
}

func deleteCommand() *cobra.Command {
	var flagged []string
	cmd := &cobra.Command{
		Use:               "delete ADDRESS...",
		Short:             "End a service and free its state, for good",
		Long:              "Delete ends a service. Its state is gone, its calls are rejected, and its address is never used again.",
		Example:           "  meridian export visits visits.export && meridian delete visits",
		ValidArgsFunction: completeAddresses,
		PreRunE: func(cmd *cobra.Command, args []string) error {
			return arguments("ADDRESS...")(cmd, append(args, flagged...))
		},
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			for _, a := range append(args, flagged...) {
				deleted, err := ask(ctx, r, r.api.Delete, &apiv1.DeleteRequest{Address: a})
				if err != nil {
					return err
				}
				if err := r.say(deleted, "%s is deleted", a); err != nil {
					return err
				}
			}
			return nil
		}),
	}
	cmd.Flags().StringSliceVar(&flagged, "address", nil, "another way to give the address, as for deploy")
	return cmd
}

func whereCommand() *cobra.Command {
	var version uint64
	cmd := &cobra.Command{
		Use:   "where ADDRESS",
		Short: "Print the group that owns a service, as JSON",
		Example: `  meridian where visits
  meridian where visits --at-version 12`,
		Args:              arguments("ADDRESS"),
		ValidArgsFunction: completeFirst(completeAddresses),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			request := &apiv1.WhereRequest{Address: args[0]}
			if r.cmd.Flags().Changed("at-version") {
				request.AtVersion = &version
			}
			row, err := ask(ctx, r, r.api.Where, request)
			if err != nil {
				return err
			}
			return printJSON(r.out, struct {
				Address string `json:"address"`
				Group   uint32 `json:"group"`
				Epoch   uint32 `json:"epoch"`
				Version uint64 `json:"version"`
				Deleted bool   `json:"deleted,omitempty"`
			}{args[0], row.Group, row.Epoch, row.Version, row.Service.GetDeleted()})
		}),
	}
	cmd.Flags().Uint64Var(&version, "at-version", 0, "read this version of the registry's table, not the latest")
	return cmd
}

func servicesCommand() *cobra.Command {
	var request apiv1.ListServicesRequest
	var group groupFlag
	cmd := &cobra.Command{
		Use:   "services [TEXT]",
		Short: "List services, or those whose address contains TEXT",
		Example: `  meridian services cart- --group 3
  meridian services --pinned`,
		Args: arguments("[TEXT]"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if len(args) > 0 {
				request.Search = args[0]
			}
			request.Group = group.number
			list, err := ask(ctx, r, r.api.ListServices, &request)
			if err != nil {
				return err
			}
			if list.Next != "" {
				defer r.note("These are %d of %s. For the next page, add --after %s", len(list.Services), countText(float64(list.Total)), list.Next)
			}
			return r.print(list, func(w io.Writer) { writeServices(w, list.Services) })
		}),
	}
	group.add(cmd, "group", "only those on this group")
	cmd.Flags().BoolVar(&request.Pinned, "pinned", false, "only pinned services")
	cmd.Flags().Uint32Var(&request.Limit, "limit", 1000, "list at most this many (50,000 is the most)")
	cmd.Flags().StringVar(&request.After, "after", "", "begin after this address")
	return cmd
}

func writeServices(w io.Writer, services []*apiv1.Service) {
	if len(services) == 0 {
		fmt.Fprintln(w, "No services.")
		return
	}
	t := newTable(w, "SERVICE", "GROUP", "EPOCH", "MODULE", "")
	for _, s := range services {
		var notes phrases
		notes.addIf(s.Pinned, "pinned")
		notes.addIf(s.Deleted, "deleted")
		notes.addIf(s.Move != 0, "in move %d", s.Move)
		t.row(s.Address, s.Group, s.Epoch, fmt.Sprintf("%.6x", s.Module), notes)
	}
	t.flush()
}

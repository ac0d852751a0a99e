package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

func deployCommand() *cobra.Command {
	var addresses []string
	var group groupFlag
	var class string
	var partitions uint32
	cmd := &cobra.Command{
		Use:   "deploy MODULE {--address A | --class NAME}",
		Short: "Create a service or a class from a .wasm file or a Go package's folder",
		Long: `Deploy creates a service, and returns when it can be called.

A Go package is built first, with the go command. An address is for ever: it stays the
same wherever the service moves, and is not used again after the service is deleted.

With --class, every address NAME@KEY is an instance of the module, with its own state. It is
made by its first write. The instances are kept in a fixed number of partitions, which are
what moves: see docs/classes.md.`,
		Example: `  meridian deploy ./examples/counter --address visits
  meridian deploy bank.wasm --address alice,bob --group 2
  meridian deploy ./examples/shop/cart --class cart`,
		Args: arguments("MODULE"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			isClass := r.cmd.Flags().Changed("class")
			if r.cmd.Flags().Changed("partitions") && (!isClass || partitions == 0) {
				return misuse(r.cmd, fmt.Errorf("--partitions needs --class, and is from 1 to %d", grid.MaxPartitions))
			}
			module, err := findModule(ctx, args[0])
			if err != nil {
				return err
			}
			if isClass {
				return deployClass(ctx, r, module, &apiv1.NewClass{Partition: &apiv1.NewService{Address: class, Group: group.number}, Partitions: partitions})
			}
			request := &apiv1.DeployRequest{Module: module}
			for _, a := range addresses {
				request.Services = append(request.Services, &apiv1.NewService{Address: a, Group: group.number})
			}
			deployed, err := ask(ctx, r, r.api.Deploy, request)
			if err != nil {
				return err
			}
			return r.print(deployed, func(w io.Writer) {
				for _, s := range deployed.Services {
					about := phrases{fmt.Sprintf("module %.6x", s.Module)}
					about.addIf(len(module.Code) > 0, "%s", sizeText(int64(len(module.Code))))
					fmt.Fprintf(w, "%s runs on group %d (%s)\n", s.Address, s.Group, about)
				}
			})
		}),
	}
	cmd.Flags().StringSliceVar(&addresses, "address", nil, "the new service's address; several make several services")
	group.add(cmd, "group", "the group to run it on (default: the one with the fewest services)")
	cmd.Flags().StringVar(&class, "class", "", "make a class with this `name`, in place of a service")
	cmd.Flags().Uint32Var(&partitions, "partitions", grid.DefaultPartitions, "how many the class has, for good")
	cmd.MarkFlagsOneRequired("address", "class")
	cmd.MarkFlagsMutuallyExclusive("address", "class")
	return cmd
}

func upgradeCommand() *cobra.Command {
	var addresses []string
	var class, migration, again, lacking string
	var inForce []string
	cmd := &cobra.Command{
		Use:   "upgrade MODULE {--address A | --class NAME}",
		Short: "Give a service or a class new code, and keep its state",
		Long: `Upgrade changes a service's code between two of its handlers. MODULE is a .wasm file,
a Go package's folder, or the hash of a module that the grid has.

With --migrate, that migration of the new code runs first. If it fails, nothing is changed.
A service runs a migration once, whatever code brings it. So the command can be repeated
after a timeout.

A class is upgraded partition by partition. If that stops halfway, run the command again.
Each of its instances runs the migration before its next message.`,
		Example: `  meridian upgrade ./examples/counter --address visits
  meridian upgrade ./shop --address shop --migrate to-v2
  meridian upgrade ./examples/shop/cart --class cart`,
		Args: arguments("MODULE"),
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if r.cmd.Flags().Changed("migrate") && migration == "" {
				return misuse(r.cmd, errors.New("--migrate needs the name of a migration"))
			}
			if again != "" && migration == "" {
				return misuse(r.cmd, errors.New("--again needs --migrate"))
			}
			if lacking != "" && (class == "" || lacking != lackingRun && lacking != lackingSpare) {
				return misuse(r.cmd, fmt.Errorf("--lacking needs --class, and is %s or %s", lackingRun, lackingSpare))
			}
			var stated *apiv1.StatedMigrations
			if r.cmd.Flags().Changed("in-force") {
				if stated = (&apiv1.StatedMigrations{Names: inForce}); class == "" {
					return misuse(r.cmd, errors.New("--in-force needs --class"))
				}
				if err := r.checkBuild(ctx); err != nil { // an earlier build would ignore it
					return err
				}
			}
			module, err := findModule(ctx, args[0])
			if err != nil {
				return err
			}
			if migration != "" { // a build that has no Inspect would ignore the migration, and change the code without it
				if _, err := ask(ctx, r, r.api.Inspect, new(apiv1.InspectRequest)); mayHaveHappened(err) || connect.CodeOf(err) == connect.CodeUnimplemented {
					return advise(fmt.Errorf("nothing was changed, since the grid could not be checked: %s", reason(err)), `If the grid's build is older than migrations, run "meridian rollout" first.`)
				}
			}
			if r.cmd.Flags().Changed("class") {
				return upgradeClass(ctx, r, class, &apiv1.UpgradeRequest{Module: module, Migration: migration, Again: again, InForce: stated}, lacking)
			}
			return forEachAddress(addresses, 1, func(a string) error {
				upgraded, err := ask(ctx, r, r.api.Upgrade, &apiv1.UpgradeRequest{Address: a, Module: module, Migration: migration, Again: again})
				if err != nil {
					return err
				}
				module = &apiv1.Module{Hash: upgraded.Service.GetModule()}
				return r.print(upgraded, func(w io.Writer) {
					fmt.Fprintf(w, "%s now runs module %.6x\n", a, module.Hash)
					if upgraded.MigratedBefore {
						fmt.Fprintf(w, "It had run the migration %s already, so that was not run again. If you mean it to, add --again with a new label.\n", migration)
					}
					if old := upgraded.PreviousModule; len(old) > 0 && !bytes.Equal(old, module.Hash) {
						fmt.Fprintf(w, "To go back to its old code: meridian upgrade %x --address %s\n", old, a)
					}
				})
			})
		}),
	}
	cmd.Flags().StringSliceVar(&addresses, "address", nil, "the service's address; several are upgraded one by one")
	cmd.Flags().StringVar(&migration, "migrate", "", "the migration of the new code to run first")
	cmd.Flags().StringVar(&again, "again", "", "run the migration once more, and only once for this `label`")
	cmd.Flags().StringVar(&lacking, "lacking", "", "only if asked: `run` or spare the migrations that some of a class's partitions lack")
	cmd.Flags().StringSliceVar(&inForce, "in-force", nil, "only if asked: the `names` of a class's migrations that are in force with this code, in order")
	cmd.Flags().StringVar(&class, "class", "", "upgrade the class with this `name`")
	cmd.MarkFlagsOneRequired("address", "class")
	cmd.MarkFlagsMutuallyExclusive("address", "class")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("address", completeAddresses))
	return cmd
}

// findModule takes a path or, if there is no such file, a hash.
func findModule(ctx context.Context, name string) (*apiv1.Module, error) {
	_, missing := os.Stat(name)
	if hash, err := hex.DecodeString(name); missing != nil && err == nil && len(hash) == sha256.Size {
		return &apiv1.Module{Hash: hash}, nil
	}
	code, err := readModule(ctx, name)
	return &apiv1.Module{Code: code}, err
}

// readModule reads a .wasm file, or builds the Go package in a folder.
func readModule(ctx context.Context, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, advise(err, "Give a .wasm file, or the folder of a Go package such as ./examples/counter. A module's hash needs all 64 digits.")
	}
	if info.IsDir() {
		return guestbuild.Dir(ctx, path)
	}
	return os.ReadFile(path)
}

func deleteCommand() *cobra.Command {
	var flagged []string
	var dead, dataOnly bool
	var file, class string
	cmd := &cobra.Command{
		Use:   "delete {ADDRESS... | --class NAME}",
		Short: "End a service or a class and free its state, for good",
		Long: `Delete ends a service. Its state is gone, its calls are rejected, and its address is never used again.
Every address is tried, even if some fail. A service whose group doesn't answer is deleted too, but
may take calls until that group hears of it. So the command then fails, unless --dead says that the
group is gone for good.

To keep its data, give --export. The service is then deleted only if FILE has all that it has
ever confirmed. If a call changes it meanwhile, the command fails, and the service goes on.`,
		Example: `  meridian delete visits --export visits.export
  meridian delete scratch-1 scratch-2
  meridian delete --class cart`,
		ValidArgsFunction: completeAddresses,
		PreRunE: func(cmd *cobra.Command, args []string) error {
			switch exports := cmd.Flags().Changed("export"); {
			case cmd.Flags().Changed("class") && len(args)+len(flagged) > 0:
				return misuse(cmd, errors.New("give addresses or --class, but not both"))
			case cmd.Flags().Changed("class") && exports:
				return misuse(cmd, errors.New("--export takes no class, whose partitions can't all be checked at one moment: stop its callers, export it, and then delete it"))
			case cmd.Flags().Changed("class") && !dataOnly:
				return nil
			case exports && (file == "" || len(args)+len(flagged) > 1):
				return misuse(cmd, errors.New("--export needs a file, and takes one service"))
			case dataOnly && !exports:
				return misuse(cmd, errors.New("--data-only needs --export"))
			}
			return arguments("ADDRESS...")(cmd, append(args, flagged...))
		},
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if r.cmd.Flags().Changed("class") {
				return deleteClass(ctx, r, class, dead)
			}
			return forEachAddress(append(args, flagged...), concurrentDeletes, func(a string) error {
				if file != "" {
					return exportAndDelete(ctx, r, &apiv1.ExportRequest{Address: a, DataOnly: dataOnly}, file)
				}
				return deleteService(ctx, r, &apiv1.DeleteRequest{Address: a}, dead)
			})
		}),
	}
	cmd.Flags().StringSliceVar(&flagged, "address", nil, "another way to give the address, as for deploy")
	cmd.Flags().StringVar(&class, "class", "", "delete the class with this `name`, and all of its instances")
	// Gains a deletion that succeeds without its group; that was not measured. Off, since a group that is only out of touch has
	// not yet heard of the deletion. Turn it on only for a group that is gone for good. See journal/bugs/P8-export-and-delete.md.
	cmd.Flags().BoolVar(&dead, "dead", false, "the services' group is gone for good: succeed without its confirmation")
	cmd.Flags().StringVar(&file, "export", "", "first save the service to this `file`, and delete it only if it has not changed since")
	cmd.Flags().BoolVar(&dataOnly, "data-only", false, "with --export: do without its timers and calls under way")
	cmd.MarkFlagsMutuallyExclusive("export", "dead")
	return cmd
}

// concurrentDeletes is how many services are deleted at once. Each waits 20 s for its group, if that is down.
const concurrentDeletes = 64

func exportAndDelete(ctx context.Context, r *remote, request *apiv1.ExportRequest, file string) error {
	if _, isPartition := grid.ClassOf(request.Address); isPartition {
		return errPartitionsExport
	}
	end, err := r.exportTo(ctx, request, file)
	if err != nil {
		return err
	}
	r.note("%s is saved in %s: %s", request.Address, file, contentsText(end))
	checked, saved, err := openArchive(file)
	if err != nil {
		return err
	}
	checked.Close()
	exported := &apiv1.Exported{Address: request.Address, Digest: end.Digest, DataOnly: request.DataOnly, Module: saved[0].Head.Module.GetHash()}
	// The deletion counts as given when its own export began. So the registry refuses it after any later export, which may have replaced the file.
	r.asOf = func(context.Context) (string, error) {
		if r.exportedAsOf == "" {
			return "", fmt.Errorf("nothing was deleted, since the export came without its header %s, which a proxy must pass on", apiv1.AsOfHeader)
		}
		return r.exportedAsOf, nil
	}
	err = deleteService(ctx, r, &apiv1.DeleteRequest{Exported: exported}, false)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition && !strings.Contains(reason(err), "is being deleted") {
		return advise(errors.New(printable(reason(err))), "The service goes on. Stop its callers, and run this again.")
	}
	return err
}

func deleteService(ctx context.Context, r *remote, request *apiv1.DeleteRequest, dead bool) error {
	deleted, confirmation, err := r.delete(ctx, request, dead)
	if err != nil {
		return err
	}
	return r.say(deleted, "%s is deleted%s", cmp.Or(request.Address, request.Exported.GetAddress()), confirmation)
}

// delete succeeds once the service's group has confirmed the deletion or, if that is dead, the registry has saved it.
func (r *remote) delete(ctx context.Context, request *apiv1.DeleteRequest, dead bool) (_ *apiv1.DeleteResponse, confirmation string, _ error) {
	address := cmp.Or(request.Address, request.Exported.GetAddress())
	where := &apiv1.WhereRequest{Address: address}
	row, err := ask(ctx, r, r.api.Where, where)
	if err != nil {
		return nil, "", err
	}
	attempt := func(ctx context.Context, request *connect.Request[apiv1.DeleteRequest]) (*connect.Response[apiv1.DeleteResponse], error) {
		response, err := r.api.Delete(ctx, request)
		if !mayHaveHappened(err) {
			return response, err
		}
		if _, lookup := askOnce(ctx, r, r.api.Where, where); connect.CodeOf(lookup) != connect.CodeNotFound {
			return nil, err
		}
		confirmation = fmt.Sprintf(", though group %d has not confirmed it", row.Group)
		if !dead {
			return nil, err
		}
		return connect.NewResponse(new(apiv1.DeleteResponse)), nil
	}
	deleted, err := ask(ctx, r, attempt, request)
	switch {
	case err != nil && confirmation != "":
		return nil, "", advise(fmt.Errorf("the deletion is saved%s: the service may take calls until that group hears of it", confirmation),
			`See "meridian status". If the group is gone for good, "meridian retire %d --dead" needs no more than this.`, row.Group)
	case err != nil:
		return nil, "", err
	case deleted.Version != 0: // a later attempt has had the confirmation
		confirmation = ""
	}
	return deleted, confirmation, nil
}

// forEachAddress tries every address, so many at once, whatever happens to the others. Its error names those that
// failed, and gives each reason once.
func forEachAddress(addresses []string, atOnce int, try func(address string) error) error {
	if len(addresses) == 1 {
		return try(addresses[0])
	}
	var tries errgroup.Group
	tries.SetLimit(atOnce)
	results := make([]error, len(addresses))
	for i, a := range addresses {
		tries.Go(func() error { results[i] = try(a); return results[i] })
	}
	if tries.Wait() == nil {
		return nil
	}
	var reasons []string
	failed, count := map[string][]string{}, 0
	for i, err := range results {
		if err == nil {
			continue
		}
		if failed[err.Error()] == nil {
			reasons = append(reasons, err.Error())
		}
		failed[err.Error()], count = append(failed[err.Error()], addresses[i]), count+1
	}
	text := fmt.Sprintf("%d of %d failed", count, len(addresses))
	for _, reason := range reasons {
		text += fmt.Sprintf("\n%s: %s", strings.Join(failed[reason], ", "), reason)
	}
	return errors.New(text)
}

func whereCommand() *cobra.Command {
	var version uint64
	cmd := &cobra.Command{
		Use:   "where ADDRESS",
		Short: "Print the group that owns a service or an instance, as JSON",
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
			partition := ""
			if grid.InstanceKey(args[0]) != "" {
				partition = row.Service.GetAddress()
			}
			return printJSON(r.out, struct {
				Address   string `json:"address"`
				Group     uint32 `json:"group"`
				Epoch     uint32 `json:"epoch"`
				Version   uint64 `json:"version"`
				Deleted   bool   `json:"deleted,omitempty"`
				Partition string `json:"partition,omitempty"`
			}{args[0], row.Group, row.Epoch, row.Version, row.Service.GetDeleted(), partition})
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

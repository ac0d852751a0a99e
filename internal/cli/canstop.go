package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/health"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

func canStopCommand() *cobra.Command {
	var zones []string
	cmd := &cobra.Command{
		Use:   "can-stop [NODE...]",
		Short: "Check that replicas can be stopped now without halting a group",
		Long: `Can-stop exits with 0 if every group of the named replicas would keep a majority that is
ready, whose disks have just taken a write, and whose replicas reach each other.
Otherwise it exits with 1, and names the groups.

It reserves nothing. So stop one set of replicas at a time, and ask again before the next.`,
		Example: `  until meridian can-stop 2/4 registry/0; do sleep 5; done
  meridian can-stop --zone eu-1`,
		RunE: online(func(ctx context.Context, r *remote, args []string) error {
			if len(args)+len(zones) == 0 {
				return misuse(r.cmd, errors.New("name a node or a zone"))
			}
			status, err := ask(ctx, r, r.api.Status, &apiv1.StatusRequest{ProveDisks: true})
			if err != nil {
				return err
			}
			stops, err := stopping(status, args, zones)
			if err != nil {
				return err
			}
			if halted := health.Halted(status.Groups, stops); len(halted) > 0 {
				first := status.Groups[slices.IndexFunc(status.Groups, func(g *apiv1.GroupStatus) bool { return g.Name == halted[0] })]
				why := health.CheckSpared(first, func(r *apiv1.ReplicaStatus) bool { return stops(first, r) })
				return advise(fmt.Errorf("not now: %s would be without a ready majority, since %w", groupList(halted), why), `"meridian status %s" shows which replicas are not ready.`, halted[0])
			}
			return report(r.cmd, map[string]bool{"can_stop": true}, "Yes: every group would keep a ready majority. Gateways are not checked.")
		}),
	}
	cmd.Flags().StringSliceVar(&zones, "zone", nil, "all replicas of this zone")
	return cmd
}

// stopping returns a test for the named replicas. One that names no zone could be in any.
func stopping(status *apiv1.StatusResponse, nodes, zones []string) (func(*apiv1.GroupStatus, *apiv1.ReplicaStatus) bool, error) {
	named, inZone := map[grid.NodeID]bool{}, map[string]bool{"": len(zones) > 0}
	for _, name := range nodes {
		id, err := topology.ParseNode(name)
		if err != nil {
			return nil, err
		}
		exists := slices.ContainsFunc(status.Groups, func(g *apiv1.GroupStatus) bool { return g.Group == uint32(id.Group) && int(id.Index) < len(g.Replicas) })
		if named[id] = true; !exists && id.Group != grid.Gateways {
			return nil, fmt.Errorf("the grid has no node %v", id)
		}
	}
	for _, zone := range zones {
		zone = strings.ToLower(zone)
		if inZone[zone] = true; !slices.ContainsFunc(status.Zones, func(z *apiv1.ZoneStatus) bool { return z.Name == zone }) {
			return nil, advise(fmt.Errorf("no replica that answers is in zone %q", zone), `"meridian status" lists the zones.`)
		}
	}
	return func(g *apiv1.GroupStatus, r *apiv1.ReplicaStatus) bool {
		return inZone[r.Zone] || named[grid.NodeID{Group: grid.GroupID(g.Group), Index: uint16(r.Index)}]
	}, nil
}

func groupList(names []string) string {
	const most = 8
	switch {
	case len(names) == 1:
		return "group " + names[0]
	case len(names) > most:
		return fmt.Sprintf("groups %s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return "groups " + strings.Join(names, ", ")
}

func zoneLines(zones []*apiv1.ZoneStatus) (lines []string) {
	for _, z := range zones {
		verdict := "the grid can lose it"
		if len(z.NeededBy) > 0 {
			verdict = groupList(z.NeededBy) + " can't lose it now"
		}
		lines = append(lines, fmt.Sprintf("%s: %s, %s; %s", z.Name, counted(int(z.Ready), "ready replica"), counted(int(z.Leaders), "leader"), verdict))
	}
	return lines
}

package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host"
)

// maxLoadTries bounds how often a service is loaded on one group. An upgrade or a move of it spoils the try that it falls in.
const maxLoadTries = 10

// loadPause is how much longer each try waits for that to end.
const loadPause = 200 * time.Millisecond

// loadSomewhere loads a service, though others may be upgrading it, and though its group's disks may fill up.
func (v *revival) loadSomewhere(ctx context.Context, s *apiv1.Service, catalog backup.Catalog) error {
	tried := map[uint32]bool{}
	for tries := 1; ; tries++ {
		err := v.load(ctx, s, catalog)
		if lacksSpace(err) {
			if !v.moveOn(ctx, s, tried) {
				return advise(err, "No other group has taken it. Free some space, or add a group.")
			}
			tries = 0 // each group is tried only once
		} else if connect.CodeOf(err) != connect.CodeFailedPrecondition || tries == maxLoadTries || pause(ctx, time.Duration(tries)*loadPause) != nil {
			return err
		}
		now, listing := v.list(ctx, &apiv1.ListServicesRequest{Addresses: []string{s.Address}})
		if listing != nil || len(now) == 0 || now[0].Deleted {
			return listing
		} else if now[0].Revivals != s.Revivals {
			return errors.New(grid.RevivedAgain)
		}
		s = now[0]
	}
}

// lacksSpace reports whether a service's group has refused its data or its code for want of disk space.
func lacksSpace(err error) bool {
	return err != nil && (strings.Contains(err.Error(), "the group's disks are") || strings.Contains(err.Error(), "have no space for the module"))
}

// moveOn moves a service to a group that has not been tried, and reports whether one has taken it. Those with most replicas come first.
func (v *revival) moveOn(ctx context.Context, s *apiv1.Service, tried map[uint32]bool) bool {
	tried[s.Group] = true
	sizes := map[uint32]uint32{}
	for i, size := range v.loss.GroupReplicas {
		sizes[v.loss.Groups[i]] = size
	}
	for _, group := range slices.SortedStableFunc(slices.Values(v.loss.Groups), func(a, b uint32) int { return cmp.Compare(sizes[b], sizes[a]) }) {
		if tried[group] || group == v.group {
			continue
		}
		tried[group] = true
		order, err := ask(ctx, v.remote, v.api.Order, &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: s.Address, Group: group}}, Revival: true})
		if err != nil || len(order.Moves) == 0 {
			continue
		}
		v.note("Group %d has no room for %s, which goes to group %d.", s.Group, s.Address, group)
		if sizes[group] < sizes[s.Group] {
			v.note("Warning: group %d has only %s, and group %d has %d.", group, counted(int(sizes[group]), "replica"), s.Group, sizes[s.Group])
		}
		moves, _ := follow(ctx, v.remote, &apiv1.ListMovesRequest{Order: order.Order})
		if slices.ContainsFunc(moves, func(m *apiv1.Move) bool { return m.Phase == apiv1.Phase_PHASE_DONE }) {
			return true
		}
	}
	return false
}

func (v *revival) load(ctx context.Context, s *apiv1.Service, catalog backup.Catalog) error {
	upgrade, err := asOfNow(ctx, v.remote, v.api.Upgrade) // first, so that our upgrade can't undo one that follows another run's load
	if err != nil {
		return err
	}
	if state, err := v.step(ctx, s, grid.MethodRevive); err != nil || state != grid.RevivalLoading {
		return err
	}
	saved, _ := v.find(catalog, s)
	_, err = saved.Send(ctx, s.Module, func(page []byte) error {
		_, err := ask(ctx, v.remote, v.api.Import, &apiv1.ImportRequest{Address: s.Address, Page: host.PageFor(s.Revivals, page), Revival: true})
		return err
	}, func(old *apiv1.Module) error {
		// It may have been upgraded since confirm made its list. We say so first, since this run may not live to hear the answer.
		v.note("%s goes back to module %x. Once it is resumed, repeat its upgrades since the backup, also any made during this revival.", s.Address, old.Hash)
		_, err := ask(ctx, v.remote, upgrade, &apiv1.UpgradeRequest{Address: s.Address, Module: old, Revival: true, Revivals: s.Revivals})
		return err
	})
	return err
}

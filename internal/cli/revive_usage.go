package cli

import (
	"context"
	"errors"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup"
	"meridian/internal/protocol/grid"
)

// restoreUsage gives deleted services, whose records were lost with their group, what the backup has of their usage.
// Those are the ones that now have less than the backup, since no count falls otherwise.
func (v *revival) restoreUsage(ctx context.Context) error {
	if v.loaded == nil || v.loaded.LineageIn(v.loss.Status) != backup.OwnPast { // in another history an address may have been another service's
		return nil
	}
	now, err := ask(ctx, v.remote, v.api.Usage, &apiv1.UsageRequest{Services: true})
	if err != nil {
		return err
	}
	deleted := map[string]*apiv1.ServiceUsage{}
	var failure error
	for _, tenant := range now.Tenants {
		if tenant.Incomplete {
			failure = errors.New("some group has not said what its services have used")
		}
		for _, s := range tenant.Services {
			if s.Deleted {
				deleted[s.Address] = s
			}
		}
	}
	if len(deleted) == 0 {
		return failure
	}
	saved, err := backup.ReadUsages(ctx, v.from, v.loaded, func(address string) bool { return deleted[address] != nil })
	if err != nil {
		return err
	}
	var fallen []*apiv1.Service
	for address, u := range saved {
		if u.Calls > deleted[address].Calls || u.CPU.Seconds() > deleted[address].CpuSeconds {
			fallen = append(fallen, &apiv1.Service{Address: address})
		}
	}
	return errors.Join(failure, eachService(fallen, func(s *apiv1.Service) error {
		_, err := v.client.Call(ctx, s.Address, grid.MethodRevive, saved[s.Address].Page)
		return err
	}))
}

package registry

import (
	"slices"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
)

func TestAConvertedRegistryTellsItsGroupsOfARecentRestoreOnce(t *testing.T) {
	h := newHarness(t, false)
	r := h.exposeLeader()
	h.found(2, 1)
	h.leader.Restored(machine.Restore{At: h.now, Vouched: true, Origin: new(apiv1.BackupOrigin)})
	h.told, r.state.LossesUntold = nil, true
	h.apply(nil)
	h.apply(nil)
	var heard []uint32
	for _, m := range h.told {
		if m.GetLosses().GetRestore().GetAt() == int64(h.now) {
			heard = append(heard, m.to)
		}
	}
	if !slices.Equal(heard, []uint32{0, 1}) {
		t.Errorf("the groups %v have heard of the restore", heard)
	}
}

package registry

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

func (h *harness) logSecret(secret string) {
	h.observations = &control.Observations{Secret: []byte(secret)}
	h.apply(nil)
	h.observations = nil
	h.acknowledge()
}

// carry moves the first service.
func (h *harness) carry(from, to uint32) {
	var accepted apiv1.OrderResponse
	order := &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address(1), Group: to}}}
	must(0, h.do(orderOf(&request.Order{Request: order}), &accepted))(h.t)
	id := accepted.Moves[0].Id
	for _, step := range []told{{from, begun(id, 1)}, {to, prepared(id)}, {from, left(id)}, {to, settled(id)}} {
		h.apply(h.slice(nil, step.to, step.Message))
		h.compile(0)
		h.acknowledge()
	}
}

func TestGroupsHearOfAllEarlierOwnersBeforeTheyGetTheKey(t *testing.T) {
	h := newHarness(t, true)
	h.found(4, 4)
	h.carry(0, 1)
	h.carry(1, 2)
	h.logSecret("first")
	h.logSecret("second")
	h.carry(2, 3)
	must(0, h.do(addGroup(4), nil))(t)
	for group, want := range map[uint32]string{0: "[[0 1 2] key [0 1 2 3]]", 3: "[[0 1 2] key [0 1 2 3] deed]", 4: "[[0 1 2 3] key]"} {
		var heard []any
		var key ed25519.PublicKey
		for _, m := range h.told {
			if m.to != group {
				continue
			}
			for _, row := range slices.Concat(m.GetOwners().GetRows(), m.GetRows().GetRows()) {
				if len(row.Owners) > 0 {
					heard = append(heard, slices.Sorted(slices.Values(row.Owners)))
				}
				if len(row.Deed) > 0 && ed25519.Verify(key, grid.DeedStatement(1, 3), row.Deed) {
					heard = append(heard, "deed")
				}
			}
			if told := m.GetOwners().GetKey(); told != nil {
				heard, key = append(heard, "key"), told
			}
		}
		if fmt.Sprint(heard) != want {
			t.Errorf("group %d has heard %v, want %s", group, heard, want)
		}
	}
}

func TestOnlyAGroupThatHasServedATenantCanUseItsQuota(t *testing.T) {
	h := newHarness(t, true)
	h.found(3, 1)
	h.logSecret("first")
	create := &apiv1.CreateTenantRequest{Name: "acme", Quotas: &apiv1.Quotas{Bytes: new(int64(1000))}}
	must(0, h.do(&request.Command{Kind: &request.Command_CreateTenant{CreateTenant: create}}, nil))(t)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Services: []*apiv1.NewService{{Address: "acme:a", Group: new(uint32(1))}}}
	must(0, h.do(&request.Command{Kind: &request.Command_Deploy{Deploy: deploy}}, nil))(t)
	for group, bytes := range []int64{0, 7, 1 << 40} {
		h.apply(h.slice(nil, uint32(group), &control.Message{Kind: &control.Message_QuotaUse{QuotaUse: &control.QuotaUse{Tenant: "acme", Bytes: bytes}}}))
	}
	h.pass(time.Second)
	var last *control.Quota
	for _, m := range h.told {
		if m.to == 0 && m.GetQuota() != nil {
			last = m.GetQuota()
		}
	}
	if last.GetBytesElsewhere() != 7 {
		t.Errorf("the groups are told %v", last)
	}
}

func (h *harness) lastDeedKey() (last *control.Owners) {
	for _, m := range h.told {
		if m.to == 0 && m.GetOwners().GetKey() != nil {
			last = m.GetOwners()
		}
	}
	return last
}

// H1400. A backup copies the registry's checkpoint whole, as it is before the entry that makes the cut.
func TestWhatABackupCopiesOfTheRegistryHasNoKeyThatIsStillBelieved(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	h.logSecret("the secret")
	for cut := range uint64(grid.Successions + 2) {
		former := h.lastDeedKey().Key
		h.leader.restart(t)
		_, saved, err := h.leader.store.Saved()
		must(0, err)(t)
		h.observations = &control.Observations{Secret: []byte("the secret"), Cut: cut + 1}
		h.apply(nil)
		h.observations = nil
		h.acknowledge()
		told := h.lastDeedKey()
		for i := range len(saved) - ed25519.SeedSize + 1 {
			if ed25519.PublicKey(told.Key).Equal(ed25519.NewKeyFromSeed(saved[i : i+ed25519.SeedSize]).Public()) {
				t.Fatal("the checkpoint holds the private key for deeds")
			}
		}
		n := len(told.Successions)
		if n != min(int(cut)+1, grid.Successions) || !ed25519.Verify(former, grid.SuccessionStatement(told.Key), told.Successions[n-1].Signature) {
			t.Fatalf("after cut %d the group is told %v", cut+1, told)
		}
	}
}

func TestARestoredRegistryTakesANewKeyForDeeds(t *testing.T) {
	h := newHarness(t, false)
	h.found(1, 1)
	h.logSecret("first")
	former := h.lastDeedKey().Key
	h.leader.Restored(machine.Restore{Origin: new(apiv1.BackupOrigin)})
	if h.logSecret("second"); slices.Equal(former, h.lastDeedKey().Key) {
		t.Fatal("the restored grid goes on with the backup's key")
	}
}

func TestAGroupLearnsTheRowsThatItMissedBeforeANewKey(t *testing.T) {
	h := newHarness(t, true)
	h.found(3, 3)
	h.logSecret("first")
	h.backUp(2)
	must(0, h.do(deployOne("callee", 0, []byte("code")), nil))(t)
	h.heard(2)
	h.observations = &control.Observations{Secret: []byte("first"), Cut: 1}
	h.apply(nil)
	h.told = h.told[:1+slices.IndexFunc(h.told, func(m told) bool { return m.to == 2 && m.GetOwners().GetKey() != nil })]
	if got := h.heard(2); got != "callee " {
		t.Errorf("before a new key it was told of %q", got)
	}
}

package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// One service is upgraded again and again, so the grid never uses more than one module. With the default limit and
// modules of this size, which is that of the smallest Go service, it takes 512 upgrades.
func TestModulesThatNoServiceUsesLeaveRoomForNewOnes(t *testing.T) {
	const moduleBytes, fit = 2 << 20, 8
	limit := &defaults.Registry.MaxModuleBytes
	defer limit.Set(limit.Get())
	limit.Set(fit * moduleBytes)
	h := newHarness(t, false)
	h.found(1, 1)
	for n := range uint32(4 * fit) {
		code := binary.BigEndian.AppendUint32(make([]byte, moduleBytes-4), n)
		upgrade := &apiv1.UpgradeRequest{Address: address(1), Module: &apiv1.Module{Code: code}}
		if err := h.do(&request.Command{Kind: &request.Command_Upgrade{Upgrade: upgrade}}, nil); err != nil {
			t.Fatalf("upgrade %d: %v", n+1, err)
		}
		h.pass(24 * time.Hour)
	}
}

func upgradeOf(id uint32, m *apiv1.Module) *request.Command {
	return &request.Command{Kind: &request.Command_Upgrade{Upgrade: &apiv1.UpgradeRequest{Address: address(id), Module: m}}}
}

func moveOf(id, to uint32) *request.Command {
	return orderOf(&request.Order{Request: &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address(id), Group: to}}}})
}

func (h *harness) expectRefusal(err error, words string) {
	h.t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		h.t.Fatalf("got %v, and not a refusal with %q", err, words)
	}
}

func TestOnlyUnusedModulesAreForgottenAndTheOldestFirst(t *testing.T) {
	limit := &defaults.Registry.MaxModuleBytes
	defer limit.Set(limit.Get())
	limit.Set(3 * int64(len("code")))
	h := newHarness(t, true)
	h.found(2, 4)
	upgrade := func(id uint32, m *apiv1.Module) ([]byte, error) {
		response := new(apiv1.UpgradeResponse)
		err := h.do(upgradeOf(id, m), response)
		h.twin.restart(t)
		return response.GetService().GetModule(), err
	}
	var hashes [][]byte
	for n := range 3 {
		hashes = append(hashes, must(upgrade(1, &apiv1.Module{Code: fmt.Append(nil, "new", n)}))(t))
	}
	_, err := upgrade(2, &apiv1.Module{Hash: hashes[0]})
	h.expectRefusal(err, "has no module")
	must(upgrade(2, &apiv1.Module{Hash: hashes[1]}))(t)
	_, err = upgrade(3, &apiv1.Module{Code: []byte("more")})
	h.expectRefusal(err, "no room for more")
}

func TestWhatWaitsForAModuleFailsIfItsGroupRefusesThat(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 2)
	must(0, h.do(upgradeOf(1, &apiv1.Module{Code: []byte("new")}), nil))(t)
	upgrade, before := h.request(upgradeOf(2, &apiv1.Module{Code: []byte("new")})), len(h.told)
	h.apply(machine.Inputs(nil).Request(upgrade).Request(h.request(moveOf(1, 1))))
	h.apply(h.slice(nil, 1, moduleGone(h.told[before].GetModule().Hash, true)))
	_, err := request.Decode(h.responses[upgrade.ID][0], nil)
	h.expectRefusal(err, "the disks of group 1 have no space")
	if m := h.listMoves(&apiv1.ListMovesRequest{}).Moves[0]; !strings.Contains(m.AbortReason, "the disks of group 1 have no space") {
		t.Fatal(m)
	}
	must(0, h.do(upgradeOf(2, &apiv1.Module{Code: []byte("new")}), nil))(t)
}

func TestAsTheRegistrysDisksFillItRefusesAllButWhatEndsThings(t *testing.T) {
	const reserve = 64 << 20
	h := newHarness(t, true)
	h.found(2, 4)
	leave := func(available int64) {
		h.observations = &control.Observations{Disk: &control.DiskCredit{Limit: available, Reserve: reserve}}
		h.apply(nil)
		h.observations = nil
		h.twin.restart(t)
	}
	leave(2*reserve + 3<<20)
	must(0, h.do(upgradeOf(1, &apiv1.Module{Code: make([]byte, 2<<20)}), nil))(t)
	h.expectRefusal(h.do(upgradeOf(1, &apiv1.Module{Code: make([]byte, 2<<20+1)}), nil), "the registry's disks are full")
	leave(reserve)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Services: []*apiv1.NewService{{Address: "new"}}}
	h.expectRefusal(h.do(&request.Command{Kind: &request.Command_Deploy{Deploy: deploy}}, nil), "the registry's disks are full")
	must(0, h.do(moveOf(2, 0), nil))(t)
	leave(reserve / 8)
	h.expectRefusal(h.do(moveOf(3, 1), nil), "the registry's disks are full")
	must(0, h.do(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{1}}}}, nil))(t)
	must(0, h.do(&request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: address(1)}}}, nil))(t)
}

func TestAGroupIsGivenOnlySoManyServices(t *testing.T) {
	limit := &defaults.Registry.MaxGroupServices
	defer limit.Set(limit.Get())
	limit.Set(3)
	h := newHarness(t, false)
	h.found(2, 4)
	response := new(apiv1.OrderResponse)
	must(0, h.do(orderOf(&request.Order{Request: &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address(2)}, {Address: address(4)}}}}), response))(t)
	if len(response.Moves) != 1 || !strings.Contains(response.Refusals[0].Reason, "group 0 has room for 3 services") {
		t.Fatal(response)
	}
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Services: []*apiv1.NewService{{Address: "new", Group: new(uint32(0))}}}
	h.expectRefusal(h.do(&request.Command{Kind: &request.Command_Deploy{Deploy: deploy}}, nil), "group 0 has room for 3 services")
}

func TestOneSubjectGetsAShareOfTheAddressesAndModulesThatOthersLeave(t *testing.T) {
	addresses, modules := &defaults.Registry.MaxServices, &defaults.Registry.MaxModuleBytes
	defer addresses.Set(addresses.Get())
	defer modules.Set(modules.Get())
	addresses.Set(81)
	modules.Set(9 * int64(len("code")))
	h := newHarness(t, true)
	h.found(1, 1)
	as := func(subject string, c *request.Command) error {
		c.Subject = subject
		return h.do(c, nil)
	}
	deploy := func(subject string, id uint32, code string) error {
		d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte(code)}, Services: []*apiv1.NewService{{Address: address(id)}}}
		return as(subject, &request.Command{Kind: &request.Command_Deploy{Deploy: d}})
	}
	must(0, errors.Join(deploy("mallory", 2, "one."), deploy("mallory", 3, "two."), deploy("mallory", 4, "two.")))(t)
	h.expectRefusal(deploy("mallory", 5, "more"), "of modules, and may use")
	h.expectRefusal(as("mallory", upgradeOf(3, &apiv1.Module{Code: []byte("more")})), "of modules, and may use")
	must(0, as("mallory", upgradeOf(2, &apiv1.Module{Code: []byte("more")})))(t)

	must(0, errors.Join(deploy("mallory", 5, "two."), deploy("mallory", 6, "two.")))(t)
	must(0, as("mallory", &request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: address(6)}}}))(t)
	h.expectRefusal(deploy("mallory", 7, "two."), "has used 5 addresses, and may use 5")
	must(0, deploy("alice", 7, "mine"))(t)
}

// An export's name follows from its file, so whoever has seen an earlier import of that can prepare a service with it.
func TestAnImportDoesNotGoOnInAnotherSubjectsService(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	begin := func(subject, code string, operator bool) error {
		d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte(code)}, Services: []*apiv1.NewService{{Address: "copy", Importing: true, Export: "x"}}}
		return h.do(&request.Command{Subject: subject, Operator: operator, Kind: &request.Command_Deploy{Deploy: d}}, nil)
	}
	must(0, errors.Join(begin("mallory", "evil", false), begin("mallory", "evil", false)))(t)
	h.expectRefusal(begin("alice", "code", false), "exists")
	h.expectRefusal(begin("olga", "code", true), "exists")
}

// L1021.
func TestARevivedImportDoesNotGoOnUnderOtherCode(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 0)
	begin := func() error {
		d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("old")}, Services: []*apiv1.NewService{{Address: "copy", Group: new(uint32(0)), Importing: true, Export: "x"}}}
		return h.do(&request.Command{Operator: true, Kind: &request.Command_Deploy{Deploy: d}}, nil)
	}
	upgrade := func(code string) error {
		return h.do(&request.Command{Operator: true, Kind: &request.Command_Upgrade{Upgrade: &apiv1.UpgradeRequest{Address: "copy", Module: &apiv1.Module{Code: []byte(code)}}}}, nil)
	}
	condemn := &request.Command{Operator: true, RevivalBackup: "b", Kind: &request.Command_CondemnGroup{}}
	retire := &request.Command{Operator: true, Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Dead: true, Backup: "b"}}}
	must(0, errors.Join(begin(), upgrade("new"), h.do(condemn, nil), h.do(retire, nil)))(t)
	h.expectRefusal(begin(), "has been upgraded since")
	must(0, errors.Join(upgrade("old"), begin()))(t)
}

package registry

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

var testSecret = bytes.Repeat([]byte{7}, grid.ClassSecretBytes)

func deployClass(name string, partitions uint32) *request.Command {
	class := &apiv1.NewClass{Partition: &apiv1.NewService{Address: name}, Partitions: partitions}
	return &request.Command{ClassSecret: testSecret, Kind: &request.Command_Deploy{Deploy: &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Class: class}}}
}

func whereIs(address string) *request.Command {
	return &request.Command{Kind: &request.Command_Where{Where: &apiv1.WhereRequest{Address: address}}}
}

func TestAnInstanceIsWhereItsPartitionIs(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 1)
	deployed := new(apiv1.DeployResponse)
	must(0, h.do(deployClass("cart", 8), deployed))(t)
	found, order := map[string]int{}, new(apiv1.OrderRequest)
	for i := range 200 {
		where, address := new(apiv1.WhereResponse), fmt.Sprint("cart@k", i)
		must(0, h.do(whereIs(address), where))(t)
		want := deployed.Services[grid.HashKey(testSecret, fmt.Append(nil, "k", i)).Partition(8)]
		if where.Service.Address != want.Address || where.Group != want.Group || where.Service.Class.Secret != nil {
			t.Fatalf("%s is at %v, and its partition is %v", address, where, want)
		}
		if found[want.Address]++; want.Address == "cart#3" {
			order.Moves = append(order.Moves, &apiv1.Placement{Address: address, Group: 1 - want.Group})
		}
	}
	if len(found) != 8 {
		t.Errorf("the keys are spread as %v", found)
	}
	ordered := new(apiv1.OrderResponse)
	must(0, h.do(&request.Command{Kind: &request.Command_Order{Order: &request.Order{Request: order}}}, ordered))(t)
	if len(ordered.Moves) != 1 || ordered.Moves[0].Address != "cart#3" || len(ordered.Refusals) > 0 {
		t.Errorf("the order for one partition's instances is %v", ordered)
	}
}

func TestPartitionsAreSpreadHoweverManyServicesTheGroupsHave(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 1)
	crowd := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}}
	for i := range 10 {
		crowd.Services = append(crowd.Services, &apiv1.NewService{Address: fmt.Sprint("crowd", i), Group: new(uint32(0))})
	}
	must(0, h.do(&request.Command{Kind: &request.Command_Deploy{Deploy: crowd}}, nil))(t)
	deployed, on := new(apiv1.DeployResponse), [2]int{}
	must(0, h.do(deployClass("cart", 8), deployed))(t)
	for _, s := range deployed.Services {
		on[s.Group]++
	}
	if on != [2]int{4, 4} {
		t.Errorf("the groups have %v partitions", on)
	}
}

func TestWhatAClassRefuses(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 1)
	must(0, h.do(deployClass("cart", 2), nil))(t)
	deletion := func(address string) *request.Command {
		return &request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: address}}}
	}
	plain := func(address string) *request.Command {
		d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Services: []*apiv1.NewService{{Address: address}}}
		return &request.Command{Kind: &request.Command_Deploy{Deploy: d}}
	}
	missed := func(address string, migrations ...*apiv1.ClassMigration) *request.Command {
		hash := sha256.Sum256([]byte("code"))
		u := &apiv1.UpgradeRequest{Address: address, Module: &apiv1.Module{Hash: hash[:]}, Missed: migrations}
		return &request.Command{CheckedVersion: new(uint64), Kind: &request.Command_Upgrade{Upgrade: u}}
	}
	chosen, stranger := deployClass("other", 2), whereIs("cart@alice")
	chosen.GetDeploy().Class.Secret = testSecret
	stranger.Subject, stranger.ToChange = "bob", true
	for _, c := range []struct {
		command *request.Command
		words   string
	}{
		{deployClass("cart", 4), "exists, as a class"},
		{plain("cart"), "exists, as a class"},
		{plain("cart#2"), "is not an address"},
		{plain("cart@alice"), "is not an address"},
		{deployClass(address(1), 4), "exists, on group"},
		{deployClass("big", grid.MaxPartitions+1), "from 1 to 4096 partitions"},
		{deployClass(strings.Repeat("n", grid.MaxClassBytes+1), 1), "up to 120 letters"},
		{chosen, "only an import"},
		{deletion("cart@alice"), "is an instance"},
		{deletion("cart"), "is a class"},
		{missed("cart#0", &apiv1.ClassMigration{Name: "no run"}), "as Inspect lists it"},
		{missed("cart#0", &apiv1.ClassMigration{Run: 1, TakenBack: true}), "as Inspect lists it"},
		{missed("cart#0", slices.Repeat([]*apiv1.ClassMigration{{Run: 1}}, grid.MaxClassMigrations+1)...), "up to 1024"},
		{whereIs("cart"), "is a class"},
		{whereIs("cart@a b"), "is not an instance's key"},
		{whereIs("none@alice"), "there is no service"},
		{stranger, "was not deployed by"},
	} {
		h.expectRefusal(h.do(c.command, nil), c.words)
	}
	must(0, h.do(deletion("cart#0"), nil))(t)
	h.expectRefusal(h.do(deployClass("cart", 2), nil), "partly deleted")
	must(0, h.do(deletion("cart#1"), nil))(t)
	h.expectRefusal(h.do(deployClass("cart", 2), nil), "never used again")
}

func TestAnotherTenantsClassLooksUnused(t *testing.T) {
	h := newHarness(t, true)
	h.found(1, 1)
	must(0, h.do(&request.Command{Kind: &request.Command_CreateTenant{CreateTenant: &apiv1.CreateTenantRequest{Name: "acme"}}}, nil))(t)
	answers := func() (all string) {
		for _, address := range []string{"acme:cart", "acme:cart@alice", "acme:cart@a b", "acme:cart#0"} {
			for _, toChange := range []bool{false, true} {
				c := whereIs(address)
				c.Subject, c.ToChange = "bob", toChange
				all += fmt.Sprintln(h.do(c, nil))
			}
		}
		return all
	}
	before := answers()
	must(0, h.do(deployClass("acme:cart", 2), nil))(t)
	if after := answers(); after != before {
		t.Errorf("a stranger was told\n%s\nand is now told\n%s", before, after)
	}
}

package registry

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

// Group 2 is dead, and is condemned among commands that may be under way. If it were given a service after that, gateways
// would have given it up, and it could never be retired.
func TestACondemnedGroupIsGivenNoServiceAndCanBeRetired(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { condemnAmongCommands(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func condemnAmongCommands(t *testing.T, random *rand.Rand) {
	const dead = 2
	h, services := newHarness(t, true), uint32(6)
	h.found(3, services)
	h.down[dead] = true
	submit := func(c *request.Command) {
		before := len(h.told)
		h.apply(machine.Inputs(nil).Request(h.request(c)))
		h.compile(before)
		h.acknowledge()
	}
	meddle := func() {
		some := func() uint32 { return 1 + random.Uint32N(services) }
		switch random.IntN(8) {
		case 0, 1:
			submit(moveOf(some(), dead))
		case 2:
			submit(orderOf(&request.Order{Request: &apiv1.OrderRequest{Swaps: []*apiv1.Swap{{A: address(some()), B: address(some())}}}}))
		case 3:
			services++
			submit(deployOne(address(services), dead, fmt.Append(nil, "code", random.IntN(2))))
		case 4:
			services++
			d := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Services: []*apiv1.NewService{{Address: address(services)}}}
			submit(&request.Command{Kind: &request.Command_Deploy{Deploy: d}})
		case 5:
			submit(&request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 1 + random.Uint32N(2), Undo: random.IntN(2) == 0}}})
		case 6:
			h.pass(time.Second << random.IntN(8))
		default:
			h.twin.restart(t)
		}
	}
	condemn := &request.Command{Kind: &request.Command_CondemnGroup{CondemnGroup: dead}}
	h.expectRefusal(h.do(condemn, nil), "still owns")
	for range random.IntN(8) {
		meddle()
	}
	for tries := 0; h.do(condemn, nil) != nil; tries++ {
		if tries == 5 {
			t.Fatal(h.do(condemn, nil))
		}
		list := new(apiv1.ListServicesResponse)
		must(0, h.query(&request.Query{Kind: &request.Query_Services{Services: &apiv1.ListServicesRequest{Group: new(uint32(dead))}}}, list))(t)
		for _, m := range h.listMoves(&apiv1.ListMovesRequest{Active: true}).Moves {
			if m.Source == dead {
				submit(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{m.Id}}}})
			}
		}
		for _, s := range list.Services {
			submit(&request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: s.Address}}})
		}
		if tries > 1 {
			h.pass(time.Hour)
		}
	}
	for range 30 {
		meddle()
		for _, m := range h.listMoves(&apiv1.ListMovesRequest{Active: true}).Moves {
			if m.Source == dead || m.Destination == dead {
				t.Fatalf("the condemned group is part of %v", m)
			}
		}
	}
	must(0, h.do(&request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: dead, Dead: true}}}, nil))(t)
}

// L1520.
func TestAGroupThatAnswersTheRegistryIsNotCondemned(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(3, 2)
	condemn := func(phrase string) {
		t.Helper()
		acked := new(wrapperspb.UInt64Value)
		must(0, h.do(&request.Command{Kind: &request.Command_ProbeGroup{ProbeGroup: 2}}, acked))(t)
		h.want("", fmt.Sprintf(`acked:%d condemn_group:2`, acked.Value), phrase)
	}
	condemn("is not down")
	h.down[2] = true
	condemn("")
	condemn("") // a retirement that has begun can be taken up again
}

// L4010. It may have confirmed other groups' calls since.
func TestACondemnedGroupThatComesBackIsNotRetiredUntilItIsDownAgain(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.found(3, 2)
	afterProbe := func(command, phrase string) {
		t.Helper()
		acked := new(wrapperspb.UInt64Value)
		must(0, h.do(&request.Command{Kind: &request.Command_ProbeGroup{ProbeGroup: 2}}, acked))(t)
		h.want("", fmt.Sprintf(`acked:%d %s`, acked.Value, command), phrase)
	}
	const condemn, retire = `condemn_group:2`, `retire_group{group:2 dead:true}`
	h.down[2] = true
	afterProbe(condemn, "")
	h.down[2] = false
	afterProbe(condemn, "has come back")
	afterProbe(retire, "has come back")
	h.down[2] = true
	afterProbe(condemn, "")
	afterProbe(retire, "")
}

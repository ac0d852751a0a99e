package admin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
)

// P1633.
func TestAPlanWaitsForTheLoadOfAMoveThatWasStagedLongAgo(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 1})
	d := day{apiv1connect.NewGridClient(&http.Client{Transport: bearer(g.Token())}, g.Gateways()[0]), g}
	code, err := guestbuild.Dir(t.Context(), "../../../examples/counter")
	if err != nil {
		t.Fatal(err)
	}
	deploy, moves := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}}, []*apiv1.Placement(nil)
	for i := range 202 {
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: fmt.Sprint("c", i), Group: new(uint32)})
		moves = append(moves, &apiv1.Placement{Address: fmt.Sprint("c", i), Group: 1})
	}
	ask(t, d.Deploy, deploy)
	ask(t, d.Order, &apiv1.OrderRequest{Moves: moves[:1], Stage: true})
	ask(t, d.Order, &apiv1.OrderRequest{Moves: moves[1:], Stage: true})
	ordered := time.Now()
	d.follow(t, ask(t, d.Order, &apiv1.OrderRequest{Moves: moves[:1]}))
	if ask(t, d.Plan, &apiv1.PlanRequest{Goal: &apiv1.PlanRequest_Rebalance_{}}); time.Since(ordered) < time.Second {
		t.Error("a rebalancing was planned before the loads after that move could be known")
	}
}

package admin_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

func operatorAt(g *localgrid.Grid, gateway int) day {
	return day{apiv1connect.NewGridClient(&http.Client{Transport: bearer(g.Token())}, g.Gateways()[gateway]), g}
}

// L420: a client hangs up on a gateway that is cut off from the registry, and goes on at another.
func TestAChangeWhoseClientHasHungUpDoesNotUndoItsNext(t *testing.T) {
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1, Gateways: 2, Proxied: true})
	first, second := operatorAt(g, 0), operatorAt(g, 1)
	cut, registry := g.Group(grid.Gateways)[:1], g.Group(grid.Registry)
	if err := g.CutLinks(cut, registry); err != nil {
		t.Fatal(err)
	}
	ctx, hangUp := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Second, hangUp).Stop()
	if _, err := first.SetAutopilot(ctx, connect.NewRequest(&apiv1.SetAutopilotRequest{On: new(true)})); err == nil {
		t.Fatal("the gateway is not cut off")
	}
	ask(t, second.SetAutopilot, &apiv1.SetAutopilotRequest{On: new(false)})
	g.HealLinks(cut, registry)
	eventually(t, "the first gateway reaches the registry", func() bool {
		_, err := first.Directory(t.Context(), connect.NewRequest(new(apiv1.DirectoryRequest)))
		return err == nil
	})
	if ask(t, first.GetAutopilot, new(apiv1.GetAutopilotRequest)).On {
		t.Error("the autopilot is on, and was last turned off")
	}
}

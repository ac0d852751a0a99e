package registry

import (
	"errors"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/knownbug"
)

// The group is opened again between the command's two requests. A statement is its own signature here.
func TestASignatureThatWasRefusedCannotBeUsedAYearLater(t *testing.T) {
	if knownbug.Open(t, "H1261", `the old signature has retired the group`) {
		return
	}
	h := newHarness(t, false)
	h.leader.Machine = must(machine.Open(grid.Registry, h.leader.store, &defaults.Shared, func(env *machine.Env, saved []byte) (machine.Logic, error) {
		r, err := Load(env, saved)
		r.(*Registry).RequireSignatures(func(statement, signature []byte) error {
			if !slices.Equal(statement, signature) {
				return errors.New("not signed")
			}
			return nil
		})
		return r, err
	}))(t)
	h.leader.Lead(true)
	h.found(2, 1)
	retire := func() error {
		return h.do(&request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: 1, Signature: grid.RetirementStatement(1)}}}, nil)
	}
	h.expectRefusal(retire(), "has not been drained")
	h.pass(365 * 24 * time.Hour)
	must(0, h.do(&request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: 1}}}, nil))(t)
	if retire() == nil {
		t.Error("the old signature has retired the group")
	}
}

func TestATenantCannotGrowTheTablesHistoryWithoutEnd(t *testing.T) {
	if knownbug.Open(t, "H1263", `the history has a row for each`) {
		return
	}
	h := newHarness(t, false)
	h.found(1, 1)
	must(0, h.do(&request.Command{Kind: &request.Command_CreateTenant{CreateTenant: &apiv1.CreateTenantRequest{Name: "acme"}}}, nil))(t)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: []byte("code")}, Services: []*apiv1.NewService{{Address: "acme:a"}}}
	must(0, h.do(&request.Command{Kind: &request.Command_Deploy{Deploy: deploy}}, nil))(t)
	const changes = 20_000
	for i := range changes {
		set := &apiv1.SetAudienceRequest{Address: "acme:a", Audience: &apiv1.Audience{All: i%2 == 0}}
		_ = h.do(&request.Command{Tenant: "acme", Subject: "ann", Kind: &request.Command_SetAudience{SetAudience: set}}, nil) // a refusal would be a bound too
	}
	rows, bytes := 0, 0
	h.leader.store.Scan(record.HistoryKeys, nil, nil, func(key, value []byte) bool {
		rows, bytes = rows+1, bytes+len(key)+len(value)
		return true
	})
	if rows >= changes {
		t.Errorf("the history has a row for each of %d changes, and %d bytes", changes, bytes)
	}
}

package registry

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// H1263.
func TestATenantCannotGrowTheTablesHistoryWithoutEnd(t *testing.T) {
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
	if rows > 2+keptEdits { // each of the two services keeps its first
		t.Errorf("the history has %d rows after %d changes, and %d bytes", rows, changes, bytes)
	}
}

// Each answer is compared with the one that was given when its version was the latest.
func TestOnlyTheModuleAndAudienceOfOldVersionsAreForgotten(t *testing.T) {
	h := newHarness(t, true)
	h.found(2, 1)
	where := func(version *uint64) *apiv1.WhereResponse {
		w := new(apiv1.WhereResponse)
		must(0, h.do(&request.Command{Kind: &request.Command_Where{Where: &apiv1.WhereRequest{Address: "s1", AtVersion: version}}}, w))(t)
		return w
	}
	const edits = 3 * keptEdits
	answers, firstKept := []*apiv1.WhereResponse{where(nil)}, uint64(0)
	for i := range edits {
		set := &apiv1.SetAudienceRequest{Address: "s1", Audience: &apiv1.Audience{All: i%2 == 0}}
		must(0, h.do(&request.Command{Kind: &request.Command_SetAudience{SetAudience: set}}, nil))(t)
		if answers = append(answers, where(nil)); i == edits-keptEdits {
			firstKept = where(nil).Version
		}
		if h.twin.restart(t); i%20 == 0 {
			move, from := uint64(i/20+1), where(nil).Group
			order := fmt.Sprintf(`order{request{moves{address:"s1" group:%d}}}`, 1-from)
			must(0, h.do(parse(t, order, new(request.Command)), nil))(t)
			h.apply(h.slice(h.slice(nil, from, begun(move, 1)), 1-from, prepared(move)))
			h.apply(h.slice(h.slice(nil, from, left(move)), 1-from, settled(move)))
			answers = append(answers, where(nil))
		}
	}
	if epoch := where(nil).Epoch; epoch != 6 {
		t.Fatalf("the epoch is %d after five moves", epoch)
	}
	for _, want := range answers {
		if want.Version < firstKept {
			want.DetailsForgotten, want.Service.Module, want.Service.Audience = true, nil, nil
		}
		if got := where(&want.Version); !proto.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

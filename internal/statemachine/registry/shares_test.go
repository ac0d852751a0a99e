package registry

import (
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry/request"
)

func lower[T ~int | ~int64 | ~uint64](t *testing.T, limit *limits.Limit[T], to T) {
	old := limit.Get()
	t.Cleanup(func() { limit.Set(old) })
	limit.Set(to)
}

// as returns a command of a tenant or, with none, of an operator.
func (h tenancy) as(tenant, command string) machine.Request {
	c := parse(h.t, command, new(request.Command))
	if tenant != "" {
		c.Tenant, c.Subject = tenant, "bob"
	}
	return h.request(c)
}

// flood gives a command many times in one entry, with its number in place of #.
func (h tenancy) flood(tenant, command string, times int) {
	var in machine.Inputs
	for range times {
		in = in.Request(h.as(tenant, strings.ReplaceAll(command, "#", fmt.Sprint(h.lastID))))
	}
	h.apply(in)
}

func (h tenancy) trail() (actions map[string]int) {
	actions = map[string]int{}
	for before := uint64(0); ; {
		page := new(apiv1.AuditResponse)
		must(0, h.query(&request.Query{Kind: &request.Query_Audit{Audit: &apiv1.AuditRequest{Limit: 7, Before: before}}}, page))(h.t)
		for _, r := range page.Records {
			if before != 0 && r.Number >= before {
				h.t.Fatalf("record %d comes after %d", r.Number, before)
			}
			before = r.Number
			actions[r.Tenant+" "+r.Action]++
		}
		if len(page.Records) < 7 {
			return actions
		}
	}
}

func TestATenantPushesOutOnlyItsOwnAnswers(t *testing.T) {
	for bound, set := range map[string]func(*testing.T){
		"count": func(t *testing.T) { lower(t, &defaults.Registry.MaxMemos, 64) },
		"bytes": func(t *testing.T) { lower(t, &defaults.Registry.MaxMemoBytes, 4<<10) },
	} {
		t.Run(bound, func(t *testing.T) {
			set(t)
			h := newTenancy(t)
			victims := map[string]string{"zeta": "zeta:", "": "free"}
			var resends machine.Inputs
			for tenant, prefix := range victims {
				h.want(tenant, `key:"k" deploy{module{code:"code"} services{address:"`+prefix+`a"}}`, "")
				resends = resends.Request(h.as(tenant, `issue_token{id:"`+prefix+`" tenant:"zeta"}`))
			}
			h.apply(resends)
			h.flood("acme", `key:"#" set_tenant{name:"acme" origins{origins:"https://shop.example"}}`, 500)
			for tenant, prefix := range victims { // a second run would find the address taken
				h.want(tenant, `key:"k" deploy{module{code:"code"} services{address:"`+prefix+`a"}}`, "")
			}
			clear(h.responses)
			h.apply(resends)
			for _, responses := range h.responses {
				must(request.Decode(responses[0], nil))(t)
			}
		})
	}
}

func TestWhatManyTenantsHaveLeftBehindMakesRoomForABusyOne(t *testing.T) {
	lower(t, &defaults.Registry.MaxMemos, 640)
	lower(t, &defaults.Registry.StaleAfter, 3*time.Second)
	h := newTenancy(t)
	for i := range 160 {
		h.flood(fmt.Sprint("t", i), `key:"#" delete_tenant{name:"none"}`, 4)
	}
	for range 4 {
		h.now = h.now.Add(time.Second)
		h.apply(nil)
	}
	first := `key:"k" deploy{module{code:"code"} services{address:"zeta:a"}}`
	h.want("zeta", first, "")
	h.flood("zeta", `key:"#" set_tenant{name:"zeta"}`, 30)
	h.want("zeta", first, "")
}

func TestATenantPushesOutOnlyItsOwnRecordsOfTheKindThatItRepeats(t *testing.T) {
	lower(t, &defaults.Registry.MaxAuditRecords, 50)
	h := newTenancy(t)
	h.want("zeta", `deploy{module{code:"code"} services{address:"zeta:a"}}`, "")
	h.want("acme", `note{action:"export"}`, "")
	before, kept := h.trail(), 0
	h.flood("acme", `set_tenant{name:"acme"}`, 500)
	after := h.trail()
	for action, n := range before {
		if kept += n; after[action] != n {
			t.Errorf("%d of %d records of %q are left", after[action], n, action)
		}
	}
	if n := after["acme set-tenant"]; n != 50-kept {
		t.Errorf("%d of the flood's records are kept, beside %d others", n, kept)
	}
}

func TestATenantsWaitingCommandsLeaveRoomForOthers(t *testing.T) {
	lower(t, &defaults.Registry.MaxPending, 64)
	h := newTenancy(t)
	for _, tenant := range []string{"acme", "zeta"} {
		h.want(tenant, `deploy{module{code:"code"} services{address:"`+tenant+`:a" group:0}}`, "")
	}
	h.down[1] = true
	done := func(tenant, command string) {
		t.Helper()
		r := h.as(tenant, command)
		h.apply(machine.Inputs(nil).Request(r))
		h.acknowledge()
		h.pass(2 * time.Second)
		must(request.Decode(h.responses[r.ID][0], nil))(t)
	}
	h.flood("acme", `set_audience{address:"acme:a" audience{all:true}}`, 100)
	done("zeta", `delete{address:"zeta:a"}`)
	for i := range 40 {
		h.want("", fmt.Sprintf(`create_tenant{name:"t%d"}`, i), "")
	}
	deploy := `deploy{module{code:"code"}`
	for i := range 40 {
		deploy += fmt.Sprintf(`services{address:"t%d:a" group:0}`, i)
	}
	done("", deploy+"}")
	for i := range 40 {
		h.flood(fmt.Sprint("t", i), fmt.Sprintf(`set_audience{address:"t%d:a" audience{all:true}}`, i), 20)
	}
	done("", `delete{address:"acme:a"}`)
}

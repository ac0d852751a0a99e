package registry

import (
	"fmt"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

func TestNewServicesGoToTheLargestGroupsThatAreToStay(t *testing.T) {
	h := tenancy{newHarness(t, true), t}
	h.want("", `add_group{group:0}`, "") // as an earlier release has recorded it, or a restore
	h.want("", `add_group{group:0 addresses:"a:1"}`, "")
	h.want("", `add_group{group:1 addresses:["b:1", "b:2", "b:3"] reserve:true}`, "")
	h.want("", `add_group{group:1 addresses:["b:1", "b:2"]}`, "of 3 replicas and not 2")
	h.want("", `add_group{group:1}`, "")
	h.want("", `add_group{group:0 addresses:["a:1", "a:2"]}`, "of 1 replicas and not 2")
	deploy := func(before, service, want string) {
		t.Helper()
		h.want("", fmt.Sprintf(`%s deploy{module{code:"code"} services{%s}}`, before, service), "")
		listed := new(apiv1.DirectoryResponse)
		must(0, h.query(&request.Query{Kind: &request.Query_Directory{Directory: new(apiv1.DirectoryRequest)}}, listed))(t)
		if got := fmt.Sprint(listed.Groups[0].Services, listed.Groups[1].Services); got != want {
			t.Fatalf("after %s the groups have %s services, not %s", service, got, want)
		}
	}
	deploy("", `address:"a"`, "0 1")
	deploy("", `address:"b"`, "0 2")
	deploy("down:1 avoid:1", `address:"c"`, "0 3")
	deploy("", `address:"d" group:0`, "1 3")
	h.want("", `set_module_budget{group:1 bytes:2200000}`, "")
	h.want("", `deploy{module{code:"other"} services{address:"no"}}`, "Groups of fewer than 3 replicas get a service only if you name them")
	h.want("", `drain{group:1}`, "")
	deploy("", `address:"e"`, "2 3")
}

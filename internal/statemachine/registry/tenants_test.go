package registry

import (
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

// tenancy is a registry with the tenants acme and zeta, each of which has a subject called bob.
type tenancy struct {
	*harness
	t *testing.T
}

func newTenancy(t *testing.T) tenancy {
	h := tenancy{newHarness(t, true), t}
	h.found(2, 1)
	h.want("", `create_tenant{name:"acme"}`, "")
	h.want("", `create_tenant{name:"zeta"}`, "")
	return h
}

// want has a tenant, or with none an operator, give a command. The refusal must have a phrase, or with none there must be no refusal.
func (h tenancy) want(tenant, command, phrase string) {
	h.t.Helper()
	c := parse(h.t, command, new(request.Command))
	if tenant != "" {
		c.Tenant, c.Subject = tenant, "bob"
	}
	if err := h.do(c, nil); (err == nil) != (phrase == "") || !strings.Contains(fmt.Sprint(err), phrase) {
		h.t.Fatalf("%s: %v, want %q", command, err, phrase)
	}
	h.twin.restart(h.t)
}

func TestTenantsShareNeitherModulesNorKeys(t *testing.T) {
	h := newTenancy(t)
	sum := sha256.Sum256([]byte("secret"))
	byHash := func(tenant, address string) error {
		d := &apiv1.DeployRequest{Module: &apiv1.Module{Hash: sum[:]}, Services: []*apiv1.NewService{{Address: address}}}
		return h.do(&request.Command{Tenant: tenant, Subject: "bob", Kind: &request.Command_Deploy{Deploy: d}}, nil)
	}
	unknown := byHash("zeta", "zeta:a").Error()
	h.want("acme", `key:"k" deploy{module{code:"secret"} services{address:"acme:a"}}`, "")
	for _, err := range []error{byHash("zeta", "zeta:a"), byHash("", "a")} {
		if fmt.Sprint(err) != unknown {
			t.Errorf("another's module: %v, and an unknown one: %v", err, unknown)
		}
	}
	must(0, byHash("acme", "acme:b"))(t)
	h.want("zeta", `key:"k" deploy{module{code:"secret"} services{address:"acme:a"}}`, "not an address of the tenant")
	h.want("zeta", `deploy{module{code:"z"} services{address:"zeta:a"} services{address:"free"}}`, "not an address of the tenant")
	h.want("zeta", `deploy{module{code:"z"} services{address:"zeta:"}}`, "add a name")
}

func TestAPrefixIsFreeOnceItsServicesAreDeleted(t *testing.T) {
	h := newTenancy(t)
	h.want("", `deploy{module{code:"code"} services{address:"cart:1"} services{address:"carts"} services{address:"cart.x:1"}}`, "")
	h.want("", `create_tenant{name:"cart"}`, "in use")
	h.want("", `delete{address:"cart:1"}`, "")
	h.want("", `create_tenant{name:"cart"}`, "")
	h.want("cart", `where{address:"cart:1" at_version:2}`, "there was no service")
	for _, name := range []string{"", "Acme", "a:b", "-a", strings.Repeat("a", 33)} {
		h.want("", fmt.Sprintf(`create_tenant{name:%q}`, name), "not a tenant's name")
	}
}

func TestALoweredQuotaRefusesOnlyMore(t *testing.T) {
	h := newTenancy(t)
	h.want("acme", `deploy{module{code:"1"} services{address:"acme:a"} services{address:"acme:b"}}`, "")
	h.want("acme", `deploy{module{code:"2"} services{address:"acme:c"}}`, "")
	h.want("", `set_tenant{name:"acme" quotas{modules:1}}`, "")
	h.want("", `set_tenant{name:"acme" quotas{services:3}}`, "")
	h.want("acme", `upgrade{address:"acme:c" module{code:"3"}}`, "")
	h.want("acme", `upgrade{address:"acme:a" module{code:"4"}}`, "quota of modules")
	h.want("", `deploy{module{code:"1"} services{address:"acme:d"}}`, "quota of services")
	h.want("acme", `delete{address:"acme:b"}`, "")
	h.want("acme", `deploy{module{code:"1"} services{address:"acme:d"}}`, "")
	for _, cores := range []float64{-1, 0.0001, math.NaN(), 1e30} {
		h.want("", fmt.Sprintf(`set_tenant{name:"acme" quotas{cpu:%v}}`, cores), "a quota of cpu is from")
	}
}

func TestATenantCanNeitherFillNorMisuseTheListOfTokens(t *testing.T) {
	h := newTenancy(t)
	h.want("", `issue_token{id:"root" tenant:"acme"}`, "")
	h.want("acme", `issue_token{id:"child" tenant:"acme" parent:"root"}`, "")
	h.want("acme", `issue_token{id:"grandchild" tenant:"acme" parent:"child"}`, "")
	for _, id := range []string{"root", "tenant:acme", "key-0123"} {
		h.want("zeta", fmt.Sprintf(`revoke_token{id:%q unlisted:true}`, id), "nothing was revoked")
	}
	h.want("acme", `revoke_token{id:"root"}`, "")
	h.want("acme", `issue_token{id:"late" tenant:"acme" parent:"grandchild"}`, "has been revoked")

	made := 0
	for ; ; made++ {
		token := &apiv1.Token{Id: fmt.Sprint(made), Tenant: "zeta", Parent: "unlisted"}
		if h.do(&request.Command{Tenant: "zeta", Subject: "bob", Kind: &request.Command_IssueToken{IssueToken: token}}, nil) != nil {
			break
		}
	}
	if made != 1249 {
		t.Errorf("a tenant has made %d of the 4,997 tokens that were left", made)
	}
}

func TestOriginsAreKeptAsABrowserSendsThem(t *testing.T) {
	got, err := canonicalOrigins([]string{" HTTPS://Shop.Example:443/", "https://shop.example", "http://localhost:8080", "*"})
	if fmt.Sprint(got, err) != "[* http://localhost:8080 https://shop.example] <nil>" {
		t.Error(got, err)
	}
	for _, bad := range []string{"", "null", "shop.example", "https://", "https://shop.example/cart", "https://*.example", "https://a@b", "ftp://a", "https://a?b", "https://a\r\nb"} {
		if _, err := canonicalOrigins([]string{bad}); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}

func TestEachGroupIsToldWhatTheOthersUse(t *testing.T) {
	h := newTenancy(t)
	h.want("", `set_tenant{name:"acme" quotas{bytes:1000 cpu:0.5}}`, "")
	h.told = nil
	for group, bytes := range []int64{700, -200} {
		use := &control.QuotaUse{Tenant: "acme", Bytes: bytes, CpuNanos: int64(time.Second)}
		h.apply(h.slice(nil, uint32(group), &control.Message{Kind: &control.Message_QuotaUse{QuotaUse: use}}))
	}
	h.twin.restart(t)
	h.pass(300 * time.Millisecond)
	must(0, h.do(addGroup(2), nil))(t)
	var told []string
	for _, m := range h.told {
		if q := m.GetQuota(); q != nil {
			told = append(told, fmt.Sprint(m.to, q.BytesElsewhere, time.Duration(q.CpuDebtNanos).Round(time.Second)))
		}
	}
	if got := strings.Join(told, ", "); got != "0 -200 4s, 1 700 4s, 2 500 4s" {
		t.Error(got)
	}
}

func TestATokenWithNoTenantCannotAskWhichExistWithoutATrace(t *testing.T) {
	h := newTenancy(t)
	h.want("acme", `deploy{module{code:"code"} services{address:"acme:a"}}`, "")
	h.want("acme", `upgrade{address:"acme:a" module{code:"code"}}`, "")
	try := func(command, name string) string {
		c := parse(t, strings.ReplaceAll(command, "NAME", name), new(request.Command))
		c.Subject = "eve"
		return strings.ReplaceAll(fmt.Sprint(h.do(c, nil)), name, "NAME")
	}
	for _, command := range []string{
		`delete{address:"NAME:a"}`,
		`upgrade{address:"NAME:a" module{code:"code"}}`,
		`upgrade{address:"NAME:a" module{code:"code"}} checked_version:0`,
		`set_audience{address:"NAME:a" audience{all:true}}`,
		`where{address:"NAME:a"} to_change:true`,
		`deploy{module{code:"code"} services{address:"NAME:a" tenant:"NAME"}}`,
		`deploy{module{code:"code"} services{address:"NAME:a" group:99}}`,
		`deploy{module{code:"code"} services{address:"NAME:"} services{address:"/"}}`,
	} {
		if tenant, none := try(command, "acme"), try(command, "nobody"); tenant != none || none == "<nil>" {
			t.Errorf("%s: for a tenant %s, and for none %s", command, tenant, none)
		}
	}
	for _, address := range []string{"NAME:a", "NAME:b", "NAME:"} {
		if got := try(`deploy{module{code:"code"} services{address:"`+address+`"}}`, "acme"); !strings.Contains(got, "belong to a tenant") {
			t.Errorf("a deploy to %s: %s", address, got)
		}
	}
}

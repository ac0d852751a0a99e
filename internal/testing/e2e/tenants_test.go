package e2e

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/slow"
)

// A party is a tenant, or those who have none, with a token that may deploy and a service whose address the others must not learn.
type party struct{ tenant, token, address string }

func (p party) line(format string, args ...any) string {
	return fmt.Sprintf(format, args...) + " --token " + p.token
}

// request returns the status and the body of the response.
func (p party) request(u user, path, body string) string {
	u.Helper()
	response, text := u.post(path, body, "Authorization", "Bearer "+p.token, "Content-Type", "application/json")
	return fmt.Sprint(response.StatusCode, " ", text)
}

// doors has, for each procedure, a request about another's service at ADDRESS. It is empty if only an operator may use the procedure.
var doors = map[string]string{
	"Call": `{"address":"ADDRESS","method":"who"}`, "Where": `{"address":"ADDRESS"}`, "Delete": `{"address":"ADDRESS"}`,
	"Query":   `{"address":"ADDRESS","method":"who"}`,
	"Deploy":  `{"module":{"hash":"HASH"},"services":[{"address":"ADDRESS"}]}`,
	"Upgrade": `{"address":"ADDRESS","module":{"hash":"HASH"}}`, "Import": `{"address":"ADDRESS","digest":"1"}`, "Export": `{}`, // a stream: the command tries it
	"SetAudience": `{"address":"ADDRESS","audience":{"all":true}}`, "ListServices": `{"addresses":["ADDRESS"]}`, "Top": `{"addresses":["ADDRESS"]}`,
	"Waits": `{"address":"ADDRESS"}`, "SlowCalls": `{"address":"ADDRESS"}`, "Explain": `{"address":"ADDRESS","start":"2027-01-01T00:00:00Z","wait":"1s"}`,
	"ListMoves": `{}`, "Status": `{}`, "Directory": `{}`, "GetAutopilot": `{}`, "Plan": `{"drain":0}`, "ListTokens": `{}`, "ListTenants": `{}`,
	"Logs": `{"address":"ADDRESS"}`, "Inspect": `{"address":"ADDRESS"}`, "Abandon": `{"address":"ADDRESS","olderThan":"0s"}`,
	"Usage": `{"services":true}`, "RevokeToken": `{"id":"none"}`, "IssueToken": `{}`, "SetTenant": `{"name":"none"}`,
	"ListEgress": `{}`, "SetSecret": `{"name":"key","value":"open sesame","hosts":["pay.example:443"]}`, "DeleteSecret": `{"name":"none"}`,
	"AddUserKey": `{"id":"door","publicKey":"-----BEGIN PUBLIC KEY-----\nMCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\n-----END PUBLIC KEY-----"}`, "RemoveUserKey": `{"id":"door"}`,
}

// tryEveryDoor has one party try to reach another's service. The answers must be those for an address at which there is none.
func tryEveryDoor(u user, thief, victim party, hash string) {
	nothing := victim.address[:len(victim.address)-1] + "_"
	alike := func(what string, try func(address string) string) string {
		got, want := try(victim.address), strings.ReplaceAll(try(nothing), nothing, victim.address)
		if got != want {
			u.Errorf("%s shows %q that %s exists:\n%s\n%s", what, thief.tenant, victim.address, got, want)
		}
		return got
	}
	silent := func(what, answer string) {
		if strings.Contains(answer, victim.address) || victim.tenant != "" && strings.Contains(answer, victim.tenant) {
			u.Errorf("%s tells %q of %s: %s", what, thief.tenant, victim.address, answer)
		}
	}
	methods := apiv1.File_api_v1_grid_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		name := string(methods.Get(i).Name())
		try := func(address string) string {
			return thief.request(u, "/meridian.v1.Grid/"+name, strings.NewReplacer("ADDRESS", address, "HASH", hash).Replace(doors[name]))
		}
		switch {
		case doors[name] == "":
			u.contains(name+": "+try(""), "403 ")
		case strings.Contains(doors[name], "ADDRESS"):
			if answer := alike(name, try); strings.HasPrefix(answer, "400") {
				u.Errorf("the request for %s tries nothing: %s", name, answer)
			} else if strings.HasPrefix(answer, "200") {
				silent(name, answer)
			}
		default:
			silent(name, try(""))
		}
	}
	u.contains(alike("a plain call", func(address string) string { return thief.request(u, "/v1/call/"+address+"/who", "") }), "unknown_address")
	u.contains(alike("a plain query", func(address string) string { return thief.request(u, "/v1/query/"+address+"/who", "") }), "unknown_address")
	silent("/metrics", thief.request(u, "/metrics", ""))
	u.contains(thief.request(u, "/debug/pprof/heap", ""), "403 ")
	for _, command := range []string{"call %s who", "call " + thief.address + " ask %s", "call " + thief.address + " send %s", "export %s stolen", "logs %s", "inspect %s", "where %s --at-version 3"} {
		u.contains(alike(command, func(address string) string {
			_, stderr, err := u.try(nil, thief.line(command, address))
			return fmt.Sprint(stderr, err)
		}), "exit status 1")
	}
	for _, command := range []string{"services", "top", "status", "moves", "moves 1", "moves 2", "moves 3", "slow --move 1", "slow --move 2", "slow --move 3"} {
		stdout, stderr, _ := u.try(nil, thief.line("%s", command))
		silent(command, stdout+stderr)
	}
	if victim.tenant != "" {
		for _, command := range []string{"token create ann --tenant %s", "tenant show %s", "tenant set %s --origins *", "tenant delete %s", "usage %s", "egress allow pay.example:443 --tenant %s"} {
			u.fails(thief.line(command, victim.tenant))
		}
	}
	u.fails(thief.line("token revoke %s --unlisted", victim.token))
	u.prints(victim.line("call %s who", victim.address), victim.tenant+"|ann|")
}

type tenantUsage struct {
	Calls, Bytes int64
	CPU          float64 `json:"cpu_seconds"`
}

func (p party) usage(u user) tenantUsage {
	u.Helper()
	return decoded[struct{ Tenants []tenantUsage }](u, "%s", p.line("usage")).Tenants[0]
}

func TestTenantsTryEveryDoorOnEachOther(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "notebook"), os.DirFS("testdata/notebook")))
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	acme, zeta, old := party{tenant: "acme", address: "acme:ledger"}, party{tenant: "zeta", address: "zeta:vault"}, party{address: "cart:basket"}
	hash := ""
	u.step("each gets a prefix, a token of the same subject, and a service", func(u user) {
		for _, p := range []*party{&acme, &zeta, &old} {
			flag := ""
			if p.tenant != "" {
				u.run("tenant create %s", p.tenant)
				flag = "--tenant " + p.tenant
			}
			p.token = u.run("token create ann --role deploy %s", flag)
			deployed := decoded[struct{ Module string }](u, "%s", p.line("deploy ./notebook --address %s --group 0", p.address))
			sum, err := hex.DecodeString(deployed.Module)
			u.must(err)
			hash = base64.StdEncoding.EncodeToString(sum)
		}
		u.fails("tenant create cart", "in use")
		u.fails("tenant create acme", "already")
		u.fails("token create boss --tenant acme --role operate", "can't have the role operate")
		u.fails("token create ann --tenant nobody", "no tenant")
	})
	deploy := func(u user, p party, address string, group int) string {
		return p.request(u, "/meridian.v1.Grid/Deploy", fmt.Sprintf(`{"module":{"hash":%q},"services":[{"address":%q,"group":%d}]}`, hash, address, group))
	}
	tryAll := func(u user) {
		for _, pair := range [][2]party{{acme, zeta}, {zeta, acme}, {old, acme}, {zeta, old}} {
			tryEveryDoor(u, pair[0], pair[1], hash)
		}
		u.mentions("services", acme.address, zeta.address, old.address)
	}
	u.step("all doors are shut", tryAll)

	u.step("a service is opened, and its sessions stay apart", func(u user) {
		u.run("%s", acme.line("open acme:ledger --to zeta"))
		u.prints(zeta.line("call zeta:vault ask acme:ledger"), "acme saw zeta||zeta:vault")
		u.fails(old.line("call acme:ledger who"), "no service")
		u.fails(zeta.line("delete acme:ledger"), "not an address of the tenant")
		u.run("%s", acme.line("open acme:ledger --all"))
		identity := fmt.Sprint("same/1/", time.Now().UnixMilli())
		for _, p := range []party{acme, zeta, old} {
			_, reply := u.post("/v1/call/acme:ledger/who", "", "Authorization", "Bearer "+p.token, "Meridian-Call", identity)
			if reply != p.tenant+"|ann|" {
				u.Errorf("%q got the reply %q", p.tenant, reply)
			}
		}
		u.run("%s", acme.line("close acme:ledger"))
		u.fails(zeta.line("call acme:ledger who"), "no service")
	})

	u.step("a tenant makes narrower tokens, and revokes them", func(u user) {
		u.contains(deploy(u, acme, "acme:second", 1), "200 ")
		deputy := party{token: u.run("%s", acme.line("token create deputy --role deploy --rate 1000"))}
		u.fails(deputy.line("token create fast --rate 1001"), "wider")
		u.fails(deputy.line("token create boss --role operate"), "wider")
		kiosk := party{token: u.run("%s", deputy.line("token create kiosk --service acme:ledger"))}
		u.prints(kiosk.line("call acme:ledger who"), "acme|kiosk|")
		u.fails(kiosk.line("call acme:second who"), "may call only")
		u.fails(kiosk.line("where acme:second"), "may call only")
		u.fails(kiosk.line("token create more"), "needs the role deploy")
		u.run("%s", acme.line("token revoke %s", deputy.token))
		u.waitUntil("the token that the revoked one made has ended", func() bool {
			return strings.HasPrefix(kiosk.request(u, "/v1/call/acme:ledger/who", ""), "401")
		})
		u.mentions("audit", "deputy of acme")
	})

	u.step("calls count once while their service moves", func(u user) {
		before, made, stop := zeta.usage(u).Calls, new(atomic.Int64), new(atomic.Bool)
		var others sync.WaitGroup
		others.Go(func() {
			for !stop.Load() && strings.HasPrefix(zeta.request(u, "/v1/call/zeta:vault/put", "k"), "200") {
				made.Add(1)
			}
		})
		others.Go(func() {
			defer stop.Store(true)
			for _, move := range []string{"acme:ledger --to 1", "cart:basket --to 1", "zeta:vault --to 1", "zeta:vault --to 0", "zeta:vault --to 1", "acme:second --to 0"} {
				u.run("move %s", move)
			}
		})
		for !stop.Load() {
			if least, got, most := made.Load(), zeta.usage(u).Calls-before, made.Load()+1; got < least || got > most {
				u.Errorf("usage has %d calls, of %d to %d", got, least, most)
			}
		}
		others.Wait()
		if got := zeta.usage(u); got.Calls != before+made.Load() || got.Bytes != 10_000 || got.CPU == 0 {
			u.Errorf("after %d calls: %+v", before+made.Load(), got)
		}
		u.contains(zeta.request(u, "/metrics", ""), fmt.Sprintln(`meridian_tenant_calls_total{tenant="zeta"}`, before+made.Load()))
		u.contains(party{token: u.manifest().Token}.request(u, "/metrics", ""), `meridian_tenant_stored_bytes{tenant="zeta"} 10000`, `{tenant="acme"}`)
		u.mentions(zeta.line("moves"), "zeta:vault")
	})

	u.step("quotas and usage outlast a crash of every replica", func(u user) {
		u.fails(acme.line("tenant set acme --bytes 0"), "only an operator")
		u.run("tenant set acme --services 2 --modules 1 --bytes 25000")
		u.prints(acme.line("call acme:ledger put a"), "stored")
		u.prints(acme.line("call acme:ledger put b"), "stored")
		u.fails(acme.line("call acme:ledger put c"), "quota of bytes")
		before := zeta.usage(u)
		u.fault("kill", "0", "1", "registry")
		u.fault("restart", "0", "1", "registry", "gateway")
		u.waitUntil("the grid is back", func() bool { _, _, err := u.try(nil, "status --check"); return err == nil })
		if after := zeta.usage(u); after != before {
			u.Errorf("usage was %+v, and is %+v", before, after)
		}
		u.contains(deploy(u, acme, "acme:third", 0), "429 ", "quota of services")
		u.fails(acme.line("upgrade ./examples/counter --address acme:second"), "quota of modules")
		u.fails(acme.line("call acme:second put c"), "quota of bytes") // on another group
		u.run("move acme:ledger --to 0")
		u.prints(acme.line("call acme:ledger put b"), "stored")
		u.prints(acme.line("call acme:ledger delete a"), "deleted")
		u.prints(acme.line("call acme:second put c"), "stored")

		u.run("tenant set zeta --cpu 0.005")
		u.waitUntil("the quota of CPU is reached", func() bool {
			_, stderr, _ := u.try(nil, zeta.line("call zeta:vault burn"))
			return strings.Contains(stderr, "quota of cpu")
		})
		u.prints(acme.line("call acme:ledger who"), "acme|ann|")
		u.run("tenant set zeta --cpu 0")
		u.waitUntil("it is lifted", func() bool { return strings.HasPrefix(zeta.request(u, "/v1/call/zeta:vault/who", ""), "200") })
	})
	u.step("all doors are still shut", tryAll)

	u.step("a tenant is exported and deleted", func(u user) {
		u.run("%s", zeta.line("export zeta:vault vault.export"))
		u.mentions(zeta.line("import vault.export --address zeta:copy"), `the tenant "zeta", and is private`)
		u.run("delete zeta:copy")
		elsewhere := newUser(u.T)
		elsewhere.run("up --detach --groups 1 --replicas 1 --port 0")
		elsewhere.fails("import "+filepath.Join(u.home, "vault.export"), "create that first")
		before := zeta.usage(u)
		u.fails("tenant delete zeta", "still has services")
		u.run("%s", zeta.line("delete zeta:vault"))
		if before.Bytes = 0; zeta.usage(u) != before {
			u.Errorf("usage was %+v, and is %+v", before, zeta.usage(u))
		}
		u.run("tenant delete zeta")
		u.waitUntil("its tokens have ended", func() bool { return strings.HasPrefix(zeta.request(u, "/metrics", ""), "401") })
		u.fails("tenant create zeta", "never used again")
		u.contains(deploy(u, old, "zeta:heir", 0), "403 ")
	})
}

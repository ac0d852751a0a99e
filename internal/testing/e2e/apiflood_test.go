package e2e

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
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

// floodConnections is nearly all that a tenant may have open at a gateway.
const floodConnections = 1000

// statusOvertaken stands for the 400 of a change that a later copy of itself has overtaken.
const statusOvertaken = -http.StatusBadRequest

// flood repeats a request until stop is called, and returns once each connection has sent one. A procedure may also be a path.
// Stop counts the answers by their status.
func (p party) flood(u user, procedure, body string) (stop func() map[int]int) {
	path := procedure
	if path[0] != '/' {
		path = "/meridian.v1.Grid/" + procedure
	}
	url, kind := u.manifest().Gateways[0]+path, "application/json"
	if procedure == "Export" { // a stream's messages have an envelope
		kind, body = "application/connect+json", string([]byte{0, 0, 0, 0, byte(len(body))})+body
	}
	ctx, cancel := context.WithCancel(u.Context())
	transport := &http.Transport{MaxIdleConnsPerHost: floodConnections}
	var senders sync.WaitGroup
	var sent atomic.Int64
	var mu sync.Mutex
	statuses := map[int]int{}
	for range floodConnections {
		senders.Go(func() {
			for ctx.Err() == nil {
				fresh := strings.ReplaceAll(body, "SERIAL", fmt.Sprint(sent.Add(1)))
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(fresh))
				request.Header = http.Header{"Authorization": {"Bearer " + p.token}, "Content-Type": {kind}}
				if response, err := transport.RoundTrip(request); err == nil {
					if response.StatusCode == http.StatusBadRequest {
						reason, err := io.ReadAll(response.Body)
						if err != nil { // the flood has been stopped
							response.StatusCode = 0
						} else if strings.Contains(string(reason), "has overtaken") {
							response.StatusCode = statusOvertaken
						}
					}
					io.Copy(io.Discard, response.Body)
					response.Body.Close()
					mu.Lock()
					statuses[response.StatusCode]++
					mu.Unlock()
				}
			}
		})
	}
	u.waitUntil("the flood has begun", func() bool { return sent.Load() > floodConnections })
	return func() map[int]int {
		cancel()
		senders.Wait()
		transport.CloseIdleConnections()
		return statuses
	}
}

func TestOthersGoOnWhileATenantFloodsEachProcedure(t *testing.T) {
	slow.Only(t)
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "notebook"), os.DirFS("testdata/notebook")))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	acme, zeta, hash := party{tenant: "acme", address: "acme:0"}, party{tenant: "zeta", address: "zeta:vault"}, ""
	for _, p := range []*party{&acme, &zeta} {
		u.run("tenant create %s", p.tenant)
		p.token = u.run("token create ann --role deploy --tenant %s", p.tenant)
		hash = decoded[struct{ Module string }](u, "%s", p.line("deploy ./notebook --address %s --group 0", p.address)).Module
	}
	many := make([]string, 4000)
	for i := range many {
		many[i] = fmt.Sprint("acme:", i+1)
	}
	u.run("%s", acme.line("deploy %s --address %s", hash, strings.Join(many, ",")))
	u.run("%s", zeta.line("deploy %s --address zeta:mover --group 0", hash))
	sum, err := hex.DecodeString(hash)
	u.must(err)

	// These cost more than the doors do.
	bodies := map[string]string{
		"Top": `{"by":"BY_REFUSED"}`, "ListServices": `{"limit":50000}`, "Export": `{"address":"ADDRESS"}`, "Delete": `{"address":"acme:new-SERIAL"}`,
		"Deploy":     `{"module":{"hash":"HASH"},"services":[{"address":"acme:new-SERIAL"}]}`,
		"IssueToken": `{"subject":"visitor","role":"call"}`, "SetTenant": `{"name":"acme"}`, "ListMoves": `{"changedSince":"1","order":"1","wait":"30s"}`,
	}
	fill := strings.NewReplacer("ADDRESS", acme.address, "HASH", base64.StdEncoding.EncodeToString(sum))
	methods := apiv1.File_api_v1_grid_proto.Services().Get(0).Methods()
	// A flood of one of these may hear of nothing but its overtaken copies. Another command then shows that some copy was carried out.
	effects := map[string]struct{ command, shows string }{
		"Upgrade":       {"audit", "acme:0 from module"},
		"SetAudience":   {zeta.line("call acme:0 who"), "zeta|ann|"},
		"SetSecret":     {"egress list", "secret key"},
		"SetTenant":     {"audit", "set-tenant"},
		"AddUserKey":    {"user-key list", "EdDSA"},
		"RemoveUserKey": {"user-key list", "No keys"},
	}
	names := []string{"/metrics", "/v1/call/acme:0/who"}
	for i := range methods.Len() {
		names = append(names, string(methods.Get(i).Name()))
	}
	group := 0 // of zeta:mover
	for _, name := range names {
		u.step(name, func(u user) {
			leaked := party{token: u.run("%s", zeta.line("token create clerk"))}
			body := "{}"
			for _, known := range []string{doors[name], bodies[name]} {
				if known != "" {
					body = known
				}
			}
			effect, hasEffect := effects[name]
			stop := acme.flood(u, name, fill.Replace(body))
			defer func() {
				statuses := stop()
				u.Logf("the answers, by status: %v", statuses)
				refused := statuses[400]+statuses[statusOvertaken] > 0 && statuses[200] == 0
				if hasEffect {
					refused = statuses[400] > 0
				} else if name == "DeleteSecret" { // it names none that there is, and such copies overtake each other too
					refused = statuses[400] > 0 || statuses[404] == 0
				}
				if statuses[401]+statuses[405]+statuses[415] > 0 || refused {
					u.Errorf("the flood's requests are malformed, and so cost nothing")
				} else if hasEffect {
					u.mentions(effect.command, effect.shows)
				}
			}()
			began := time.Now()
			for range 10 {
				u.contains(zeta.request(u, "/v1/call/zeta:vault/who", ""), "200 ")
			}
			if took := time.Since(began); took > 10*time.Second {
				u.Errorf("ten calls of another tenant took %v", took)
			}
			u.contains(zeta.request(u, "/meridian.v1.Grid/ListServices", "{}"), "200 ")
			u.contains(zeta.request(u, "/meridian.v1.Grid/Inspect", `{"address":"zeta:vault"}`), "200 ")
			u.contains(zeta.request(u, "/meridian.v1.Grid/SetAudience", `{"address":"zeta:vault"}`), "200 ")
			group = 1 - group
			u.run("move zeta:mover --to %d", group)
			u.waitUntil("the flood has had its effect", func() bool {
				if !hasEffect {
					return true
				}
				output, _, _ := u.try(nil, effect.command)
				return strings.Contains(output, effect.shows)
			})
			u.run("token revoke %s", leaked.token)
			u.waitUntil("the revoked token is refused", func() bool {
				return strings.HasPrefix(leaked.request(u, "/v1/call/zeta:vault/who", ""), "401 ")
			})
		})
	}
}

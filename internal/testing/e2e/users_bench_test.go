package e2e

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// BenchmarkUsers calls 100,000 carts over HTTP through one gateway, as fast as 512 connections can, with one token for all carts or
// with each user's own. Every cart is called once first, which is when its token's signature is checked. The ratio of the later rates
// should be at least 0.8. Carts are chosen evenly, which is the worst case for a cache, and every reply is checked.
//
//	go test ./internal/testing/e2e -run - -bench Users -benchtime 500000x
func BenchmarkUsers(b *testing.B) {
	for _, tokens := range []string{"one", "each"} {
		b.Run(tokens, func(b *testing.B) {
			if b.N > 1 { // the first run of one is only the framework's trial
				benchmarkUsers(b, tokens == "each")
			}
		})
	}
}

func benchmarkUsers(b *testing.B, eachHasOne bool) {
	const users, connections = 100_000, 512
	g, keyFile := gridtest.StartWarm(b, localgrid.Options{Groups: 2, Replicas: 3}), filepath.Join(b.TempDir(), "users.pem")
	run := func(words ...string) string {
		out, err := exec.Command(gridtest.Binary(b), append(words, "--dir", g.Dir())...).Output()
		if err != nil {
			b.Fatalf("%v: %v", words, err)
		}
		return strings.TrimSpace(string(out))
	}
	run("tenant", "create", "acme")
	run("deploy", "../../../examples/counter", "--class", "acme:cart", "--partitions", "16")
	run("user-key", "create", keyFile, "--tenant", "acme")
	key, _ := os.ReadFile(keyFile)
	shared, requests, totals := run("token", "create", "shop", "--tenant", "acme"), make([]string, users), make([]int, users)
	for i := range requests {
		address, secret := fmt.Sprint("acme:cart@user", i), shared
		if eachHasOne {
			allow := []client.Grant{{Address: address, Methods: []string{"add", "get"}}}
			secret, _ = client.SignUser(key, client.User{Tenant: "acme", Subject: fmt.Sprint("user", i), Expires: time.Now().Add(time.Hour), Allow: allow})
		}
		requests[i] = fmt.Sprintf("POST /v1/call/%s/add HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 1\r\n\r\n1", address, secret)
	}
	// Each connection has carts of its own, so it knows their totals.
	flood := func(name string, next func(connection, sent int) (cart int, ok bool)) {
		var senders sync.WaitGroup
		waits, gateway := make([][]time.Duration, connections), g.Group(grid.Gateways)[0]
		began, cpuFrom, gatewayFrom := time.Now(), g.Usage().CPU, gateway.Usage().CPU
		for c := range connections {
			senders.Go(func() {
				conn, err := net.Dial("tcp", strings.TrimPrefix(g.Gateways()[0], "http://"))
				if err != nil {
					b.Error(err)
					return
				}
				defer conn.Close()
				in := bufio.NewReader(conn)
				for cart, ok := next(c, 0); ok; cart, ok = next(c, len(waits[c])) {
					sent := time.Now()
					io.WriteString(conn, requests[cart])
					response, err := http.ReadResponse(in, nil)
					if totals[cart]++; err != nil {
						b.Error(err)
						return
					} else if reply, _ := io.ReadAll(response.Body); string(reply) != fmt.Sprint(totals[cart]) {
						b.Errorf("a cart with %d calls has replied %s", totals[cart], reply)
						return
					}
					waits[c] = append(waits[c], time.Since(sent))
				}
			})
		}
		senders.Wait()
		all := slices.Sorted(slices.Values(slices.Concat(waits...)))
		calls := float64(len(all))
		b.ReportMetric(calls/time.Since(began).Seconds(), name+"calls/s")
		b.ReportMetric(float64((gateway.Usage().CPU-gatewayFrom).Microseconds())/calls, name+"gateway-µs")
		b.ReportMetric(float64((g.Usage().CPU-cpuFrom).Microseconds())/calls, name+"grid-µs")
		b.ReportMetric(all[len(all)*99/100].Seconds()*1000, name+"p99-ms")
		b.ReportMetric(float64(gateway.Resident()>>20), "gateway-MiB")
	}
	flood("first-", func(c, sent int) (int, bool) { return c + sent*connections, c+sent*connections < users })
	var made atomic.Int64
	flood("", func(c, _ int) (int, bool) {
		return c + rand.IntN((users-c+connections-1)/connections)*connections, made.Add(1) <= int64(b.N)
	})
	b.ReportMetric(0, "ns/op")
}

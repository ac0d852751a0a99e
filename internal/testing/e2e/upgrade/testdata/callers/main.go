// Callers calls ledgers until its input ends, checks every answer, and then prints a report.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
)

var (
	gateways = flag.String("gateways", "", "URLs")
	token    = flag.String("token", "", "")
	hot      = flag.Int("hot", 0, "how many of the addresses, from the first, get ten times the calls")
	plain    = flag.Bool("plain", false, "also call by plain HTTP and gRPC, which send nothing twice")

	stopped atomic.Bool
)

// A counter is a key of a ledger that one caller adds to. The replies must be 1, 2, 3 and so on.
type counter struct {
	Address, Key string
	Calls        int
	Longest      time.Duration
	LongestAt    time.Time
	Failure      string

	mu sync.Mutex
}

// A sender makes one call, and reports its outcome now or later.
type sender func(done func(reply []byte, err error))

func (c *counter) run(send sender, pause time.Duration) {
	const window = 8
	open := make(chan struct{}, window)
	for ; !stopped.Load(); time.Sleep(pause) {
		open <- struct{}{}
		c.Calls++
		n, began := c.Calls, time.Now()
		send(func(reply []byte, err error) {
			c.judge(n, began, string(reply), err)
			<-open
		})
	}
	for range window {
		open <- struct{}{}
	}
}

func (c *counter) judge(n int, began time.Time, reply string, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if wait := time.Since(began); wait > c.Longest {
		c.Longest, c.LongestAt = wait, began
	}
	if c.Failure == "" && (err != nil || reply != strconv.Itoa(n)) {
		c.Failure = fmt.Sprintf("call %d, sent at %s, got %q (%v)", n, began.Format(time.StampMilli), reply, err)
	}
}

func bySession(c *client.Client, address, method, body string) sender {
	session := c.NewSession()
	return func(done func([]byte, error)) {
		session.Go(address, method, []byte(body), func(r client.Reply, err error) { done(r.Body, err) })
	}
}

// A balancer passes over a gateway only once that has given notice of a restart, and until it is ready again.
// One that switches to another build gives none, and keeps its callers.
type balancer struct {
	urls     []string
	stopping sync.Map
}

func (b *balancer) watch(url string) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		if response, err := http.Get(url + "/readyz"); err == nil {
			why, _ := io.ReadAll(response.Body)
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				b.stopping.Delete(url)
			} else if strings.Contains(string(why), "stopping") {
				b.stopping.Store(url, true)
			}
		}
	}
}

func (b *balancer) choose(preferred int) string {
	if _, stopping := b.stopping.Load(b.urls[preferred%len(b.urls)]); stopping {
		preferred++
	}
	return b.urls[preferred%len(b.urls)]
}

func byHTTP(gateway func() string, address, key string) sender {
	c := &http.Client{Transport: new(http.Transport)}
	return func(done func([]byte, error)) {
		request, _ := http.NewRequest(http.MethodPost, gateway()+"/v1/call/"+address+"/add", strings.NewReader(key))
		request.Header.Set("Authorization", "Bearer "+*token)
		response, err := c.Do(request)
		if err != nil {
			done(nil, err)
			return
		}
		defer response.Body.Close()
		done(io.ReadAll(response.Body))
	}
}

func byGRPC(gateway func() string, address, key string) sender {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	c := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	return func(done func([]byte, error)) {
		api := apiv1connect.NewGridClient(c, gateway(), connect.WithGRPC())
		request := connect.NewRequest(&apiv1.CallRequest{Address: address, Method: "add", Body: []byte(key)})
		request.Header().Set("Authorization", "Bearer "+*token)
		if response, err := api.Call(context.Background(), request); err != nil {
			done(nil, err)
		} else {
			done(response.Msg.Body, nil)
		}
	}
}

func main() {
	flag.Parse()
	urls, addresses := strings.Split(*gateways, ","), flag.Args()
	c, err := client.Dial(context.Background(), client.Config{Gateways: urls, Token: *token, Timeout: 4 * time.Minute})
	if err != nil {
		log.Fatal(err)
	}
	b := &balancer{urls: urls}
	for i := 0; *plain && i < len(urls); i++ {
		go b.watch(urls[i])
	}
	var counters []*counter
	var all sync.WaitGroup
	for i, address := range addresses {
		pause := 100 * time.Millisecond
		if i < *hot {
			pause /= 10
		}
		senders := map[string]sender{
			"direct":  bySession(c, address, "add", "direct"),
			"relayed": bySession(c, addresses[len(addresses)-1-i], "relay", address+" add relayed"),
		}
		if gateway := func() string { return b.choose(i) }; *plain {
			senders["http"], senders["grpc"] = byHTTP(gateway, address, "http"), byGRPC(gateway, address, "grpc")
		}
		for key, send := range senders {
			counter := &counter{Address: address, Key: key}
			counters = append(counters, counter)
			all.Go(func() { counter.run(send, pause) })
		}
	}
	io.Copy(io.Discard, os.Stdin)
	stopped.Store(true)
	all.Wait()
	json.NewEncoder(os.Stdout).Encode(counters)
}

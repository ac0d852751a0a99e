//go:build slow

package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox/guestbuild"
)

// withdraw has one call of a new session expire at the service "own" for each stamp. Each leaves a mark there, as a forgotten session does,
// unless it is refused.
func withdraw(t *testing.T, pipe io.Writer, in io.Reader, stamps []time.Time) (refused []time.Time) {
	var batch pipeline.Batch
	for i, stamp := range stamps {
		c := callOfOwn(fmt.Sprint(time.Now().UnixNano(), " ", i), 1, nil)
		c.FirstSent, c.Deadline, c.Timeout = uint64(stamp.UnixMilli()), 1, uint64(pipeline.MaxTimeout.Milliseconds())
		c.Tag = uint64(i + 1)
		batch.AddCall(c)
	}
	must(t, batch.Flush(pipe))
	for left := len(stamps); left > 0; {
		frame, err := pipeline.ReadFrame(in)
		must(t, err)
		for r := wire.Read(frame); r.More(); left-- {
			var o pipeline.Outcome
			if o.Read(&r); o.Code == outcome.Overloaded {
				refused = append(refused, stamps[o.Tag-1])
			} else if o.Code != outcome.Expired {
				t.Fatalf("a withdrawn call is answered %v: %s", o.Code, o.Body)
			}
		}
	}
	return refused
}

func TestFreshCallsRunOnceAmongTheStampsThatAServiceHasForgotten(t *testing.T) {
	g := gridtest.Start(t, localgrid.Options{Groups: 2, Replicas: 1, Gateways: 1})
	r := &rig{T: t, grid: g}
	dial := func() *client.Client {
		c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	post := func(method, identity string) (answer, era string) {
		request, _ := http.NewRequest(http.MethodPost, g.Gateways()[0]+"/v1/call/own/"+method, strings.NewReader("1"))
		if request.Header.Set("Authorization", "Bearer "+g.Token()); identity != "" {
			request.Header.Set("Meridian-Call", identity)
		}
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body), response.Header.Get("Meridian-Era")
	}
	stamped := func(at time.Time) string { return fmt.Sprint(time.Now().UnixNano(), "/1/", at.UnixMilli()) }
	fresh := func() string { return stamped(time.Now()) }
	expires := func(identity string) bool {
		answer, _ := post("get", identity)
		return strings.Contains(answer, `"reason":"expired"`)
	}
	restartAll := func(ahead time.Duration) {
		for _, n := range g.Nodes() {
			must(t, errors.Join(n.Stop(), n.SetClock(ahead)))
		}
		for _, n := range g.Nodes() {
			must(t, n.Restart())
		}
		for _, n := range g.Nodes() {
			must(t, n.WaitReady(t.Context()))
		}
	}
	code, err := guestbuild.Dir(t.Context(), "../examples/counter")
	must(t, err)
	_, err = dial().Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "own", Group: new(uint32(0))}},
	}))
	must(t, err)

	restartAll(2 * time.Hour)
	pipe, in := openPipeline(t, g, g.Token())
	var nextHour []time.Time
	for second := range time.Duration(3600) {
		nextHour = append(nextHour, time.Now().Add(second*time.Second))
	}
	for range 110 { // a sixth more than there is room for, so the marks of the first ten minutes go
		for left := nextHour; len(left) > 0; {
			left = withdraw(t, pipe, in, left)
		}
	}
	// They go one by one, and only while the clocks are ahead.
	r.await("five minutes of stamps are forgotten", func() bool { return expires(stamped(nextHour[5*60])) })
	if restartAll(0); !expires(fresh()) {
		t.Fatal("a call with no era is not told expired")
	}

	total := 0
	expectNext := func(how, reply string) {
		t.Helper()
		if total++; reply != fmt.Sprint(total) {
			t.Fatalf("call %d, %s, is answered %s", total, how, reply)
		}
	}
	callInEveryWay := func() {
		answer, _ := post("add", "")
		expectNext("with a lent identity", answer)

		answer, era := post("add", fresh()+"/0")
		if !strings.Contains(answer, `"code":"stale_era"`) {
			t.Fatalf("a call with the era 0 is answered %s", answer)
		}
		request, _ := http.NewRequest(http.MethodPost, g.Gateways()[0]+"/v1/call/own/add", nil)
		request.Header = http.Header{"Authorization": {"Bearer " + g.Token()}, "Meridian-Call": {"era"}, "Connection": {"close"}}
		given, err := http.DefaultClient.Do(request)
		must(t, err)
		given.Body.Close()
		answer, _ = post("add", fresh()+"/"+given.Header.Get("Meridian-Era"))
		expectNext("with an era that was asked for", answer)

		identity := fresh() + "/" + era
		post("add", identity)
		answer, _ = post("add", identity)
		expectNext("sent twice with an era", answer)

		c, id := dial(), &apiv1.CallIdentity{Session: fmt.Sprint(total), Number: 1, FirstSentUnixMs: time.Now().UnixMilli(), Era: new(uint64)}
		fmt.Sscan(era, id.Era)
		response, err := c.Grid().Call(t.Context(), connect.NewRequest(&apiv1.CallRequest{Address: "own", Method: "add", Body: []byte("1"), Identity: id}))
		must(t, err)
		if expectNext("through the API", string(response.Msg.Body)); response.Msg.Era < *id.Era {
			t.Errorf("the era has gone from %d to %d", *id.Era, response.Msg.Era)
		}

		session, replies := c.NewSession(), make([]chan string, 50)
		for i := range replies {
			replies[i] = make(chan string, 1)
			session.Go("own", "add", []byte("1"), func(reply client.Reply, err error) {
				if err != nil {
					reply.Body = []byte(err.Error())
				}
				replies[i] <- string(reply.Body)
			})
		}
		for _, reply := range replies {
			expectNext("from a new Go client", <-reply)
		}
	}
	callInEveryWay()
	api := dial().Grid()
	_, err = api.Order(t.Context(), connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: "own", Group: 1}}}))
	must(t, err)
	r.await("the service has moved", func() bool {
		callInEveryWay()
		where, err := api.Where(t.Context(), connect.NewRequest(&apiv1.WhereRequest{Address: "own"}))
		return err == nil && where.Msg.Group == 1
	})
	callInEveryWay()
	restartAll(0)
	callInEveryWay()
}

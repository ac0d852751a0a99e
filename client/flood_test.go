package client_test

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/slow"
)

var chain uint64 // keeps the compiler from dropping the work

// stepsIn says how many of the service's steps this processor can do in d at best. Each step needs the one before, so the
// service can be no faster. Trials are short enough that some are not interrupted, however busy the machine is just then.
func stepsIn(d time.Duration) int {
	const steps = 50_000
	fastest := waitLimit
	for range 2000 {
		x, began := chain|1, time.Now()
		for range steps {
			x = x*6364136223846793005 + x>>32
		}
		chain, fastest = x, min(fastest, time.Since(began))
	}
	return int(steps * d / fastest)
}

// One session offers 300 calls a second, with a timeout of 5 s, to a service that can do 185 at best. However slow the
// machine is, the service must work only on calls that someone waits for, and the rest must be refused. A machine that is so fast
// that the handler would need over two thirds of its fuel gets shorter calls, and as many more.
func TestAFloodIsRefusedAndLeavesNothingRunning(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	const offered, capacity, seconds, mostSteps = 300, 185, 20, 6_000_000
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3})
	dial := func(timeout time.Duration) *client.Client {
		c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token(), Timeout: timeout})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	patient, hasty := dial(waitLimit), dial(5*time.Second)
	code, err := guestbuild.Dir(t.Context(), "testdata/slow")
	must(t, err)
	_, err = patient.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "slow"}},
	}))
	must(t, err)
	work := func(steps int) (calls int) {
		reply, err := patient.Call(t.Context(), "slow", "unrolled", []byte(strconv.Itoa(steps)))
		if err != nil {
			t.Error(err)
		}
		calls, _ = strconv.Atoi(string(reply.Body))
		return calls
	}
	wanted := stepsIn(time.Second / capacity)
	steps := min(wanted, mostSteps)
	body, rate := []byte(strconv.Itoa(steps)), (offered*wanted+steps-1)/steps
	t.Logf("a call has %d steps, and %d are sent in a second", steps, rate)

	type ending struct {
		reply int
		err   error
	}
	before := work(0)
	endings, session := make([]ending, rate*seconds), hasty.NewSession()
	var pending sync.WaitGroup
	began := time.Now()
	for i := range endings {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		pending.Add(1)
		session.Go("slow", "unrolled", body, func(reply client.Reply, err error) {
			n, _ := strconv.Atoi(string(reply.Body))
			endings[i] = ending{n, err}
			pending.Done()
		})
	}
	pending.Wait()

	var replied, refused [seconds]int
	last, replies, unknown, other := before, 0, 0, 0
	for i, e := range endings {
		switch failure, _ := errors.AsType[*client.Error](e.err); {
		case e.err == nil:
			if e.reply <= last {
				t.Fatalf("call %d ran as number %d, after number %d", i, e.reply, last)
			}
			last, replies = e.reply, replies+1
			replied[i/rate]++
		case failure.Code == "overloaded" && failure.RetryAfter > 0 && strings.Contains(failure.Detail, `"slow"`):
			refused[i/rate]++
		case errors.Is(e.err, client.ErrOutcomeUnknown):
			unknown++
		default:
			other++
		}
	}
	t.Logf("by the second of sending, replied %v and refused %v; %d unknown, %d other", replied, refused, unknown, other)
	after := work(0)
	if ran := after - before - 1; ran < replies || ran > replies+unknown {
		t.Errorf("%d calls ran, of which %d were answered and %d may have run", ran, replies, unknown)
	}
	// A machine that suddenly halves its speed makes some calls late.
	if unknown+other > len(endings)/20 {
		t.Errorf("%d calls were neither answered nor refused as overloaded", unknown+other)
	}
	lateReplies, lateRefusals := 0, 0
	for i := seconds / 2; i < seconds; i++ {
		lateReplies, lateRefusals = lateReplies+replied[i], lateRefusals+refused[i]
	}
	if lateReplies < replies/5 || lateRefusals == 0 {
		t.Errorf("the second half had %d of %d replies, and %d refusals", lateReplies, replies, lateRefusals)
	}

	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, g.Gateways()[0]+"/metrics", nil)
	request.Header.Set("Authorization", "Bearer "+g.Token())
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	for _, line := range []string{"meridian_gateway_calls_held 0\n", `meridian_gateway_calls_total{code="overloaded",kind="refusal"} [1-9]`} {
		if !regexp.MustCompile(line).Match(metrics) {
			t.Errorf("the metrics lack %q", line)
		}
	}
}

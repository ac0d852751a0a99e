package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
)

// An eventsCase is one shape of BenchmarkEvents.
type eventsCase struct {
	replicas, listeners, topics, rate int
	fault                             string // with "moves" the service changes groups five times, and with "kill" its leader dies
}

// BenchmarkEvents publishes at a fixed rate, to listeners that each have a connection to one gateway, and never connect again.
// An event's wait is from when its call was due until a listener has read it. Beside those go calls to a neighbour, through the same gateway.
//
//	go test ./internal/testing/e2e -run - -bench 'Events/7_replicas,_10000_listeners,_1_topics,_20_a_second$' -benchtime 200x
func BenchmarkEvents(b *testing.B) {
	for _, c := range []eventsCase{
		{7, 0, 1, 20, ""}, {7, 1, 1, 20, ""}, {7, 10_000, 1, 20, ""}, {7, 10_000, 1, 20, "moves"}, {7, 10_000, 1, 20, "kill"},
		{7, 10_000, 1, 200, ""}, {7, 10_000, 5000, 10_000, ""}, {7, 10, 1, 20_000, ""},
	} {
		b.Run(strings.TrimSpace(fmt.Sprintf("%d replicas, %d listeners, %d topics, %d a second %s", c.replicas, c.listeners, c.topics, c.rate, c.fault)), func(b *testing.B) {
			if b.N > 1 { // the first run of one is only the framework's trial
				benchmarkEvents(b, c)
			}
		})
	}
}

// A waits counts waits by the tenth of a millisecond, up to 10 s.
type waits [100_000]atomic.Int64

func (w *waits) add(d time.Duration) { w[min(int(d/(100*time.Microsecond)), len(w)-1)].Add(1) }

func (w *waits) report(b *testing.B, what string) {
	var all, below int64
	for i := range w {
		all += w[i].Load()
	}
	names, shares := []string{"p50", "p99", "max"}, []float64{0.5, 0.99, 1}
	for i := range w {
		for below += w[i].Load(); len(names) > 0 && float64(below) >= shares[0]*float64(all); names, shares = names[1:], shares[1:] {
			b.ReportMetric(float64(i+1)/10, what+"-"+names[0]+"-ms")
		}
	}
}

func benchmarkEvents(b *testing.B, c eventsCase) {
	g := gridtest.StartWarm(b, localgrid.Options{Groups: 2, Replicas: c.replicas})
	run := func(words ...string) {
		if out, err := exec.Command(gridtest.Binary(b), append(words, "--dir", g.Dir())...).CombinedOutput(); err != nil {
			b.Errorf("%v: %v\n%s", words, err, out)
		}
	}
	run("deploy", "./testdata/crier", "--class", "room", "--partitions", strconv.Itoa(min(c.topics, 16)), "--group", "0")
	run("deploy", "./testdata/crier", "--address", "neighbour", "--group", "1")
	caller, err := client.Dial(b.Context(), client.Config{Gateways: g.Gateways()[:1], Token: g.Token()})
	if err != nil {
		b.Fatal(err)
	}
	defer caller.Close()
	session := caller.NewSession()

	var eventWaits, callWaits waits
	var joining errgroup.Group
	var open sync.WaitGroup
	joining.SetLimit(200)
	zero, each := time.Now(), max(1, b.N/c.topics)
	for i := range c.listeners {
		joining.Go(func() error {
			stream, err := dialStream(b, g, fmt.Sprint("room@", i%c.topics))
			if err == nil {
				open.Go(func() { checkStream(b, stream, each, zero, &eventWaits) })
			}
			return err
		})
	}
	if err := joining.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(zero).Seconds(), "joining-s")

	cpuOf := func(group grid.GroupID) (cpu time.Duration) {
		for _, n := range g.Group(group) {
			cpu += n.Usage().CPU
		}
		return cpu
	}
	call := func(address, method string, due time.Time, into *waits) {
		open.Add(1)
		session.Go(address, method, fmt.Appendf(nil, "%-100d", due.Sub(zero)), func(_ client.Reply, err error) {
			defer open.Done()
			if err != nil {
				b.Error(err)
			} else if into != nil {
				into.add(time.Since(due))
			}
		})
	}
	reads := func() float64 { // all that the listeners ask of the group, beside one open question for its headlines
		var page strings.Builder
		err := g.Group(grid.Gateways)[0].Fetch(b.Context(), "/metrics", &page)
		_, rest, _ := strings.Cut(page.String(), "\nmeridian_gateway_topic_reads_total ")
		var count float64
		if _, scanErr := fmt.Sscan(rest, &count); err != nil || scanErr != nil {
			b.Error("the gateway's reads: ", err, scanErr)
		}
		return count
	}
	readsFrom := reads()
	began, groupFrom, gatewayFrom := time.Now(), cpuOf(0), cpuOf(grid.Gateways)
	lasts := time.Duration(each*c.topics) * time.Second / time.Duration(c.rate)
	open.Go(func() {
		for due := began; due.Sub(began) < lasts; due = due.Add(7 * time.Millisecond) {
			time.Sleep(time.Until(due))
			call("neighbour", "keys", due, &callWaits)
		}
	})
	open.Go(func() {
		if time.Sleep(lasts / 4); c.fault == "moves" {
			for round := range 5 {
				run("move", "room@0", "--to", strconv.Itoa(1-round%2))
			}
		} else if c.fault == "kill" {
			if leader, err := g.Leader(b.Context(), 0); err != nil || leader.Kill() != nil {
				b.Error("the leader was not killed: ", err)
			}
		}
	})
	for i := range each * c.topics {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(c.rate))
		time.Sleep(time.Until(due))
		call(fmt.Sprint("room@", i%c.topics), "say", due, nil)
	}
	open.Wait()
	b.ReportMetric(float64(cpuOf(0)-groupFrom)/float64(time.Since(began)), "group-cores")
	b.ReportMetric(float64(cpuOf(grid.Gateways)-gatewayFrom)/float64(time.Since(began)), "gateway-cores")
	b.ReportMetric((reads()-readsFrom)/float64(each*c.topics), "reads/event")
	b.ReportMetric(0, "ns/op")
	eventWaits.report(b, "event")
	callWaits.report(b, "neighbour")
}

func dialStream(b *testing.B, g *localgrid.Grid, address string) (*events.Reader, error) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(g.Gateways()[0], "http://"))
	if err != nil {
		return nil, err
	}
	b.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "GET %s%s/news HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", events.Path, address, g.Token())
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("a subscription is refused: %s", response.Status)
	}
	if err != nil {
		return nil, err
	}
	return events.NewReader(response.Body), nil
}

// checkStream wants so many events, in the order in which their calls were due.
func checkStream(b *testing.B, stream *events.Reader, count int, zero time.Time, into *waits) {
	for number, last := 1, int64(-1); number <= count; {
		block, err := stream.Next()
		if err == nil && slices.Contains([]events.Kind{events.Position, events.Other}, block.Kind) {
			continue
		}
		due, _ := strconv.ParseInt(strings.TrimSpace(string(block.Body)), 10, 64)
		if err != nil || block.Kind != events.Published || block.ID != strconv.Itoa(number) || due <= last {
			b.Errorf("event %d is %+v, %v", number, block, err)
			return
		}
		into.add(time.Since(zero) - time.Duration(due))
		number, last = number+1, due
	}
}

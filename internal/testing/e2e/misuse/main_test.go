//go:build slow

package misuse

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/client"
	_ "meridian/internal/cli" // so that go test runs these again when the program has changed
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

// mostResident is the memory at which a node is killed, and its test fails. docs/sizing.md gives a node 4 GiB.
const mostResident = 3 << 30

func TestMain(m *testing.M) { gridtest.Main(m) }

var module = sync.OnceValues(func() ([]byte, error) {
	return guestbuild.Dir(context.Background(), "../hostile/testdata/service")
})

// A site is a grid of two groups. It has the services "calm" on group 0, and "far" on group 1.
type site struct {
	*testing.T
	grid     *localgrid.Grid
	operator *client.Client
	api      apiv1connect.GridClient
	http     *http.Client

	// load ends when the attackers are to stop, or when a node has been killed for its memory.
	load  context.Context
	stop  context.CancelFunc
	loads sync.WaitGroup
}

func open(t *testing.T) *site { return openWith(t, 3) }

func openWith(t *testing.T, replicas int) *site {
	s := &site{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 2, Replicas: replicas})}
	s.http = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true}}
	s.operator = s.dial(s.grid.Token())
	s.api = s.operator.Grid()
	s.deploy(0, "calm")
	s.deploy(1, "far")
	s.load, s.stop = context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(s.spareTheMachine)
	t.Cleanup(func() {
		s.stop()
		s.loads.Wait()
		watcher.Wait()
		s.http.CloseIdleConnections()
	})
	return s
}

// spareTheMachine kills a node that is far beyond its limits, before the system has to choose what to kill.
func (s *site) spareTheMachine() {
	for ; s.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, n := range s.grid.Nodes() {
			if resident := n.Resident(); resident > mostResident {
				s.stop()
				s.Errorf("node %v had taken %d MiB, and was killed (%v)", n.ID, resident>>20, n.Kill())
			}
		}
	}
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) dial(token string) *client.Client {
	c, err := client.Dial(s.Context(), client.Config{Gateways: s.grid.Gateways(), Token: token, Timeout: 20 * time.Second})
	s.must(err)
	s.Cleanup(func() { c.Close() })
	return c
}

func (s *site) issue(r *apiv1.IssueTokenRequest) *apiv1.IssueTokenResponse {
	issued, err := s.api.IssueToken(s.Context(), connect.NewRequest(r))
	s.must(err)
	return issued.Msg
}

func (s *site) token(subject, role string) string {
	return s.issue(&apiv1.IssueTokenRequest{Subject: subject, Role: role}).Secret
}

func (s *site) deploy(group uint32, address string) {
	code, err := module()
	s.must(err)
	_, err = s.api.Deploy(s.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: address, Group: &group}},
	}))
	s.must(err)
}

func (s *site) gateway() *localgrid.Node { return s.grid.Group(grid.Gateways)[0] }

func (s *site) address() string { return strings.TrimPrefix(s.grid.Gateways()[0], "http://") }

func encoded(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return b
}

func zipped(b []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(b)
	w.Close()
	return out.Bytes()
}

// post sends a request with headers given as names and values, and returns its status and the start of its response.
func (s *site) post(ctx context.Context, token, path string, body []byte, headers ...string) (int, string) {
	r, _ := http.NewRequestWithContext(ctx, http.MethodPost, s.grid.Gateways()[0]+path, bytes.NewReader(body))
	r.Header.Set("Authorization", "Bearer "+token)
	r.Header.Set("Content-Type", "application/proto")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := s.http.Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	io.Copy(io.Discard, response.Body)
	return response.StatusCode, string(start)
}

// repeat has some goroutines call f until the load ends.
func (s *site) repeat(goroutines int, f func()) {
	for range goroutines {
		s.loads.Go(func() {
			for s.load.Err() == nil {
				f()
			}
		})
	}
}

// wait returns after some time, or when the load has ended.
func (s *site) wait(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.load.Done():
	}
}

func (s *site) peaks() string {
	var peaks []string
	for _, n := range s.grid.Nodes() {
		peaks = append(peaks, fmt.Sprintf("%v %d", n.ID, n.Usage().PeakRSS>>20))
	}
	return "peak MiB: " + strings.Join(peaks, ", ")
}

func connectRequest[T any](m *T) *connect.Request[T] { return connect.NewRequest(m) }

// deafClient returns a function that makes a call over HTTP/2, and leaves the reply unread until the load ends.
func (s *site) deafClient() func(token, path, body, identity string) (status int) {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	s.Cleanup(transport.CloseIdleConnections)
	return func(token, path, body, identity string) int {
		r, _ := http.NewRequestWithContext(s.load, http.MethodPost, s.grid.Gateways()[0]+path, strings.NewReader(body))
		r.Header = http.Header{"Authorization": {"Bearer " + token}, "Meridian-Call": {identity}}
		response, err := transport.RoundTrip(r)
		if err != nil {
			return 0
		}
		return response.StatusCode
	}
}

//go:build slow

package misuse

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
)

// "A client with a token must not be able to take all of a gateway's memory." The documented share of one token is
// 307 MiB of calls and 256 MiB of unread outcomes. The first two tests are judged by spareTheMachine.

// One call has a reply of 1 MiB. It is resent on 6,000 streams of HTTP/2, whose client reads none of the replies.
func TestRepliesThatAreNotReadOverHTTPAreCharged(t *testing.T) {
	s := open(t)
	deaf := s.deafClient()
	token, identity := s.token("mallory", "call"), fmt.Sprint("s/1/", time.Now().UnixMilli())
	sent := 0
	for ; sent < 6000 && s.load.Err() == nil; sent++ {
		if status := deaf(token, "/v1/call/calm/fetch", fmt.Sprint(grid.MaxBodyBytes), identity); status != 200 {
			t.Log("refused with", status)
			break
		}
	}
	t.Log(sent, "replies were left unread;", s.peaks())
}

// Each request is 2 KB on the wire and 2 MB once it is unpacked. Its client hangs up after 100 ms, so it never has
// more than 16 requests open.
func TestRequestsThatAreAbandonedStayCharged(t *testing.T) {
	s := open(t)
	token := s.token("mallory", "call")
	body := zipped(encoded(&apiv1.WhereRequest{Address: strings.Repeat("a", 2<<20-16)}))
	var sent atomic.Int64
	s.repeat(16, func() {
		ctx, cancel := context.WithTimeout(s.load, 100*time.Millisecond)
		defer cancel()
		s.post(ctx, token, apiv1connect.GridWhereProcedure, body, "Content-Encoding", "gzip")
		sent.Add(1)
	})
	for s.wait(20 * time.Second); sent.Load() < 3000 && s.load.Err() == nil; { // a slow machine sends as much
		s.wait(100 * time.Millisecond)
	}
	t.Logf("%d requests of %d bytes; %s", sent.Load(), len(body), s.peaks())
}

// emptyServices is a Deploy of 15 million services with no address: 30 KB on the wire.
func (s *site) emptyServices() []byte {
	where, err := s.api.Where(s.Context(), connectRequest(&apiv1.WhereRequest{Address: "calm"}))
	s.must(err)
	head := encoded(&apiv1.DeployRequest{Module: &apiv1.Module{Hash: where.Msg.Service.Module}})
	one := encoded(&apiv1.DeployRequest{Services: []*apiv1.NewService{{}}})
	return zipped(append(head, bytes.Repeat(one, 15_000_000)...))
}

func TestADeployOfTooManyServicesIsRefusedBeforeTheLog(t *testing.T) {
	s := open(t)
	body := s.emptyServices()
	began := time.Now()
	status, text := s.post(s.load, s.token("mallory", "deploy"), apiv1connect.GridDeployProcedure, body, "Content-Encoding", "gzip")
	t.Logf("one request of %d bytes: %d %s, after %v; %s", len(body), status, text, time.Since(began), s.peaks())
	for _, n := range s.grid.Group(grid.Registry) {
		if peak := n.Usage().PeakRSS; peak > 512<<20 {
			t.Errorf("replica %v took %d MiB", n.ID, peak>>20)
		}
	}
}

//go:build slow

package misuse

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// lockedOut revokes the attacker's token, and reports if another subject still can't call some seconds later.
func (s *site) lockedOut(attacker *apiv1.IssueTokenResponse) {
	s.revoke(attacker.Token.Id)
	time.Sleep(10 * time.Second)
	token := s.token("alice", "call")
	if status, text := s.post(s.Context(), token, "/v1/call/far/count", nil); status != http.StatusOK {
		s.Fatalf("a call to another service got %d %s", status, text)
	}
	if status, text := s.post(s.Context(), token, "/v1/call/calm/count", nil, "Meridian-Timeout", "10000"); status != http.StatusOK {
		s.Errorf("after the attacker's token was revoked, another subject's call got %d %s", status, text)
	}
}

func TestOneSubjectsSessionsLeaveRoomForAnothers(t *testing.T) {
	s := openWith(t, 1)
	mallory, began := s.issue(&apiv1.IssueTokenRequest{Subject: "mallory", Role: "call"}), time.Now()
	var replies, others atomic.Int64
	s.forge(mallory.Secret, 200_000, func(i int, c *pipeline.Call) { c.Session, c.Timeout = fmt.Append(nil, i), 20_000 }, func(code outcome.Code) {
		if code == outcome.Replied {
			replies.Add(1)
		} else {
			others.Add(1)
		}
	})
	s.await("its calls have ended", func() bool { return replies.Load()+others.Load() == 200_000 })
	t.Logf("it has begun %d sessions within %v", replies.Load(), time.Since(began))
	s.lockedOut(mallory)
}

// Its replies have 1 MiB, and it never says that it has them. A rate would only make that take longer.
func TestOneSubjectsOutcomesLeaveRoomForAnothers(t *testing.T) {
	s := openWith(t, 1)
	mallory := s.issue(&apiv1.IssueTokenRequest{Subject: "mallory", Role: "call"})
	replies := 0
	for status := http.StatusOK; status == http.StatusOK && replies < 140; {
		identity := fmt.Sprint("s/", replies+1, "/", time.Now().UnixMilli())
		status, _ = s.post(t.Context(), mallory.Secret, "/v1/call/calm/fetch", fmt.Append(nil, grid.MaxBodyBytes), "Meridian-Call", identity, "Meridian-Timeout", "3000")
		if status == http.StatusOK {
			replies++
		}
	}
	t.Logf("it has had %d replies", replies)
	var ended atomic.Int64 // of its further calls, which would wait at the head of the gateway's queue
	s.forge(mallory.Secret, 200, func(i int, c *pipeline.Call) { c.Session, c.Timeout = fmt.Append(nil, i), 60_000 }, func(outcome.Code) { ended.Add(1) })
	time.Sleep(time.Second)
	if status, text := s.post(s.Context(), s.token("bob", "call"), "/v1/call/calm/count", nil, "Meridian-Timeout", "10000"); status != http.StatusOK {
		t.Errorf("while %d of the attacker's calls waited, another subject's got %d %s", 200-ended.Load(), status, text)
	}
	s.lockedOut(mallory)
}

// withSection returns a module with a custom section, which gives it this size and a hash of its own.
func withSection(code []byte, size, serial int) []byte {
	content := binary.BigEndian.AppendUint64([]byte{1, 'x'}, uint64(serial))
	content = append(content, make([]byte, max(0, size-len(code)-len(content)-5))...)
	return slices.Concat(code, binary.AppendUvarint([]byte{0}, uint64(len(content))), content)
}

// No service ever uses the attacker's modules.
func TestUnusedModulesDoNotEndAllUpgrades(t *testing.T) {
	s := openWith(t, 1)
	small, err := os.ReadFile("../../../../examples/c-greeter/greeter.wasm")
	s.must(err)
	issued, began := s.issue(&apiv1.IssueTokenRequest{Subject: "mallory", Role: "deploy"}), time.Now()
	mallory, stored := s.dial(issued.Secret).Grid(), 0
	for _, size := range []int{16 << 20, 1 << 20} {
		for err = nil; err == nil && stored < 100; stored++ {
			_, err = mallory.Deploy(t.Context(), connectRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: withSection(small, size, stored)}}))
		}
	}
	t.Logf("%d requests in %v; the last: %v", stored, time.Since(began), err)
	s.revoke(issued.Token.Id)

	code, err := module()
	s.must(err)
	_, err = s.api.Upgrade(t.Context(), connectRequest(&apiv1.UpgradeRequest{Address: "calm", Module: &apiv1.Module{Code: withSection(code, 0, 0)}}))
	if err != nil {
		t.Error("the operator's upgrade:", err)
	}
}

func TestOneTokenCannotUseUpTheGridsAddresses(t *testing.T) {
	s := openWith(t, 1)
	code, err := module()
	s.must(err)
	module := &apiv1.Module{Code: code} // a hash is not enough for another subject
	issued, began := s.issue(&apiv1.IssueTokenRequest{Subject: "mallory", Role: "deploy"}), time.Now()
	mallory, made, requests := s.dial(issued.Secret).Grid(), 0, 0
	for batch := 50_000; batch > 0 && requests < 60; requests++ {
		request := &apiv1.DeployRequest{Module: module}
		for i := range batch {
			request.Services = append(request.Services, &apiv1.NewService{Address: fmt.Sprint(strings.Repeat("a", 120), made+i), Group: new(uint32(0))})
		}
		if _, err = mallory.Deploy(s.load, connectRequest(request)); err == nil {
			made += batch
		} else {
			batch /= 2
		}
	}
	if made == 0 {
		t.Fatal("the attacker has deployed nothing, which shows nothing:", err)
	}
	s.revoke(issued.Token.Id)
	longest, err := s.slowest(10*time.Second, func() error {
		_, err := s.operator.Call(t.Context(), "calm", "count", nil)
		return err
	})
	t.Logf("%d services in %d requests and %v; a neighbour then waits up to %v (%v); %s", made, requests, time.Since(began), longest, err, s.peaks())
	if _, err = s.api.Deploy(t.Context(), connectRequest(&apiv1.DeployRequest{Module: module, Services: []*apiv1.NewService{{Address: "new"}}})); err != nil {
		t.Error("the operator's deploy:", err)
	}
}

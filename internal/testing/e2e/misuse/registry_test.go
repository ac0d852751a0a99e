//go:build slow

package misuse

import (
	"net/http"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/grid"
)

// slowest calls f again and again for some time, and returns its longest run and its first error.
func (s *site) slowest(during time.Duration, f func() error) (longest time.Duration, first error) {
	for began := time.Now(); time.Since(began) < during && s.load.Err() == nil; time.Sleep(10 * time.Millisecond) {
		at := time.Now()
		if err := f(); first == nil {
			first = err
		}
		longest = max(longest, time.Since(at))
	}
	return longest, first
}

// The ids take twice the room in the log that they take in JSON. One of these sizes fits the frame to the leader, and
// not the frames from the leader to its followers.
func TestACommandThatJustFitsAFrameDoesNotStopTheRegistry(t *testing.T) {
	s := open(t)
	for spare := 100; spare > 0; spare -= 10 {
		body := zipped([]byte(`{"ids":[` + strings.Repeat("1e19,", (grid.MaxFrameBytes-spare)/10-1) + `1e19]}`))
		status, text := s.post(s.load, s.grid.Token(), apiv1connect.GridCancelProcedure, body, "Content-Encoding", "gzip", "Content-Type", "application/json")
		if t.Log(spare, "bytes to spare:", status, text); status == http.StatusServiceUnavailable {
			break
		}
	}
	s.await("the registry commits a command", func() bool {
		_, err := s.api.Where(t.Context(), connectRequest(&apiv1.WhereRequest{Address: "calm"}))
		return err == nil
	})
}

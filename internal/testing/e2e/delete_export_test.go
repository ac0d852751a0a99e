package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestADeleteWithAnExportLosesNoConfirmedCall(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy ./examples/counter --address visits")
	var stop atomic.Bool
	var confirmed atomic.Int64
	var caller sync.WaitGroup
	defer caller.Wait()
	defer stop.Store(true)
	caller.Go(func() {
		for !stop.Load() {
			if response, reply := u.post("/v1/call/visits/add", "1"); response.StatusCode == 200 {
				total, _ := strconv.ParseInt(reply, 10, 64)
				confirmed.Store(total)
			}
		}
	})
	u.waitUntil("a call is confirmed", func() bool { return confirmed.Load() > 0 })
	const deletion = "delete visits --export visits.export"
	_, stderr, err := u.try(nil, deletion)
	stop.Store(true)
	if caller.Wait(); err != nil { // as it will, unless the caller has been held up
		if !strings.Contains(stderr, "was not deleted") {
			u.Fatal(stderr)
		}
		u.run(deletion)
	}
	u.fails("call visits get", "deleted")
	u.fails(deletion, "has been deleted")
	u.run("import visits.export --address copy")
	u.prints("call copy get", fmt.Sprint(confirmed.Load()))
}

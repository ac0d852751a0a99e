package localgrid_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

// S5041.
func TestAStartWaitsForTheLastProcessToLetGoOfTheData(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 1})
	check(t, g.Stop())
	data, err := os.Open(g.Group(0)[0].DataDir())
	check(t, err)
	check(t, syscall.Flock(int(data.Fd()), syscall.LOCK_EX))
	defer time.AfterFunc(2*time.Second, func() { data.Close() }).Stop()
	again, err := localgrid.Start(t.Context(), localgrid.Options{Dir: g.Dir(), Binary: gridtest.Binary(t)})
	check(t, err)
	check(t, again.Stop())
}

//go:build slow

package e2e

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
)

// L4015. One client adds 1 to each instance in turn. So at any moment their totals, in that order, step down by 1 at most once.
func TestTheExportOfABusyClassIsOfOneMoment(t *testing.T) {
	t.Parallel()
	const exports = 3
	keys := strings.Split("abcdefgh", "")
	u := newWarmUser(t)
	u.run("up --groups 2 --replicas 3 --port 0 --detach")
	u.run("deploy examples/counter --class account --partitions 16")
	c := u.dialGrid()
	round := func() error {
		for _, key := range keys {
			if _, err := c.Call(u.Context(), "account@"+key, "add", []byte("1")); err != nil {
				return err
			}
		}
		return nil
	}
	u.must(round())

	writing, stop := context.WithCancel(u.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() {
		var err error
		for err == nil && writing.Err() == nil {
			err = round()
		}
		ended <- err
	}()
	for i := range exports {
		u.run("export account %d.export", i)
	}
	stop()
	u.must(<-ended)

	for i := range exports {
		u.run("import %d.export --address copy%[1]d", i)
		var totals []int
		for _, key := range slices.Backward(keys) {
			reply, err := c.Call(u.Context(), fmt.Sprintf("copy%d@%s", i, key), "get", nil)
			u.must(err)
			total, _ := strconv.Atoi(string(reply.Body))
			totals = append(totals, total)
		}
		if totals[0] < 1 || !slices.IsSorted(totals) || totals[len(keys)-1] > totals[0]+1 {
			u.Errorf("the class never had the totals of export %d, from the last instance to the first: %v", i, totals)
		}
	}
}

// P5343.
func TestAClassesExportHoldsUpNoHealthyGroupForASlowOne(t *testing.T) {
	t.Parallel()
	const flush = 2 * time.Second // the slow group stands still for at least three
	u := newWarmUser(t)
	u.run("up --groups 2 --replicas 3 --port 0 --detach")
	u.run("deploy examples/counter --class account --partitions 4")
	healthy := "account@a"
	for decoded[place](u, "where %s", healthy).Group != 0 {
		healthy += "a"
	}
	u.prints("call "+healthy+" add 1", "1")
	c := u.dialGrid()
	u.onEachReplica(1, func(n *localgrid.Node) error { return n.DelayFlushes(flush) })

	ended := make(chan error, 1)
	go func() {
		_, text, err := u.try(nil, "export account account.export")
		if err != nil {
			err = fmt.Errorf("%w: %s", err, text)
		}
		ended <- err
	}()
	var longest time.Duration
	for len(ended) == 0 {
		began := time.Now()
		_, err := c.Call(u.Context(), healthy, "add", []byte("1"))
		u.must(err)
		longest = max(longest, time.Since(began))
		time.Sleep(10 * time.Millisecond)
	}
	if err := <-ended; err != nil || longest > 5*flush/2 {
		u.Errorf("a call on the healthy group waited %v, and the export ended with: %v", longest, err)
	}
}

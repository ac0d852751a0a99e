package bench

import (
	"reflect"
	"testing"
	"time"

	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

func TestTheSampleOfUsualWaitsDoesNotFavourQuickCalls(t *testing.T) {
	var u usualBursts
	offer := func(due, wait time.Duration) {
		f := &history.Flight{}
		f.Due, f.Calls = due, make([]workload.Call, 1)
		u.offer(f, wait, 0, time.Minute)
	}
	offer(time.Second, time.Millisecond) // long before the end
	offer(time.Minute-2*time.Millisecond, time.Millisecond)
	offer(time.Minute-3*time.Millisecond, time.Second)
	offer(time.Minute-time.Millisecond, 2*time.Second)
	if u[0].wait != time.Second || u[1].callees != nil {
		t.Fatalf("the sample begins with %+v", u[:2])
	}
}

func TestUsualWaitsAreAveragedOverNodesAndGroups(t *testing.T) {
	driven := [][]string{{"b"}}
	got := usualWaits([]*SlowCall{
		{Wait: 10, Onward: driven, Shares: []Share{{"stream", "0/1", "on its way to group 1", 4}, {"flush", "0/2", "", 6}}},
		{Wait: 20, Onward: driven, Shares: []Share{{"stream", "1/1", "on its way to group 0", 20}}},
		{Wait: 3, Shares: []Share{{"flush", "0/2", "", 3}}},
	})
	want := []UsualWait{
		{true, 2, 15, []Share{{"stream", "", "on its way to a group", 12}, {"flush", "", "", 3}}},
		{false, 1, 3, []Share{{"flush", "", "", 3}}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

package landscape

import (
	"fmt"
	"testing"

	"meridian/internal/gateway/balance"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

func TestAnIdleLogIsNotBelievedToBeBetterThanABusyOne(t *testing.T) {
	g := balance.Grid{{Log: balance.Space{Used: 90, Size: 100}}, {Log: balance.Space{Used: 1, Size: 9000}}, {}, {Log: balance.Space{Used: 80, Size: 9000}}, {Log: balance.Space{Size: 50}}}
	doubtIdleLogs(g)
	if got := fmt.Sprint(g[0].Log, g[1].Log, g[2].Log, g[3].Log, g[4].Log); got != "{90 100} {1 100} {0 100} {80 320} {0 50}" {
		t.Errorf("got %s", got)
	}
}

func TestOnlyAHigherPriceUnderFullLoadProvesAForecastWrong(t *testing.T) {
	for _, c := range []struct {
		name                  string
		group, service, price float64
		want                  string
	}{
		{"weak machines", 1, 0.9, 6, "3 true"},
		{"a surge", 1, 0.9, 2.2, "1 false"},
		{"a group with time to spare", 0.6, 0.5, 6, "1 false"},
		{"a group that others overload", 1, 0.1, 6, "1 false"},
	} {
		land := &Landscape{Survey: &request.Survey{Trials: []*request.Trial{{Service: 7, Price: 2}}}}
		load := &control.Load{Busy: c.group, Top: []*control.ServiceLoad{{Service: 7, Busy: c.service, Price: c.price}, {Service: 8, Busy: c.group - c.service, Price: 9}}}
		slowness, mistaken := land.judgeSpeed(1, load)
		if got := fmt.Sprintf("%.3g %v", slowness, mistaken); got != c.want {
			t.Errorf("with %s it finds %s, want %s", c.name, got, c.want)
		}
	}
}

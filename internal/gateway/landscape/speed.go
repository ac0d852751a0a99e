package landscape

import (
	"cmp"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

// No count of cores says how fast a group is, and handlers differ too much for fuel to say it. But a service that has moved runs the
// same handlers on two groups. So each of the autopilot's orders carries its forecast of what a service's fuel will cost, and while that
// service rests, each reading of its new group compares the result. More calls don't change that price, so a surge is no mistake.

const (
	// wrongBy is how many times its forecast a price must be to prove that wrong. A shared machine's prices vary by less.
	wrongBy = 1.5
	// telling is the share of a group's load that the services on trial must have.
	telling = 0.25
	// maxSlowness bounds the harm of a wrong measure.
	maxSlowness = 16
)

// judgeSpeed returns a group's slowness, and whether this reading has shown the last forecasts for it to be wrong.
func (land *Landscape) judgeSpeed(group uint32, load *control.Load) (slowness float64, mistaken bool) {
	slowness = 1
	if i := slices.IndexFunc(land.Survey.Slow, func(s *request.Slowness) bool { return s.Group == group }); i >= 0 {
		slowness = land.Survey.Slow[i].Factor
	}
	// With little load an entry holds few calls, and each bears more of its cost.
	if len(land.Survey.Trials) == 0 || load.Busy < saturatedFrom {
		return slowness, false
	}
	var result, onUsualMachines float64
	for _, s := range load.Top {
		if price := land.trialPrice(s.Service); price > 0 && s.Price > 0 {
			result, onUsualMachines = result+s.Busy, onUsualMachines+s.Busy*price/s.Price
		}
	}
	if result < telling*load.Busy || result < wrongBy*onUsualMachines {
		return slowness, false
	}
	slowness = min(result/onUsualMachines, maxSlowness)
	land.Mistaken = append(land.Mistaken, &request.Slowness{Group: group, Factor: slowness})
	return slowness, true
}

// saturatedFrom is the load from which a group's prices are as low as they get.
const saturatedFrom = 0.9

// trialPrice returns 0 for a service that is not on trial.
func (land *Landscape) trialPrice(service uint32) float64 {
	trials := land.Survey.Trials
	if i, found := slices.BinarySearchFunc(trials, service, func(t *request.Trial, id uint32) int { return cmp.Compare(t.Service, id) }); found {
		return trials[i].Price
	}
	return 0
}

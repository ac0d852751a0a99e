package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

// Refusing calls is how an overloaded group keeps its waits short, so it is no problem and changes no condition. But whoever
// sees refusals must be able to find their cause. They are reported at the group of the service whose limit was reached,
// wherever the calls were turned away.

// maxRefusedNamed is how many of a group's services its status names.
const maxRefusedNamed = 3

var refusedBecause = map[string]string{
	causeName(control.Refused_GATEWAY):  "this gateway has more calls for it than it can take in time",
	causeName(control.Refused_BUSY):     "its group has no room for its clients' calls",
	causeName(control.Refused_BACKLOG):  "it has too many calls waiting, so other services may not send more",
	causeName(control.Refused_SHED):     "it is over its share of memory for waiting messages, and the disks are full",
	causeName(control.Refused_DEADLINE): "its calls wait beyond their deadlines",
	causeName(control.Refused_NO_ROOM):  "there is no room for its own calls, deferred replies or timers",
}

func causeName(c control.Refused_Cause) string { return strings.ToLower(c.String()) }

// Causes lists the keys that Refusals.ByCause may have.
func Causes() []string { return slices.Sorted(maps.Keys(refusedBecause)) }

// ByService adds up what groups and gateways have refused. The empty address has that of the services which they didn't name.
func ByService(refused []*control.Refused) map[string]*apiv1.Refusals {
	sums := map[string]*apiv1.Refusals{}
	for _, r := range refused {
		sums[r.Address] = add(sums[r.Address], r)
	}
	return sums
}

func add(sum *apiv1.Refusals, r *control.Refused) *apiv1.Refusals {
	if sum == nil {
		sum = &apiv1.Refusals{ByCause: map[string]float64{}}
	}
	sum.PerSecond += r.PerSecond
	sum.ByCause[causeName(r.Cause)] += r.PerSecond
	return sum
}

func (v *view) addRefusals(status *apiv1.StatusResponse) {
	byOwner := map[uint32][]*control.Refused{}
	for _, g := range v.groups {
		for _, r := range slices.Concat(g.Load.GetRefused(), g.AtGateway) {
			byOwner[r.Owner] = append(byOwner[r.Owner], r)
		}
	}
	for _, g := range status.Groups {
		for _, r := range byOwner[g.Group] {
			if g.Load != nil {
				g.Load.Refused = add(g.Load.Refused, r)
			}
		}
		g.Refusing = describeRefusals(ByService(byOwner[g.Group]))
	}
	mostFirst := func(a, b *apiv1.GroupStatus) int {
		return cmp.Compare(b.Load.GetRefused().GetPerSecond(), a.Load.GetRefused().GetPerSecond())
	}
	for _, g := range slices.SortedStableFunc(slices.Values(status.Groups), mostFirst) {
		for _, line := range g.Refusing {
			status.Refusing = append(status.Refusing, nameOf(g.Group)+": "+line)
		}
	}
}

func describeRefusals(services map[string]*apiv1.Refusals) (lines []string) {
	rest := 0.0
	for _, address := range largestFirst(services, (*apiv1.Refusals).GetPerSecond) {
		r := services[address]
		if address == "" || len(lines) == maxRefusedNamed {
			rest += r.PerSecond
			continue
		}
		cause, mostly := largestFirst(r.ByCause, func(n float64) float64 { return n })[0], ""
		if len(r.ByCause) > 1 {
			mostly = "mostly "
		}
		lines = append(lines, fmt.Sprintf("%s is refused %.0f calls/s, %sbecause %s", address, max(1, r.PerSecond), mostly, refusedBecause[cause]))
	}
	if rest > 0 {
		lines = append(lines, fmt.Sprintf(`other services are refused %.0f calls/s: see "meridian top --by refused"`, max(1, rest)))
	}
	return lines
}

func largestFirst[V any](values map[string]V, size func(V) float64) []string {
	return slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		return cmp.Or(cmp.Compare(size(values[b]), size(values[a])), cmp.Compare(a, b))
	})
}

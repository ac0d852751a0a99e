package registry

import (
	"slices"
	"testing"
)

// S532: no entry renews a group's word while the registry is down.
func TestAGroupsWordOnItsCallersOutlastsAnOutageOfTheRegistry(t *testing.T) {
	begins := func(outage bool) int {
		h := newHarness(t, false)
		h.found(2, 100)
		h.runWaves(shape(1, func(uint32) (uint32, uint32) { return 1, 1 }))
		must(0, h.do(orderOf(shape(1, func(uint32) (uint32, uint32) { return 3, 1 })), nil))(t)
		h.apply(h.slice(nil, 0, begun(2, 2<<20)))
		if outage {
			h.now = h.now.Add(2 * defaults.Registry.SilentAfter.Get())
		}
		h.acknowledge()
		h.told = nil
		must(0, h.do(orderOf(shape(30, func(i uint32) (uint32, uint32) { return 2*i + 5, 1 })), nil))(t)
		return len(slices.DeleteFunc(h.told, func(m told) bool { return m.GetBegin() == nil }))
	}
	const slowStart = 2
	if usual, after := begins(false), begins(true); after < usual || usual <= slowStart {
		t.Errorf("%d moves began after an outage, and %d with none", after, usual)
	}
}

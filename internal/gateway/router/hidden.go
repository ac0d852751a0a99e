package router

import (
	"strings"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A service that has never been open can't have had a stranger's call. So that call waits at the service's decoy: an address that no
// service can have, and that is looked up in place of the true one. It then meets the very lookups, limits and timeouts of a call to
// an unused address, whatever is down. A lookup that shows the service to have been opened gives it the decoy's calls.

// No call can name a decoy, since an address must be text.
const decoySuffix = "\xff"

// trueAddress returns the address that a lookup asks for.
func trueAddress(address string) (_ string, decoy bool) {
	if class, waits := cutClass(address); waits {
		return grid.PartitionAddress(class, 0), false
	}
	return strings.CutSuffix(address, decoySuffix)
}

func (g *gate) hidesFrom(c grid.Caller) bool { return !g.admits(c) && g.access.NeverOpened() }

// unhide takes a row that has been found for a decoy, or for the calls that wait for a class.
func (t *tracker) unhide(decoy *service, row *control.Row) {
	if s := t.resolver.byAddress[row.Address]; s != nil {
		s.access = row.Access
	}
	for decoy.calls.first != nil {
		for _, w := range t.withdraw(decoy.calls.first) {
			t.accept(&w.call, w.done)
		}
	}
}

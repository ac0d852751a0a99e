package replica

import (
	"errors"
	"slices"

	"meridian/internal/host"
	"meridian/internal/store"
)

// A miss in the cache costs more than the rest of a call, and a service that has just moved in would miss
// on nearly every key. So the pages of its copy also go into whatever room the cache has free.

var errNoRoom = errors.New("the cache is full")

// warm may be called from any lane. Pages come at the pace of the copy, so entries get in between them.
func (a *applier) warm(c host.Copy, pairs []byte) {
	a.lane.Do(func() {
		// Once the machine has begun on the copy, a page may be out of date.
		if a.pressed || !slices.ContainsFunc(a.chores.Copies, func(wanted host.Copy) bool { return wanted.Move == c.Move }) {
			return
		}
		_ = store.EachPair(pairs, func(key, value []byte) error {
			if !a.r.store.Warm(c.Space, key, value) {
				return errNoRoom
			}
			return nil
		})
	})
}

package replica

import "meridian/internal/x"

import (
	"slices"
	"time"
)

// sendDirty sends a round of frames, to the groups for which slices wait, as soon as it may: see pacing.Rounds.
func (c *streamSender) sendDirty() {
	now := c.r.world.Elapsed()
	if len(c.dirty) > 0 && !c.r.limits.MinPause.Reached(c.rounds.Wait(now)) {
		c.sendRound(now)
	}
	if len(c.dirty) == 0 || c.sendTimer {
		return
	}
	c.sendTimer = true
	c.r.control.After(max(c.rounds.Wait(now), c.r.limits.MinPause.Get()), func() {
		if c.sendTimer = false; c.r.leader == c.l {
			c.sendDirty()
			c.r.settle()
		}
	})
}

// sendRound divides the pause among the carriers. If most frames are carried, the others go no more often than all would
// without carriers, since their receiver may have none at all.
func (c *streamSender) sendRound(now time.Duration) {
	peers, carried, each := len(c.dirty), 0, x.Now().FramePause
	for _, k := range c.dirty {
		if len(c.roster) > 0 && c.carries(k, now) {
			carried++
		}
	}
	c.noteRound(now, peers)
	c.dirty = slices.DeleteFunc(c.dirty, func(k *link) bool {
		if !c.carries(k, now) {
			if now < k.restsUntil {
				return false
			} else if 2*carried > peers {
				k.restsUntil = now + time.Duration(peers)*each
			}
		}
		k.dirty = false
		c.send(k)
		return true
	})
	c.r.sendBundles(&c.r.carried.outward)
	if direct := peers - len(c.dirty) - carried; direct+carried > 0 {
		c.rounds.Begin(now, time.Duration(direct)*each+time.Duration(carried)*each/time.Duration(max(len(c.roster), 1)))
	}
}

package handover

import "time"

// maxLosses bounds a rest at 64 times the shortest.
const maxLosses = 6

// A Preference says when a replica in the operator's preferred zone asks for the lead. Other rules may take the lead
// away again, for reasons that it can't see. So each time that it loses the lead it rests twice as long, unless it
// had led for longer than the longest rest.
type Preference struct {
	leading bool
	since   time.Duration // when it last began to lead or to rest
	losses  int
}

// Step takes the replica's state, and reports whether it should lead. One that has just become able rests first too.
func (p *Preference) Step(now time.Duration, leading, able bool, rest time.Duration) bool {
	if p.leading && !leading {
		if p.losses = min(p.losses+1, maxLosses); now-p.since > rest<<maxLosses {
			p.losses = 1
		}
	}
	if p.leading != leading || !able {
		p.leading, p.since = leading, now
	}
	return leading || now-p.since >= rest<<p.losses
}

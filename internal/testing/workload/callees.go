package workload

// callees chooses whom the callers of one class call in another.
//
// A callee is drawn by its rank, from the services that started on another group than the caller did,
// if the class has any. A caller with a limit on its peers makes such draws once, until it has that many
// distinct ones, and keeps the repeats. Choosing evenly from that list leaves the skew as it was asked
// for, where choosing evenly among the distinct peers would flatten it.
type callees struct {
	services  []Service
	from, to  span // from is Client alone for traffic from outside
	ranks     zipf
	instances *population // of the callees, or nil. Then those are what is drawn, wherever they are
	onGroup   []int       // how many of the callees started on each group
	peers     [][]int32   // by caller; nil where any callee will do
}

// maxDraws bounds the search for one callee, which a steep skew can make endless.
const maxDraws = 64

func (p *Plan) newCallees(from, to span, t *Traffic, r random) *callees {
	c := &callees{services: p.Services, from: from, to: to, ranks: newZipf(to.count, t.Skew)}
	if c.instances = p.populations[t.To]; c.instances != nil {
		c.ranks = newZipf(len(c.instances.partition), t.Skew)
	}
	c.onGroup = make([]int, p.Grid.Groups)
	for _, s := range p.Services[to.first:][:to.count] {
		c.onGroup[s.Group]++
	}
	c.peers = make([][]int32, from.count)
	for i := range c.peers {
		if caller := from.first + i; t.Peers > 0 && t.Peers < c.choices(caller) {
			c.peers[i] = c.drawPeers(caller, t.Peers, &r)
		}
	}
	return c
}

// shunned returns the group that a caller doesn't call, or -1.
func (c *callees) shunned(caller int) int {
	if caller == Client || c.instances != nil || c.onGroup[c.services[caller].Group] == c.to.count {
		return -1
	}
	return c.services[caller].Group
}

func (c *callees) choices(caller int) int {
	if g := c.shunned(caller); g >= 0 {
		return c.to.count - c.onGroup[g]
	}
	return c.to.count
}

func (c *callees) drawPeers(caller, peers int, r *random) []int32 {
	var list []int32
	seen := make(map[int]bool, peers)
	for len(seen) < peers {
		callee := c.drawAny(caller, r)
		for seen[callee] && len(list) >= maxDraws*peers {
			callee = c.next(callee, c.shunned(caller))
		}
		seen[callee] = true
		list = append(list, int32(callee))
	}
	return list
}

func (c *callees) draw(caller int, r *random) (callee int, instance int32) {
	if c.instances != nil {
		return c.instances.place(c.ranks.draw(r))
	}
	if peers := c.peers[caller-c.from.first]; peers != nil {
		return int(peers[r.below(len(peers))]), 0
	}
	return c.drawAny(caller, r), 0
}

func (c *callees) drawAny(caller int, r *random) (callee int) {
	shunned := c.shunned(caller)
	for range maxDraws {
		if callee = c.to.first + c.ranks.draw(r); c.services[callee].Group != shunned {
			return callee
		}
	}
	return c.next(callee, shunned)
}

// next returns the callee of the next rank that is not on the shunned group.
func (c *callees) next(callee, shunned int) int {
	for {
		callee = c.to.first + (callee-c.to.first+1)%c.to.count
		if c.services[callee].Group != shunned {
			return callee
		}
	}
}

// spread takes the rate at which each caller calls, and returns that at which each callee is called.
func (c *callees) spread(made []float64) []float64 {
	got := make([]float64, c.to.count)
	shunning := make([]float64, 1+len(c.onGroup)) // the rate of callers without peers, by 1 + shunned group
	for i, rate := range made {
		for _, callee := range c.peers[i] {
			got[int(callee)-c.to.first] += rate / float64(len(c.peers[i]))
		}
		if c.peers[i] == nil {
			shunning[1+c.shunned(c.from.first+i)] += rate
		}
	}
	weights := make([]float64, c.to.count)
	for rank := range c.ranks.n {
		if c.instances != nil {
			weights[c.instances.partition[rank]] += c.ranks.weight(rank)
		} else {
			weights[rank] = c.ranks.weight(rank)
		}
	}
	for g, rate := range shunning {
		if rate > 0 {
			c.share(got, weights, rate, g-1)
		}
	}
	return got
}

// share adds rate to got, divided by weight among the callees that are not on the shunned group.
func (c *callees) share(got, weights []float64, rate float64, shunned int) {
	services, total := c.services[c.to.first:], 0.0
	for rank, w := range weights {
		if services[rank].Group != shunned {
			total += w
		}
	}
	for rank, w := range weights {
		if services[rank].Group != shunned {
			got[rank] += rate * w / total
		}
	}
}

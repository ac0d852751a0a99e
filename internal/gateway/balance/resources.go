package balance

// A Resource is something that a group can run out of.
type Resource int

// The first two are rates, of which a group can be offered more than it has. The others are space.
const (
	CPU Resource = iota
	Log
	Disk
	Memory
	Code // the budget for modules
	resources
)

func (r Resource) isRate() bool { return r <= Log }

func (r Resource) String() string {
	return [resources]string{"CPU time", "bandwidth for its log", "disk space", "memory", "room for modules"}[r]
}

// A Space is how much a group uses of a resource, and how much it has. The zero value has room for anything.
type Space struct{ Used, Size int64 }

func (s Space) share(amount int64) float64 {
	if s.Size == 0 {
		return 0
	}
	return float64(amount) / float64(s.Size)
}

// Level returns the share of a resource that a group uses.
func (g *Group) Level(r Resource) float64 {
	switch r {
	case CPU:
		return g.Busy
	case Log:
		return g.Log.share(g.Log.Used)
	case Disk:
		return g.Disk.share(g.Disk.Used)
	case Memory:
		return g.Memory.share(g.Memory.Used)
	}
	return g.Modules.level()
}

// Load is the level of the rate that is nearer to running out.
func (g *Group) Load() float64 { return max(g.Busy, g.Level(Log)) }

// capacity is for comparing the groups' rates.
func (g *Group) capacity(r Resource) float64 {
	if r == CPU {
		return 1 / g.slowness()
	}
	return float64(g.Log.Size)
}

// takes returns the share of a group's resource that a service has there, or would have.
func (g *Group) takes(s *Service, r Resource) float64 {
	switch r {
	case CPU:
		return s.Busy * g.slowness()
	case Log:
		return g.Log.share(s.Log)
	case Disk:
		return g.Disk.share(s.bytesTo(g.ID))
	case Memory:
		return g.Memory.share(s.Memory)
	}
	return Space{Size: g.Modules.Budget}.share(s.Module.Bytes)
}

// DefaultHot leaves a group room for bursts, and for the work of giving services away.
const DefaultHot = 0.75

// marks are levels of one resource. A group above hot is brought down to cooled, and no group is filled beyond filled. Both are well
// below hot, so what a plan has done is no cause for another, even if the loads were somewhat off. That keeps services from going back and forth.
type marks struct{ hot, cooled, filled float64 }

func marksOf(r Resource, hot float64) marks {
	switch {
	case r.isRate():
		return marks{hot, hot * 2 / 3, hot * 0.9}
	case r == Code: // modules don't grow
		return marks{1, 1, 1}
	}
	return marks{0.9, 0.8, 0.8}
}

// saturated is the level of a rate from which queues grow without end, which is worse than any heat.
const saturated = 0.95

// pressure is above 1 if a group needs relief for a resource.
func (g *Group) pressure(r Resource, hot float64) float64 { return g.Level(r) / marksOf(r, hot).hot }

// Short reports whether a group lacks disk space, or memory for its records or its modules.
func (g *Group) Short() bool { return g.shortOf(Disk) || g.shortOf(Memory) || g.shortOf(Code) }

func (g *Group) shortOf(r Resource) bool { return g.pressure(r, DefaultHot) > 1 }

// ceilings are the levels to which a destination may be filled.
type ceilings [resources]float64

func filledMarks(hot float64) (c ceilings) {
	for r := range resources {
		c[r] = marksOf(r, hot).filled
	}
	return c
}

func (c ceilings) with(r Resource, level float64) ceilings {
	c[r] = level
	return c
}

// noRate is so little of a rate that even a hot group can take thousands of such services.
const noRate = 1e-6

// fits reports whether a group would stay under the ceilings with a service, in all that the service adds to.
func (g *Group) fits(s *Service, c *ceilings) bool {
	for r := range Code {
		more := g.takes(s, r)
		adds := more > noRate || more > 0 && !r.isRate()
		if adds && g.Level(r)+more > c[r] {
			return false
		}
	}
	return g.holds(s) && g.Modules.fit(s.Module)
}

// holds reports whether a service's move would find any room on the group's disks. Even one that stores nothing has records.
func (g *Group) holds(s *Service) bool {
	return g.Disk.Size == 0 || s.readyOn(g.ID) || g.Disk.Used+max(s.Bytes, 1) < g.Disk.Size
}

// add counts a service that arrives or, if n is -1, one that leaves.
func (g *Group) add(s *Service, n int64) {
	g.Busy += float64(n) * g.takes(s, CPU)
	g.Log.Used += n * s.Log
	g.Disk.Used += n * s.bytesTo(g.ID)
	g.Memory.Used += n * s.Memory
	g.Count, g.Bytes = g.Count+int(n), g.Bytes+n*s.Bytes
	if n > 0 {
		g.Modules.add(s.Module)
	} else {
		g.Modules.remove(s.Module)
	}
}

package balance

// A Seat is where one replica runs.
type Seat struct {
	Zone, Machine string
	Able          bool // it could lead at once
}

// A Team is one group's replicas.
type Team struct {
	Group  uint32
	Seats  []Seat
	Leader int
	Fixed  bool // its leader counts, but stays
}

// A HandOver gives a group another leader.
type HandOver struct {
	Group uint32
	To    int
}

// SpreadLeaders plans up to most hand-overs, one at most for each group. A leader works harder than a follower, and the loss of a
// zone or a machine stops all groups that it leads until they have elected others.
//
// Each lowers the sum of the squares of the zones' and the machines' numbers of leaders, so they come to an end.
func SpreadLeaders(teams []Team, most int) (plan []HandOver) {
	zones, machines := tally{}, tally{}
	for _, t := range teams {
		zones[t.Seats[t.Leader].Zone]++
		machines[t.Seats[t.Leader].Machine]++
	}
	handed := make([]bool, len(teams))
	for len(plan) < most {
		var team, seat, best int
		for i, t := range teams {
			from := t.Seats[t.Leader]
			for j, to := range t.Seats {
				gain := zones.gain(from.Zone, to.Zone) + machines.gain(from.Machine, to.Machine)
				if gain > best && to.Able && !t.Fixed && !handed[i] {
					team, seat, best = i, j, gain
				}
			}
		}
		if best == 0 {
			break
		}
		t := teams[team]
		zones.shift(t.Seats[t.Leader].Zone, t.Seats[seat].Zone)
		machines.shift(t.Seats[t.Leader].Machine, t.Seats[seat].Machine)
		plan, handed[team] = append(plan, HandOver{t.Group, seat}), true
	}
	return plan
}

// A tally counts leaders.
type tally map[string]int

// gain is half of what a leader's shift would take off the sum of the squares.
func (t tally) gain(from, to string) int {
	if from == to {
		return 0
	}
	return t[from] - t[to] - 1
}

func (t tally) shift(from, to string) {
	t[from]--
	t[to]++
}

package instances

import (
	"cmp"
	"slices"

	"meridian/internal/protocol/grid"
)

// TakeTurns reorders a partition's waiting messages, so that its instances take turns. Each instance's calls keep their order. So
// do all messages from one service or partition, since the order of calls is kept between those. Nothing passes a migration.
func TakeTurns(messages [][]byte) {
	type waiting struct {
		message []byte
		turn    int
	}
	var all []waiting
	byInstance, bySender := map[string]int{}, map[grid.ServiceID]int{}
	for _, message := range messages {
		var c grid.ClientCall
		var m grid.Message
		if c.Decode(message) == nil {
			m.Instance = c.Instance
		} else if m.Decode(message) != nil || m.Kind == grid.KindMigrate {
			break
		}
		turn := bySender[m.From]
		if len(m.Instance) > 0 {
			turn = max(turn, byInstance[string(m.Instance)])
			byInstance[string(m.Instance)] = turn + 1
		}
		if m.From != 0 {
			bySender[m.From] = turn
		}
		all = append(all, waiting{message, turn})
	}
	slices.SortStableFunc(all, func(a, b waiting) int { return cmp.Compare(a.turn, b.turn) })
	for i := range all {
		messages[i] = all[i].message
	}
}

package host
import "meridian/internal/statemachine/host/fifo"
func (w *shard) gather(q *fifo.Queue[*service]) {
	var all [128]*service
	var ids [128]uint64
	n := min(q.Len(), len(all))
	for i := range n { all[i] = *q.At(i); ids[i] = moduleID(all[i].module) }
	at := 0
	for i := range n {
		if all[i]==nil {continue}
		for j := i; j < n; j++ {
			if ids[j]==ids[i] { *q.At(at), all[j] = all[j], nil; at++ }
		}
	}
}

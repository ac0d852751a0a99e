package host
import ("meridian/internal/statemachine/host/fifo";"os";"fmt";"time")
var xs struct{e,r,b,l int; s int64; at time.Time}
func (h *Host) xstat(b bool){ xs.e++; if b {xs.b++}; if time.Since(xs.at)>time.Second { if h.meters.steps-xs.s>20000 {f,_:=os.OpenFile(os.Getenv("XF"),os.O_APPEND|os.O_CREATE|os.O_WRONLY,0o600); fmt.Fprintln(f,xs.e,xs.r,xs.b,xs.l,h.meters.steps-xs.s); f.Close()}; xs.e,xs.r,xs.b,xs.l,xs.s,xs.at=0,0,0,0,h.meters.steps,time.Now()}}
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

package host
import ("os";"fmt";"strings";"strconv";"slices";"meridian/internal/sandbox")
func (t *traffic) xs() {
	xs := strings.Split(os.Getenv("XS"), ",")
	sandbox.X,_=strconv.Atoi(xs[0])
if len(xs)<2 || t.b.N==1 {return}
	res := make([][]float64,len(xs)); rel := make([][]float64,len(xs))
	for r := range 100 { for i,x := range xs {
		sandbox.X,_ = strconv.Atoi(x)
		t.applying=0
		n := t.run(5000)
		res[i]=append(res[i],float64(t.applying)/float64(n)); rel[i]=append(rel[i],res[i][r]/res[0][r])
	}}
	for i,x := range xs { slices.Sort(res[i]); slices.Sort(rel[i]); fmt.Printf("X=%s %.0f %.0f rel %.3f\n",x,res[i][3],res[i][50],rel[i][50]) }
}

package sandbox
import "fmt"
func fmtp(v any){fmt.Printf("%x\n",v)}

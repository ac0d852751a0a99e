package localgrid

import "testing"

func TestPortsAvoidThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string]portRange{
		"32768\t60999\n": {16384, 32767},
		"16384\t32767\n": {32768, 65535},
		"1024\t9999\n":   {16384, 65535},
		"1024\t65535\n":  {16384, 32767}, // none is safe
		"":               {16384, 32767},
	} {
		if got := portsOutside(outgoing); got != want {
			t.Errorf("beside %q the ports are %v, want %v", outgoing, got, want)
		}
	}
}

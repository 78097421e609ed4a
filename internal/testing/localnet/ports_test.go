package localnet

import "testing"

func FuzzPortRange(f *testing.F) {
	f.Add("26000-26999")
	f.Add("0-65536")
	f.Fuzz(func(t *testing.T, text string) {
		var ports PortRange
		if ports.UnmarshalText([]byte(text)) == nil && (ports.First < 1 || ports.First > ports.Last || ports.Last > 65535) {
			t.Fatalf("%q gives the invalid range %+v", text, ports)
		}
	})
}

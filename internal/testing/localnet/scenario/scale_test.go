package scenario

import "testing"

func TestScaleDividesTheModelAndEveryRate(t *testing.T) {
	const text = "model = {parameters = 80000}\nlink = [{upload_mbit = 40, download_mbit = 800}]\nhost = [{nodes = '1', capacity_mbit = 400}]"
	s, err := Parse([]byte(text), Overrides{Scale: new(8)})
	if err != nil {
		t.Fatal(err)
	}
	node := s.GetNodeSettings(1)
	actual := [...]float64{float64(s.Model.Parameters), s.Genesis.LinkMbit, node.UploadMbit, node.DownloadMbit, node.CapacityMbit}
	if expected := [...]float64{10000, 100, 5, 100, 50}; actual != expected {
		t.Errorf("parameters, link_mbit and the node's rates are %v, expected %v", actual, expected)
	}
	if _, err := Parse([]byte(text), Overrides{Scale: new(0)}); err == nil {
		t.Error("a scale of 0 is accepted")
	}
}

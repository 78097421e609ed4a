package scenario

// scaleDown divides the model's size and every link rate by divisor, which keeps the transfer times and saves CPU time.
func (s *Scenario) scaleDown(divisor int) error {
	if err := checkRange("--scale", &divisor, 1, 10_000); err != nil {
		return err
	}
	s.Model.Parameters /= divisor
	rates := []*float64{&s.Genesis.LinkMbit}
	for _, link := range s.Links {
		rates = append(rates, link.UploadMbit, link.DownloadMbit)
	}
	for index := range s.Hosts {
		rates = append(rates, &s.Hosts[index].CapacityMbit)
	}
	for _, rate := range rates {
		if rate != nil {
			*rate /= float64(divisor)
		}
	}
	return nil
}

package mutant

import (
	"fmt"
	"testing"
)

func TestConsecutiveSharesRunEachMutantOnce(t *testing.T) {
	const shareCount, firstIndex = 32, 1000
	for number := range 200 {
		runCount := 0
		for index := uint(firstIndex); index < firstIndex+shareCount; index++ {
			if isInShare(fmt.Sprint("mutant ", number), index, shareCount) {
				runCount++
			}
		}
		if runCount != 1 {
			t.Errorf("mutant %d runs %d times in %d consecutive shares, expected once", number, runCount, shareCount)
		}
	}
}

package tuning

import (
	"math/rand/v2"
	"reflect"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

var (
	// durationQuarters holds the factors of a duration, in quarters.
	durationQuarters = []int64{1, 2, 3, 4, 6, 8}
	// limitDivisors shrink a limit until a small network reaches it.
	limitDivisors = []int64{1, 1, 8, 64}
)

// Draw varies each field of defaults.Parameters, in random order, unless CheckSchedule would then fail.
func Draw(random *rand.Rand, defaults timing.Schedule) *timing.Parameters {
	schedule := defaults
	schedule.Parameters = new(*defaults.Parameters)
	fields := reflect.ValueOf(schedule.Parameters).Elem()
	for _, index := range random.Perm(fields.NumField()) {
		field := fields.Field(index)
		original := field.Int()
		if field.Type() == reflect.TypeFor[time.Duration]() {
			field.SetInt(original * durationQuarters[random.IntN(len(durationQuarters))] / 4)
		} else {
			field.SetInt(max(original/limitDivisors[random.IntN(len(limitDivisors))], 1))
		}
		if CheckSchedule(schedule) != nil {
			field.SetInt(original)
		}
	}
	return schedule.Parameters
}

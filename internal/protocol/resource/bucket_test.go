package resource

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestBucketGrantsTheBurstAndThenTheRate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		limit := Limit{Rate: 0.01 + 1e7*random.Float64()*random.Float64(), Burst: 1 + 1e7*random.Float64()}
		var bucket Bucket
		start := time.Duration(random.Int64N(int64(1000 * time.Hour)))
		now, granted := start, 0.0
		for range 100 {
			cost := limit.Burst * random.Float64()
			delay := bucket.GetDelay(now, limit, cost)
			if delay > time.Microsecond && bucket.Take(now, limit, cost) {
				t.Fatalf("limit %v: took %v tokens %v early", limit, cost, delay)
			}
			if now += delay; !bucket.Take(now, limit, cost) {
				t.Fatalf("limit %v: %v tokens are unavailable after the delay %v", limit, cost, delay)
			}
			granted += cost
		}
		if bound := limit.Burst + limit.Rate*(now-start).Seconds(); granted > bound+1 || granted < bound-limit.Burst-1 {
			t.Fatalf("limit %v: granted %v tokens, expected at most one burst below %v", limit, granted, bound)
		}
	}
}

func TestBucketRepaysDebtAndKeepsItsCapacity(t *testing.T) {
	limit := Every(time.Second, 2)
	var bucket Bucket
	if delay := bucket.Charge(time.Hour, limit, 5); delay != 3*time.Second {
		t.Fatalf("delay = %v, expected 3s", delay)
	}
	if balance := bucket.GetBalance(time.Minute, limit); balance != -3 {
		t.Fatalf("balance at an earlier time = %v, expected -3", balance)
	}
	bucket.Refund(100)
	if balance := bucket.GetBalance(2*time.Hour, limit); balance != 2 {
		t.Fatalf("balance = %v, expected the burst of 2", balance)
	}
}

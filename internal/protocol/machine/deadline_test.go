package machine

import "testing"

func TestDeadlineKeepsTheEarliestTimeAndExpiresOnce(t *testing.T) {
	var deadline Deadline
	if deadline.IsDue(100) {
		t.Fatal("an unset deadline is due")
	}
	deadline.Arm(7)
	deadline.Merge(At(5).Get())
	deadline.Merge(Deadline{}.Get())
	deadline.Arm(6)
	if deadline.Expire(4) || !deadline.Expire(5) || deadline.Expire(5) {
		t.Fatal("the deadline did not expire exactly once, at 5")
	}
}
